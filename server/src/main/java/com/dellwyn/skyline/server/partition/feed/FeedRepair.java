package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.common.primitives.Longs;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the changes that a replica lacks from the other replicas, so that retention survives one replacement after
 * another. One instance serves a node, and limits its rate.
 */
public final class FeedRepair {
    /** Reads a page from another replica, or throws a gRPC status. */
    public interface Source {
        FeedPage readPage(long after);
    }

    private static final Logger LOG = LoggerFactory.getLogger(FeedRepair.class);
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
                    // A source that has applied no entry yet has not checked its files.
                    if (feed.isOfAnotherLog(page.getThrough())) {
                        next = Math.min(next, page.getThrough());
                        continue;
                    }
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

    /**
     * Copies the changes that follow the sequence {@code after}, through the log index {@code lastIndex}. Blocks.
     *
     * @return false if some are still missing and no source has answered
     */
    public boolean copyThroughIndex(ChangeFeed feed, long after, long lastIndex, List<Source> sources)
            throws IOException {
        for (Source source : sources) {
            try {
                long limit = computeLimit(source.readPage(after), after, lastIndex);
                long gap = fillGaps(feed, after, limit, sources);
                if (gap == limit || source.readPage(gap).getBlocks().isEmpty()) {
                    feed.syncEntries();
                    return true;
                }
            } catch (StatusRuntimeException exception) {
                LOG.debug("A replica did not answer for the changes after sequence {}", after, exception);
            }
        }
        return false;
    }

    /** Returns a bound on the sequence of {@code lastIndex}. {@code page} shows the base, and a bound on what entries skip. */
    static long computeLimit(FeedPage page, long after, long lastIndex) {
        long knownSequence = Longs.max(after, page.getThrough(), page.getResumeAfter(), page.getAppliedSequence());
        return Sequences.computeNext(knownSequence, 0, lastIndex + page.getSkippedSequenceCount());
    }
}
