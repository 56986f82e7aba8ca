package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.history.Impact;
import com.dellwyn.skyline.bench.history.ImpactMeter;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Injects one fault of {@code bench --fault} into a cluster, checks the history, and measures the fault's {@link Impact} on
 * all clients, those of the failed gateway included. Unlike {@link SingleEventScenario}, it exempts nothing.
 */
final class FailoverScenario {
    /** Its version differs from this build's only in the number, which this build refuses. */
    static final VersionRange NEXT_RELEASE = new VersionRange(VersionRange.BUILD.max(), VersionRange.BUILD.max() + 1);

    static final Duration SYNC_DELAY = Duration.ofSeconds(1);
    static final Duration SITE_ROUND_TRIP = Duration.ofMillis(30);

    private static final int SITE_COUNT = 3;
    private static final int QUERIES_PER_GATEWAY = 20;
    private static final Duration WARMUP = Duration.ofSeconds(14);
    private static final Duration FAULT_DURATION = Duration.ofSeconds(5);
    private static final Duration SITE_LOSS_DURATION = Duration.ofSeconds(10);
    private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(20);
    private static final Duration STOPPED_TIME = Duration.ofMillis(450);
    private static final Duration RUNNING_TIME = Duration.ofMillis(50);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    final ClusterRun run;

    private final Simulation simulation;
    private final FaultKind kind;
    private long faultNs;
    private List<RetryingWriter> writers = List.of();

    FailoverScenario(Simulation simulation, FaultKind kind, int nodeCount, Violations violations) {
        this.simulation = simulation;
        this.kind = kind;
        run = new ClusterRun(
                simulation, new ClusterSettings(nodeCount, 6, 600, 4_096, 4, 1, Duration.ofMillis(1)), violations);
        if (kind == FaultKind.SITE_LOSS) {
            assignSites(nodeCount);
        }
    }

    Impact runPhases() {
        startLoad();
        injectFault(simulation.drawElement(run.cluster.machines));
        healFault();
        return finishRun();
    }

    /** Waits for the recovery, stops the load and checks the history. */
    Impact finishRun() {
        run.awaitRecovery();
        writers.forEach(RetryingWriter::stop);
        long endNs = simulation.getTimeNs();
        simulation.requireWithin(
                RECOVERY_TIMEOUT,
                Promise.RECOVERY.toString(),
                () -> writers.stream().anyMatch(RetryingWriter::hasPendingUpdates) ? "an update is pending" : null);
        // The check reconnects every client, which must not delay the last updates.
        run.awaitFreshQueries();
        Impact impact = new ImpactMeter(run.clients.history).measureImpact(Impact.createFaultInterval(faultNs, endNs));
        run.checkHistory(true);
        return impact;
    }

    void startLoad() {
        run.startLoad(Duration.ofMillis(200), QUERIES_PER_GATEWAY, 1);
        run.watchers.forEach(WatchClient::enableReachabilityChecks);
        writers = run.watchers.stream()
                .map(watcher -> new RetryingWriter(run, watcher))
                .toList();
        simulation.runFor(WARMUP.plus(simulation.drawDuration(1, 5_000)));
        faultNs = simulation.getTimeNs();
    }

    /** Returns when the fault has lasted its time, and leaves it in force. */
    void injectFault(SimulatedMachine victim) {
        simulation.log("fault %s at node %d", kind, victim.getNodeId());
        List<SimulatedMachine> others =
                run.cluster.machines.stream().filter(other -> other != victim).toList();
        Runnable injection = switch (kind) {
            case NONE -> () -> {};
            case KILL -> () -> victim.stop(false);
            case RESTART -> () -> restartNode(victim);
            case PAUSE -> () -> victim.getProcess().setPaused(true);
            case PARTITION -> () -> blockLinks(victim, others, true);
            case ONE_WAY_PARTITION -> () -> blockLinks(victim, others, false);
            case LINK_LOSS -> () -> blockLinks(victim, List.of(simulation.drawElement(others)), true);
            case SLOW_NODE -> () -> throttleProcess(victim.getProcess());
            case SLOW_DISK -> () -> victim.getDisk().setExtraSyncTime(SYNC_DELAY);
            case SITE_LOSS ->
                () -> run.cluster.machines.stream()
                        .filter(machine -> getSite(machine.getNodeId()).equals(getSite(victim.getNodeId())))
                        .forEach(machine -> machine.stop(true));
            case UPGRADE ->
                () -> {
                    installRelease(NEXT_RELEASE);
                    assertThat(finalizeUpgrade().join().getActiveVersion()).isEqualTo(NEXT_RELEASE.max());
                };
            default -> throw new IllegalArgumentException("the simulation has no fault " + kind);
        };
        injection.run();
        simulation.runFor(
                switch (kind) {
                    case SLOW_NODE, SLOW_DISK -> SLOWDOWN_DURATION;
                    case SITE_LOSS -> SITE_LOSS_DURATION;
                    default -> FAULT_DURATION;
                });
    }

