package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.partition.clock.ClockComparison;
import com.dellwyn.skyline.server.partition.clock.ClockState;
import com.dellwyn.skyline.server.partition.clock.PartitionClock;
import com.dellwyn.skyline.server.partition.clock.PeerClocks;
import com.dellwyn.skyline.server.partition.export.CapturedPartition;
import com.dellwyn.skyline.server.partition.feed.ChangeFeed;
import com.dellwyn.skyline.server.partition.feed.EntryHeader;
import com.dellwyn.skyline.server.partition.handoff.ClaimReader;
import com.dellwyn.skyline.server.partition.handoff.LeaderTasks;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.handoff.OwnershipRepair;
import com.dellwyn.skyline.server.partition.handoff.RowLifetimes;
import com.dellwyn.skyline.server.partition.migration.Migration;
import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Restarts;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowView;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.Restart;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.replication.Incarnations;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of one partition. It connects the state to Raft, the change feed and the observer. */
final class HostedPartition implements StateMachine<Effects>, LedPartition {
    /** What all partitions of a node share. */
    record Environment(
            PartitionObserver observer,
            RemoteLeaders remotes,
            FeedMaintenance feeds,
            Supplier<ClusterView> views,
            PeerClocks clocks,
            RowLifetimes lifetimes,
            Semaphore repairPermits,
            MeterRegistry registry,
            NodeRuntime runtime) {}

    /** The phases of a leadership, in order. */
    private enum Phase {
        FOLLOWING,
        /** The entry that skips the sequences of a lost continuation of the log is not applied yet. */
        RESTARTING,
        /** Takes part only in repairs of ownership. */
        REPAIRING,
        SERVING
    }

    static final long NOT_LEADER = -1;

    private static final Logger LOG = LoggerFactory.getLogger(HostedPartition.class);

    /** A replica completes its futures sooner, unless it is closed. */
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration SAMPLE_POLL_INTERVAL = Duration.ofMillis(10);
    private static final long IDLE_DURATION_MS = 1_000;

    /**
     * The least mean time between two calls of {@link #commitCommand}. Entries with updates are at least 2 ms apart, so a log
     * uses fewer sequences than {@link Sequences#computeRestartSequence} skips.
     */
    private static final Duration COMMAND_INTERVAL = Duration.ofNanos(2_500_000);

    private static final Duration COMMAND_BURST = COMMAND_INTERVAL.multipliedBy(100);

    private final NodeRuntime runtime;
    private final int partition;
    private final ChangeFeed feed;
    private final Environment environment;
    private final AtomicLong nextCommandNs = new AtomicLong(Long.MIN_VALUE);
    private final Counter appliedCounter;
    private final Counter expiredCounter;
    private final Counter entryCounter;
    private final Counter adoptedCounter;
    private final CompletableFuture<Replica<Effects>> replica = new CompletableFuture<>();
    private final AgeMeter ageMeter;
    private final ClaimReader claimReader;
    private final PartitionClock clock;
    private final PartitionEpochs epochs;
    private volatile PartitionState state;
    private volatile Phase phase = Phase.FOLLOWING;
    private boolean hasServed;
    private boolean isObserved;
    private @Nullable LeaderTasks leaderTasks;
    private volatile long leaderTerm = NOT_LEADER;
    private volatile long appliedSequence;
    private volatile long lastUpdateMs;
    private volatile long rowByteCount;
    private volatile long truckByteCount;
    private volatile long candidateByteCount;
    private volatile long followerByteCount;

