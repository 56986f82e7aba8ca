package com.dellwyn.skyline.server.simulation.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.backlog.BacklogMonitor;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.ClientCall;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone on node 1, on nodes whose evaluation of a cut takes a given virtual time. */
final class SlowZoneTest {
    private static final Duration PROMISED_LAG = Duration.ofSeconds(2);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STEP = Duration.ofMillis(100);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ZoneCluster cluster = new ZoneCluster(simulation);
    private final FleetModel fleet = new FleetModel(simulation, cluster.nodes, List.of());
    private final GatewayModel gateway = new GatewayModel(simulation, cluster.network, cluster::getView, fleet);
    private final SimulatedProcess writer = new SimulatedProcess(simulation, 4);
    private final BacklogMonitor backlogs =
            new BacklogMonitor(writer, cluster.network.createChannels(writer), cluster::getView);

    @BeforeEach
    void loadZone() {
        var _ = measureMaxBacklog(Duration.ofSeconds(3));
    }

    @Test
    void queriesDoNotStarveOnASuccessorThatIsSlowerThanItsPredecessor() {
        getNode(2).cutDuration = Duration.ofMillis(300);

        cluster.changeMap(
                KdTree.create(tile -> new KdTree.Leaf(tile, List.of(tile.face() == 0 ? 2 : 1))),
                8_000,
                8_001,
                READY_TIMEOUT);

        assertQueriesStayFresh();
    }

    @Test
    void successorIsReadyOnlyWhenItHasCaughtUp() {
        getNode(2).cutDuration = Duration.ofMillis(60);
        getNode(2).nextCutDelay = Duration.ofSeconds(5);

        cluster.changeMap(
                KdTree.create(tile -> new KdTree.Leaf(tile, List.of(tile.face() == 0 ? 2 : 1))), 10, 11, READY_TIMEOUT);

        List<Long> cut = fleet.getCut();
        assertThat(simulation.runUntil(() -> gateway.haveAllReached(cut), PROMISED_LAG))
                .isTrue();
    }

    @Test
    void queriesAdvanceWhileASuccessorWaitsForItsFirstOwnCut() {
        cluster.delaySnapshots(Duration.ofSeconds(3));

        cluster.changeMap(
                KdTree.create(tile -> new KdTree.Leaf(tile, List.of(tile.face() == 0 ? 2 : 1))), 10, 11, READY_TIMEOUT);

        assertQueriesStayFresh();
    }

