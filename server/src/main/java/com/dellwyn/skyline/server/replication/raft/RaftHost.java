package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.RejoinGuard;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.log.LogStore;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotFiles;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotStore;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs the Raft groups of one node on MicroRaft, with one thread, one write-ahead log and one stream per peer. */
public final class RaftHost implements ReplicaHost {
    private static final long TICK_INTERVAL_MS = 50;
    private static final String LOG_DIRECTORY_NAME = "log";
    private static final String SNAPSHOT_DIRECTORY_NAME = "snapshots";

    private final Map<Integer, RaftReplica<?>> replicas = new ConcurrentHashMap<>();
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicLong logBytes = new AtomicLong();
    private final FileChannel lockFile;
    private final Path snapshotDirectory;
    private final HostContext context;
    private final ReplicationService service;
    private final Set<Integer> recoveredGroupIds;

    /** Recovers the state under {@code dataDirectory}, which only one host may use at a time. */
    public RaftHost(int nodeId, Path dataDirectory, PeerChannels channels, MeterRegistry registry) {
        this(nodeId, dataDirectory, channels, registry, StorageOptions.DEFAULT, SystemRuntime.INSTANCE);
    }

    public RaftHost(
            int nodeId,
            Path dataDirectory,
            PeerChannels channels,
            MeterRegistry registry,
            StorageOptions options,
            NodeRuntime runtime) {
        Path directory = dataDirectory.resolve("raft");
        snapshotDirectory = directory.resolve(SNAPSHOT_DIRECTORY_NAME);
        try {
            lockFile = lockDirectory(directory);
            try {
                context = createContext(
                        nodeId, directory, channels, ReplicationMetrics.register(registry), options, runtime);
            } catch (IOException | RuntimeException e) {
                lockFile.close();
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + directory + ": " + e.getMessage(), e);
        }
        recoveredGroupIds = context.logs().getGroupIds();
        service = new ReplicationService(
                context.loop(),
                context.timeouts(),
                replicas,
                (senderNodeId, envelope) -> RejoinProtocol.answerWithoutReplica(context, senderNodeId, envelope));
        registry.gauge("skyline.raft.log.bytes", logBytes);
        registry.gauge(
                "skyline.raft.leaders",
                replicas,
                all -> all.values().stream().filter(RaftReplica::isLeading).count());
        registry.gauge(
                "skyline.raft.rejoining.replicas",
                replicas,
                all -> all.values().stream()
                        .filter(replica -> !replica.isCaughtUp())
                        .count());
        context.loop().schedule(0, this::onTick);
        context.loop().start(this::onEndOfCycle);
    }

    /** Returns the services for the node's peer port. */
    public List<BindableService> getServices() {
        return List.of(service);
    }

    /** Returns why no replica of this node can take part in its group, or null. Thread-safe. */
    public @Nullable String getFailure() {
        // Reads of the log, and writes of a change feed whose queue is full, wait for the disk on that thread.
        if (context.loop().isBlocked()) {
            return "the replication thread has been blocked for over " + EventLoop.BLOCKED_TIMEOUT_MS + " ms";
        }
        String logFailure = context.getWriteAheadLog().getFailure();
        return logFailure != null ? logFailure : context.snapshots().getFailure();
    }

    /** Throws unless a snapshot file can be created. Thread-safe. */
    public void checkSnapshotsWritable() throws IOException {
        getDisk().checkWritable(snapshotDirectory);
    }

    /** Returns the groups that had state on disk when this host started. */
    public Set<Integer> getRecoveredGroupIds() {
        return recoveredGroupIds;
    }

    @Override
    public <R> Replica<R> openReplica(int groupId, List<Integer> initialNodeIds, StateMachine<R> stateMachine) {
        if (!MembershipChange.isValidTarget(initialNodeIds)) {
            throw new IllegalArgumentException(
                    "initialNodeIds is " + initialNodeIds + ", expected 2 or an odd number of distinct nodes");
        }
        RaftReplica<R> replica = new RaftReplica<>(groupId, initialNodeIds, stateMachine, context);
        if (replicas.putIfAbsent(groupId, replica) != null) {
            throw new IllegalStateException("group " + groupId + " is already open");
        }
        context.loop().execute(replica::open);
        return replica;
    }

    @Override
    public Executor getExecutor() {
        return context.loop();
    }

