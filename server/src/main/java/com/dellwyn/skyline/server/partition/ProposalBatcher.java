package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.partition.state.ClockRules;
import com.dellwyn.skyline.server.phase.Phase;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.router.Pacer;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Merges the batches of all gateways into one log entry per partition. All partitions of the node propose at the same
 * moment, so their entries can share an fsync and a message per follower. Thread-safe.
 */
final class ProposalBatcher {

    private static final int MAX_ENTRY_BYTES = 256 << 10;

    /** Keeps the changes of one entry, which a feed page cannot split, within gRPC's default message limit. */
    private static final int MAX_ENTRY_UPDATE_COUNT = 2_048;

    private static final long MAX_PENDING_BYTES = 16 << 20;

    /** The uncommitted batches of all partitions take at most this part of the heap. */
    private static final int PENDING_HEAP_DIVISOR = 8;

    /** An update is held as objects, as a command and in a frame of the log. */
    private static final long HEAP_BYTES_PER_PENDING_BYTE = 3;

    private static final long HEAP_BYTES_PER_PENDING_UPDATE = 200;

    /** The delay before waiting batches are checked without a new clock sample, as when the leader is cut off. */
    private static final long CLOCK_RECHECK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** {@code minClockRequestNumber} is 0 unless the leader assigns a time to an update of {@code batch}. */
    private record Submission(
            HostedPartition target,
            UpdateBatch batch,
            int updateCount,
            long arrivalNs,
            long minClockRequestNumber,
            Consumer<BatchReply> callback) {}

    private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final Map<Integer, AtomicLong> pendingBytesByPartition = new ConcurrentHashMap<>();
    private final BytePool.Account pendingMemory;
    private final BytePool pendingPool;
    private final NodeRuntime runtime;
    private final ScheduledExecutorService executor;
    private final Pacer pacer;
    private final DeferredClosing closings;
    private final Timer waitHistogram;
    private final Timer commitHistogram;

    // Only the executor's thread uses these. A batch waits for clock samples from after its arrival, and so do those
    // behind it.
    private final Map<HostedPartition, List<Submission>> waitingByTarget = new LinkedHashMap<>();
    private boolean isRecheckScheduled;

    ProposalBatcher(ScheduledExecutorService executor, NodeRuntime runtime, HeapLedger ledger, MeterRegistry registry) {
        pendingPool = ledger.createTransientPool(ledger.getHeapBytes() / PENDING_HEAP_DIVISOR);
        pendingMemory = pendingPool.openAccount();
        waitHistogram = Phase.PROPOSAL_WAIT.registerHistogram(registry);
        commitHistogram = Phase.COMMIT.registerHistogram(registry);
        this.executor = executor;
        this.runtime = runtime;
        pacer = new Pacer(executor, TickSchedule::proposal, this::flushQueue, runtime);
        closings = new DeferredClosing(executor, runtime);
    }

