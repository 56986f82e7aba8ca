package com.dellwyn.skyline.server.partition.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the feeds of a node within half of their file system, by expiring their oldest files early. A full disk would stop
 * the replicas. Only the file system's size counts, so other files do not shorten the retention. Not thread-safe.
 */
public final class FeedQuota {
    private static final Logger LOG = LoggerFactory.getLogger(FeedQuota.class);
    private static final int FILE_SYSTEM_DIVISOR = 2;

    private boolean hasWarned;

    public void enforceQuota(List<ChangeFeed> feeds) {
        try {
            // The size can change while the node runs. A file system without one reports 0.
            long totalByteCount = feeds.isEmpty()
                    ? 0
                    : Files.getFileStore(feeds.getFirst().getDirectory()).getTotalSpace();
            if (totalByteCount > 0) {
                enforceQuota(feeds, totalByteCount / FILE_SYSTEM_DIVISOR);
            }
        } catch (IOException exception) {
            LOG.debug("Cannot read the size of the feeds' file system", exception);
        }
    }

    void enforceQuota(List<ChangeFeed> feeds, long maxByteCount) {
        while (feeds.stream().mapToLong(ChangeFeed::countStoredBytes).sum() > maxByteCount) {
            Optional<ChangeFeed> oldest = feeds.stream()
                    .filter(feed -> feed.getOldestFileAgeNanos() >= 0)
                    .max(Comparator.comparingLong(ChangeFeed::getOldestFileAgeNanos));
            if (oldest.isEmpty()) {
                return;
            }
            if (!hasWarned) {
                hasWarned = true;
                LOG.warn(
                        "The change feeds have reached {} MB, half of their file system, and expire before"
                                + " policy.feed_retention_seconds; enlarge the disk of data_dir",
                        maxByteCount >> 20);
            }
            oldest.get().expireOldestFile();
        }
    }
}
