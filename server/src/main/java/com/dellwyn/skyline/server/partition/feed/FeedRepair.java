package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Copies the changes that a replica lacks from the other replicas, so that retention survives one replacement after
 * another. One instance serves a node, and limits its rate.
 */
public final class FeedRepair {
    /** Reads a page from another replica, or throws a gRPC status. */
    public interface Source {
        FeedPage readPage(long after);
    }

    private static final long MAX_BYTES_PER_SECOND = 32 << 20;

    private final NodeRuntime runtime;

    public FeedRepair(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /**
     * Fills the gaps in (after, limit] as far as {@code sources} cover them. Blocks.
     *
     * @return {@code limit}, or the start of a gap that a source which failed may cover
     */
    public long fillGaps(ChangeFeed feed, long after, long limit, List<Source> sources) throws IOException {
        long firstUnresolved = limit;
        for (long gap = feed.findGap(after, limit); gap < limit; ) {
            long next = limit;
            boolean hasFailure = false;
            for (Source source : sources) {
                FeedPage page;
                try {
                    page = source.readPage(gap);
                } catch (StatusRuntimeException exception) {
                    hasFailure = true;
                    continue;
                }
                if (!page.getBlocks().isEmpty()) {
                    runtime.parkThread(TimeUnit.SECONDS.toNanos(page.getBlocks().size()) / MAX_BYTES_PER_SECOND);
                    feed.fillGap(gap, page);
                    // A later segment may hide the end of the page, and be followed by another gap.
                    next = gap + 1;
                    hasFailure = false;
                    break;
                }
                next = page.hasResumeAfter() ? Math.min(next, page.getResumeAfter()) : next;
            }
            firstUnresolved = hasFailure ? Math.min(firstUnresolved, gap) : firstUnresolved;
            gap = feed.findGap(next, limit);
        }
        return firstUnresolved;
    }
}
