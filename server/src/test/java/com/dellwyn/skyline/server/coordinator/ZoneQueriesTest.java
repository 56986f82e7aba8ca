package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.PartitionSummary;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.coordinator.answer.QueryBudget;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.dellwyn.skyline.server.transport.WindowedCall;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneQueriesTest {
    private static final int QUERY_COUNT = 200;

    private final Zone zone = createZone();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final ZoneAccount memory = new HeapLedger(1 << 30).openZoneAccount();
    private final ZoneQueries queries =
            new ZoneQueries(zone, memory, new QueryBudget.NodeShare(1), tasks::add, SystemRuntime.INSTANCE);

    private final WindowedCall<ZoneFrames> call = new WindowedCall<>();
    private final BoundedSender<ZoneFrames> sender =
            new BoundedSender<>(call, BoundedSender.createPool(Long.MAX_VALUE));
    private final QuerySpec.Builder spec =
            QuerySpec.newBuilder().setLatE7(400_000_000).setLonE7(-980_000_000).setThreshold(0.5);

    static Zone createZone() {
        return createZone(MemoryBudget.UNLIMITED, 1);
    }

    private static Zone createZone(MemoryBudget budget, int partitionCount) {
        return new Zone(
                new Tile(0, -1, 1, -1, 1),
                partitionCount,
                ZoneAssembler.Settings.DEFAULT,
                new Upstream() {
                    @Override
                    public void sendFilters(long subscription, byte[] difference) {}

                    @Override
                    public void sendInventory(StreamId stream, byte[] inventory) {}

                    @Override
                    public void resubscribe(StreamId stream) {}
                },
                Parallelism.NONE,
                budget);
    }

    @BeforeEach
    void queueOpeningsAndASnapshot() {
        for (int key = 0; key < QUERY_COUNT; key++) {
            queries.addCommand(
                    sender,
                    OpenQuery.newBuilder().setQueryKey(key).setSpec(spec).build());
        }
        StreamId stream = new StreamId(0, 1, 1);
        ZoneAssembler assembler = zone.getAssembler();
        assembler.receiveBatch(new CandidateBatch(
                stream, CandidateBatch.Kind.ANNOUNCEMENT, 0, 0, Map.of(), new PartitionSummary(0, 0).encode()));
        assertThat(assembler.assembleCut()).isNull();
        assembler.receiveBatch(
                new CandidateBatch(stream, CandidateBatch.Kind.SNAPSHOT, 0, 0, Map.of(), SlotChanges.NONE));
    }

    @Test
    void opensOneGroupWithTheCutAndQueuesTheOthers() {
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(0);
        assertThat(zone.getQueryCount()).isBetween(1, QUERY_COUNT / 2);

        runTasks();
        assertThat(zone.getQueryCount()).isEqualTo(QUERY_COUNT);
    }

    @Test
    void denseZoneRunsALoneCommandAtOnceAndFrequentOnesWithTheNextTick() {
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(Long.MAX_VALUE);
        queries.setDense(true);
        queries.finishTick();
        queries.finishTick();

        for (int key = QUERY_COUNT; key < QUERY_COUNT + 3; key++) {
            queries.addCommand(
                    sender,
                    OpenQuery.newBuilder().setQueryKey(key).setSpec(spec).build());
            runTasks();
        }
        assertThat(zone.getQueryCount()).isEqualTo(QUERY_COUNT + 1);

        queries.finishTick();
        runTasks();
        assertThat(zone.getQueryCount()).isEqualTo(QUERY_COUNT + 3);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Test
    void runsExplanationsInGroupsBetweenWhichTicksRun() {
        queries.publishCut(zone.advanceCut().cut());
        ExplainRecordRequest request = ExplainRecordRequest.newBuilder()
                .setSpec(spec)
                .setTruck(Truck.newBuilder()
                        .setTruckId("T")
                        .setPricePerMile(2)
                        .setRating(4)
                        .setHoursLeft(5)
                        .addFixes(Fix.newBuilder().setLat(40).setLon(-98).setWeight(1)))
                .build();
        List<CompletableFuture<ExplainResponse>> results = Stream.generate(CompletableFuture<ExplainResponse>::new)
                .limit(100)
                .toList();

        results.forEach(result -> queries.addExplanation(request, result));
        queries.finishTick();
        assertThat(results).filteredOn(CompletableFuture::isDone).hasSizeBetween(1, 16);

        runTasks();
        assertThat(results).allMatch(CompletableFuture::isDone);
    }

    @ParameterizedTest
    @CsvSource({"4096, this zone grows, 0", "4200, this zone is the largest, 10000"})
    void snapshotCountsAgainstTheHeapBeforeTheFirstCut(long heapKb, String expectedMessage, int decodedCount) {
        Zone loading = createZone(new HeapLedger(heapKb << 10).openZoneAccount(), 2);
        SlotChanges changes = new SlotChanges();
        for (int slot = 0; slot < 10_000; slot++) {
            byte[] record = TruckRecord.allocate(
                    ("T" + slot).getBytes(StandardCharsets.UTF_8), new byte[0], Criteria.pack(slot, 0, 0), 0, 1);
            TruckRecord.setFix(record, 0, 400_000_000, -980_000_000, 1);
            changes.addCandidate(slot, Candidate.fromRecord(record));
        }
        for (int partition = 0; partition < 2; partition++) {
            loading.getAssembler()
                    .receiveBatch(new CandidateBatch(
                            new StreamId(partition, 1, 1),
                            CandidateBatch.Kind.ANNOUNCEMENT,
                            0,
                            0,
                            Map.of(),
                            new PartitionSummary(0, 0).encode()));
        }
        assertThat(loading.advanceCut()).isNull();

        loading.getAssembler()
                .receiveBatch(new CandidateBatch(
                        new StreamId(0, 1, 1), CandidateBatch.Kind.SNAPSHOT, 0, 0, Map.of(), changes.drain()));

        assertThatThrownBy(loading::advanceCut).hasMessageContaining(expectedMessage);
        assertThat(loading.getAssembler().getCandidateCount()).isEqualTo(decodedCount);
        assertThat(loading.isConsistent()).isFalse();
    }

    @Test
    void opensAllGroupsAfterALongTick() {
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(Long.MAX_VALUE);

        assertThat(zone.getQueryCount()).isEqualTo(QUERY_COUNT);
        assertThat(tasks).isEmpty();
    }

    @Test
    void refusesOpeningsPastTheMemoryLimit() {
        call.extendWindow(Integer.MAX_VALUE);
        memory.checkUsage(new MemoryBudget.Usage(0, 1 << 29, 0));
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(Long.MAX_VALUE);

        assertThat(zone.getQueryCount()).isZero();
        assertThat(call.messages.stream().flatMap(message -> message.getFrames(0).getDeltasList().stream()))
                .hasSize(QUERY_COUNT)
                .allMatch(delta -> delta.getRefusal().contains("512 MB"));
    }

    @Test
    void promotesAndDemotesAShadowWithoutAnotherQuery() {
        call.extendWindow(Integer.MAX_VALUE);
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(Long.MAX_VALUE);
        call.messages.clear();
        OpenQuery.Builder command =
                OpenQuery.newBuilder().setQueryKey(QUERY_COUNT).setSpec(spec.setThreshold(0.25));

        queries.addCommand(sender, command.setIsShadow(true).build());
        tasks.remove().run();
        assertThat(List.of(queries.getQueryCount(), queries.getShadowCount())).containsExactly(QUERY_COUNT, 1);
        command.clearIsShadow().setHeld(ResumePoint.newBuilder().setSpec(spec).addCut(0));
        for (int count = 0; count < 2; count++) {
            queries.addCommand(sender, command.build());
            tasks.remove().run();
            assertThat(queries.getShadowCount()).isZero();
            queries.demoteQuery(sender, QUERY_COUNT);
        }

        assertThat(call.messages)
                .extracting(message -> message.getFrames(0).getDeltas(0))
                .extracting(QueryDelta::getShadowed, QueryDelta::getResumed, QueryDelta::getReset)
                .containsExactly(tuple(true, false, false), tuple(false, true, false), tuple(false, true, false));
        assertThat(zone.getQueryCount()).isEqualTo(QUERY_COUNT + 1);
    }

    @Test
    void answersTheMovesThatQueuedUpInOneFrame() {
        runFirstTaskAfterMoves(3);

        assertThat(tasks).isEmpty();
        assertThat(call.messages).hasSize(1);
        assertThat(call.messages.getFirst().getFrames(0).getDeltasList())
                .hasSize(3)
                .allMatch(delta -> delta.getRevision() == 2 && !delta.getReset());
    }

    @Test
    void runsManyMovesInGroupsBetweenWhichTicksRun() {
        runFirstTaskAfterMoves(QUERY_COUNT);

        assertThat(call.messages.getFirst().getFrames(0).getDeltasCount()).isLessThanOrEqualTo(QUERY_COUNT / 2);

        runTasks();
        assertThat(call.messages.stream().flatMap(message -> message.getFrames(0).getDeltasList().stream()))
                .hasSize(QUERY_COUNT);
    }

    private void runFirstTaskAfterMoves(int moveCount) {
        call.extendWindow(Integer.MAX_VALUE);
        queries.publishCut(zone.advanceCut().cut());
        queries.runCommands(Long.MAX_VALUE);
        call.messages.clear();

        for (int key = 0; key < moveCount; key++) {
            queries.addCommand(
                    sender,
                    OpenQuery.newBuilder()
                            .setQueryKey(key)
                            .setSpec(spec.setThreshold(0.25))
                            .setRevision(2)
                            .build());
        }
        tasks.remove().run();
    }
}
