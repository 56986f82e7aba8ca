package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.AckIndex;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the age of answers while one node is short of CPU time, or its links are delayed. */
final class SlowNodeFreshnessTest {
    private static final Duration PROMISED_AGE = Duration.ofSeconds(2);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ClusterRun run = new ClusterRun(
            simulation, new ClusterSettings(3, 6, 600, 4_096, 2, 1, Duration.ofMillis(1)), new Violations());

    @BeforeEach
    void startLoad() {
        run.startLoad(Duration.ofMillis(80));
        run.watchers.add(new WatchClient(run.clients, 1, 60, true));
        simulation.runFor(Duration.ofSeconds(12));
    }

    @Test
    void answersAreFreshOnEqualNodes() {
        assertThat(measureMaxAnswerAge(Duration.ofSeconds(5))).isLessThan(PROMISED_AGE);
    }

    @Test
    void answersAreFreshAMinuteAfterOneNodeHasBecomeSlow() {
        run.watchers.forEach(watcher -> watcher.avoidGateways(Set.of(2)));
        run.cluster.getNode(2).process.getCpu().setSlowdownFactor(150);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(measureMaxAnswerAge(Duration.ofSeconds(20))).isLessThan(PROMISED_AGE);
    }

    @Test
    void answersStayFreshWhileOneNodeBecomesSlow() {
        run.watchers.forEach(watcher -> watcher.avoidGateways(Set.of(2)));
        simulation.runFor(Duration.ofSeconds(1));
        run.cluster.getNode(2).process.getCpu().setSlowdownFactor(500);

        assertThat(measureMaxAnswerAge(Duration.ofSeconds(8))).isLessThan(PROMISED_AGE);
    }

    @Test
    void answersAreFreshSoonAfterTheControlLeaderHasBecomeSlow() {
        var status = run.cluster.getNode(1).agent.getAdmin().getStatus();
        simulation.runFor(Duration.ofSeconds(1));
        int leaderId = status.join().getControlLeader();
        run.watchers.forEach(watcher -> watcher.avoidGateways(Set.of(leaderId)));
        run.cluster.getNode(leaderId).process.getCpu().setSlowdownFactor(1_500);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(measureMaxAnswerAge(Duration.ofSeconds(5))).isLessThan(PROMISED_AGE);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_500})
    void answersAreFreshSoonAfterTheLinksOfOneNodeHaveBecomeDelayed(int oneWayDelayMs) {
        run.watchers.forEach(watcher -> watcher.avoidGateways(Set.of(2)));
        for (int step = 1; step <= 5; step++) {
            run.cluster.network.setNodeDelay(2, Duration.ofMillis(oneWayDelayMs * step / 5));
            simulation.runFor(Duration.ofSeconds(1));
        }
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(measureMaxAnswerAge(Duration.ofSeconds(10))).isLessThan(PROMISED_AGE);
        assertThat(StateView.listAssignments(run.cluster.getLatestView().getZoneMap()))
                .noneMatch(zone -> zone.getNodeId() == 2);
    }

    /** Runs for {@code duration}, and returns the longest time in it for which an answer lacked an acknowledged update. */
    private Duration measureMaxAnswerAge(Duration duration) {
        long startNs = simulation.getTimeNs();
        long maxAgeNs = 0;
        while (simulation.getTimeNs() - startNs < duration.toNanos()) {
            simulation.runFor(Duration.ofMillis(100));
            AckIndex acks = new AckIndex(run.clients.history);
            for (History.QueryTrace query : run.clients.history.queries) {
                long missingAckNs =
                        acks.findEarliestMissingAckNs(query.frames().getLast().cut());
                maxAgeNs = Math.max(maxAgeNs, simulation.getTimeNs() - Math.max(startNs, missingAckNs));
            }
        }
        return Duration.ofNanos(maxAgeNs);
    }
}