    /** Restarts each node in turn with a release that supports {@code versions}. */
    void installRelease(VersionRange versions) {
        for (SimulatedMachine machine : run.cluster.machines) {
            machine.installRelease(versions);
            restartNode(machine);
        }
        // Snapshots are written meanwhile.
        simulation.runFor(Duration.ofSeconds(2));
    }

    /** Runs until the returned future is complete. */
    CompletableFuture<FinalizeUpgradeResponse> finalizeUpgrade() {
        CompletableFuture<FinalizeUpgradeResponse> response =
                run.cluster.getNode(1).agent.getAdmin().finalizeUpgrade();
        simulation.requireWithin(
                RECOVERY_TIMEOUT, Promise.RECOVERY.toString(), () -> response.isDone() ? null : "finalizing");
        return response;
    }

    private void healFault() {
        simulation.log("all faults end");
        run.cluster.network.healLinks();
        for (SimulatedMachine machine : run.cluster.machines) {
            machine.start();
            machine.getProcess().setPaused(false);
            machine.getDisk().setExtraSyncTime(Duration.ZERO);
        }
    }

    private void assignSites(int nodeCount) {
        run.cluster.editSettings(settings -> settings.setSite(getSite(settings.getNodeId())));
        for (int fromId = 1; fromId <= nodeCount; fromId++) {
            for (int toId = 1; toId <= nodeCount; toId++) {
                if (!getSite(fromId).equals(getSite(toId))) {
                    run.cluster.network.setLinkDelay(fromId, toId, SITE_ROUND_TRIP.dividedBy(2));
                }
            }
        }
    }

    private static String getSite(int nodeId) {
        return "site-" + nodeId % SITE_COUNT;
    }

    private void blockLinks(SimulatedMachine victim, List<SimulatedMachine> others, boolean blocksBothDirections) {
        boolean blocksOutgoing = simulation.drawBoolean(0.5);
        for (SimulatedMachine other : others) {
            if (blocksBothDirections || blocksOutgoing) {
                run.cluster.network.blockLink(victim.getNodeId(), other.getNodeId());
            }
            if (blocksBothDirections || !blocksOutgoing) {
                run.cluster.network.blockLink(other.getNodeId(), victim.getNodeId());
            }
        }
    }

    private void throttleProcess(SimulatedProcess process) {
        long periodNs = STOPPED_TIME.plus(RUNNING_TIME).toNanos();
        for (long delayNs = 0; delayNs < SLOWDOWN_DURATION.toNanos(); delayNs += periodNs) {
            simulation.schedule(delayNs, () -> process.setPaused(true));
            simulation.schedule(delayNs + STOPPED_TIME.toNanos(), () -> process.setPaused(false));
        }
    }

    /** Shuts the node down, and runs until a new process has replaced it and all nodes are ready. */
    void restartNode(SimulatedMachine machine) {
        SimulatedProcess oldProcess = machine.getProcess();
        machine.restart();
        simulation.requireWithin(
                RECOVERY_TIMEOUT,
                Promise.RECOVERY.toString(),
                () -> !oldProcess.isAlive() && run.cluster.testAllNodes(ClusterNode::isReady)
                        ? null
                        : "a node is not ready after the restart of node " + machine.getNodeId());
    }
}
