package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which faults move the leaderships of three loaded nodes, and how soon. No pause here reaches the leader timeout. */
final class GrayLeaderTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(550);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final FailoverScenario scenario = new FailoverScenario(simulation, FaultKind.NONE, 3, new Violations());
    private final SimulatedCluster cluster = scenario.run.cluster;
    private double groupCount;

    @BeforeEach
    void startLoad() {
        scenario.startLoad();
        assertThat(NODE_IDS).allMatch(nodeId -> countLeaderships(List.of(nodeId)) > 0);
        groupCount = countLeaderships(NODE_IDS);
    }

    @Test
    void pausedLeaderIsReplacedAndNoZoneChangesItsSource() {
        double changeCount = sumCounters("skyline.candidate.source.changes");

        pauseNodes(List.of(1));

        assertThat(countLeaderships(List.of(2, 3))).isEqualTo(groupCount);
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(sumCounters("skyline.candidate.source.changes")).isEqualTo(changeCount);
    }

    @Test
    void zonesOfAReturningNodeWaitForItsOwnReplicas() {
        double changeCount = sumCounters("skyline.candidate.source.changes");
        SimulatedProcess process = cluster.getNode(1).process;
        process.setPaused(true);
        simulation.runFor(Duration.ofSeconds(4));

        // With a real fleet, the replicas take seconds to catch up.
        cluster.machines.getFirst().getDisk().setExtraSyncTime(Duration.ofSeconds(1));
        process.setPaused(false);
        simulation.runFor(Duration.ofSeconds(2));
        cluster.machines.getFirst().getDisk().setExtraSyncTime(Duration.ZERO);
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(sumCounters("skyline.candidate.source.changes")).isEqualTo(changeCount);
    }

    @Test
    void nodeThatReachesBothEndsOfACutLinkLeadsAllGroups() {
        cluster.network.blockLink(1, 2);
        cluster.network.blockLink(2, 1);
        simulation.runFor(Duration.ofMillis(800));

        assertThat(countLeaderships(List.of(3))).isEqualTo(groupCount);
    }

    @Test
    void pausesOfAllNodesCauseNoElection() {
        double electionCount = sumCounters("skyline.raft.elections.won");

        for (int round = 0; round < 10; round++) {
            pauseNodes(NODE_IDS);
            simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(sumCounters("skyline.raft.elections.won")).isEqualTo(electionCount);
    }

    /** A new control leader does not know that the old one was outvoted, and plans transfers to it. */
    @Test
    void slowFormerControlLeaderGetsNoLeadershipBack() {
        var status = cluster.getNode(1).agent.getAdmin().getStatus();
        assertThat(simulation.runUntil(status::isDone, Duration.ofSeconds(1))).isTrue();
        ClusterNode slowNode = cluster.getNode(status.join().getControlLeader());
        double electionCount = slowNode.getCount("skyline.raft.elections.won");

        for (int round = 0; round < 50; round++) {
            slowNode.process.setPaused(true);
            simulation.runFor(Duration.ofMillis(400));
            slowNode.process.setPaused(false);
            simulation.runFor(Duration.ofMillis(200));
        }

        assertThat(slowNode.getGaugeValue("skyline.raft.leaders")).isZero();
        assertThat(slowNode.getCount("skyline.raft.elections.won")).isEqualTo(electionCount);
    }

    private void pauseNodes(List<Integer> nodeIds) {
        List<SimulatedProcess> processes =
                nodeIds.stream().map(nodeId -> cluster.getNode(nodeId).process).toList();
        processes.forEach(process -> process.setPaused(true));
        simulation.runFor(PAUSE_DURATION);
        processes.forEach(process -> process.setPaused(false));
    }

    private double countLeaderships(List<Integer> nodeIds) {
        return nodeIds.stream()
                .mapToDouble(nodeId -> cluster.getNode(nodeId).getGaugeValue("skyline.raft.leaders"))
                .sum();
    }

    private double sumCounters(String counterName) {
        return NODE_IDS.stream()
                .mapToDouble(nodeId -> cluster.getNode(nodeId).getCount(counterName))
                .sum();
    }
}