    @Override
    public void deleteReplica(int groupId) {
        RaftReplica<?> replica = replicas.remove(groupId);
        context.loop().execute(() -> {
            if (replica != null) {
                replica.close();
            }
            context.logs().deleteGroup(groupId);
            context.snapshots().deleteSnapshot(groupId);
        });
    }

    /**
     * Keeps the groups that {@code isPaused} selects out of Raft until the next call, so that their logs stay as they are.
     * A paused replica then rejoins as after a start, unless it is the source of {@link Replica#rebuildGroup}.
     */
    public void pauseGroups(IntPredicate isPaused) {
        context.loop().execute(() -> {
            context.rejoin().isPaused = isPaused;
            replicas.values().forEach(RaftReplica::fenceIfPaused);
        });
    }

    /**
     * Sets the source of the nodes that currently host each group, or an empty list if unknown. A replica that starts
     * with an empty log or as the only voter also waits to hear from those, so that it cannot found a group again that
     * has grown or moved. Call this before {@link #openReplica}. {@code placement} runs on the groups' thread.
     */
    public void setPlacementHint(IntFunction<List<Integer>> placement) {
        context.rejoin().placement = placement;
    }

    /**
     * Sets the source of whether a group has had a leader. Its voters then do not found it again after all have lost their
     * disks, except in a recovery. {@code hasExisted} runs on the groups' thread.
     */
    public void setExistenceHint(IntPredicate hasExisted) {
        context.rejoin().hasExisted = hasExisted;
    }

    /** Sets which groups were created after this process started and have had no leader. They start without a silent founder. */
    public void setNewGroupHint(IntPredicate isNewGroup) {
        context.rejoin().isNewGroup = isNewGroup;
    }

    public void setRejoinGuard(RejoinGuard guard) {
        context.rejoin().guard = guard;
    }

    /**
     * Sets the nodes that this node's configuration names. A replica that starts as the only voter waits for the
     * placement hint of each, because its own may come from an old disk. Call this before {@link #openReplica}.
     */
    public void setSeedNodeIds(List<Integer> nodeIds) {
        context.rejoin().seedNodeIds = List.copyOf(nodeIds);
    }

    /** Must not be called on the groups' thread. */
    @Override
    public Disk getDisk() {
        return context.options().disk();
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        context.loop().execute(() -> {
            replicas.values().forEach(RaftReplica::close);
            context.peers().close();
        });
        try (lockFile) {
            context.loop().stop();
            context.snapshots().close();
            context.getWriteAheadLog().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        AtomicFiles.createDirectories(directory);
        FileChannel file =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("another process is using it");
        }
        return file;
    }

    private static HostContext createContext(
            int nodeId,
            Path directory,
            PeerChannels channels,
            ReplicationMetrics metrics,
            StorageOptions options,
            NodeRuntime runtime)
            throws IOException {
        EventLoop loop = new EventLoop(runtime, "raft-" + nodeId);
        PeerTimeouts timeouts = new PeerTimeouts();
        SnapshotFiles snapshotFiles = new SnapshotFiles(directory.resolve(SNAPSHOT_DIRECTORY_NAME), options.disk());
        options.checkClusterIds(snapshotFiles.getClusterIds());
        LogStore logs = new LogStore(
                directory.resolve(LOG_DIRECTORY_NAME), nodeId, snapshotFiles.getPositions(), options, metrics, runtime);
        ClusterLabels.labelFiles(
                directory, nodeId, options.clusterId().get(), snapshotFiles, directory.resolve(LOG_DIRECTORY_NAME));
        return new HostContext(
                nodeId,
                runtime,
                options,
                loop,
                logs,
                new SnapshotStore(nodeId, snapshotFiles, loop, metrics, runtime),
                new PeerClient(nodeId, channels, loop, timeouts, runtime),
                timeouts,
                metrics,
                new RejoinSettings(),
                new AtomicLong());
    }

    private void onEndOfCycle() {
        context.logs().submitWrites(context.loop(), () -> replicas.values().forEach(RaftReplica::onSynced));
        context.peers().flushStreams();
    }

    private void onTick() {
        context.loop().scheduleAtTick(1, Tick.ofMillis(TICK_INTERVAL_MS, 0), this::onTick);
        replicas.values().forEach(RaftReplica::onTick);
        context.logs().compactLog().ifPresent(context.snapshots()::deleteSegment);
        logBytes.set(context.getWriteAheadLog().getClosedBytes());
    }
}
