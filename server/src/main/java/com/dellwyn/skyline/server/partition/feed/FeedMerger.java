package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.server.model.Statuses;
import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Merges the blocks of all partitions into one page. Not thread-safe.
 *
 * <p>Invariant: a block is added only after the blocks that it depends on, so the cut is causally closed after each. A
 * handoff's steps depend on each other, so a truck's changes are in the order of their versions.
 */
public final class FeedMerger {
    private final long[] cut;

    /** By partition, the blocks that follow the cut without a gap. */
    private final List<Queue<FeedBlocks.Block>> pendingBlocks = new ArrayList<>();

    private final ChangePage.Builder page = ChangePage.newBuilder();
    private int remainingByteCount;

    /** {@code after} is a closed cut. Only the first block with changes may exceed {@code maxByteCount}. */
    public FeedMerger(long[] after, int maxByteCount) {
        cut = after.clone();
        remainingByteCount = maxByteCount;
        for (int partition = 0; partition < cut.length; partition++) {
            pendingBlocks.add(new ArrayDeque<>());
        }
    }

    public long getSequence(int partition) {
        return cut[partition];
    }

    public boolean hasPendingBlocks(int partition) {
        return !pendingBlocks.get(partition).isEmpty();
    }

    public int getRemainingByteCount() {
        return remainingByteCount;
    }

    /** {@code blocks} follow {@link #getSequence}, and {@code partition} has no pending ones. */
    public void addBlocks(int partition, List<FeedBlocks.Block> blocks) {
        pendingBlocks.get(partition).addAll(blocks);
    }

    /** Moves pending blocks to the page, the oldest first, until it is full or each depends on a missing one. */
    public void mergeBlocks() {
        while (remainingByteCount > 0) {
            int oldestPartition = -1;
            long oldestTimeMs = Long.MAX_VALUE;
            for (int partition = 0; partition < cut.length; partition++) {
                FeedBlocks.Block block = pendingBlocks.get(partition).peek();
                if (block != null && block.header().timeMs() < oldestTimeMs && hasDependencies(block)) {
                    oldestPartition = partition;
                    oldestTimeMs = block.header().timeMs();
                }
            }
            if (oldestPartition < 0) {
                return;
            }
            FeedBlocks.Block block = pendingBlocks.get(oldestPartition).remove();
            remainingByteCount -= block.byteCount();
            if (remainingByteCount < 0 && page.getChangesCount() > 0) {
                return;
            }
            page.addAllChanges(block.decodeChanges(oldestPartition));
            cut[oldestPartition] = block.sequence();
        }
    }

    public ChangePage buildPage() {
        return page.clone().addAllThrough(Longs.asList(cut)).build();
    }

    private boolean hasDependencies(FeedBlocks.Block block) {
        block.header().dependencies().keySet().stream()
                .filter(partition -> partition >= cut.length)
                .findAny()
                .ifPresent(partition -> {
                    throw Statuses.createUnknownPartition(partition);
                });
        return block.header().dependencies().entrySet().stream()
                .allMatch(dependency -> cut[dependency.getKey()] >= dependency.getValue());
    }
}
