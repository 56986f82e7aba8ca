package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.partition.feed.ChangeFeed;
import com.dellwyn.skyline.server.partition.handoff.LeaderTasks;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.routing.ClusterClock;
import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The local replica of one partition. It connects the state to Raft, the change feed and the observer. */
final class HostedPartition implements StateMachine<Effects>, LedPartition {
    /** What all partitions of a node share. */
    record Environment(
            PartitionObserver observer,
            RemotePartitions remotes,
            FeedMaintenance feeds,
            Supplier<ClusterView> views,
            ClusterClock clock,
            Duration positionTtl,
            MeterRegistry registry,
            NodeRuntime runtime) {}

    static final long NOT_LEADER = -1;

    /** A replica completes its futures sooner, unless it is closed. */
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(10);

    private static final long IDLE_DURATION_MS = 1_000;

    private final NodeRuntime runtime;
    private final int partition;
    private final ChangeFeed feed;
    private final Environment environment;
    private final Counter appliedCounter;
    private final Counter expiredCounter;
    private final Counter entryCounter;
    private final Counter adoptedCounter;
    private final CompletableFuture<Replica<Effects>> replica = new CompletableFuture<>();
    private final AgeMeter ageMeter;
    private PartitionState state;
    private @Nullable LeaderTasks leaderTasks;
    private volatile long leaderTerm = NOT_LEADER;
    private volatile long appliedSequence;
    private volatile long lastUpdateMs;
    private volatile long rowByteCount;

    HostedPartition(int partition, ChangeFeed feed, Environment environment) {
        runtime = environment.runtime();
        lastUpdateMs = runtime.getMonotonicMs();
        ageMeter = new AgeMeter(runtime::getMonotonicMs);

        this.partition = partition;
        this.feed = feed;
        this.environment = environment;
        this.state = new PartitionState(partition);
        appliedCounter = environment.registry().counter("skyline.updates.applied");
        expiredCounter = environment.registry().counter("skyline.positions.expired");
        entryCounter = environment.registry().counter("skyline.partition.entries");
        adoptedCounter = environment.registry().counter("skyline.handoff.trucks");
    }

    /** Must precede every call other than those of {@link StateMachine}. */
    void openReplica(ReplicaHost host, List<Integer> initialNodeIds) {
        replica.complete(host.openReplica(partition, initialNodeIds, this));
    }

    Replica<Effects> getReplica() {
        return Tasks.awaitResult(runtime, replica, REPLICA_TIMEOUT);
    }

    ChangeFeed getFeed() {
        return feed;
    }

    /** Returns the term that this replica leads, or {@link #NOT_LEADER}. */
    long getLeaderTerm() {
        return leaderTerm;
    }

    /** Returns a committed sequence whose changes have been passed to the feed. */
    long getAppliedSequence() {
        return appliedSequence;
    }

    long getRowByteCount() {
        return rowByteCount;
    }

    void sampleAge() {
        ageMeter.recordSample(getReplica().getLeaderNodeId().isPresent());
    }

    /** Stamps and proposes a command that {@link Formats#checkCommand} accepts. */
    CompletableFuture<Effects> proposeCommand(Command.Builder command) {
        if (leaderTerm == NOT_LEADER) {
            return CompletableFuture.failedFuture(createNotLeader(partition));
        }
        if (appliedSequence == 0) {
            command.setSequenceBase(Sequences.drawBase(runtime.getRandom()));
        }
        if (command.hasUpdates()) {
            command.setPositionTtlMs(environment.positionTtl().toMillis());
        }
        return getReplica()
                .propose(command.setFormatVersion(Formats.VERSION)
                        .setTimeMs(environment.clock().getTimeMs())
                        .setElapsedMs(ageMeter.takeUnrecordedMs())
                        .build()
                        .toByteArray());
    }

    <T> CompletableFuture<T> readLinearizable(Function<PartitionState, T> reader) {
        return leaderTerm == NOT_LEADER
                ? CompletableFuture.failedFuture(createNotLeader(partition))
                : getReplica().readLinearizable(() -> reader.apply(state));
    }

    /** Runs {@code reader} on the group's thread, without confirming that the state is current. */
    <T> CompletableFuture<T> readLocal(Function<PartitionState, T> reader) {
        return CompletableFuture.supplyAsync(
                () -> reader.apply(state), getReplica().getExecutor());
    }

    /** For the group's thread only. */
    Screening screenBatch(UpdateBatch batch) {
        return state.screenBatch(batch);
    }

