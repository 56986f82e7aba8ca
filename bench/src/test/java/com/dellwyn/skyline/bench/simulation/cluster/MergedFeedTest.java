package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createPosition;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createTruck;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createUpdate;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The change feed of all partitions, as a consumer sees it. */
final class MergedFeedTest {
    private static final int TRUCK_COUNT = 60;
    private static final Fleet.Poll PLAIN_POLL = new Fleet.Poll() {};

    /** What a consumer knows of a truck. Without fixes it is removed. */
    private record TruckCopy(long version, double price, List<Fix> fixes) {}

    /** Applies the changes in their order, without comparing versions, and checks that it misses none. */
    private static final class Consumer {
        final Map<String, TruckCopy> trucks;
        final Map<String, Integer> partitionsByTruck = new HashMap<>();
        List<Long> cut;
        int handoffCount;

        Consumer(BackupPage export) {
            trucks = copyTrucks(export);
            cut = export.getSummary().getCutList();
        }

        void applyPage(ChangePage page) {
            for (Change change : page.getChangesList()) {
                TruckCopy previous = trucks.put(
                        change.getTruckId(),
                        new TruckCopy(
                                change.getVersion(),
                                change.getTruck().getPricePerMile(),
                                change.getTruck().getFixesList()));
                assertThat(change.getVersion()).as("%s", change).isEqualTo(previous == null ? 1 : previous.version + 1);
                assertThat(change.getSequence())
                        .isBetween(cut.get(change.getPartition()) + 1, page.getThrough(change.getPartition()));
                Integer previousPartition = partitionsByTruck.put(change.getTruckId(), change.getPartition());
                handoffCount += previousPartition != null && previousPartition != change.getPartition() ? 1 : 0;
            }
            cut = page.getThroughList();
        }

        /** Returns the number of pages with changes. */
        int catchUp(ScriptedCluster cluster) {
            for (int pageCount = 0; ; pageCount++) {
                ChangePage page = cluster.awaitResult(startRead(cluster, cut, 0));
                applyPage(page);
                if (page.getChangesCount() == 0) {
                    return pageCount;
                }
            }
        }
    }

    /** One consumer follows through the faults, and the other reads their history afterwards. Clocks differ by up to 0.8 s. */
    @Test
    void copyEqualsAnExportThroughHandoffsAndFailovers() {
        AtomicInteger handoffCount = new AtomicInteger();
        assertThat(SeedRunner.findViolations(8, simulation -> {
                    ScriptedCluster cluster = new ScriptedCluster(simulation);
                    cluster.cluster.getNode(1).process.shiftWallClock(Duration.ofMillis(400));
                    cluster.cluster.getNode(2).process.shiftWallClock(Duration.ofMillis(-400));
                    AtomicBoolean isWriting = startWriter(cluster);
                    simulation.runFor(Duration.ofSeconds(2));
                    BackupPage export = cluster.takeBackup();
                    Consumer follower = new Consumer(export);
                    for (int faultCount = 0; faultCount < 3; faultCount++) {
                        SimulatedMachine machine = simulation.drawElement(cluster.cluster.machines);
                        simulation.schedule(simulation.drawDuration(100, 3_000), () -> machine.stop(true));
                        followFor(cluster, follower, Duration.ofSeconds(10));
                        machine.start();
                        simulation.requireWithin(Duration.ofSeconds(60), "not ready", cluster.cluster::findPendingWork);
                    }
                    isWriting.set(false);
                    simulation.runFor(Duration.ofSeconds(6));

                    for (Consumer consumer : List.of(follower, new Consumer(export))) {
                        consumer.catchUp(cluster);
                        assertThat(consumer.trucks).isEqualTo(copyTrucks(cluster.takeBackup()));
                    }
                    handoffCount.addAndGet(follower.handoffCount);
                }))
                .isEmpty();
        assertThat(handoffCount).hasValueGreaterThan(100);
    }

    /** A page ends within the backlog of a truck's first partition, while the next one already has its later changes. */
    @Test
    void longBacklogComesInBoundedPagesAndInTheOrderOfVersions() {
        runScenario(cluster -> {
            Consumer consumer = new Consumer(cluster.takeBackup());
            Fix west = Fix.newBuilder().setLat(40).setLon(-120).build();
            Update cloud = createTruck("T")
                    .clearFixes()
                    .addAllFixes(Collections.nCopies(32, west))
                    .build();
            UpdateRequest.Builder backlog = UpdateRequest.newBuilder().addAllUpdates(Collections.nCopies(6_000, cloud));
            int firstPartition = cluster.applyRequest(backlog).getPartition();
            Update.Builder east = createUpdate("T").addFixes(west.toBuilder().setLon(-75));
            while (cluster.applyUpdate(east).getPartition() == firstPartition) {
                cluster.simulation.runFor(Duration.ofSeconds(1));
            }

            assertThat(consumer.catchUp(cluster)).isBetween(3, 6);
            assertThat(consumer.trucks).isEqualTo(copyTrucks(cluster.takeBackup()));
        });
    }

    @Test
    void pollStartsNowAndWaitsForTheFirstChangeThroughHandoffs() {
        runScenario(cluster -> {
            Simulation simulation = cluster.simulation;
            cluster.requireApplied(
                    createTruck("T"),
                    createUpdate("T").addFixes(Fix.newBuilder().setLat(40).setLon(-120)));
            CompletableFuture<ChangePage> idlePoll = startRead(cluster, List.of(), 15_000);
            simulation.runFor(Duration.ofMillis(14_900));
            assertThat(idlePoll).isNotDone();
            ChangePage idlePage = cluster.awaitResult(idlePoll);
            assertThat(idlePage.getChangesList()).isEmpty();

            CompletableFuture<ChangePage> poll = startRead(cluster, idlePage.getThroughList(), 60_000);
            simulation.runFor(Duration.ofSeconds(1));
            long startMs = cluster.getTimeMs();
            UpdateResult result = cluster.applyUpdate(createPosition("T"));
            long endMs = cluster.getTimeMs();
            simulation.runFor(Duration.ofMillis(500));

            assertThat(poll).isCompleted();
            assertThat(poll.join().getChangesList()).singleElement().satisfies(change -> {
                assertThat(change.getPartition()).isEqualTo(result.getPartition());
                assertThat(change.getCommittedAtMs()).isBetween(startMs, endMs);
            });
        });
    }

