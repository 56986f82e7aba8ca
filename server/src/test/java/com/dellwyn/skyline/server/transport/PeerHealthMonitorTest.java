package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerHealthMonitorTest {
    private static final int PEER_ID = 2;
    private static final Duration DETECTION_TIME = Duration.ofMillis(1_100);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final PeerHealth health = new PeerHealthMonitor(network.createChannels(process), process);
    private final SimulatedProcess peer = startPeer(PEER_ID);
    private int pingCount;

    @BeforeEach
    void startMonitoring() {
        network.setObserver((_, _, _) -> pingCount++);
        assertThat(isReportedWithin(Duration.ofSeconds(2))).isFalse();
    }

    @AfterEach
    void closeSimulation() {
        simulation.close();
    }

    @Test
    void reportsAnEndedProcessAtOnceUntilItRestarts() {
        peer.kill();
        network.onProcessEnded(peer, false);
        assertThat(isReportedWithin(Duration.ofMillis(50))).isTrue();
        var _ = startPeer(PEER_ID);
        assertThat(isClearedWithin(Duration.ofMillis(300))).isTrue();
    }

    @Test
    void reportsAPausedPeerUntilItResumes() {
        peer.setPaused(true);
        assertThat(isReportedWithin(DETECTION_TIME)).isTrue();
        assertThat(isClearedWithin(Duration.ofSeconds(20))).isFalse();
        peer.setPaused(false);
        assertThat(isClearedWithin(Duration.ofMillis(200))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 1300, false", "false, 3000, true", "true, 1300, false", "true, 2500, true"})
    void reportsTheEndOfALongOutageForAFewSeconds(boolean isLocal, int pauseMs, boolean isReported) {
        SimulatedProcess paused = isLocal ? process : peer;
        paused.setPaused(true);
        for (int step = 0; step < pauseMs / 100; step++) {
            var _ = health.isUnreachable(PEER_ID);
            simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(health.hasOutageJustEnded()).isFalse();

        paused.setPaused(false);
        simulation.runFor(Duration.ofMillis(300));

        assertThat(health.hasOutageJustEnded()).isEqualTo(isReported);
        simulation.runFor(PeerHealthMonitor.CATCH_UP_DURATION);
        assertThat(health.hasOutageJustEnded()).isFalse();
    }

    @Test
    void reportsAOneWayPartition() {
        network.blockLink(1, PEER_ID);
        assertThat(isReportedWithin(DETECTION_TIME)).isTrue();
    }

    @Test
    void toleratesAConnectionReset() {
        network.resetConnections(1, PEER_ID);
        assertThat(isReportedWithin(Duration.ofSeconds(3))).isFalse();
    }

    @Test
    void toleratesLongerStallsOfAPeerThatHasBeenSlow() {
        for (int stallMs : List.of(650, 1_000, 1_600, 2_500)) {
            peer.setPaused(true);
            assertThat(isReportedWithin(Duration.ofMillis(stallMs))).isFalse();
            peer.setPaused(false);
            assertThat(isReportedWithin(Duration.ofMillis(250))).isFalse();
        }
    }

    @Test
    void doesNotCountItsOwnPause() {
        peer.setPaused(true);
        assertThat(isReportedWithin(Duration.ofMillis(400))).isFalse();
        process.setPaused(true);
        simulation.runFor(Duration.ofSeconds(2));
        process.setPaused(false);
        assertThat(isReportedWithin(Duration.ofMillis(100))).isFalse();
    }

    @Test
    void sendsNoPingsToAPeerThatSendsMessagesOrIsNoLongerPolled() {
        pingCount = 0;
        for (int step = 0; step < 50; step++) {
            health.recordMessage(PEER_ID);
            assertThat(isReportedWithin(Duration.ofMillis(100))).isFalse();
        }
        assertThat(pingCount).isZero();
        simulation.runFor(Duration.ofMillis(MonitoredPeer.EXPIRY_MS + 200));
        pingCount = 0;
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(pingCount).isZero();
    }

    @Test
    void boundsItsPingsAndReportsOnlyTheLostOfAThousandPeers() {
        List<Integer> nodeIds = IntStream.range(3, 1_002).boxed().toList();
        nodeIds.forEach(this::startPeer);
        pingCount = 0;
        peer.setPaused(true);
        for (int second = 0; second < 12; second++) {
            assertThat(nodeIds).noneMatch(health::isUnreachable);
            var _ = health.isUnreachable(PEER_ID);
            simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(health.isUnreachable(PEER_ID)).isTrue();
        assertThat(pingCount).isLessThanOrEqualTo(1_210);
    }

    private SimulatedProcess startPeer(int nodeId) {
        SimulatedProcess started = new SimulatedProcess(simulation, nodeId);
        network.startServer(started, List.of(new LivenessService()));
        return started;
    }

    private boolean isReportedWithin(Duration timeout) {
        return simulation.runUntil(() -> health.isUnreachable(PEER_ID), timeout);
    }

    private boolean isClearedWithin(Duration timeout) {
        return simulation.runUntil(() -> !health.isUnreachable(PEER_ID), timeout);
    }
}
