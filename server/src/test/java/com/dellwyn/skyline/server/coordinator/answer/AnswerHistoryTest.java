package com.dellwyn.skyline.server.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.PackedChanges;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.SharedChanges;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ResumePoint;
import com.dellwyn.skyline.server.proto.WindowSpec;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A model stands in for the engine: truck t is in the answer for a spec at a cut by a hash of the three. */
final class AnswerHistoryTest {
    private static final int TRUCK_COUNT = 300;

    /** At each cut, the queries of a spec share the removal of all these trucks and the upserts of the members among them. */
    private static final int SHARED_TRUCK_COUNT = 60;

    private static final long CUT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final List<byte[]> TRUCKS = IntStream.range(0, TRUCK_COUNT)
            .mapToObj(index -> Messages.toRecord(Truck.newBuilder()
                    .setTruckId("%040d".formatted(index))
                    .addFixes(Fix.newBuilder().setLat(40).setLon(-90).setWeight(1))
                    .build()))
            .toList();

    private final Map<Query, ServedQuery> evaluated = new LinkedHashMap<>();
    private long nowNs;
    private long sequence;
    private AnswerHistory history;

    @BeforeEach
    void createHistory() {
        evaluated.clear();
        history = new AnswerHistory(
                query -> assertThat(evaluated.remove(query)).isNotNull(),
                () -> nowNs,
                new HeapLedger(Long.MAX_VALUE).openZoneAccount());
        history.addCut(new long[] {sequence});
    }

    @Test
    void leadsFromAnyHeldAnswerToTheLatestOrDeclines() {
        AtomicInteger resumedCount = new AtomicInteger();
        AtomicInteger movedCount = new AtomicInteger();
        Fuzz.runSeeds(20, random -> {
            createHistory();
            List<ServedQuery> attached = new ArrayList<>();
            for (int step = 0; step < 400; step++) {
                int action = random.nextInt(10);
                QuerySpec spec = createSpec(random.nextInt(6));
                if (action < 3) {
                    publishCut(random.nextInt(3));
                } else if (action < 4 || attached.isEmpty()) {
                    attached.add(openQuery(spec));
                } else if (action < 7) {
                    long heldSequence = sequence - random.nextInt(30);
                    ServedQuery resumed = tryResume(spec, heldSequence);
                    if (resumed != null) {
                        attached.add(resumed);
                        resumedCount.incrementAndGet();
                    }
                } else if (action < 8) {
                    ServedQuery moved = attached.get(random.nextInt(attached.size()));
                    QuerySpec origin = moved.spec;
                    moveQuery(moved, spec);
                    IntStream.range(0, random.nextInt(3)).forEach(_ -> publishCut(1));
                    ServedQuery resumed = tryResume(origin, spec, sequence - random.nextInt(6));
                    if (resumed != null) {
                        attached.add(resumed);
                        movedCount.addAndGet(resumed.spec.equals(origin) ? 0 : 1);
                    }
                } else if (action < 9) {
                    history.detachQuery(attached.remove(random.nextInt(attached.size())));
                } else {
                    history.closeQuery(attached.remove(random.nextInt(attached.size())));
                }
                assertThat(history.getAttachedCount()).isEqualTo(attached.size());
            }
        });
        assertThat(resumedCount).hasValueGreaterThan(200);
        assertThat(movedCount).as("resumptions through a move").hasValueGreaterThan(30);
    }

    @Test
    void keepsADetachedQueryUntilItIsResumedOrExpires() {
        long heldSequence = sequence;
        history.detachQuery(openQuery(createSpec(1)));
        history.detachQuery(openQuery(createSpec(2)));
        while (nowNs + CUT_INTERVAL_NS < AnswerHistory.RETENTION_NS) {
            publishCut(1);
        }

        assertThat(tryResume(createSpec(1), heldSequence)).isNotNull();
        assertThat(evaluated).hasSize(2);
        assertThat(tryResume(createSpec(1), heldSequence)).as("a retry").isNotNull();
        publishCut(1);
        assertThat(tryResume(createSpec(2), sequence)).isNull();
        publishCut(1);
        publishCut(1);
        assertThat(tryResume(createSpec(1), heldSequence)).isNull();
    }

    @Test
    void boundsTheDetachedQueriesOfClientsThatComeAndGo() {
        for (int index = 0; index < 1000; index++) {
            history.detachQuery(openQuery(createSpec(index)));
            history.discardExpired();
        }

        assertThat(evaluated).hasSizeBetween(1, 100);
    }

    @Test
    void resumesAWindowOnlyForAClientWithTheTrucksThatItHadAtThatCut() {
        QuerySpec spec = createSpec(1).toBuilder()
                .setWindow(WindowSpec.newBuilder().setLimit(2))
                .build();
        DeltaBuffer buffer = history.addQuery(spec).buffer;
        List<Integer> digestsByCut = List.of(7, 7, 8, 9, 9);
        for (int cut = 0; cut < digestsByCut.size(); cut++) {
            buffer.onWindowSummary(100 + cut, digestsByCut.get(cut));
            buffer.onChangesComplete();
            history.addCut(new long[] {cut});
        }

        for (int cut = 0; cut < digestsByCut.size(); cut++) {
            for (int digest = 7; digest <= 9; digest++) {
                AnswerHistory.Resumption resumption = history.resumeQuery(
                        ResumePoint.newBuilder()
                                .setSpec(spec)
                                .addCut(cut)
                                .setWindowDigest(digest)
                                .build(),
                        spec,
                        null);
                assertThat(resumption != null)
                        .as("digest %d at cut %d", digest, cut)
                        .isEqualTo(digest == digestsByCut.get(cut));
                if (resumption != null && !resumption.served().buffer.equals(buffer)) {
                    history.closeQuery(startEvaluating(resumption.served()));
                }
            }
        }
    }

