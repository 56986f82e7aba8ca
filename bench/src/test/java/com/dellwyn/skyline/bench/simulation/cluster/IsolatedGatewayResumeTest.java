package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No process ends here, and each outage is shorter than the 10 s for which a zone keeps its cuts. */
final class IsolatedGatewayResumeTest {
    private static final int NODE_COUNT = 3;
    private static final int SEED_COUNT = 8;

    /** No client is stale for long enough to leave its gateway. */
    private static final Duration SHORT_ISOLATION_TIME = Duration.ofSeconds(3);

    private static final Duration ISOLATION_TIME = Duration.ofSeconds(4);
    private static final Duration LONG_ISOLATION_TIME = Duration.ofSeconds(6);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

    @Test
    void queriesResumeAfterReconnects() {
        runScenario(1, (simulation, run) -> {
            run.watchers.forEach(watcher -> watcher.closeConnection("the client reconnects"));
            simulation.runFor(Duration.ofSeconds(4));
        });
    }

    @Test
    void isolatedGatewayReturnsToTheOwnersThatHaveItsCuts() {
        runScenario(1, (simulation, run) -> isolateIdleNodes(simulation, run, SHORT_ISOLATION_TIME));
    }

    @Test
    void isolatedGatewayReturnsToTheOwnersThatHaveItsCutsWithoutATtl() {
        runScenarioWithoutTtl(1, (simulation, run) -> isolateIdleNodes(simulation, run, SHORT_ISOLATION_TIME));
    }

    @Test
    void clientsThatLeaveAnIsolatedGatewayResume() {
        runSeeds(
                Integer.getInteger("simulation.seedCount", 24),
                seed -> runScenario(seed, (simulation, run) -> isolateIdleNodes(simulation, run, ISOLATION_TIME)));
    }

    @Test
    void clientsThatLeaveAnIsolatedGatewayResumeWithoutATtl() {
        runSeeds(seed ->
                runScenarioWithoutTtl(seed, (simulation, run) -> isolateIdleNodes(simulation, run, ISOLATION_TIME)));
    }

    /** Each isolation begins just after the queries have returned to their owner.  */
    @Test
    void clientsResumeInAZoneThatTheyHaveLeftWithoutATtl() {
        runSeeds(seed -> runScenarioWithoutTtl(seed, (simulation, run) -> {
            stopUpdates(simulation, run);
            for (int round = 0; round < 3; round++) {
                isolateNode(simulation, run, 1, ISOLATION_TIME, Duration.ofSeconds(4));
            }
        }));
    }

    /** Control moves the zones of the isolated node meanwhile. */
    @Test
    void clientsThatLeaveDuringALongIsolationResume() {
        runSeeds(
                seed -> runScenario(seed, (simulation, run) -> isolateIdleNodes(simulation, run, LONG_ISOLATION_TIME)));
    }

    @Test
    void queriesResumeAfterNetworkPartitions() {
        runSeeds(seed -> runScenario(seed, (simulation, run) -> {
            for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
                isolateNode(simulation, run, nodeId, ISOLATION_TIME, RECOVERY_TIME);
            }
        }));
    }

    private static void runSeeds(LongConsumer scenario) {
        runSeeds(SEED_COUNT, scenario);
    }

    private static void runSeeds(int seedCount, LongConsumer scenario) {
        LongStream.rangeClosed(1, seedCount).parallel().forEach(scenario);
    }

    private static void runScenario(long seed, BiConsumer<Simulation, ClusterRun> faults) {
        runScenario(seed, _ -> {}, faults);
    }

    /** With a TTL, a new leader commits an empty entry each second, so an idle fleet still has new cuts. */
    private static void runScenarioWithoutTtl(long seed, BiConsumer<Simulation, ClusterRun> faults) {
        runScenario(
                seed,
                run -> run.cluster.editSettings(
                        settings -> settings.getPolicyBuilder().setPositionTtlSeconds(0)),
                faults);
    }

    /** Subscribes on every gateway, and asserts that {@code faults} reset no query. */
    private static void runScenario(long seed, Consumer<ClusterRun> setup, BiConsumer<Simulation, ClusterRun> faults) {
        assertThat(countScenarioResets(seed, setup, faults)).as("seed %d", seed).isZero();
    }

    private static long countScenarioResets(
            long seed, Consumer<ClusterRun> setup, BiConsumer<Simulation, ClusterRun> faults) {
        try (Simulation simulation = new Simulation(seed)) {
            ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(NODE_COUNT), new Violations());
            setup.accept(run);
            run.startLoad(Duration.ofMillis(40));
            run.cluster.machines.forEach(
                    machine -> run.watchers.add(new WatchClient(run.clients, machine.getNodeId(), 20, true)));
            simulation.runFor(Duration.ofSeconds(12));
            long startNs = simulation.getTimeNs();

            faults.accept(simulation, run);

            return countResetsSince(run, startNs);
        }
    }

    private static void isolateIdleNodes(Simulation simulation, ClusterRun run, Duration duration) {
        stopUpdates(simulation, run);
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            isolateNode(simulation, run, nodeId, duration, RECOVERY_TIME);
        }
    }

    private static void stopUpdates(Simulation simulation, ClusterRun run) {
        run.stopLoad();
        // The zone map settles, and a load then takes longer than a reconnect, as with a real fleet.
        simulation.runFor(Duration.ofSeconds(8));
        run.cluster.network.setResponseDelay(
                response -> response instanceof SealedBatches ? Duration.ofMillis(200) : Duration.ZERO);
    }

    private static void isolateNode(
            Simulation simulation, ClusterRun run, int nodeId, Duration duration, Duration recoveryTime) {
        for (int peerId = nodeId % NODE_COUNT + 1; peerId != nodeId; peerId = peerId % NODE_COUNT + 1) {
            run.cluster.network.blockLink(nodeId, peerId);
            run.cluster.network.blockLink(peerId, nodeId);
        }
        simulation.runFor(duration);
        run.cluster.network.healLinks();
        simulation.runFor(recoveryTime);
    }

    private static long countResetsSince(ClusterRun run, long startNs) {
        return run.watchers.stream()
                .flatMap(watcher -> watcher.queries.values().stream())
                .flatMap(query -> query.resets.stream())
                .filter(reset -> reset.timeNs() > startNs)
                .count();
    }
}
