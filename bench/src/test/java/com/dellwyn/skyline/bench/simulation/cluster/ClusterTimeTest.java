package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.proto.partition.WallTime;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks and the expiry of positions. */
final class ClusterTimeTest {
    private static final int TTL_SECONDS = 60;
    private static final String APPLIED = "applied";

    @ParameterizedTest
    @ValueSource(ints = {30, 86_400, -86_400})
    void oneWrongClockMakesNoTruckIgnoreAnUpdate(int offsetSeconds) {
        assertThat(SeedRunner.findViolations(30, simulation -> {
                    SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
                    for (int nodeId = 1; nodeId <= 3; nodeId++) {
                        ClusterNode node = cluster.getNode(nodeId);
                        node.process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
                        for (int round = 0; round < 2; round++) {
                            applyUpdate(simulation, node, createTruck("T"));
                            simulation.runFor(Duration.ofSeconds(6));
                            long nowMs = cluster.getNode(nodeId % 3 + 1)
                                    .process
                                    .getWallTime()
                                    .toEpochMilli();
                            applyUpdate(simulation, node, createTruck("T").setObservedAtMs(nowMs));
                        }
                        node.process.shiftWallClock(Duration.ofSeconds(-offsetSeconds));
                        simulation.runFor(Duration.ofSeconds(6));
                    }
                }))
                .isEmpty();
    }

    /** The restarted node knows from its log that its clock is behind, unless that has no recent entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wrongClockOfANodeThatStartsWhileAnotherIsDownHasNoEffect(boolean hasEntry) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            if (hasEntry) {
                applyUpdate(simulation, cluster.getNode(1), createTruck("T"));
            }
            cluster.machines.getLast().stop(false);
            simulation.runFor(Duration.ofSeconds(15));
            cluster.machines.getFirst().stop(false);
            cluster.machines.getFirst().start();
            cluster.machines.getFirst().getProcess().shiftWallClock(Duration.ofDays(-1));
            simulation.runFor(Duration.ofSeconds(15));

            long nowMs = cluster.getNode(2).process.getWallTime().toEpochMilli();
            if (hasEntry) {
                applyUpdate(simulation, cluster.getNode(1), createTruck("T").setObservedAtMs(nowMs));
            }
            assertAssignsNoTime(simulation, cluster, 2, 0);
        });
    }

    /** At no moment is more than one clock wrong. */
    @ParameterizedTest
    @CsvSource({"3600, 0", "3600, 15", "-3600, 0", "-3600, 15"})
    void lastSampleOfAStoppedNodeSupportsNoLaterWrongClock(int offsetSeconds, int delaySeconds) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            cluster.getNode(3).process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
            simulation.runFor(Duration.ofSeconds(7));
            cluster.machines.getLast().stop(false);
            simulation.runFor(Duration.ofSeconds(delaySeconds));
            cluster.getNode(2).process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
            simulation.runFor(Duration.ofSeconds(12));

