package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.control.plan.CpuSimulation.Host;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by CPU time, under loads that fit with two evaluators per zone, with one, or not at all. */
final class LoadPlanningTest {
    private static final int MACHINE_COUNT = 12;

    @Test
    void startOfALoadChangesNothingWhileTheJvmCompiles() {
        CpuSimulation simulation = createSharedMachine(6);
        simulation.isCompiling = true;
        runLoad(simulation, 2, 5);
        simulation.isCompiling = false;
        runLoad(simulation, 1, 30);

        assertThat(simulation.mapChangeCount).as("%s", simulation).isZero();
    }

    @Test
    void briefStallWhileTheJvmCompilesShedsNothing() {
        CpuSimulation simulation = createSharedMachine(6);
        simulation.isCompiling = true;
        runLoad(simulation, 1, 2);
        simulation.hosts.getFirst().backgroundCores += 18;
        runLoad(simulation, 1, 3);
        simulation.hosts.getFirst().backgroundCores -= 18;
        assertThat(simulation.cluster.cutsAreLate).as("%s", simulation).isTrue();
        runLoad(simulation, 1, 20);

        assertThat(simulation.mapChangeCount).as("%s", simulation).isZero();
    }

    @Test
    void singleStallOfAWarmSharedMachineShedsNothing() {
        CpuSimulation simulation = createSharedMachine(6);
        runLoad(simulation, 1, 10);
        simulation.hosts.getFirst().backgroundCores += 12;
        runLoad(simulation, 1, 3);
        simulation.hosts.getFirst().backgroundCores -= 12;
        runLoad(simulation, 1, 20);

        assertThat(simulation.mapChangeCount).as("%s", simulation).isZero();
    }

    @Test
    void allEvaluatorsReturnToASharedMachineThatHeldThemBeforeABurst() {
        CpuSimulation simulation = createSharedMachine(7.6);
        runLoad(simulation, 1, 20);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
        runLoad(simulation, 2.5, 10);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isPositive();

        runLoad(simulation, 1, 40);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
    }

    @Test
    void startOfALoadThatKeepsMostAnswersLateShedsAllAtOnce() {
        CpuSimulation simulation = createSharedMachine(12);
        simulation.isCompiling = true;
        runLoad(simulation, 2, 6);

        assertThat(simulation.mapChangeCount).as("%s", simulation).isEqualTo(1);
        assertThat(simulation.countDegradedShards()).isEqualTo(simulation.cluster.state.getLoadedZonesCount());
    }

    @Test
    void burstShedsEvenlyAndEachEvaluatorIsLoadedOnceAfterIt() {
        CpuSimulation simulation = createSharedMachine(6);
        runLoad(simulation, 2.5, 10);
        long shedCount = simulation.countDegradedShards();
        assertThat(shedCount).as("%s", simulation).isPositive();
        assertThat(computeSkew(simulation)).as("%s", simulation).isLessThan(1.2);

        runLoad(simulation, 1, 30);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
        assertThat(simulation.loadCount).as("%s", simulation).isEqualTo(shedCount);
    }

    @ParameterizedTest
    @ValueSource(doubles = {11, 14, 25})
    void machineThatIsTooSmallForTwoEvaluatorsSettles(double fleetCores) {
        CpuSimulation simulation = createSharedMachine(fleetCores);
        runLoad(simulation, 1, 30);
        assertThat(computeSkew(simulation)).as("%s", simulation).isLessThan(1.3);
        simulation.resetCounters();
        runLoad(simulation, 1, fleetCores == 14 ? 300 : 60);

        assertThat(simulation.mapChangeCount).as("%s", simulation).isZero();
        assertThat(simulation.lateSeconds > 0).as("%s", simulation).isEqualTo(fleetCores > 20);
    }

    @Test
    void twinOfAHotZoneIsShedBeforeThoseOfTheOthers() {
        CpuSimulation simulation = createSharedMachine(3);
        simulation.setCostByPosition(point -> Math.hypot(point.u() - 0.05, point.v() - 0.05) < 0.02 ? 450 : 1);
        runLoad(simulation, 1, 40);

        assertThat(simulation.countDegradedShards()).as("%s", simulation).isBetween(1L, 10L);
        assertThat(simulation.lateSeconds).as("%s", simulation).isZero();
    }