    @ParameterizedTest
    @CsvSource({"5, 4, OK", "5, 10, OUT_OF_RANGE", "1200, 900, OK"})
    void retentionDecidesHowOldACursorMayBe(int retentionSeconds, int ageSeconds, Status.Code expectedCode) {
        SeedRunner.runSeed(1, simulation -> {
            var cluster = new ScriptedCluster(simulation, policy -> policy.setFeedRetentionSeconds(retentionSeconds));
            List<Long> cut = cluster.takeBackup().getSummary().getCutList();
            for (int index = 0; index < 4; index++) {
                cluster.requireApplied(createTruck("T"));
                simulation.runFor(Duration.ofMillis(ageSeconds * 250L));
            }

            assertThat(cluster.awaitStatus(startRead(cluster, cut, 0)).getCode())
                    .isEqualTo(expectedCode);
        });
    }

    @Test
    void badCursorIsRefusedAndAMissingEntryMeansZero() {
        runScenario(cluster -> {
            cluster.requireApplied(createTruck("T"));
            ChangePage page = cluster.awaitResult(startRead(cluster, List.of(0L), 0));
            List<Long> futureCut = new ArrayList<>(page.getThroughList());
            futureCut.replaceAll(sequence -> sequence + 1_000);

            assertThat(page.getChangesCount()).isOne();
            assertThat(List.of(
                            startRead(cluster, futureCut, 5_000),
                            startRead(cluster, Collections.nCopies(5, 0L), 0),
                            startRead(cluster, List.of(-1L), 0),
                            startRead(cluster, List.of(), 60_001)))
                    .extracting(read -> cluster.awaitStatus(read).getCode())
                    .containsExactly(
                            Status.Code.OUT_OF_RANGE,
                            Status.Code.OUT_OF_RANGE,
                            Status.Code.INVALID_ARGUMENT,
                            Status.Code.INVALID_ARGUMENT);
        });
    }

    @Test
    void pageIsNeverEmptyBecauseOfAnOutage() {
        runScenario(cluster -> {
            List<Long> cut = cluster.takeBackup().getSummary().getCutList();
            cluster.requireApplied(createTruck("T"));
            cluster.cluster.machines.subList(1, 3).forEach(machine -> machine.stop(false));

            assertThat(cluster.awaitStatus(startRead(cluster, cut, 0)).getCode())
                    .isEqualTo(Status.Code.UNAVAILABLE);
        });
    }

    private static CompletableFuture<ChangePage> startRead(ScriptedCluster cluster, List<Long> after, long waitMs) {
        return cluster.getFleet()
                .readChanges(
                        ChangePageRequest.newBuilder()
                                .addAllAfter(after)
                                .setWaitMs(waitMs)
                                .build(),
                        PLAIN_POLL);
    }

    private static void followFor(ScriptedCluster cluster, Consumer consumer, Duration duration) {
        Simulation simulation = cluster.simulation;
        for (long endNs = simulation.getTimeNs() + duration.toNanos(); simulation.getTimeNs() < endNs; ) {
            cluster.gatewayId = simulation.drawElement(cluster.cluster.machines.stream()
                    .filter(SimulatedMachine::isRunning)
                    .map(SimulatedMachine::getNodeId)
                    .toList());
            CompletableFuture<ChangePage> read = startRead(cluster, consumer.cut, 500);
            Status status = cluster.awaitStatus(read);
            if (status.isOk()) {
                consumer.applyPage(read.join());
            } else {
                assertThat(status.getCode())
                        .as("%s", status)
                        .isIn(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);
            }
            simulation.runFor(simulation.drawDuration(1, 300));
        }
    }

    /** Moves trucks across the country and removes some, until the result is cleared. */
    private static AtomicBoolean startWriter(ScriptedCluster cluster) {
        AtomicBoolean isWriting = new AtomicBoolean(true);
        RandomGenerator random = cluster.simulation.getRandom();
        cluster.simulation.repeat(Duration.ofMillis(200), () -> {
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            IntStream.range(0, isWriting.get() ? 5 : 0).forEach(_ -> {
                String truckId = "T" + random.nextInt(TRUCK_COUNT);
                request.addUpdates(
                        random.nextInt(10) == 0
                                ? createUpdate(truckId).setRemove(true)
                                : createTruck(truckId)
                                        .setPricePerMile(random.nextInt(100))
                                        .setFixes(0, Fix.newBuilder().setLat(40).setLon(random.nextInt(-120, -75))));
            });
            cluster.cluster.runOnGateway(random.nextInt(1, 4), fleet -> {
                var _ = fleet.applyUpdates(request.build());
            });
        });
        return isWriting;
    }

    private static Map<String, TruckCopy> copyTrucks(BackupPage export) {
        Map<String, TruckCopy> trucks = new HashMap<>();
        for (TruckRow row : export.getRowsList()) {
            Update update = row.getUpdate();
            trucks.put(
                    update.getTruckId(),
                    new TruckCopy(row.getVersion(), update.getPricePerMile(), update.getFixesList()));
        }
        return trucks;
    }
}