    @Test
    void zoneStaysWithItsQueriesWhileAPartitionHasNoMajority() {
        List<Long> cut = List.of(fleet.getCut().getFirst() - 1, 0L);
        fleet.loseMajority(1);
        simulation.runFor(Duration.ofSeconds(1));

        cluster.startWarming(KdTree.create(tile -> new KdTree.Leaf(tile, List.of(tile.face() == 0 ? 2 : 1))));
        assertThat(simulation.runUntil(cluster::areSuccessorsReady, Duration.ofSeconds(5)))
                .isFalse();

        // A refetch holds the cut until the partition returns. The queries that have subscribed meanwhile are answered
        // too.
        assertThat(simulation.runUntil(() -> gateway.haveAllReached(cut), PROMISED_LAG))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorDoesNotWaitForALateOwnerThatKeepsAClient(boolean isOwnerDown) {
        // Node 1 loses its leaderships, so that only its zone is late.
        getNode(1).process.setPaused(true);
        simulation.runFor(Duration.ofSeconds(1));
        getNode(1).process.setPaused(false);
        simulation.runFor(Duration.ofSeconds(13));
        ClusterView.ZoneRoute route = cluster.getView().findZone(new FacePoint(0, 0, 0), "", 0);
        // The gateway of a starved node does not learn of the new map.
        QueryCommands.Builder commands = QueryCommands.newBuilder();
        commands.addCommandsBuilder()
                .getOpenBuilder()
                .setZone(route.zone())
                .setSpec(QuerySpec.newBuilder()
                        .setLatE7(400_000_000)
                        .setLonE7(-900_000_000)
                        .setThreshold(0.5));
        GatewayModel.startCall(cluster.network.createChannels(writer), 1, new ClientCall.Listener<>() {})
                .sendMessage(commands.build());
        KdTree nextMap = KdTree.create(tile ->
                new KdTree.Leaf(tile, List.of(tile.face() == 0 ? route.nodeIds().get(1) : 1)));
        if (isOwnerDown) {
            cluster.markNodeDown(1);
            cluster.activateMap(nextMap);
        } else {
            cluster.changeMap(nextMap, 10, 11, READY_TIMEOUT);
        }

        for (int delayMs = 100; delayMs <= 1_500; delayMs += 100) {
            simulation.runFor(Duration.ofMillis(300));
            cluster.network.setNodeDelay(1, Duration.ofMillis(delayMs));
        }

        assertQueriesStayFresh();
    }

    @Test
    void newEvaluatorWithOnlyShadowsReportsABacklogOnlyIfItLasts() {
        getNode(2).cutDuration = Duration.ofMillis(700);
        QueryCommands.Builder commands = QueryCommands.newBuilder();
        commands.addCommandsBuilder()
                .getOpenBuilder()
                .setZone(cluster.getView()
                        .findZone(new FacePoint(0, 0, 0), "", 0)
                        .zone())
                .setIsShadow(true)
                .setSpec(QuerySpec.newBuilder()
                        .setLatE7(400_000_000)
                        .setLonE7(-900_000_000)
                        .setThreshold(0.5));
        GatewayModel.startCall(cluster.network.createChannels(writer), 2, new ClientCall.Listener<>() {})
                .sendMessage(commands.build());
        BooleanSupplier hasBacklog =
                () -> getNode(2).coordinator.measureBacklogs().stream().anyMatch(backlog -> backlog.getAgeMs() > 0);

        assertThat(simulation.runUntil(hasBacklog, Duration.ofSeconds(9))).isFalse();
        assertThat(simulation.runUntil(hasBacklog, Duration.ofSeconds(6))).isTrue();
    }

    @Test
    void gatewayWithoutQueriesLearnsOfABacklogAndItsSources() {
        assertThat(measureMaxBacklog(Duration.ofSeconds(1))).isZero();

        getNode(1).cutDuration = Duration.ofMillis(500);

        assertThat(measureMaxBacklog(Duration.ofSeconds(3)))
                .isBetween(Duration.ofMillis(800), Duration.ofMillis(1_100));
        assertThat(backlogs.getBacklog().agesNs()).containsOnlyKeys(0, 1);
    }

    @Test
    void gatewayWithoutUpdatesGetsNoReportsUntilItsNextUpdate() {
        AtomicInteger reportCount = new AtomicInteger();
        cluster.network.setResponseObserver(
                (_, _, response) -> reportCount.addAndGet(response instanceof BacklogReport ? 1 : 0));
        getNode(1).cutDuration = Duration.ofMillis(500);
        simulation.runFor(Duration.ofSeconds(12));
        assertThat(reportCount.getAndSet(0)).isPositive();

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(reportCount).hasValue(0);
        assertThat(measureMaxBacklog(Duration.ofSeconds(1))).isPositive();
    }

    @Test
    void backlogOnANodeWithFreeCpuTimeLimitsNoUpdates() {
        getNode(1).cutDuration = Duration.ofSeconds(1);

        assertThat(measureMaxBacklog(Duration.ofMillis(3_500))).isGreaterThan(Duration.ofSeconds(1));
        assertThat(backlogs.getBacklog().overloadedPartitions()).isEmpty();
    }

    @Test
    void backlogDuringAFailoverLimitsNoUpdates() {
        getNode(1).cutDuration = Duration.ofMillis(500);
        getNode(1).hasUnreachablePeer = true;

        assertThat(measureMaxBacklog(Duration.ofSeconds(3))).isZero();
    }

    @Test
    void backlogOfAnUnreachableNodeExpires() {
        getNode(1).cutDuration = Duration.ofMillis(500);
        assertThat(measureMaxBacklog(Duration.ofSeconds(2))).isPositive();

        cluster.network.blockLink(1, writer.getNodeId());
        simulation.runFor(Duration.ofMillis(600));

        assertThat(measureMaxBacklog(Duration.ofSeconds(1))).isZero();
    }

    private void assertQueriesStayFresh() {
        for (int count = 0; count < 20; count++) {
            simulation.runFor(STEP);
            assertThat(simulation.runUntil(gateway.createReachedCondition(fleet.getCut()), PROMISED_LAG))
                    .isTrue();
        }
    }

    private ZoneNode getNode(int nodeId) {
        return cluster.nodes.stream()
                .filter(node -> node.process.getNodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }

    private Duration measureMaxBacklog(Duration duration) {
        long maxAgeNs = 0;
        for (long step = duration.dividedBy(STEP); step > 0; step--) {
            simulation.runFor(STEP);
            maxAgeNs = Math.max(
                    maxAgeNs, backlogs.getBacklog().agesNs().values().stream().reduce(0L, Math::max));
        }
        return Duration.ofNanos(maxAgeNs);
    }
}
