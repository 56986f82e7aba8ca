package com.dellwyn.skyline.server.partition.clock;

import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.replication.Replica;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Gives the log entries of one partition their times, by the rules of {@link ClockState}. Followers compare the clocks too,
 * so a new leader has its samples already. Thread-safe. See docs/dev/clocks.md.
 */
public final class PartitionClock {
    private static final long SAMPLE_INTERVAL_MS = 1_000;
    private static final long UNCONFIRMED_SAMPLE_INTERVAL_MS = 100;
    private static final long TRANSFER_RETRY_INTERVAL_MS = 1_000;

    /** A new sample or a new leader usually ends a disagreement within this time, so the gateways retry meanwhile. */
    private static final long REFUSAL_DELAY_MS = 1_500;

    private final int partition;
    private final PeerClocks clocks;
    private final Supplier<Replica<?>> replica;

    /** A confirmed time minus the monotonic time then. */
    private final AtomicLong lastConfirmedOffsetMs = new AtomicLong(Long.MIN_VALUE);

    private volatile long refusalStartMs = Long.MIN_VALUE;

    // Only the caller of transferIfOutvoted uses these.
    private long nextTransferMs = Long.MIN_VALUE;
    private int transferCount;

    public PartitionClock(int partition, PeerClocks clocks, Supplier<Replica<?>> replica) {
        this.partition = partition;
        this.clocks = clocks;
        this.replica = replica;
    }

    /** Compares the current samples, and requests those that are due. Must be called several times a second. */
    public ClockComparison compareClocks() {
        List<Integer> voterIds = replica.get().getMemberNodeIds();
        ClockComparison comparison = new ClockComparison(clocks, voterIds, lastConfirmedOffsetMs.get());
        PeerClocks.LocalTime now = comparison.getLocalTime();
        boolean isConfirmed = comparison.getState() == ClockState.CONFIRMED;
        if (isConfirmed) {
            lastConfirmedOffsetMs.set(now.getOffsetMs());
            refusalStartMs = now.monotonicMs() + REFUSAL_DELAY_MS;
        }
        clocks.requestSamples(voterIds, isConfirmed ? SAMPLE_INTERVAL_MS : UNCONFIRMED_SAMPLE_INTERVAL_MS, now);
        return comparison;
    }

    /** Returns a number that only the clock requests after this call reach. */
    public long getNextRequestNumber() {
        return clocks.getNextRequestNumber();
    }

    /**
     * Returns whether the local clock is confirmed, but only by samples from before {@code minRequestNumber}, and then requests
     * later ones. A suspension in which the wall clock stands still too shows only in the other nodes' clocks.
     */
    public boolean needsLaterSamples(long minRequestNumber, Runnable onSample) {
        List<Integer> voterIds = replica.get().getMemberNodeIds();
        if (new ClockComparison(clocks, voterIds, lastConfirmedOffsetMs.get(), minRequestNumber).getState()
                        == ClockState.CONFIRMED
                || compareClocks().getState() != ClockState.CONFIRMED) {
            return false;
        }
        clocks.requestSamplesFrom(voterIds, minRequestNumber, onSample);
        return true;
    }

    /** A restarted node learns from the log a time that has certainly passed. */
    public void onEntryApplied(Command command) {
        if (command.getClockStatus() == ClockStatus.CLOCK_STATUS_CONFIRMED) {
            long offsetMs = command.getTimeMs() - clocks.readLocalTime().monotonicMs();
            lastConfirmedOffsetMs.accumulateAndGet(offsetMs, Math::max);
        }
    }

    public void onLeadershipAcquired() {
        refusalStartMs = clocks.readLocalTime().monotonicMs() + REFUSAL_DELAY_MS;
    }

    /** Sets {@code time_ms} and {@code clock_status}, or returns FAILED_PRECONDITION if {@code command} must be retried. */
    public Status stampCommand(Command.Builder command) {
        ClockComparison comparison = compareClocks();
        boolean isConfirmed = comparison.getState() == ClockState.CONFIRMED;
        if (comparison.getState() == ClockState.SAMPLING
                || (!isConfirmed
                        && command.hasUpdates()
                        && comparison.getLocalTime().monotonicMs() < refusalStartMs)) {
            return Status.FAILED_PRECONDITION.withDescription(comparison.describeClocks());
        }
        command.setTimeMs(comparison.getTimeMs())
                .setClockStatus(
                        isConfirmed ? ClockStatus.CLOCK_STATUS_CONFIRMED : ClockStatus.CLOCK_STATUS_UNCONFIRMED);
        return Status.OK;
    }

    /** For the leader, on one thread. The successors take turns, so one that cannot lead blocks nothing. */
    public void transferIfOutvoted(ClockComparison comparison) {
        long nowMs = comparison.getLocalTime().monotonicMs();
        if (comparison.getState() == ClockState.OUTVOTED && nowMs >= nextTransferMs) {
            nextTransferMs = nowMs + TRANSFER_RETRY_INTERVAL_MS;
            List<Integer> successorIds = comparison.listConfirmedVoterIds();
            // If the transfer fails, this replica still leads at the next attempt.
            var _ = replica.get()
                    .transferLeadership(successorIds.get((partition + transferCount++) % successorIds.size()));
        }
    }
}