    HostedPartition(int partition, ChangeFeed feed, Environment environment) {
        runtime = environment.runtime();
        claimReader = new ClaimReader(runtime::getMonotonicMs);
        lastUpdateMs = runtime.getMonotonicMs();
        ageMeter = new AgeMeter(runtime::getMonotonicMs);
        clock = new PartitionClock(partition, environment.clocks(), this::getReplica);
        epochs = new PartitionEpochs(
                runtime.getEpochClock(), epoch -> environment.observer().onEpochClosed(partition, epoch));
        this.partition = partition;
        this.feed = feed;
        this.environment = environment;
        this.state = Migration.createState(partition);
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

    /** See {@link Replica#getFollowedNodeId}. It does not wait for the replica to open. */
    OptionalInt getFollowedNodeId() {
        return replica.isDone() ? getReplica().getFollowedNodeId() : OptionalInt.empty();
    }

    /** Returns a committed sequence whose changes have been passed to the feed. */
    long getAppliedSequence() {
        return appliedSequence;
    }

    boolean isServing() {
        return phase == Phase.SERVING;
    }

    /** Throws FAILED_PRECONDITION unless this replica leads, and knows whether its own ownership needs a repair. */
    void requireRestarted() {
        if (phase != Phase.REPAIRING && phase != Phase.SERVING) {
            throw createNotLeader(partition);
        }
    }

    /** Other threads than the group's may call only the thread-safe methods of the result. */
    Restarts getRestarts() {
        return state.getRestarts();
    }

    long getRowByteCount() {
        return rowByteCount;
    }

    /** Returns the part of {@link #getRowByteCount} that an engine copies. */
    long getTruckByteCount() {
        return truckByteCount;
    }

    /** Returns what admission charges this replica in addition to its rows. */
    long getCandidateByteCount() {
        return isServing() ? candidateByteCount : followerByteCount;
    }

    /** Tells open exports that only they still keep the current rows on the heap. */
    void discardRows() {
        state.getTrucks().markDiscarded();
    }

    void releaseIdleScan() {
        claimReader.releaseIdleScan();
    }

    void sampleAge() {
        ageMeter.recordSample(getReplica().getLeaderNodeId().isPresent());
    }

    /** Compares the clocks of the voters, and transfers the leadership if they outvote this one. Call it from one thread. */
    ClockComparison checkClock() {
        ClockComparison comparison = clock.compareClocks();
        if (leaderTerm != NOT_LEADER) {
            clock.transferIfOutvoted(comparison);
        }
        return comparison;
    }

    PartitionClock getClock() {
        return clock;
    }

    String describeClocks() {
        return clock.compareClocks().describeClocks();
    }

    /** Stamps and proposes a command that {@link Formats#checkCommand} accepts. */
    CompletableFuture<Effects> proposeCommand(Command.Builder command) {
        if (leaderTerm == NOT_LEADER || (command.hasUpdates() && !isServing())) {
            return CompletableFuture.failedFuture(createNotLeader(partition));
        }
        if (appliedSequence == 0) {
            command.setSequenceBase(Sequences.drawBase(runtime.getRandom()));
        }
        Status clockStatus = clock.stampCommand(command);
        if (!clockStatus.isOk()) {
            return CompletableFuture.failedFuture(clockStatus.asRuntimeException());
        }
        if (command.hasUpdates()) {
            command.setPositionTtlMs(environment.lifetimes().positionTtl().toMillis());
        }
        Replica<Effects> leader = getReplica();
        // Entries must be in the order of their ages. Otherwise a hold could begin before the time that preceded it is
        // counted.
        synchronized (ageMeter) {
            return leader.propose(command.setElapsedMs(ageMeter.takeUnrecordedMs())
                    .setFormatVersion(selectFormatVersion())
                    .setEpoch(epochs.getOpenEpoch())
                    .build()
                    .toByteArray());
        }
    }

    /** The formats of a log never fall, although this node's view may be older than that of an earlier leader. */
    private int selectFormatVersion() {
        return runtime.getVersionRange()
                .selectActiveVersion(Math.max(
                        environment.views().get().getActiveVersion(),
                        getRestarts().getFormatVersion()));
    }

    /** Ends {@code epoch} if this replica serves, and assigns later proposals to {@code nextEpoch}. */
    void closeEpoch(long epoch, long nextEpoch) {
        synchronized (ageMeter) {
            epochs.openEpoch(nextEpoch);
            if (isServing()) {
                getReplica().closeEpoch(epoch);
            }
        }
    }

    <T> CompletableFuture<T> readLinearizable(Function<PartitionState, T> reader) {
        return isServing()
                ? getReplica().readLinearizable(() -> reader.apply(state))
                : CompletableFuture.failedFuture(createNotLeader(partition));
    }

    /** Blocks. */
    CapturedPartition captureRows() {
        return awaitReplica(readLinearizable(current -> new CapturedPartition(current, summarizeState(current))));
    }

    /** Blocks. Returns what {@link #captureRows} knows of the state, and keeps no row. */
    Capture captureSummary() {
        return awaitReplica(readLinearizable(this::summarizeState));
    }

    private Capture summarizeState(PartitionState current) {
        ClockComparison comparison = clock.compareClocks();
        return CapturedPartition.summarizeState(current).toBuilder()
                .setAgeMs(current.getAgeMs() + ageMeter.getUnrecordedMs())
                .setTimeMs(comparison.getTimeMs())
                .setClockConfirmed(comparison.getState() == ClockState.CONFIRMED)
                .build();
    }

    boolean isLockedForRestore() {
        return state.getRestoreGate().isLocked();
    }

    /** Blocks. */
    Claims readClaims(ClaimsRequest request) {
        requireRestarted();
        int directoryCount = environment.views().get().getDirectoryCount();
        return awaitReplica(
                        getReplica().readLinearizable(() -> claimReader.captureClaims(state, request, directoryCount)))
                .get();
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
        long nowNs = runtime.getMonotonicNs();
        long dueNs = nextCommandNs.updateAndGet(
                previousNs -> Math.max(previousNs, nowNs - COMMAND_BURST.toNanos()) + COMMAND_INTERVAL.toNanos());
        if (dueNs > nowNs) {
            Tasks.sleepFor(runtime, Duration.ofNanos(dueNs - nowNs));
        }
        return awaitReplica(proposeCommand(command)).requireAccepted();
    }

    @Override
    public Effects apply(long index, byte[] entry) {
        Command command = parseOrStop(entry);
        epochs.onEntry(command.getEpoch());
        long previousSequence = state.getSequence();
        long sequence = getRestarts().assignSequence(previousSequence, index, command);
        Effects effects = state.apply(sequence, command);
        feed.addEntry(new ChangeFeed.Entry(
                previousSequence, sequence, effects.getUpdatedRows(), EntryHeader.describeEntry(command, effects)));
        publishProgress();
        clock.onEntryApplied(command);
        if (getRestarts().isRepairing()) {
            stopObserver();
        }
        int[] slots = effects.copySlots();
        if (isServing()) {
            if (!effects.getUpdatedRows().isEmpty()) {
                lastUpdateMs = runtime.getMonotonicMs();
            }
            entryCounter.increment();
            (command.hasExpirePositions() ? expiredCounter : appliedCounter)
                    .increment(
                            command.hasExpireHolds()
                                    ? 0
                                    : effects.getUpdatedRows().size());
            adoptedCounter.increment(command.hasAdopt() ? slots.length : 0);
        }
        if (isObserved) {
            environment
                    .observer()
                    .onEntryApplied(partition, sequence, slots, effects.copyRecords(), effects.getDependencies());
        }
        return effects;
    }

    @Override
    public void onEpochClosed(long epoch) {
        if (!isObserved && !getRestarts().isRepairing()) {
            isObserved = true;
            environment
                    .observer()
                    .onReplicaReady(
                            partition, reader -> getReplica().getExecutor().execute(() -> passState(reader)));
        }
        epochs.onEpochClosed(epoch);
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
        stopObserver();
        discardRows();
        state = Migration.restoreState(
                partition, chunks, runtime.getVersionRange().max());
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
        clock.onLeadershipAcquired();
        leaderTerm = term;
        phase = Phase.RESTARTING;
        leaderTasks = new LeaderTasks(
                this,
                environment.remotes(),
                target -> environment.remotes().hasMemoryForHandoff(partition, target),
                environment.views(),
                environment.lifetimes(),
                () -> runtime.getMonotonicMs() - lastUpdateMs > IDLE_DURATION_MS,
                ageMeter::getUnrecordedMs,
                runtime);
        restartLog(term);
    }

    /** Skips the sequences that the log may have used, by a time for which one wrong clock cannot be responsible. */
    private void restartLog(long term) {
        if (leaderTerm != term || leaderTasks == null) {
            return;
        }
        ClockComparison comparison = clock.compareClocks();
        if (comparison.getState() == ClockState.SAMPLING) {
            leaderTasks.startPreparation(() -> {
                Tasks.sleepFor(runtime, SAMPLE_POLL_INTERVAL);
                getReplica().getExecutor().execute(() -> restartLog(term));
            });
            return;
        }
        // Only a Restart entry counts the time without a leader toward the expiry of holds.
        boolean hasDowntime = state.getHolds()
                .hasUncountedDowntime(comparison.getTimeMs(), state.getAgeMs() + ageMeter.getUnrecordedMs());
        Optional<Restart> restart = getRestarts()
                .planRestart(
                        state.getSequence(),
                        Incarnations.getIncarnation(term),
                        hasServed && !hasDowntime,
                        Sequences.deriveBase(environment.views().get().getClusterId(), partition),
                        comparison.getTimeMs());
        // An empty first entry draws the sequence base, which a restored copy would otherwise draw again.
        if (restart.isPresent() || state.getSequence() == 0) {
            leaderTasks.startPreparation(() -> {
                commitCommand(restart.map(Command.newBuilder()::setRestart)
                        .orElseGet(
                                () -> Command.newBuilder().setExpirePositions(ExpirePositions.getDefaultInstance())));
                getReplica().getExecutor().execute(() -> advancePhase(term));
            });
        } else {
            advancePhase(term);
        }
    }

    /** Starts the repair if one is due, and otherwise serves, unless the leadership of {@code term} has ended. */
    private void advancePhase(long term) {
        if (leaderTerm != term || leaderTasks == null) {
            return;
        }
        if (getRestarts().isRepairing()) {
            LOG.warn(
                    "Partition {} may have lost entries, and serves after it has compared its trucks with all other partitions",
                    partition);
            phase = Phase.REPAIRING;
            RemoteLeaders remotes = environment.remotes();
            leaderTasks.startPreparation(() -> {
                new OwnershipRepair(
                                this,
                                remotes,
                                remotes::readClaims,
                                environment.views().get().getPartitionCount(),
                                environment.views().get().getDirectoryCount(),
                                environment.repairPermits())
                        .repairOwnership();
                LOG.info("Partition {} has repaired the ownership of its trucks", partition);
                getReplica().getExecutor().execute(() -> advancePhase(term));
            });
        } else {
            phase = Phase.SERVING;
            hasServed = true;
            leaderTasks.startTasks();
        }
    }

    @Override
    public void onLeadershipLost() {
        leaderTerm = NOT_LEADER;
        phase = Phase.FOLLOWING;
        if (leaderTasks != null) {
            leaderTasks.stopTasks();
            leaderTasks = null;
        }
    }

    private void publishProgress() {
        ageMeter.onEntryApplied();
        appliedSequence = state.getSequence();
        candidateByteCount = RowLimits.computeLeaderBytes(
                state.getTrucks().getByteCount(), state.getTrucks().getTruckCount());
        followerByteCount = RowLimits.computeFollowerBytes(
                state.getTrucks().getByteCount(), state.getTrucks().getTruckCount());
        rowByteCount = state.getByteCount();
        truckByteCount = state.getTrucks().getByteCount();
    }

    /** For the group's thread only. */
    void stopObserver() {
        if (isObserved) {
            isObserved = false;
            environment.observer().onReplicaUnready(partition);
        }
    }

    private void passState(PartitionObserver.StateReader reader) {
        RowView view = state.getTrucks().openView();
        reader.readState(state.getSequence(), () -> copyRecords(view), state.copyDependencies());
    }

    private static byte[] @Nullable [] copyRecords(RowView view) {
        try (view) {
            RowRange rows = view.getRows();
            byte[] @Nullable [] records = new byte[rows.getSlotCount()][];
            for (int slot = 0; slot < records.length; slot++) {
                records[slot] = rows.getActiveTruck(slot);
            }
            return records;
        }
    }

    /**
     * A host skips an entry after an exception and stops the replica after an error. Other replicas may read this
     * entry.
     */
    private Command parseOrStop(byte[] entry) {
        try {
            return Migration.parseCommand(entry, runtime.getVersionRange().max());
        } catch (IllegalArgumentException exception) {
            throw new IOError(exception);
        }
    }
}