    @Test
    void resetsAResumedWindowWhoseScanSelectsOtherTrucksThanItsSource() {
        QuerySpec spec = createSpec(1).toBuilder()
                .setWindow(WindowSpec.newBuilder().setLimit(2))
                .build();
        openQuery(spec);
        for (int scannedDigest = 0; scannedDigest < 2; scannedDigest++) {
            AnswerHistory.Resumption resumption = history.resumeQuery(
                    ResumePoint.newBuilder().setSpec(spec).addCut(0).build(), spec, null);
            FrameBuilder frame = new FrameBuilder();
            DeltaBuffer buffer = resumption.served().buffer;
            buffer.attachOutput(frame, OpenQuery.getDefaultInstance(), resumption.missedChanges());

            assertThat(buffer.tryResumeWindow(scannedDigest)).isEqualTo(scannedDigest == 0);
            buffer.onChangesComplete();
            QueryDelta delta = frame.drainFrame(ZoneFrame.getDefaultInstance()).getDeltas(0);
            assertThat(List.of(delta.getResumed(), delta.getReset()))
                    .containsExactly(scannedDigest == 0, scannedDigest != 0);
        }
    }

    private static QuerySpec createSpec(int index) {
        return QuerySpec.newBuilder().setLatE7(index).setThreshold(0.5).build();
    }

    private static boolean isMember(QuerySpec spec, long atSequence, int truckIndex) {
        return HashCommon.murmurHash3(
                        (spec.getLatE7() * 1_000_003L + (atSequence + truckIndex) / 4) * 1009 + truckIndex)
                > 0;
    }

    private static Set<String> computeAnswer(QuerySpec spec, long atSequence) {
        return IntStream.range(0, TRUCK_COUNT)
                .filter(index -> isMember(spec, atSequence, index))
                .mapToObj(index -> TruckRecord.getId(TRUCKS.get(index)))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private ServedQuery openQuery(QuerySpec spec) {
        return startEvaluating(history.addQuery(spec));
    }

    private ServedQuery startEvaluating(ServedQuery served) {
        evaluated.put(served.query, served);
        served.buffer.onChangesComplete();
        return served;
    }

    private void moveQuery(ServedQuery served, QuerySpec spec) {
        QuerySpec origin = served.spec;
        served.buffer.attachOutput(new FrameBuilder(), OpenQuery.getDefaultInstance(), ByteString.EMPTY);
        history.moveQuery(served, spec);
        served.buffer.startMove(GatewayQueries.toParameters(spec), 1);
        for (int index = 0; index < TRUCK_COUNT; index++) {
            if (isMember(spec, sequence, index) && !isMember(origin, sequence, index)) {
                served.buffer.onUpsert(TRUCKS.get(index), 1);
            } else if (!isMember(spec, sequence, index) && isMember(origin, sequence, index)) {
                served.buffer.onRemoval(TRUCKS.get(index));
            }
        }
        served.buffer.onChangesComplete();
        served.buffer.detachOutput();
    }

    private ServedQuery tryResume(QuerySpec spec, long heldSequence) {
        return tryResume(spec, spec, heldSequence);
    }

    /** Checks the changes of a resumption against the model. */
    private ServedQuery tryResume(QuerySpec heldSpec, QuerySpec spec, long heldSequence) {
        AnswerHistory.Resumption resumption = history.resumeQuery(
                ResumePoint.newBuilder().setSpec(heldSpec).addCut(heldSequence).build(), spec, null);
        if (resumption == null) {
            return null;
        }
        Set<String> members = computeAnswer(heldSpec, heldSequence);
        PackedChanges.decodeMembers(
                resumption.missedChanges(), members::remove, member -> members.add(member.getTruckId()));
        assertThat(members.equals(computeAnswer(resumption.served().spec, sequence)))
                .isTrue();
        return startEvaluating(resumption.served());
    }

    private static SharedChanges shareMembers(QuerySpec spec, long atSequence, double value) {
        SharedChanges changes = new SharedChanges();
        IntStream.range(0, SHARED_TRUCK_COUNT)
                .filter(index -> isMember(spec, atSequence, index))
                .forEach(index -> changes.addChange(TRUCKS.get(index), value));
        return changes;
    }

    private void publishCut(int sequenceCount) {
        Map<QuerySpec, SharedChanges> removals = new HashMap<>();
        Map<QuerySpec, SharedChanges> upserts = new HashMap<>();
        for (ServedQuery served : evaluated.values()) {
            served.buffer.onSharedChanges(
                    removals.computeIfAbsent(served.spec, spec -> shareMembers(spec, sequence, 0)));
            for (int index = SHARED_TRUCK_COUNT; index < TRUCK_COUNT; index++) {
                boolean wasMember = isMember(served.spec, sequence, index);
                if (wasMember && !isMember(served.spec, sequence + sequenceCount, index)) {
                    served.buffer.onRemoval(TRUCKS.get(index));
                } else if (!wasMember && isMember(served.spec, sequence + sequenceCount, index)) {
                    served.buffer.onUpsert(TRUCKS.get(index), 1);
                }
            }
            served.buffer.onSharedChanges(
                    upserts.computeIfAbsent(served.spec, spec -> shareMembers(spec, sequence + sequenceCount, 1)));
            served.buffer.onChangesComplete();
        }
        sequence += sequenceCount;
        nowNs += CUT_INTERVAL_NS;
        history.addCut(new long[] {sequence});
        history.discardExpired();
    }
}
