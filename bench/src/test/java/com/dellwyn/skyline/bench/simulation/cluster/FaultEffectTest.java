package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Shows that the faults of {@link FailoverScenario} take effect, which a met target alone would not. */
final class FaultEffectTest {
    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @Test
    void slowNodeIsStoppedFor90PercentOfTheTime() {
        FailoverScenario scenario = startScenario(FaultKind.SLOW_NODE, 3);
        SimulatedMachine victim = scenario.run.cluster.machines.getFirst();
        List<Boolean> samples = new ArrayList<>();
        simulation.repeat(
                Duration.ofMillis(10), () -> samples.add(victim.getProcess().isPaused()));

        scenario.injectFault(victim);

        assertThat((double) Collections.frequency(samples, true) / samples.size())
                .isBetween(0.88, 0.92);
    }

    @Test
    void slowDiskDelaysEveryWriteWhoseMajorityNeedsIt() {
        FailoverScenario scenario = startScenario(FaultKind.SLOW_DISK, 3);
        scenario.injectFault(scenario.run.cluster.machines.getFirst());
        scenario.run.cluster.machines.getLast().stop(false);
        long startNs = simulation.getTimeNs();

        simulation.runFor(Duration.ofSeconds(10));

        assertThat(streamLatenciesNs(scenario, startNs).min().orElseThrow())
                .isGreaterThanOrEqualTo(FailoverScenario.SYNC_DELAY.toNanos());
    }

    @Test
    void sitesAreARoundTripApartAndFailAsAWhole() {
        FailoverScenario scenario = startScenario(FaultKind.SITE_LOSS, 6);
        SimulatedCluster cluster = scenario.run.cluster;
        assertThat(cluster.getLatestView().getState().getMembersList().stream()
                        .map(Member::getSite)
                        .distinct())
                .hasSize(3);
        assertThat(streamLatenciesNs(scenario, 0).min().orElseThrow())
                .isGreaterThanOrEqualTo(FailoverScenario.SITE_ROUND_TRIP.toNanos());

        scenario.injectFault(cluster.machines.getFirst());

        assertThat(cluster.machines)
                .filteredOn(machine -> !machine.isRunning())
                .extracting(SimulatedMachine::getNodeId)
                .containsExactly(1, 4);
    }

    @Test
    void upgradeReplacesEveryProcessAndOneAtATime() {
        FailoverScenario scenario = startScenario(FaultKind.UPGRADE, 3);
        SimulatedCluster cluster = scenario.run.cluster;
        List<SimulatedProcess> oldProcesses =
                cluster.machines.stream().map(SimulatedMachine::getProcess).toList();
        List<Long> servingCounts = new ArrayList<>();
        simulation.repeat(
                Duration.ofMillis(10),
                () -> servingCounts.add(cluster.machines.stream()
                        .filter(machine -> cluster.hasRejoined(machine.getNodeId()))
                        .count()));

        scenario.injectFault(cluster.machines.getFirst());

        assertThat(oldProcesses).noneMatch(SimulatedProcess::isAlive);
        assertThat(Collections.min(servingCounts)).isEqualTo(2);
        assertThat(servingCounts.getLast()).isEqualTo(3);
    }

    private FailoverScenario startScenario(FaultKind kind, int nodeCount) {
        var scenario = new FailoverScenario(simulation, kind, nodeCount, new Violations());
        scenario.startLoad();
        return scenario;
    }

    private static LongStream streamLatenciesNs(FailoverScenario scenario, long startNs) {
        return scenario.run.clients.history.writes.stream()
                .filter(History.Write::isApplied)
                .filter(write -> write.sentNs() > startNs)
                .mapToLong(write -> write.endNs() - write.sentNs());
    }
}