            assertAssignsNoTime(simulation, cluster, 1, 0);
            simulation.runFor(Duration.ofSeconds(5));
            assertAssignsNoTime(simulation, cluster, 2, offsetSeconds * -1_000L);
            cluster.getNode(2).process.shiftWallClock(Duration.ofSeconds(-offsetSeconds));
            assertAssignsTimeOfClock(simulation, cluster, 2, 0);
        });
    }

    /** A suspension stops the monotonic clocks, so it equals a step of all wall clocks. */
    @Test
    void suspensionCausesNoPermanentRefusalAndNoOldTime() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            ClusterNode gateway = cluster.getNode(1);
            simulation.runFor(Duration.ofSeconds(6));
            cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(10)));
            long nowMs = gateway.process.getWallTime().toEpochMilli();

            applyUpdate(simulation, gateway, createTruck("B").setAvailable(false));
            applyUpdate(simulation, gateway, createTruck("A").setObservedAtMs(nowMs));

            UpdateRequest older = UpdateRequest.newBuilder()
                    .addUpdates(createTruck("B").setAvailable(true).setObservedAtMs(nowMs - 10_000))
                    .build();
            assertThat(awaitResult(simulation, gateway.getFleet().applyUpdates(older))
                            .getResults(0))
                    .matches(result -> !result.getApplied() && !result.hasError());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nodeThatResumesBeforeTheOthersUsesNoOldTime(int nodeId) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            ClusterNode gateway = cluster.getNode(nodeId);
            applyUpdate(simulation, gateway, createTruck("B"));
            setOthersPaused(cluster, nodeId, true);
            cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(10)));
            simulation.runFor(Duration.ofMillis(2_200));
            long nowMs = gateway.process.getWallTime().toEpochMilli();
            UpdateRequest current = UpdateRequest.newBuilder()
                    .addUpdates(createTruck("A").setObservedAtMs(nowMs))
                    .build();

            setOthersPaused(cluster, nodeId, false);
            // The partition may have no leader yet, and the gateway no other clock.
            assertThat(awaitOutcome(simulation, gateway, current)).isIn(APPLIED, "UNAVAILABLE");
            simulation.runFor(Duration.ofMillis(1_500));
            applyUpdate(simulation, gateway, createTruck("B").setAvailable(false));

            UpdateRequest older = UpdateRequest.newBuilder()
                    .addUpdates(createTruck("B").setAvailable(true).setObservedAtMs(nowMs - 10_000))
                    .build();
            assertThat(awaitResult(simulation, gateway.getFleet().applyUpdates(older))
                            .getResults(0))
                    .matches(result -> !result.getApplied() && !result.hasError());
        });
    }

    /** Node 3 has the wrong clock, and node 2 does not resume. */
    @ParameterizedTest
    @CsvSource({"-3600, 1", "-3600, 3", "-400, 1", "-400, 3", "3600, 1"})
    void wrongClockHasNoEffectAfterASuspensionWhileANodeIsPaused(int offsetSeconds, int gatewayId) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            cluster.getNode(3).process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
            simulation.runFor(Duration.ofSeconds(7));
            cluster.getNode(2).process.setPaused(true);
            for (int round = 0; round < 2; round++) {
                cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(15)));
                simulation.runFor(Duration.ofSeconds(12));

                assertAssignsNoTime(simulation, cluster, gatewayId, gatewayId == 3 ? offsetSeconds * -1_000L : 0);
            }
            cluster.getNode(2).process.setPaused(false);
            simulation.runFor(Duration.ofSeconds(20));
            assertAssignsTimeOfClock(simulation, cluster, gatewayId, gatewayId == 3 ? offsetSeconds * -1_000L : 0);
        });
    }

    /** Both clocks step forward equally, as in a suspension, but at no moment is more than one wrong. */
    @Test
    void correctionOfOneClockAndEqualWrongStepOfAnotherHaveNoEffect() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            cluster.getNode(3).process.shiftWallClock(Duration.ofHours(-1));
            simulation.runFor(Duration.ofSeconds(7));
            cluster.getNode(2).process.setPaused(true);
            cluster.getNode(3).process.shiftWallClock(Duration.ofHours(1));
            cluster.getNode(1).process.shiftWallClock(Duration.ofHours(1));
            simulation.runFor(Duration.ofSeconds(12));

            assertAssignsNoTime(simulation, cluster, 1, -3_600_000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {86_400, -86_400})
    void wrongStepWhileTheOthersArePausedHasNoEffectAfterTheirResume(int offsetSeconds) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            ClusterNode gateway = cluster.getNode(1);
            setOthersPaused(cluster, 1, true);
            gateway.process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
            simulation.runFor(Duration.ofMillis(2_200));
            setOthersPaused(cluster, 1, false);
            simulation.runFor(Duration.ofMillis(offsetSeconds > 0 ? 100 : 0));
            long nowMs = cluster.getNode(2).process.getWallTime().toEpochMilli();

            CompletableFuture<UpdateResponse> response = gateway.getFleet()
                    .applyUpdates(UpdateRequest.newBuilder()
                            .addUpdates(createTruck("A").setObservedAtMs(nowMs))
                            .addUpdates(createTruck("B").setObservedAtMs(nowMs + 3_600_000))
                            .build());

            assertThat(awaitResult(simulation, response).getResultsList())
                    .extracting(result -> result.getError().getCode())
                    .containsExactly("", "INVALID_ARGUMENT");
        });
    }

    @ParameterizedTest
    @CsvSource({"240, 0", "86400, 0", "-86400, 0", "240, 2000"})
    void wrongStepOfALeaderWithoutPartitionZeroHasNoEffect(int offsetSeconds, int replyDelayMs) {
        runWithoutPartitionZero((simulation, cluster, leaderId) -> {
            cluster.network.setResponseDelay(reply -> Duration.ofMillis(reply instanceof WallTime ? replyDelayMs : 0));
            cluster.getNode(leaderId).process.shiftWallClock(Duration.ofSeconds(offsetSeconds));
            simulation.runFor(Duration.ofSeconds(3));

            assertAssignsTimeOfClock(simulation, cluster, leaderId, offsetSeconds * -1_000L);
        });
    }

    @Test
    void suspensionOfALeaderWithoutPartitionZeroGivesNoOldTime() {
        runWithoutPartitionZero((simulation, cluster, leaderId) -> {
            cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(10)));
            simulation.runFor(Duration.ofSeconds(3));

            assertAssignsTimeOfClock(simulation, cluster, leaderId, 0);
        });
    }

    /** Neither the samples from before the suspension nor the leader's own clock is right. */
    @Test
    void suspensionAndWrongStepOfALeaderWithoutPartitionZeroHaveNoEffect() {
        runWithoutPartitionZero((simulation, cluster, leaderId) -> {
            cluster.machines.forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(10)));
            cluster.getNode(leaderId).process.shiftWallClock(Duration.ofMinutes(4));
            simulation.runFor(Duration.ofSeconds(3));

            assertAssignsTimeOfClock(simulation, cluster, leaderId, -240_000);
        });
    }

    @Test
    void wrongClockOfANodeThatStartsWithoutPartitionZeroHasNoEffect() {
        runWithoutPartitionZero((simulation, cluster, leaderId) -> {
            SimulatedMachine machine = cluster.machines.get(leaderId - 1);
            machine.stop(false);
            machine.start();
            machine.getProcess().shiftWallClock(Duration.ofDays(-1));
            simulation.runFor(Duration.ofSeconds(15));

            assertAssignsTimeOfClock(simulation, cluster, leaderId, 86_400_000);
        });
    }

    @Test
    void isolatedGatewayWithAWrongClockAcceptsNoFutureTime() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            ClusterNode gateway = cluster.getNode(1);
            setOthersPaused(cluster, 1, true);
            gateway.process.shiftWallClock(Duration.ofDays(1));
            simulation.runFor(Duration.ofMillis(2_200));
            simulation.schedule(Duration.ofMillis(100), () -> setOthersPaused(cluster, 1, false));
            long wrongMs = gateway.process.getWallTime().toEpochMilli();

            assertThat(awaitOutcome(
                            simulation, gateway, createRequest(createTruck("T").setObservedAtMs(wrongMs))))
                    .isEqualTo("INVALID_ARGUMENT");
        });
    }

    /** Both nodes read the same clocks and samples if instead node 1 steps forward wrongly, and nothing is suspended. */
    @Test
    void clockThatStandsStillInASuspensionWhileANodeIsDownHasNoEffect() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            simulation.runFor(Duration.ofSeconds(6));
            cluster.machines.getLast().stop(false);
            cluster.getNode(1).process.shiftWallClock(Duration.ofMinutes(10));
            simulation.runFor(Duration.ofSeconds(10));

            assertAssignsNoTime(simulation, cluster, 1, 0);
            cluster.getNode(2).process.shiftWallClock(Duration.ofMinutes(10));
            assertAssignsTimeOfClock(simulation, cluster, 1, 0);
        });
    }

    /** The node sees no step of its own clocks, and its samples from before the suspension confirm the old time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void clockThatStandsStillInASuspensionAssignsNoOldTime(int nodeId) {
        assertThat(SeedRunner.findViolations(5, simulation -> {
                    SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
                    applyUpdate(simulation, cluster.getNode(nodeId), createEasternTruck());
                    simulation.runFor(Duration.ofSeconds(6));
                    cluster.machines.stream()
                            .filter(machine -> machine.getNodeId() != nodeId)
                            .forEach(machine -> machine.getProcess().shiftWallClock(Duration.ofMinutes(4)));

                    assertAssignsTimeOfClock(simulation, cluster, nodeId, 240_000);
                }))
                .isEmpty();
    }

    /** After an hour a partition may have forgotten that it executed the batch. */
    @Test
    void gatewayResendsNoBatchAfterALongSuspension() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            ClusterNode gateway = cluster.getNode(1);
            List<ClusterNode> others = List.of(cluster.getNode(2), cluster.getNode(3));
            others.forEach(node -> node.process.setPaused(true));
            CompletableFuture<UpdateResponse> response = gateway.getFleet()
                    .applyUpdates(UpdateRequest.newBuilder()
                            .addUpdates(createTruck("T"))
                            .build());
            simulation.runFor(Duration.ofMillis(100));

            gateway.process.shiftWallClock(Duration.ofMinutes(70));
            simulation.runFor(Duration.ofMillis(100));

            assertThat(response)
                    .isCompletedWithValueMatching(
                            value -> value.getResults(0).getError().getCode().equals("UNAVAILABLE"));
        });
    }

    @Test
    void clockThatKeepsSteppingWhileANodeIsDownBlocksNoUpdate() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            cluster.machines.getLast().stop(false);
            for (int step = 1; step <= 200; step++) {
                simulation.schedule(Duration.ofMillis(300L * step), () -> {
                    cluster.getNode(1).process.shiftWallClock(Duration.ofSeconds(2));
                    cluster.getNode(2).process.shiftWallClock(Duration.ofSeconds(2));
                });
            }
            simulation.runFor(Duration.ofSeconds(10));

            for (int index = 0; index < 20; index++) {
                applyUpdate(simulation, cluster.getNode(1), createTruck("T" + index));
            }
        });
    }

    @Test
    void expiryIsLateByAtMostATenthOfTheTtl() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, TTL_SECONDS);
            for (int index = 1; index <= 150; index++) {
                applyUpdate(simulation, cluster.getNode(1), createTruck("T" + index));
                int truckCount = index;
                simulation.schedule(
                        Duration.ofSeconds(TTL_SECONDS - 1),
                        () -> simulation.check(
                                countExpiries(cluster) < truckCount, "truck %d expired early", truckCount));
                simulation.schedule(
                        Duration.ofSeconds(TTL_SECONDS + TTL_SECONDS / 10),
                        () -> simulation.check(
                                countExpiries(cluster) >= truckCount, "truck %d is not expired", truckCount));
                simulation.runFor(Duration.ofMillis(200));
            }
            simulation.runFor(Duration.ofSeconds(TTL_SECONDS + 10));
        });
    }

    @Test
    void frequentElectionsDoNotPreventExpiry() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, 200);
            applyUpdate(simulation, cluster.getNode(1), createTruck("T"));
            // Every node loses its leaderships in each round, which is shorter than the interval of the scans.
            for (int round = 0; round < 44; round++) {
                for (int nodeId = 1; nodeId <= 3; nodeId++) {
                    SimulatedProcess process = cluster.getNode(nodeId).process;
                    process.setPaused(true);
                    simulation.runFor(Duration.ofSeconds(2));
                    process.setPaused(false);
                    simulation.runFor(Duration.ofSeconds(1));
                }
            }
            assertExpired(simulation, cluster);
        });
    }

    @Test
    void frequentRestartsOfAllNodesDoNotPreventExpiry() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = startCluster(simulation, 300);
            applyUpdate(simulation, cluster.getNode(1), createTruck("T"));
            for (int round = 0; round < 34; round++) {
                cluster.machines.forEach(machine -> machine.stop(false));
                cluster.machines.forEach(SimulatedMachine::start);
                simulation.requireWithin(Duration.ofSeconds(60), "no cluster", cluster::findPendingWork);
                simulation.runFor(Duration.ofSeconds(10));
            }
            assertExpired(simulation, cluster);
        });
    }

    private interface LeaderScenario {
        void runScenario(Simulation simulation, SimulatedCluster cluster, int leaderId);
    }

    /** Runs {@code scenario} with the leader of truck T, which reaches no replica of partition 0. */
    private static void runWithoutPartitionZero(LeaderScenario scenario) {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(6));
            cluster.start();
            simulation.runFor(Duration.ofSeconds(6));
            List<Integer> nodeIds = cluster.getLatestView().getReplicaNodeIds(1);
            List<Integer> otherIds = cluster.getLatestView().getReplicaNodeIds(0);
            assertThat(nodeIds).doesNotContainAnyElementsOf(otherIds);
            ClusterNode leader = cluster.getNode(nodeIds.getFirst());
            applyUpdate(simulation, leader, createEasternTruck());
            assertThat(awaitResult(simulation, leader.getFleet().getTruck("T")).getPartition())
                    .isOne();
            for (int otherId : otherIds) {
                cluster.network.blockLink(otherId, nodeIds.getFirst());
                cluster.network.blockLink(nodeIds.getFirst(), otherId);
            }
            scenario.runScenario(simulation, cluster, nodeIds.getFirst());
        });
    }

    /** The correct time is that of the clock of {@code nodeId} plus {@code correctionMs}. */
    private static void assertAssignsTimeOfClock(
            Simulation simulation, SimulatedCluster cluster, int nodeId, long correctionMs) {
        ClusterNode node = cluster.getNode(nodeId);
        applyUpdate(simulation, node, createEasternTruck());
        simulation.runFor(Duration.ofSeconds(2));
        long nowMs = node.process.getWallTime().toEpochMilli() + correctionMs;

        assertThat(awaitOutcome(
                        simulation, node, createRequest(createEasternTruck().setObservedAtMs(nowMs - 5_000))))
                .isEmpty();
        applyUpdate(simulation, node, createEasternTruck().setObservedAtMs(nowMs));
    }

    /**
     * For two clocks that disagree. A current time is never invalid, but only the other clock may show that it is not in the
     * future. The correct time is that of the clock of {@code nodeId} plus {@code correctionMs}.
     */
    private static void assertAssignsNoTime(
            Simulation simulation, SimulatedCluster cluster, int nodeId, long correctionMs) {
        ClusterNode node = cluster.getNode(nodeId);
        long nowMs = node.process.getWallTime().toEpochMilli() + correctionMs;

        assertThat(awaitOutcome(simulation, node, createRequest(createEasternTruck())))
                .isEqualTo("UNAVAILABLE");
        assertThat(awaitOutcome(simulation, node, createRequest(createTruck("F").setObservedAtMs(nowMs + 400_000))))
                .isEqualTo("UNAVAILABLE");
        assertThat(awaitOutcome(simulation, node, createRequest(createTruck("C").setObservedAtMs(nowMs))))
                .isIn(APPLIED, "UNAVAILABLE");
    }

    /** Returns a truck of partition 1. The other trucks are in partition 0. */
    private static Update.Builder createEasternTruck() {
        return createTruck("T").setFixes(0, Fix.newBuilder().setLat(35).setLon(-80));
    }

    private static UpdateRequest createRequest(Update.Builder update) {
        return UpdateRequest.newBuilder().addUpdates(update).build();
    }

    /** Returns {@link #APPLIED}, or the error code of the request or its update, which is empty for a superseded one. */
    private static String awaitOutcome(Simulation simulation, ClusterNode gateway, UpdateRequest request) {
        return awaitResult(
                simulation,
                gateway.getFleet()
                        .applyUpdates(request)
                        .thenApply(response -> response.getResults(0))
                        .thenApply(result -> result.getApplied()
                                ? APPLIED
                                : result.getError().getCode())
                        .exceptionally(failure ->
                                Status.fromThrowable(failure).getCode().name()));
    }

    private static void setOthersPaused(SimulatedCluster cluster, int nodeId, boolean isPaused) {
        cluster.machines.stream()
                .filter(machine -> machine.getNodeId() != nodeId)
                .forEach(machine -> machine.getProcess().setPaused(isPaused));
    }

    private static void assertExpired(Simulation simulation, SimulatedCluster cluster) {
        GetTruckResponse read =
                awaitResult(simulation, cluster.getNode(1).getFleet().getTruck("T"));
        assertThat(read.getTruck().getExpired()).as("expired").isTrue();
    }

    private static SimulatedCluster startCluster(Simulation simulation, int ttlSeconds) {
        SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
        cluster.editSettings(settings -> settings.getPolicyBuilder().setPositionTtlSeconds(ttlSeconds));
        cluster.start();
        return cluster;
    }

    private static Update.Builder createTruck(String truckId) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(2)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(39).setLon(-93));
    }

    private static double countExpiries(SimulatedCluster cluster) {
        return IntStream.rangeClosed(1, 3)
                .mapToDouble(nodeId -> cluster.getNode(nodeId).getCount("skyline.positions.expired"))
                .sum();
    }

    private static void applyUpdate(Simulation simulation, ClusterNode gateway, Update.Builder update) {
        assertThat(awaitOutcome(simulation, gateway, createRequest(update))).isEqualTo(APPLIED);
    }

    private static <T> T awaitResult(Simulation simulation, CompletableFuture<T> future) {
        assertThat(simulation.runUntil(future::isDone, Duration.ofSeconds(30))).isTrue();
        return future.join();
    }
}
