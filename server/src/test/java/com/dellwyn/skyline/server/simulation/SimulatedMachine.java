package com.dellwyn.skyline.server.simulation;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.runtime.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The machine of one node: its current process, its disk, and earlier copies of that disk. */
public final class SimulatedMachine {
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final int nodeId;
    private final Consumer<SimulatedMachine> program;
    private final List<SimulatedDisk.Image> backups = new ArrayList<>();
    private SimulatedDisk.Image storedFiles = SimulatedDisk.Image.EMPTY;
    private @Nullable SimulatedProcess process;
    private @Nullable SimulatedDisk disk;
    private @Nullable Runnable shutdownHook;
    private boolean shuttingDown;
    private VersionRange installedVersions = VersionRange.BUILD;

    /** {@code program} runs on a thread of each new process. */
    public SimulatedMachine(
            Simulation simulation, SimulatedNetwork network, int nodeId, Consumer<SimulatedMachine> program) {
        this.simulation = simulation;
        this.network = network;
        this.nodeId = nodeId;
        this.program = program;
    }

    public int getNodeId() {
        return nodeId;
    }

    public boolean isRunning() {
        return process != null && process.isAlive();
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    /** Returns the latest process, which may have been killed. */
    public SimulatedProcess getProcess() {
        return requireNonNull(process);
    }

    public SimulatedDisk getDisk() {
        return requireNonNull(disk);
    }

    /** Makes later processes those of a release that supports {@code versions}. */
    public void installRelease(VersionRange versions) {
        installedVersions = versions;
    }

    /** Starts a process, unless one is running. */
    public void start() {
        if (!isRunning()) {
            simulation.log("node %d starts", nodeId);
            process = new SimulatedProcess(simulation, nodeId);
            process.versionRange = installedVersions;
            disk = new SimulatedDisk(simulation, process, storedFiles);
            process.startVirtualThread(() -> program.accept(this));
        }
    }

    /** Sets what the current process does at a clean shutdown. It may block. */
    public void setShutdownHook(Runnable hook) {
        shutdownHook = hook;
    }

    /** Shuts the process down cleanly, and starts another. Does nothing while it has no shutdown hook. */
    public void restart() {
        Runnable hook = shutdownHook;
        shutdownHook = null;
        if (hook != null && isRunning()) {
            shuttingDown = true;
            simulation.log("node %d shuts down", nodeId);
            getProcess().startVirtualThread(() -> {
                hook.run();
                getProcess().schedule(0, () -> {
                    stop(false);
                    start();
                });
            });
        }
    }

    public void stop(boolean isPowerLoss) {
        if (isRunning()) {
            simulation.log("node %d %s", nodeId, isPowerLoss ? "loses power" : "is killed");
            getProcess().kill();
            shuttingDown = false;
            shutdownHook = null;
            network.onProcessEnded(getProcess(), isPowerLoss);
            if (isPowerLoss) {
                getDisk().dropUnsyncedWrites();
            }
            storedFiles = getDisk().copyFiles();
            backups.add(storedFiles);
        }
    }

    /** Copies the disk of the running process in one instant, as a volume snapshot does. */
    public void backUpDisk() {
        if (isRunning()) {
            backups.add(getDisk().copyFiles());
            simulation.log("node %d has backup %d", nodeId, backups.size() - 1);
        }
    }

    /** Returns the files of the stopped node. */
    public SimulatedDisk.Image getStoredFiles() {
        return storedFiles;
    }

    /** Replaces the files of the stopped node. */
    public void restoreDisk(SimulatedDisk.Image image) {
        storedFiles = image;
    }

    /** Empties the disk of the stopped node. */
    public void emptyDisk() {
        storedFiles = SimulatedDisk.Image.EMPTY;
    }

    /** Empties the disk of the stopped node, or restores any earlier copy. */
    public void loseDisk() {
        int index = simulation.drawBoolean(0.3) ? -1 : simulation.getRandom().nextInt(-1, backups.size());
        simulation.log("node %d gets %s", nodeId, index < 0 ? "an empty disk" : "backup " + index);
        storedFiles = index < 0 ? SimulatedDisk.Image.EMPTY : backups.get(index);
    }
}