    /** Queues {@code batch} until the next flush. {@code callback} must not block. */
    void submitBatch(HostedPartition target, UpdateBatch batch, Consumer<BatchReply> callback) {
        AtomicLong pendingBytes = pendingBytesByPartition.computeIfAbsent(batch.getPartition(), _ -> new AtomicLong());
        if (pendingBytes.get() > MAX_PENDING_BYTES) {
            callback.accept(ReplyStream.createFailure(
                    batch,
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "partition %d has %d uncommitted bytes, and accepts at most %d"
                                    .formatted(batch.getPartition(), pendingBytes.get(), MAX_PENDING_BYTES))));
            return;
        }
        if (pendingPool.isExceeded()) {
            callback.accept(ReplyStream.createFailure(
                    batch,
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "the uncommitted updates of the node that leads partition %d take %d bytes of memory, and its limit is %d"
                                    .formatted(
                                            batch.getPartition(),
                                            pendingPool.getHeldBytes(),
                                            pendingPool.getLimitBytes()))));
            return;
        }
        pendingBytes.addAndGet(batch.getSerializedSize());
        int updateCount = 0;
        boolean needsTime = false;
        for (Operation operation : batch.getOperationsList()) {
            for (int index = 0; index < operation.getUpdatesCount(); index++) {
                needsTime |= !operation.getUpdates(index).hasTimeMs();
            }
            updateCount += Math.max(1, operation.getUpdatesCount());
        }
        long minClockRequestNumber = needsTime ? target.getClock().getNextRequestNumber() : 0;
        long heapBytes =
                HEAP_BYTES_PER_PENDING_BYTE * batch.getSerializedSize() + HEAP_BYTES_PER_PENDING_UPDATE * updateCount;
        pendingMemory.addBytes(heapBytes);
        queue.add(new Submission(target, batch, updateCount, runtime.getMonotonicNs(), minClockRequestNumber, reply -> {
            pendingBytes.addAndGet(-batch.getSerializedSize());
            pendingMemory.addBytes(-heapBytes);
            callback.accept(reply);
        }));
        pacer.requestFlush();
    }

    /** Runs {@code task} at the next instant of a tick if the schedule holds replies and the node is under load, else at once. */
    void runAtTick(Function<TickSchedule, Tick> tickSelector, Runnable task) {
        TickSchedule schedule = runtime.getTickSchedule();
        if (!schedule.holdsReplies() || !pacer.isLoaded()) {
            task.run();
        } else {
            TaskGuard.scheduleTask(executor, tickSelector.apply(schedule).computeDelayNanos(runtime), task);
        }
    }

    /** Runs {@code closing} after the proposals that are due. For the executor's thread only. */
    void submitClosing(Runnable closing) {
        closings.submitClosing(closing, !waitingByTarget.isEmpty());
    }

    private int flushQueue() {
        int updateCount = 0;
        for (Submission submission; (submission = queue.poll()) != null; ) {
            waitingByTarget
                    .computeIfAbsent(submission.target(), _ -> new ArrayList<>())
                    .add(submission);
            updateCount += submission.updateCount();
        }
        proposeWaitingBatches();
        return updateCount;
    }

    private void proposeWaitingBatches() {
        waitingByTarget.values().removeIf(submissions -> {
            List<Submission> ready = submissions.subList(0, countReadyBatches(submissions));
            if (!ready.isEmpty()) {
                proposeEntries(List.copyOf(ready));
                ready.clear();
            }
            return submissions.isEmpty();
        });
        if (waitingByTarget.isEmpty()) {
            closings.onBatchesProposed();
        } else if (!isRecheckScheduled) {
            isRecheckScheduled = true;
            TaskGuard.scheduleTask(executor, CLOCK_RECHECK_DELAY_NS, () -> {
                isRecheckScheduled = false;
                proposeWaitingBatches();
            });
        }
    }

    /** Searches from the end, so that one request covers all batches that still wait. */
    private int countReadyBatches(List<Submission> submissions) {
        HostedPartition target = submissions.getFirst().target();
        int readyCount = submissions.size();
        for (int index = readyCount - 1; index >= 0 && target.isServing(); index--) {
            long minRequestNumber = submissions.get(index).minClockRequestNumber();
            if (minRequestNumber > 0) {
                if (!target.getClock().needsLaterSamples(minRequestNumber, this::onClockSample)) {
                    break;
                }
                readyCount = index;
            }
        }
        return readyCount;
    }

    private void onClockSample() {
        TaskGuard.scheduleTask(executor, 0, this::proposeWaitingBatches);
    }

    private void proposeEntries(List<Submission> submissions) {
        int start = 0;
        int byteCount = 0;
        int updateCount = 0;
        for (int index = 0; index < submissions.size(); index++) {
            Submission submission = submissions.get(index);
            byteCount += submission.batch().getSerializedSize();
            updateCount += submission.updateCount();
            if (index > start && (byteCount > MAX_ENTRY_BYTES || updateCount > MAX_ENTRY_UPDATE_COUNT)) {
                proposeEntry(submissions.subList(start, index));
                start = index;
                byteCount = submission.batch().getSerializedSize();
                updateCount = submission.updateCount();
            }
        }
        proposeEntry(submissions.subList(start, submissions.size()));
    }

    private void proposeEntry(List<Submission> submissions) {
        long proposalNs = runtime.getMonotonicNs();
        long arrivalNs = submissions.get(submissions.size() / 2).arrivalNs();
        waitHistogram.record(proposalNs - arrivalNs, TimeUnit.NANOSECONDS);
        UpdateBatches.Builder batches = UpdateBatches.newBuilder();
        submissions.forEach(submission -> batches.addBatches(submission.batch()));
        HostedPartition target = submissions.getFirst().target();
        Command.Builder command = Command.newBuilder().setUpdates(batches);
        Tasks.observeFuture(
                target.proposeCommand(command),
                effects -> {
                    commitHistogram.record(runtime.getMonotonicNs() - proposalNs, TimeUnit.NANOSECONDS);
                    String clockProblem = ClockRules.isUnconfirmed(command) ? target.describeClocks() : "";
                    Iterator<BatchResult> results = effects.getBatchResults().iterator();
                    submissions.forEach(submission -> submission
                            .callback()
                            .accept(ReplyStream.createSuccess(
                                    submission.batch(), results.next(), command.getTimeMs(), clockProblem)));
                },
                status -> submissions.forEach(submission ->
                        submission.callback().accept(ReplyStream.createFailure(submission.batch(), status))));
    }
}