    <T> T awaitReplica(CompletableFuture<T> future) {
        return Tasks.awaitResult(runtime, future, REPLICA_TIMEOUT);
    }

    static StatusRuntimeException createNotLeader(int partition) {
        return Status.FAILED_PRECONDITION
                .withDescription("this node does not lead partition " + partition)
                .asRuntimeException();
    }

    @Override
    public int getPartition() {
        return partition;
    }

    @Override
    public <T> T readState(Function<PartitionState, T> reader) {
        return awaitReplica(readLocal(reader));
    }

    @Override
    public long commitCommand(Command.Builder command) {
        return awaitReplica(proposeCommand(command)).requireAccepted();
    }

    @Override
    public Effects apply(long index, byte[] entry) {
        Command command = parseOrStop(entry);
        long previousSequence = state.getSequence();
        long sequence = Sequences.computeNext(previousSequence, command.getSequenceBase(), index);
        Effects effects = state.apply(sequence, command);
        feed.addEntry(new ChangeFeed.Entry(previousSequence, sequence, effects.getUpdatedRows()));
        publishProgress();
        if (leaderTerm != NOT_LEADER) {
            int[] slots = effects.copySlots();
            if (!effects.getUpdatedRows().isEmpty()) {
                lastUpdateMs = runtime.getMonotonicMs();
            }
            entryCounter.increment();
            (command.hasExpirePositions() ? expiredCounter : appliedCounter)
                    .increment(effects.getUpdatedRows().size());
            adoptedCounter.increment(command.hasAdopt() ? slots.length : 0);
            environment
                    .observer()
                    .onEntryApplied(partition, sequence, slots, effects.copyRecords(), effects.getDependencies());
        }
        return effects;
    }

    @Override
    public Supplier<List<byte[]>> captureSnapshot() {
        return Snapshots.captureState(state);
    }

    @Override
    public void syncHistory() throws IOException {
        feed.syncEntries();
    }

    @Override
    public @Nullable String getHistoryFailure() {
        return feed.getFailure();
    }

    @Override
    public void installSnapshot(List<byte[]> chunks) {
        state = Snapshots.restoreState(partition, chunks);
        publishProgress();
        feed.recordGap();
    }

    @Override
    public CompletableFuture<?> preserveHistory(long lastIndex) {
        return environment.feeds().copyUnappliedChanges(this, lastIndex);
    }

    @Override
    public HistoryStatus getHistoryStatus() {
        return environment.feeds().getStatus(this);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        ageMeter.onLeadershipAcquired();
        leaderTerm = term;
        startObserver(term);
        leaderTasks = new LeaderTasks(
                this,
                environment.remotes(),
                environment.views(),
                environment.positionTtl(),
                () -> runtime.getMonotonicMs() - lastUpdateMs > IDLE_DURATION_MS,
                ageMeter::getUnrecordedMs,
                runtime);
        leaderTasks.startTasks();
    }

    @Override
    public void onLeadershipLost() {
        leaderTerm = NOT_LEADER;
        if (leaderTasks != null) {
            leaderTasks.stopTasks();
            leaderTasks = null;
        }
        environment.observer().onLeadershipLost(partition);
    }

    private void publishProgress() {
        ageMeter.onEntryApplied();
        appliedSequence = state.getSequence();
        rowByteCount = state.getTrucks().getByteCount() + state.getPointers().getByteCount();
    }

    /** Passes the whole state to the observer, unless the leadership of {@code term} has ended. */
    private void startObserver(long term) {
        if (leaderTerm != term) {
            return;
        }
        RowRange rows = state.getTrucks().copyRange(0, state.getTrucks().getSlotCount());
        byte[] @Nullable [] records = new byte[rows.getSlotCount()][];
        for (int slot = 0; slot < records.length; slot++) {
            records[slot] = rows.getActiveTruck(slot);
        }
        Runnable restart = () -> getReplica().getExecutor().execute(() -> startObserver(term));
        environment
                .observer()
                .onLeadershipAcquired(partition, term, state.getSequence(), records, state.copyDependencies(), restart);
    }

    /**
     * A host skips an entry after an exception and stops the replica after an error. Other replicas may read this
     * entry.
     */
    private static Command parseOrStop(byte[] entry) {
        try {
            return Formats.parseCommand(entry);
        } catch (IllegalArgumentException exception) {
            throw new IOError(exception);
        }
    }
}
