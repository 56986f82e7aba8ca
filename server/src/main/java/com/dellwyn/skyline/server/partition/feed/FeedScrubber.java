package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.proto.partition.FeedPage;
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
    private static final int STEP_BYTES = 1 << 20;

    /** The cost of opening a file, in bytes of {@link #STEP_BYTES}. */
    private static final int PAGE_OVERHEAD_BYTES = 8 << 10;

    private static final long CYCLE_INTERVAL_MS = 10_000;

    /** The blocks in (after, limit] are still to be read in this cycle. */
    private record Cursor(ChangeFeed feed, long after, long limit) {}

    private final Supplier<List<ChangeFeed>> feeds;
    private final LongSupplier clockMs;
    private final Queue<Cursor> cursors = new ArrayDeque<>();
    private long nextCycleMs;

    public FeedScrubber(Supplier<List<ChangeFeed>> feeds, LongSupplier clockMs) {
        this.feeds = feeds;
        this.clockMs = clockMs;
        nextCycleMs = clockMs.getAsLong() + CYCLE_INTERVAL_MS;
    }

    /** Verifies about the next {@link #STEP_BYTES}. Blocks. */
    public void verifyNextPages() {
        if (cursors.isEmpty() && clockMs.getAsLong() >= nextCycleMs) {
            nextCycleMs = clockMs.getAsLong() + CYCLE_INTERVAL_MS;
            feeds.get().forEach(feed -> cursors.add(new Cursor(feed, 0, feed.getLastStoredSequence())));
        }
        for (int byteCount = 0; byteCount < STEP_BYTES && !cursors.isEmpty(); ) {
            Cursor cursor = cursors.remove();
            FeedPage page = cursor.feed.verifyPage(cursor.after);
            byteCount += PAGE_OVERHEAD_BYTES + page.getBlocks().size();
            if (page.getThrough() < cursor.limit) {
                cursors.add(new Cursor(cursor.feed, page.getThrough(), cursor.limit));
            }
        }
    }
}
