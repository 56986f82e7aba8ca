package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Injects overlapping faults of all kinds for 30 s, while a node may be drained or added. */
final class RandomFaultScenario {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(30);

    private final Simulation simulation;
    private final ClusterRun run;
    private final int addedPartitionCount;
    private final SequencedSet<Integer> lostDiskNodeIds = new LinkedHashSet<>();

    /** Includes every update that was acknowledged before the last disk loss. */
    private long[] lastLossCut = {};

    RandomFaultScenario(Simulation simulation, Violations violations) {
        this(simulation, violations, 0);
    }

    RandomFaultScenario(Simulation simulation, Violations violations, int addedPartitionCount) {
        this.addedPartitionCount = addedPartitionCount;
        this.simulation = simulation;
        ClusterSettings settings = new ClusterSettings(
                simulation.getRandom().nextInt(3, 7),
                simulation.getRandom().nextInt(2, 5),
                simulation.drawElement(List.of(1, 10, 600)),
                simulation.drawElement(List.of(32, 256, 4_096)),
                simulation.drawElement(List.of(1, 2, 4)),
                simulation.drawElement(List.of(0.1, 1.0, 3.0)),
                simulation.drawDuration(0.2, 20));
        run = new ClusterRun(simulation, settings, violations, settings.partitionCount() + addedPartitionCount);
    }

    /** Gives most queries a window. */
    RandomFaultScenario enableWindows() {
        run.clients.generator.windows = new RandomWindows(simulation.getRandom(), 0.8);
        return this;
    }

    void runPhases() {
        run.startLoad(simulation.drawDuration(60, 300));
        FaultInjector faults =
                new FaultInjector(simulation, run.cluster.network, run.cluster.machines, this::tryRecordDiskLoss);
        faults.start(simulation.drawDuration(2_000, 12_000));
        scheduleOptionalAction(this::drainNode);
        scheduleOptionalAction(run.cluster::addNode);
        if (addedPartitionCount > 0) {
            simulation.schedule(simulation.getRandom().nextLong(FAULT_PHASE.toNanos() / 3), run::addPartitions);
        }
        simulation.runFor(FAULT_PHASE);
        faults.stop();
        run.awaitRecovery();
        // The change feed is promised to survive the loss of only one replica.
        run.checkHistory(lostDiskNodeIds.size() <= 1);
    }

    private void scheduleOptionalAction(Runnable action) {
        if (simulation.drawBoolean(0.3)) {
            simulation.schedule(simulation.getRandom().nextLong(FAULT_PHASE.toNanos()), action);
        }
    }

    /** Control refuses the drain if it would lower a replica count. */
    private void drainNode() {
        run.requests.drainNode(run.clients.drawGatewayId());
    }

    /** Another node's disk is lost only after the last node has rejoined, and the checker has read the feed of that time. */
    private boolean tryRecordDiskLoss(int nodeId) {
        if (!lostDiskNodeIds.isEmpty()
                && lostDiskNodeIds.getLast() != nodeId
                && !(run.cluster.hasRejoined(lostDiskNodeIds.getLast()) && run.feeds.hasRead(lastLossCut))) {
            return false;
        }
        lostDiskNodeIds.addLast(nodeId);
        lastLossCut = run.requests.getAcknowledgedCut();
        return true;
    }
}
