package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.coordinator.answer.QueryBudget;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.dellwyn.skyline.server.transport.WindowedCall;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every truck is in every answer with about 100 bytes, and each cut changes every truck. */
final class DetailBudgetTest {
    private static final int TRUCK_COUNT = 1_000;
    private static final int QUERY_COUNT = 100;
    private static final long HEAP_BYTES = 64 << 20;

    private final Zone zone = ZoneQueriesTest.createZone();
    private final WindowedCall<ZoneFrames> call = new WindowedCall<>();
    private final BoundedSender<ZoneFrames> sender =
            new BoundedSender<>(call, BoundedSender.createPool(Long.MAX_VALUE));

    /** By query key and truck id, the time of the fixes that a gateway would hold. It equals the cut that set it. */
    private final Map<Long, Map<String, Long>> answers = new HashMap<>();

    @Test
    void queriesWhoseChangesDoNotFitAreDroppedBeforeTheCutAndOpenAgain() {
        ZoneQueries queries = createQueries(HEAP_BYTES);
        for (int sequence = 2; sequence <= 3; sequence++) {
            for (int round = 0; round < QUERY_COUNT && answers.size() < QUERY_COUNT; round++) {
                LongStream.range(0, QUERY_COUNT)
                        .filter(key -> !answers.containsKey(key))
                        .forEach(key -> addOpening(queries, key));
                queries.runCommands(Long.MAX_VALUE);
                receiveFrames();
            }
            assertThat(answers).hasSize(QUERY_COUNT);

            zone.applyChanges(createChanges(sequence));
            queries.publishCut(new long[] {sequence});
            receiveFrames();

            assertThat(answers).isNotEmpty().hasSize(zone.getQueryCount());
        }
    }

    @Test
    void detachedQueryThatLacksADeltaIsClosed() {
        ZoneQueries queries = createQueries(HEAP_BYTES);
        for (long key = 0; key < QUERY_COUNT / 2; key++) {
            addOpening(queries, key);
            queries.runCommands(Long.MAX_VALUE);
            queries.closeQuery(sender, key, true);
        }

        zone.applyChanges(createChanges(2));
        queries.publishCut(new long[] {2});

        assertThat(zone.getQueryCount()).isBetween(1, QUERY_COUNT / 4);
    }

    @Test
    void answerThatCannotFitAloneIsRefused() {
        ZoneQueries queries = createQueries(512 << 10);

        addOpening(queries, 0);
        queries.runCommands(Long.MAX_VALUE);

        assertThat(call.messages.getFirst().getFrames(0).getDeltas(0).getRefusal())
                .contains("include_details");
        assertThat(zone.getQueryCount()).isZero();
    }

    private ZoneQueries createQueries(long heapBytes) {
        call.extendWindow(Integer.MAX_VALUE);
        ZoneQueries queries = new ZoneQueries(
                zone,
                new HeapLedger(heapBytes).openZoneAccount(),
                new QueryBudget.NodeShare(1),
                _ -> {},
                SystemRuntime.INSTANCE);
        CutChanges changes = createChanges(1);
        zone.applyChanges(changes);
        queries.publishCut(changes.cut());
        return queries;
    }

    private void addOpening(ZoneQueries queries, long key) {
        OpenQuery.Builder opening = OpenQuery.newBuilder().setQueryKey(key);
        opening.getSpecBuilder()
                .setLatE7(400_000_000 + (int) key)
                .setLonE7(-980_000_000)
                .setThreshold(0.5)
                .setIncludeDetails(true);
        queries.addCommand(sender, opening.build());
    }

    private void receiveFrames() {
        for (ZoneFrames message : call.messages) {
            assertThat((long) message.getSerializedSize()).isLessThan(HEAP_BYTES / 16);
            ZoneFrame frame = message.getFrames(0);
            for (QueryDelta delta : frame.getDeltasList()) {
                if (delta.getDropped()) {
                    answers.remove(delta.getQueryKey());
                } else {
                    Map<String, Long> answer = answers.computeIfAbsent(delta.getQueryKey(), _ -> new HashMap<>());
                    PackedChanges.decodeMembers(
                            delta.getChanges(),
                            answer::remove,
                            member -> answer.put(member.getTruckId(), member.getFixesObservedAtMs()));
                }
            }
            answers.values()
                    .forEach(answer -> assertThat(answer.values())
                            .hasSize(TRUCK_COUNT)
                            .allMatch(timeMs -> timeMs == frame.getCut(0)));
        }
        call.messages.clear();
    }

    private static CutChanges createChanges(long sequence) {
        byte[][] trucks = new byte[TRUCK_COUNT][];
        for (int slot = 0; slot < TRUCK_COUNT; slot++) {
            byte[] record = TruckRecord.allocate(
                    ("T" + slot).getBytes(StandardCharsets.UTF_8),
                    "e".repeat(56).getBytes(StandardCharsets.UTF_8),
                    Criteria.pack(slot, 0, slot),
                    sequence,
                    1);
            TruckRecord.setFix(record, 0, 400_000_000, -980_000_000, 1);
            trucks[slot] = Candidate.fromRecord(record);
        }
        return new CutChanges(
                new long[] {sequence}, IntStream.range(0, TRUCK_COUNT).toArray(), trucks);
    }
}
