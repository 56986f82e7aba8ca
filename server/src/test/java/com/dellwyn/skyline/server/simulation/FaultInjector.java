package com.dellwyn.skyline.server.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Injects random faults, each of which ends after a random time. Each seed enables its own subset of the kinds, so
 * that some runs have many faults of a few kinds.
 */
public final class FaultInjector {
    private enum Kind {
        RESTART,
        KILL,
        POWER_LOSS,
        DISK_LOSS,
        /** A node is cut off. Later it is joined by a second node, which has lost its disk. */
        LAG_THEN_DISK_LOSS,
        RESTART_ALL,
        PAUSE,
        ISOLATION,
        BLOCKED_LINK,
        SPLIT,
        CONNECTION_RESET,
        FULL_DISK,
        SLOW_DISK,
        SLOW_CPU
    }

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final List<SimulatedMachine> machines;
    private final IntPredicate diskLossPermit;
    private final List<Kind> kinds = new ArrayList<>();
    private final List<Runnable> repairs = new ArrayList<>();
    private final double maxDurationMs;
    private boolean active;
    private boolean isLagging;

    /** {@code machines} have the node ids from 1, in order. {@code diskLossPermit} returns whether the promises cover the loss of a node's disk now, and records the loss. */
    public FaultInjector(
            Simulation simulation,
            SimulatedNetwork network,
            List<SimulatedMachine> machines,
            IntPredicate diskLossPermit) {
        this.simulation = simulation;
        this.network = network;
        this.machines = machines;
        this.diskLossPermit = diskLossPermit;
        kinds.addAll(List.of(Kind.DISK_LOSS, Kind.LAG_THEN_DISK_LOSS));
        double kindProbability = simulation.drawElement(List.of(0.05, 0.2, 0.5));
        for (Kind kind : Kind.values()) {
            if (simulation.drawBoolean(kind == Kind.RESTART_ALL ? kindProbability / 3 : kindProbability)) {
                kinds.add(kind);
            }
        }
        maxDurationMs = simulation.drawElement(List.of(1_500, 4_000, 12_000));
    }

    /** Starts to inject faults at most {@code maxInterval} apart, and to copy disks. */
    public void start(Duration maxInterval) {
        active = true;
        simulation.repeat(
                maxInterval, () -> injectFault(simulation.drawElement(machines), simulation.drawElement(machines)));
        simulation.repeat(Duration.ofSeconds(1), () -> {
            if (active) {
                simulation.drawElement(machines).backUpDisk();
            }
        });
    }

    /** Ends all faults. */
    public void stop() {
        simulation.log("all faults end");
        active = false;
        List.copyOf(repairs).forEach(Runnable::run);
        repairs.clear();
    }

    /** Injects a fault at {@code nodeId} after {@code delay}. A fault of two nodes also takes {@code otherNodeId}. */
    public void scheduleFault(int nodeId, int otherNodeId, Duration delay) {
        simulation.schedule(delay, () -> injectFault(machines.get(nodeId - 1), machines.get(otherNodeId - 1)));
    }