    @Test
    void hotZoneThatFitsKeepsBothEvaluatorsAndIsNotSplit() {
        CpuSimulation simulation = new CpuSimulation(1, 3, new Host(16, 1), 2_000_000, 3);
        simulation.setCostByPosition(point -> Math.hypot(point.u() - 0.05, point.v() - 0.05) < 0.02 ? 270 : 1);
        int shardCount = simulation.cluster.state.getLoadedZonesCount();
        for (int second = 0; second < 50; second++) {
            runLoad(simulation, 1, 1);
            assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
        }

        assertThat(Collections.max(simulation.listDemands()))
                .as("%s", simulation)
                .isGreaterThan(4);
        assertThat(simulation.cluster.state.getLoadedZonesList()).hasSize(shardCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void loadThatFitsKeepsBothEvaluatorsOnMachinesOfUnequalSpeed(long seed) {
        CpuSimulation simulation = createCluster(seed, 25);
        raiseLoad(simulation);

        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
        assertThat(simulation.lateSeconds).as("%s", simulation).isZero();
        assertThat(computeSkew(simulation)).as("%s", simulation).isLessThan(1.35);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void loadThatFitsOnlyOnceIsHeldAndTheMapSettles(long seed) {
        CpuSimulation simulation = createCluster(seed, 50);
        raiseLoad(simulation);
        assertThat(simulation.lateSeconds).as("%s", simulation).isZero();

        simulation.resetCounters();
        runLoad(simulation, 1, 40);
        assertThat(simulation.lateSeconds).as("%s", simulation).isZero();
        assertThat(simulation.loadCount).as("%s", simulation).isLessThanOrEqualTo(3);
        assertThat(Collections.min(simulation.listDemands()))
                .as("%s", simulation)
                .isGreaterThan(2.5);

        runLoad(simulation, 0.2, 40);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
    }

    @Test
    void clusterThatIsTooSmallLoadsFewZonesWhileItSlowsTheWriters() {
        CpuSimulation simulation = createCluster(3, 100);
        raiseLoad(simulation);
        simulation.resetCounters();
        runLoad(simulation, 1, 60);

        assertThat(simulation.lateSeconds).as("%s", simulation).isGreaterThan(50);
        assertThat(simulation.loadCount).as("%s", simulation).isLessThanOrEqualTo(3);
    }

    @Test
    void machineThatLosesItsCoresLosesItsEvaluatorsWithinSeconds() {
        CpuSimulation simulation = createCluster(4, 20);
        runLoad(simulation, 1, 20);
        simulation.hosts.get(5).backgroundCores = 7.5;
        runLoad(simulation, 1, 4);
        assertThat(simulation.listDemands().get(5)).as("%s", simulation).isLessThan(0.5);

        runLoad(simulation, 1, 10);
        assertThat(simulation.countDegradedShards()).as("%s", simulation).isZero();
        simulation.resetCounters();
        runLoad(simulation, 1, 40);
        assertThat(simulation.listDemands().get(5)).as("%s", simulation).isLessThan(0.5);
        assertThat(simulation.loadCount).as("%s", simulation).isLessThanOrEqualTo(1);
    }

    @Test
    void zoneThatLagsBesideIdleCoresIsSplit() {
        CpuSimulation simulation = createCluster(5, 15);
        simulation.maxParallelism = 2;
        simulation.setCostByPosition(point -> Math.hypot(point.u() - 0.05, point.v() - 0.05) < 0.04 ? 12 : 1);
        runLoad(simulation, 1, 80);
        assertThat(simulation.lateSeconds).as("%s", simulation).isPositive();

        simulation.resetCounters();
        runLoad(simulation, 1, 10);
        assertThat(simulation.lateSeconds).as("%s", simulation).isZero();
    }

    /** Three nodes on 32 cores, of which 20 are free for evaluators. */
    private static CpuSimulation createSharedMachine(double fleetCores) {
        Host host = new Host(32, 3);
        host.backgroundCores = 12;
        return new CpuSimulation(1, 1, host, 2_000_000, fleetCores);
    }

    /** The machines have 82 free cores in all. They differ in speed, and the zones in their cost per truck. */
    private static CpuSimulation createCluster(long seed, double fleetCores) {
        Host model = new Host(8, 1);
        model.backgroundCores = 1.2;
        CpuSimulation simulation = new CpuSimulation(seed, MACHINE_COUNT, model, 1_700_000, fleetCores);
        Random random = new Random(seed);
        simulation.hosts.forEach(host -> host.slowdown = random.nextDouble(0.8, 1.25));
        simulation.setCostByPosition(point -> 1 + 0.5 * Math.sin(25 * point.u()) * Math.cos(19 * point.v()));
        return simulation;
    }

    private static void raiseLoad(CpuSimulation simulation) {
        List.of(0.25, 0.5, 0.75, 1.0).forEach(rate -> runLoad(simulation, rate, 20));
    }

    private static void runLoad(CpuSimulation simulation, double offeredRate, int seconds) {
        simulation.offeredRate = offeredRate;
        simulation.runSeconds(seconds);
    }

    /** Returns the ratio of the busiest node's demand to the mean. */
    private static double computeSkew(CpuSimulation simulation) {
        List<Double> demands = simulation.listDemands();
        return Collections.max(demands)
                / demands.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
    }
}
