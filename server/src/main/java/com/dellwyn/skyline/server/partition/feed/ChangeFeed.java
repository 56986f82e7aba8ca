package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent changes of one replica, on disk. Thread-safe. {@link #addEntry} is free of I/O.
 *
 * <p>The feed has gaps where the replica installed a snapshot or could not write. A segment never spans a gap, so a
 * read inside one is reported as missing, and the gateway asks another replica until {@link FeedRepair} has filled it.
 */
public final class ChangeFeed {
    /** The applied updates of the log entry at {@code sequence}, whose predecessor is {@code previousSequence}. */
    public record Entry(long previousSequence, long sequence, List<byte[]> rows) {}

    /** The promised 10 minutes, with a margin for readers that are paging. */
    public static final Duration RETENTION = Duration.ofMinutes(11);

    private static final Logger LOG = LoggerFactory.getLogger(ChangeFeed.class);
    private static final long SEGMENT_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int SEGMENT_BYTES = 16 << 20;
    private static final int MAX_QUEUED_ROW_COUNT = 200_000;

    private final Path directory;
    private final LongSupplier nanoClock;
    private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedRowCount = new AtomicInteger();
    private final AtomicInteger gapCount = new AtomicInteger();
    private final NavigableMap<Long, FeedSegment> segments = new TreeMap<>();
    private @Nullable FeedSegment activeSegment;
    private @Nullable FeedSegment copiedSegment;
    private long activeSinceNanos;
    private long writtenSequence;
    private long expiredSequence;
    private boolean isFailing;
    private boolean isClosed;

    public ChangeFeed(Path directory, LongSupplier nanoClock) throws IOException {
        this.directory = AtomicFiles.createDirectories(directory);
        this.nanoClock = nanoClock;
        FeedSegment.migrateFiles(directory);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]*" + FeedSegment.SUFFIX)) {
            for (Path file : files) {
                FeedSegment segment = FeedSegment.openSegment(file, nanoClock.getAsLong());
                segments.put(segment.getStartSequence(), segment);
            }
        }
    }

    /** Queues a committed entry, or leaves a gap if the disk is too far behind. Call it from one thread, in order. */
    public void addEntry(Entry entry) {
        if (queuedRowCount.get() < MAX_QUEUED_ROW_COUNT) {
            queuedRowCount.addAndGet(entry.rows().size() + 1);
            queue.add(entry);
        } else {
            recordGap();
        }
    }

    /** Records that entries were skipped. Free of I/O. */
    public void recordGap() {
        gapCount.incrementAndGet();
    }

    /** Returns how often entries were skipped since this feed was opened. Free of I/O. */
    public int getGapCount() {
        return gapCount.get();
    }

    /** Writes the queued entries, and deletes the segments that are past retention. */
    public synchronized void flushEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry; (entry = queue.poll()) != null; ) {
            queuedRowCount.addAndGet(-entry.rows().size() - 1);
            entries.add(entry);
        }
        if (isClosed) {
            return;
        }
        try {
            deleteExpiredSegments();
            for (int start = 0, end = 1; start < entries.size(); end++) {
                if (end == entries.size()
                        || entries.get(end).previousSequence()
                                != entries.get(end - 1).sequence()) {
                    writeConsecutive(entries.subList(start, end));
                    start = end;
                }
            }
        } catch (IOException exception) {
            if (!isFailing) {
                LOG.warn("Cannot write to {}; other replicas must serve these changes", directory, exception);
            }
            isFailing = true;
            recordGap();
            activeSegment = null;
        }
    }

    /** Makes the queued entries durable. A snapshot waits for this, because a restart replays only later entries. */
    public void syncEntries() {
        List<Path> paths = new ArrayList<>();
        synchronized (this) {
            flushEntries();
            segments.values().forEach(segment -> segment.takeUnsyncedFile().ifPresent(paths::add));
        }
        paths.add(directory);
        for (Path path : paths) {
            try {
                AtomicFiles.syncPath(path);
            } catch (NoSuchFileException exception) {
                LOG.debug("{} was deleted before its sync", path, exception);
            } catch (IOException exception) {
                LOG.warn("Cannot sync {}; after a power loss other replicas must serve it", path, exception);
            }
        }
    }

    /** Returns the next page after {@code after}, which must be below the replica's {@code appliedSequence}. */
    public synchronized FeedPage readPage(long after, long appliedSequence) {
        flushEntries();
        Map.Entry<Long, FeedSegment> segment = segments.floorEntry(after);
        if (segment != null) {
            long limit =
                    Math.min(appliedSequence, Objects.requireNonNullElse(segments.higherKey(after), appliedSequence));
            try {
                FeedPage page = segment.getValue().readPage(after, limit);
                if (page != null) {
                    return page;
                }
            } catch (IOException exception) {
                LOG.warn("Cannot read the changes after sequence {} in {}", after, directory, exception);
            }
        }
        FeedPage.Builder page = FeedPage.newBuilder()
                .setCoverage(after < expiredSequence ? FeedPage.Coverage.EXPIRED : FeedPage.Coverage.MISSING);
        Optional.ofNullable(segments.higherKey(after)).ifPresent(page::setResumeAfter);
        return page.build();
    }

    /** Returns whether a gap below {@code limit} follows a stored change. What precedes the first one may have expired. */
    public synchronized boolean hasInnerGap(long limit) throws IOException {
        return !segments.isEmpty() && findGap(expiredSequence > 0 ? 0 : segments.firstKey(), limit) < limit;
    }

    /** Returns the start of the first gap in (after, limit], or {@code limit} if there is none. */
    synchronized long findGap(long after, long limit) throws IOException {
        flushEntries();
        long position = Math.max(after, expiredSequence);
        while (position < limit && !isClosed) {
            Map.Entry<Long, FeedSegment> segment = segments.floorEntry(position);
            if (segment == null) {
                return position;
            }
            segment.getValue().buildIndex();
            long end = Math.min(
                    segment.getValue().getLastKnownSequence(),
                    Objects.requireNonNullElse(segments.higherKey(position), limit));
            if (end <= position) {
                return position;
            }
            position = end;
        }
        return limit;
    }

    /**
     * Stores another replica's {@code page}, which starts at the gap that {@link #findGap} returned as {@code after}.
     */
    synchronized void fillGap(long after, FeedPage page) throws IOException {
        if (isClosed) {
            return;
        }
        if (copiedSegment == null
                || copiedSegment.getLastKnownSequence() != after
                || copiedSegment.getByteCount() >= SEGMENT_BYTES
                || !copiedSegment.equals(Optional.ofNullable(segments.floorEntry(after))
                        .map(Map.Entry::getValue)
                        .orElse(null))) {
            copiedSegment = FeedSegment.createSegment(directory, after, nanoClock.getAsLong());
            segments.put(after, copiedSegment);
            if (segments.lastKey() == after) {
                // The copy would hide later blocks of the active segment.
                activeSegment = null;
            }
        }
        copiedSegment.appendBlocks(FeedBlocks.wrapBlocks(page), nanoClock.getAsLong());
    }

    public synchronized void closeFeed() {
        flushEntries();
        isClosed = true;
    }

    public synchronized void deleteFeed() throws IOException {
        isClosed = true;
        deleteSegments(segments);
        Files.deleteIfExists(directory);
    }

    private void writeConsecutive(List<Entry> entries) throws IOException {
        long nowNanos = nanoClock.getAsLong();
        long previousSequence = entries.getFirst().previousSequence();
        if (activeSegment == null
                || previousSequence != writtenSequence
                || activeSegment.getByteCount() >= SEGMENT_BYTES
                || nowNanos - activeSinceNanos >= SEGMENT_NANOS) {
            // After a restart, the replayed log replaces whatever the files hold beyond previousSequence.
            deleteSegments(segments.tailMap(previousSequence, true));
            activeSegment = FeedSegment.createSegment(directory, previousSequence, nowNanos);
            activeSinceNanos = nowNanos;
            segments.put(previousSequence, activeSegment);
        }
        activeSegment.appendEntries(entries, nowNanos);
        writtenSequence = entries.getLast().sequence();
        isFailing = false;
    }

    private void deleteExpiredSegments() throws IOException {
        while (segments.size() > 1) {
            FeedSegment oldest = segments.firstEntry().getValue();
            if (nanoClock.getAsLong() - oldest.getLastWriteNanos() < RETENTION.toNanos()) {
                return;
            }
            oldest.deleteFile();
            segments.pollFirstEntry();
            // Entries in a gap that follows may be recent, so only the segment's own blocks count as expired.
            expiredSequence = Math.min(oldest.getLastKnownSequence(), segments.firstKey());
        }
    }

    private static void deleteSegments(Map<Long, FeedSegment> range) throws IOException {
        for (FeedSegment segment : range.values()) {
            segment.deleteFile();
        }
        range.clear();
    }
}