    private void injectFault(SimulatedMachine machine, SimulatedMachine other) {
        if (!active || isLagging || !machine.isRunning()) {
            return;
        }
        int nodeId = machine.getNodeId();
        SimulatedProcess process = machine.getProcess();
        SimulatedDisk disk = machine.getDisk();
        int otherNodeId = other.getNodeId();
        Kind kind = simulation.drawElement(kinds);
        simulation.log("fault %s at node %d (other node %d)", kind, nodeId, otherNodeId);
        switch (kind) {
            case RESTART -> machine.restart();
            case KILL -> stopMachine(machine, false);
            case POWER_LOSS -> stopMachine(machine, true);
            case DISK_LOSS -> loseDisk(machine);
            case LAG_THEN_DISK_LOSS -> {
                isLagging = true;
                Runnable reconnect = separateNodes(List.of(machine));
                simulation.schedule(simulation.drawDuration(200, 3_000), () -> {
                    isLagging = false;
                    reconnect.run();
                    if (active) {
                        network.resetConnections(nodeId, otherNodeId);
                        loseDisk(other);
                        simulation.schedule(simulation.drawDuration(10, 500), () -> {
                            if (active) {
                                other.start();
                            }
                        });
                        scheduleRepair(separateNodes(List.of(machine, other)), simulation.drawDuration(1_500, 5_000));
                    }
                });
            }
            case RESTART_ALL -> machines.forEach(each -> stopMachine(each, true));
            case PAUSE -> {
                process.setPaused(true);
                scheduleRepair(() -> process.setPaused(false));
            }
            case ISOLATION -> scheduleRepair(separateNodes(List.of(machine)));
            case BLOCKED_LINK -> {
                if (otherNodeId != nodeId) {
                    network.blockLink(nodeId, otherNodeId);
                    scheduleRepair(() -> network.unblockLink(nodeId, otherNodeId));
                }
            }
            case SPLIT ->
                scheduleRepair(separateNodes(machines.stream()
                        .filter(_ -> simulation.drawBoolean(0.5))
                        .toList()));
            case CONNECTION_RESET -> network.resetConnections(nodeId, otherNodeId);
            case FULL_DISK -> {
                disk.setFull(true);
                scheduleRepair(() -> disk.setFull(false));
            }
            case SLOW_DISK -> {
                disk.setMaxSyncTime(simulation.drawDuration(20, 1_000));
                scheduleRepair(() -> disk.setMaxSyncTime(Duration.ofMillis(3)));
            }
            case SLOW_CPU -> {
                process.setMaxWakeDelay(simulation.drawDuration(5, 300));
                scheduleRepair(() -> process.setMaxWakeDelay(Duration.ofNanos(100_000)));
                process.getCpu().setSlowdownFactor(simulation.drawElement(List.of(10, 100)));
                scheduleRepair(() -> process.getCpu().setSlowdownFactor(1));
            }
        }
    }

    private void stopMachine(SimulatedMachine machine, boolean isPowerLoss) {
        if (machine.isRunning()) {
            machine.stop(isPowerLoss);
            scheduleRepair(machine::start);
        }
    }

    private void loseDisk(SimulatedMachine machine) {
        if (machine.isRunning() && diskLossPermit.test(machine.getNodeId())) {
            stopMachine(machine, simulation.drawBoolean(0.5));
            machine.loseDisk();
        }
    }

    /** Returns the action that reconnects the two sides. */
    private Runnable separateNodes(List<SimulatedMachine> side) {
        List<Runnable> unblocks = new ArrayList<>();
        for (SimulatedMachine inside : side) {
            for (SimulatedMachine outside : machines) {
                if (!side.contains(outside)) {
                    network.blockLink(inside.getNodeId(), outside.getNodeId());
                    network.blockLink(outside.getNodeId(), inside.getNodeId());
                    unblocks.add(() -> network.unblockLink(inside.getNodeId(), outside.getNodeId()));
                    unblocks.add(() -> network.unblockLink(outside.getNodeId(), inside.getNodeId()));
                }
            }
        }
        List<Integer> nodeIds = side.stream().map(SimulatedMachine::getNodeId).toList();
        simulation.log("nodes %s are cut off", nodeIds);
        return () -> {
            simulation.log("nodes %s are reconnected", nodeIds);
            unblocks.forEach(Runnable::run);
        };
    }

    private void scheduleRepair(Runnable repair) {
        scheduleRepair(repair, simulation.drawDuration(30, maxDurationMs));
    }

    private void scheduleRepair(Runnable repair, Duration delay) {
        repairs.add(repair);
        simulation.schedule(delay, () -> {
            if (repairs.remove(repair)) {
                repair.run();
            }
        });
    }
}
