package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.proto.partition.FeedPage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Reads the feeds of one node in cycles, so that a corrupt block is repaired while other replicas still have it, even if no
 * client reads it. Not thread-safe.
 */
public final class FeedScrubber {
    public static final Duration STEP_INTERVAL = Duration.ofMillis(200);

    private static final int MIN_STEP_BYTES = 1 << 20;

    /** A block may wait for two cycles, and its repair must fit in the rest of its lifetime. */
    private static final int MIN_CYCLES_PER_LIFETIME = 4;

    /** The cost of opening a file, in bytes of a step. */
    private static final int PAGE_OVERHEAD_BYTES = 8 << 10;

    private static final long CYCLE_INTERVAL_MS = 10_000;

    /** The blocks in (after, limit] are still to be read in this cycle. */
    private record Cursor(ChangeFeed feed, long after, long limit) {}

    private final Supplier<List<ChangeFeed>> feeds;
    private final LongSupplier clockMs;
    private final Queue<Cursor> cursors = new ArrayDeque<>();
    private long nextCycleMs;
    private long stepBytes;

    public FeedScrubber(Supplier<List<ChangeFeed>> feeds, LongSupplier clockMs) {
        this.feeds = feeds;
        this.clockMs = clockMs;
        nextCycleMs = clockMs.getAsLong() + CYCLE_INTERVAL_MS;
    }

    /** Verifies about the next {@link #stepBytes}. Blocks. Call it every {@link #STEP_INTERVAL}. */
    public void verifyNextPages() {
        if (cursors.isEmpty() && clockMs.getAsLong() >= nextCycleMs) {
            nextCycleMs = clockMs.getAsLong() + CYCLE_INTERVAL_MS;
            feeds.get().forEach(feed -> cursors.add(new Cursor(feed, 0, feed.getLastStoredSequence())));
            stepBytes = Math.max(
                    MIN_STEP_BYTES,
                    cursors.stream()
                            .mapToLong(cursor -> computeStepBytes(cursor.feed))
                            .sum());
        }
        for (long byteCount = 0; byteCount < stepBytes && !cursors.isEmpty(); ) {
            Cursor cursor = cursors.remove();
            FeedPage page = cursor.feed.verifyPage(cursor.after);
            byteCount += PAGE_OVERHEAD_BYTES + page.getBlocks().size();
            if (page.getThrough() < cursor.limit) {
                cursors.add(new Cursor(cursor.feed, page.getThrough(), cursor.limit));
            }
        }
    }

    private static long computeStepBytes(ChangeFeed feed) {
        long cycleMs = Math.max(CYCLE_INTERVAL_MS, feed.getFileLifetime().toMillis() / MIN_CYCLES_PER_LIFETIME);
        return feed.countStoredBytes() * STEP_INTERVAL.toMillis() / cycleMs;
    }
}
