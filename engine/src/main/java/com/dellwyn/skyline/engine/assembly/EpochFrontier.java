package com.dellwyn.skyline.engine.assembly;

import java.util.Arrays;

/**
 * Selects the epoch of a zone's next cut: the last that all partitions have closed. A partition that stays far behind the
 * foremost is left out until it has caught up. Its batches then join the cuts as they arrive, so zones may briefly differ.
 * Not thread-safe.
 */
public final class EpochFrontier {
    /** Half a second. */
    static final int MAX_LAG_EPOCHS = 10;

    /** With that lag, this covers an election and the change of a stream's source. */
    static final long LAG_TIMEOUT_MS = 800;

    private static final int MAX_BACKLOG_STRIDE = 2;

    /** By partition. */
    private long[] closedEpochs;

    private long newestEpoch;
    private long minEpoch;
    private long epoch;
    private long lagDurationMs;

    public EpochFrontier(int partitionCount) {
        closedEpochs = new long[partitionCount];
    }

    /** Returns the result of the last {@link #advanceEpoch}, or 0. */
    public long getEpoch() {
        return epoch;
    }

    public void closeEpoch(int partition, long closedEpoch) {
        growPartitionCount(partition + 1);
        closedEpochs[partition] = Math.max(closedEpochs[partition], closedEpoch);
        newestEpoch = Math.max(newestEpoch, closedEpoch);
    }

    /** Leaves out the partitions that have not closed {@code newEpoch}. */
    public void raiseEpoch(long newEpoch) {
        epoch = Math.max(epoch, newEpoch);
    }

    /**
     * Counts the time for which the zone has waited. The lag alone is no measure of that, because after an outage of this node
     * the streams return one by one.
     */
    void recordElapsedTime(long elapsedMs) {
        lagDurationMs = findClosedEpoch(epoch) < newestEpoch - MAX_LAG_EPOCHS ? lagDurationMs + elapsedMs : 0;
    }

    /** A new partition is left out until it has caught up. */
    void growPartitionCount(int partitionCount) {
        if (partitionCount > closedEpochs.length) {
            closedEpochs = Arrays.copyOf(closedEpochs, partitionCount);
        }
    }

    /** Forgets the closings of {@code partition} that no cut has used, because their batches were dropped. */
    void reopenEpochs(int partition) {
        closedEpochs[partition] = Math.min(closedEpochs[partition], epoch);
    }

    /** Skips the epochs before {@code firstEpoch}, which a snapshot has merged. */
    void skipEpochsBefore(long firstEpoch) {
        minEpoch = Math.max(minEpoch, firstEpoch);
    }

    /**
     * Advances to the last closed multiple of {@code stride}, and returns whether there was one. After a backlog it takes an
     * even epoch, so that zones which skip epochs still share most cuts.
     */
    public boolean advanceEpoch(int stride) {
        long closedEpoch =
                findClosedEpoch(lagDurationMs < LAG_TIMEOUT_MS ? epoch : Math.max(epoch, newestEpoch - MAX_LAG_EPOCHS));
        long step = Math.max(stride, Math.min(closedEpoch - epoch, MAX_BACKLOG_STRIDE));
        long nextEpoch = closedEpoch - closedEpoch % step;
        if (nextEpoch <= epoch || nextEpoch < minEpoch) {
            return false;
        }
        epoch = nextEpoch;
        return true;
    }

    /** Returns the last epoch that all partitions have closed, among those that have closed any from {@code firstEpoch} on. */
    private long findClosedEpoch(long firstEpoch) {
        long closedEpoch = newestEpoch;
        for (long candidate : closedEpochs) {
            if (candidate >= firstEpoch && candidate > 0) {
                closedEpoch = Math.min(closedEpoch, candidate);
            }
        }
        return closedEpoch;
    }
}
