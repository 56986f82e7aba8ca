package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent changes of one replica, on disk. Thread-safe. An entry stays queued, and readable, until it is written.
 *
 * <p>The feed has gaps where the replica installed a snapshot or a file is corrupt. A segment never spans a gap, so a
 * read inside one is reported as missing, and the gateway asks another replica until {@link FeedRepair} has filled it.
 */
public final class ChangeFeed {
    /** The applied updates of the log entry at {@code sequence}, whose predecessor is {@code previousSequence}. */
    public record Entry(long previousSequence, long sequence, List<byte[]> rows, EntryHeader header) {}

    static final int MAX_QUEUED_BYTES = 8 << 20;

    /** With a lower limit, the group's thread would write most entries itself. */
    private static final int MIN_QUEUE_LIMIT_BYTES = 128 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(ChangeFeed.class);

    /** A file takes the writes of this part of the retention, and is kept that much longer for readers that are paging. */
    private static final int RETENTION_DIVISOR = 10;

    private static final int SEGMENT_BYTES = 16 << 20;

    private final FeedFiles files;
    private final Path directory;
    private final LongSupplier nanoClock;
    private final Disk disk;
    private final Duration segmentDuration;
    private final Duration fileLifetime;
    private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedByteCount = new AtomicLong();
    private volatile int queueLimitBytes = MAX_QUEUED_BYTES;
    private final AtomicInteger gapCount = new AtomicInteger();
    private final NavigableMap<Long, FeedSegment> segments = new TreeMap<>();

    /**
     * The segments whose last sync has failed, or may have in an earlier process, each with the last sequence that it held.
     * Linux marks the pages of a failed sync as clean, so another sync alone would not write them.
     */
    private final Map<FeedSegment, Long> suspectSegments = new LinkedHashMap<>();

    private @Nullable FeedSegment activeSegment;
    private @Nullable FeedSegment copiedSegment;
    private long activeSinceNanos;
    private long expiredSequence;
    private volatile @Nullable IOException writeFailure;
    private long knownSequence;
    private volatile boolean hasDirectorySyncFailed;
    private boolean hasCheckedLog;
    private boolean isClosed;

    public ChangeFeed(FeedFiles files, LongSupplier nanoClock, Disk disk, Duration retention) throws IOException {
        segmentDuration = retention.dividedBy(RETENTION_DIVISOR);
        fileLifetime = retention.plus(segmentDuration);
        this.files = files;
        this.directory = files.directory();
        this.nanoClock = nanoClock;
        this.disk = disk;
        disk.renewEntries(AtomicFiles.createDirectories(directory));
        files.openFiles()
                .forEach((start, file) ->
                        segments.put(start, FeedSegment.openSegment(file, disk, start, nanoClock.getAsLong())));
    }

    /**
     * Queues a committed entry. Call it from one thread, in order. It does I/O only if the queue is full, as during a
     * replay of the log, and then slows its caller to the speed of the disk.
     */
    public void addEntry(Entry entry) {
        queue.add(entry);
        if (queuedByteCount.addAndGet(FeedBlocks.computeLength(entry)) > queueLimitBytes && writeFailure == null) {
            flushEntries();
        }
    }

    /** Lowers the limit of the entries that wait in memory to about {@code byteCount}. */
    public void limitQueue(long byteCount) {
        queueLimitBytes = Math.clamp(byteCount, MIN_QUEUE_LIMIT_BYTES, MAX_QUEUED_BYTES);
    }

    public long getQueuedBytes() {
        return queuedByteCount.get();
    }

    /** Returns why the replica must accept no more log entries, or null. Free of I/O. */
    public @Nullable String getFailure() {
        IOException failure = writeFailure;
        return failure != null && queuedByteCount.get() > queueLimitBytes
                ? "the change feed cannot be written: " + failure
                : null;
    }

    /** Returns for how long a file is kept after its last write. */
    public Duration getFileLifetime() {
        return fileLifetime;
    }

    /** Records that entries were skipped. Free of I/O. */
    public void recordGap() {
        gapCount.incrementAndGet();
    }

    /** Returns how often entries were skipped since this feed was opened. Free of I/O. */
    public int getGapCount() {
        return gapCount.get();
    }

    /** Writes the queued entries, and deletes the segments that are past retention. The next call retries a failure. */
    public synchronized void flushEntries() {
        if (isClosed) {
            queue.clear();
            return;
        }
        try {
            deleteExpiredSegments();
            if (!queue.isEmpty() && Files.notExists(directory)) {
                recreateDirectory();
            }
            // Entries that arrive meanwhile wait for the next call, so that this one ends.
            for (int remainingCount = queue.size(); remainingCount > 0; ) {
                int storedCount = storeConsecutive(
                        listQueued(queue.element().previousSequence(), Long.MAX_VALUE, FeedSegment.PAGE_BYTES));
                for (int index = 0; index < storedCount; index++) {
                    queuedByteCount.addAndGet(-FeedBlocks.computeLength(queue.remove()));
                }
                remainingCount -= storedCount;
            }
            writeFailure = null;
        } catch (IOException exception) {
            if (writeFailure == null) {
                LOG.warn("Cannot write to {}; the changes stay queued until a retry succeeds", directory, exception);
            }
            writeFailure = exception;
            activeSegment = null;
        }
    }

    /** The stored changes become a gap, which another replica fills. */
    private void recreateDirectory() throws IOException {
        LOG.warn("Creating {} again, which was deleted", directory);
        segments.clear();
        suspectSegments.clear();
        activeSegment = null;
        recordGap();
        var _ = files.openFiles();
    }

    /** Makes the queued entries durable. A snapshot depends on this, because a restart replays only later entries. */
    public void syncEntries() throws IOException {
        Map<FeedSegment, Long> writeCounts = new LinkedHashMap<>();
        synchronized (this) {
            flushEntries();
            if (isClosed) {
                return;
            }
            if (writeFailure != null) {
                throw new IOException("cannot write to " + directory + ": " + writeFailure, writeFailure);
            }
            if (hasDirectorySyncFailed && !Files.notExists(directory)) {
                disk.renewEntries(directory);
                hasDirectorySyncFailed = false;
            }
            rewriteSuspectSegments();
            for (FeedSegment segment : segments.values()) {
                segment.prepareSync().ifPresent(writeCount -> writeCounts.put(segment, writeCount));
            }
        }
        for (Map.Entry<FeedSegment, Long> unsynced : writeCounts.entrySet()) {
            try {
                unsynced.getKey().syncFile(unsynced.getValue());
            } catch (IOException exception) {
                markSuspect(unsynced.getKey());
                throw exception;
            }
        }
        try {
            disk.syncDirectory(directory);
        } catch (NoSuchFileException exception) {
            LOG.debug("{} was deleted before its sync", directory, exception);
        } catch (IOException exception) {
            hasDirectorySyncFailed = true;
            throw exception;
        }
    }

    private synchronized void markSuspect(FeedSegment segment) {
        suspectSegments.merge(segment, segment.getLastKnownSequence(), Math::max);
    }

    /** Throws while the files lack a change that has left the page cache unwritten, so that the log keeps its entry. */
    private void rewriteSuspectSegments() throws IOException {
        for (FeedSegment segment : List.copyOf(suspectSegments.keySet())) {
            if (segment.equals(segments.get(segment.getStartSequence()))) {
                long lastSequence = Math.max(suspectSegments.getOrDefault(segment, 0L), segment.getLastKnownSequence());
                suspectSegments.put(segment, lastSequence);
                segment.rewriteFile();
                long gapStart = findGap(segment.getStartSequence(), lastSequence);
                if (gapStart < lastSequence) {
                    recordGap();
                    throw new IOException(
                            "%s has lost the changes after sequence %d in a failed sync; another replica or a restart restores them"
                                    .formatted(directory, gapStart));
                }
            }
            suspectSegments.remove(segment);
        }
    }

    /**
     * Returns the next page after {@code after}, which must be below the replica's {@code appliedSequence}. Throws
     * UNAVAILABLE if a file that may be intact cannot be read.
     */
    public FeedPage readPage(long after, long appliedSequence) {
        return readPage(after, appliedSequence, 0);
    }

    /** The page has at least one block, and otherwise at most {@code requestedByteCount}. 0 requests the maximum. */
    public synchronized FeedPage readPage(long after, long appliedSequence, int requestedByteCount) {
        int maxByteCount =
                requestedByteCount > 0 ? Math.min(requestedByteCount, FeedSegment.PAGE_BYTES) : FeedSegment.PAGE_BYTES;
        flushEntries();
        List<Entry> queued = listQueued(after, appliedSequence, maxByteCount);
        if (!queued.isEmpty()) {
            return FeedBlocks.createPage(
                    FeedBlocks.encodeEntries(queued), queued.getLast().sequence());
        }
        try {
            FeedPage stored = readStoredPage(after, appliedSequence, maxByteCount);
            if (stored != null) {
                return stored;
            }
        } catch (IOException exception) {
            throw Status.UNAVAILABLE
                    .withDescription("cannot read the changes after sequence " + after + ": " + exception)
                    .withCause(exception)
                    .asRuntimeException();
        }
        FeedPage.Builder page = FeedPage.newBuilder()
                .setCoverage(after < expiredSequence ? FeedPage.Coverage.EXPIRED : FeedPage.Coverage.MISSING);
        Optional.ofNullable(segments.higherKey(after)).ifPresent(page::setResumeAfter);
        return page.build();
    }

    /** Returns the sequence of the last block in the files, as far as they are indexed. */
    synchronized long getLastStoredSequence() {
        return segments.isEmpty() ? 0 : segments.lastEntry().getValue().getLastKnownSequence();
    }

    /**
     * Reads the stored page that follows {@code after}, which records a gap if it is corrupt. {@code through} of the result
     * is above {@code after}, and tells where to continue.
     */
    synchronized FeedPage verifyPage(long after) {
        FeedPage page;
        try {
            page = isClosed ? null : readStoredPage(after, Long.MAX_VALUE, FeedSegment.PAGE_BYTES);
        } catch (IOException _) {
            // readStoredPage has logged the failure, and recorded the gap.
            page = null;
        }
        return page != null
                ? page
                : FeedPage.newBuilder().setThrough(getNextStartSequence(after)).build();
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
            try {
                segment.getValue().buildIndex();
            } catch (IOException exception) {
                LOG.warn("Cannot read the changes after sequence {} in {}", position, directory, exception);
                return position;
            }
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
        if (copiedSegment == null || !canAppend(copiedSegment, after)) {
            copiedSegment = FeedSegment.createSegment(files.getPath(after), disk, after, nanoClock.getAsLong());
            segments.put(after, copiedSegment);
            if (segments.lastKey() == after) {
                // The copy would hide later blocks of the active segment.
                activeSegment = null;
            }
        }
        copiedSegment.appendBlocks(FeedBlocks.wrapBlocks(page), nanoClock.getAsLong());
    }

    /** Deletes the segments with a block in (after, before), which the log has skipped, and counts them as a gap. */
    public synchronized void deleteLostSegments(long after, long before) throws IOException {
        long firstStart = Objects.requireNonNullElse(segments.floorKey(after), after);
        for (FeedSegment segment :
                List.copyOf(segments.subMap(firstStart, before).values())) {
            long start = segment.getStartSequence();
            if (start > after || segment.hasIndexedBlockBetween(after, before)) {
                deleteSegments(segments.subMap(start, start + 1));
                recordGap();
            }
        }
    }

    /**
     * Deletes the segments whose sequences are of another log than the replica's {@code appliedSequence}. The names of files
     * from before format 3 do not show that. Only the first call with a sequence reads or deletes files.
     */
    public synchronized void deleteForeignSegments(long appliedSequence) {
        knownSequence = appliedSequence;
        if (hasCheckedLog || appliedSequence == 0) {
            return;
        }
        hasCheckedLog = true;
        for (FeedSegment segment : List.copyOf(segments.values())) {
            long start = segment.getStartSequence();
            try {
                if (segment.isOfAnotherLog(appliedSequence)) {
                    LOG.warn("Deleting {}, whose sequences are of another log", files.getPath(start));
                    segments.remove(start);
                    recordGap();
                    segment.deleteFile();
                }
            } catch (IOException exception) {
                LOG.debug("Cannot check or delete {}", files.getPath(start), exception);
                hasCheckedLog = false;
            }
        }
    }

    /** Compares {@code sequence} with the last argument of {@link #deleteForeignSegments}. */
    synchronized boolean isOfAnotherLog(long sequence) {
        return Sequences.areOfDifferentLogs(sequence, knownSequence);
    }

    public synchronized void closeFeed() {
        flushEntries();
        isClosed = true;
    }

    public synchronized void deleteFeed() throws IOException {
        isClosed = true;
        deleteSegments(segments);
        files.deleteDirectory();
    }

    /** Returns a page of the consecutive queued entries in (after, limit], or none if the first is not queued. */
    private List<Entry> listQueued(long after, long limit, int maxByteCount) {
        List<Entry> entries = new ArrayList<>();
        long position = after;
        int byteCount = 0;
        for (Entry entry : queue) {
            if (entry.previousSequence() > position || entry.sequence() > limit) {
                break;
            }
            if (entry.sequence() > position) {
                byteCount += FeedBlocks.computeLength(entry);
                if (byteCount > maxByteCount && !entries.isEmpty()) {
                    break;
                }
                entries.add(entry);
                position = entry.sequence();
            }
        }
        return entries;
    }

    /** Returns null at a gap. A failure that shrinks the coverage of a file counts as a gap, which starts a repair. */
    private @Nullable FeedPage readStoredPage(long after, long limit, int maxByteCount) throws IOException {
        FeedSegment segment = findSegment(after);
        if (segment == null) {
            return null;
        }
        long coveredSequence = segment.getLastKnownSequence();
        try {
            return segment.readPage(after, Math.min(limit, getNextStartSequence(after)), maxByteCount);
        } catch (IOException exception) {
            LOG.warn("Cannot read the changes after sequence {} in {}", after, directory, exception);
            segment.clearIndex();
            if (segment.getLastKnownSequence() < coveredSequence) {
                recordGap();
            }
            if (exception instanceof FeedSegment.CorruptFileException) {
                return null;
            }
            throw exception;
        }
    }

    /** Stores a prefix of {@code entries}, and returns its length, which is at least 1. */
    private int storeConsecutive(List<Entry> entries) throws IOException {
        long previousSequence = entries.getFirst().previousSequence();
        FeedPage stored;
        try {
            stored = readStoredPage(previousSequence, Long.MAX_VALUE, FeedSegment.PAGE_BYTES);
        } catch (IOException _) {
            // A new segment hides the unreadable one.
            stored = null;
        }
        // A restart replays entries that the files already hold.
        int equalCount = stored == null ? 0 : FeedBlocks.countEqualBlocks(stored, entries);
        if (equalCount > 0) {
            FeedSegment segment = Objects.requireNonNull(findSegment(previousSequence));
            if (segment.isFromEarlierProcess()) {
                markSuspect(segment);
            }
            return equalCount;
        }
        if (stored != null
                || getNextStartSequence(previousSequence) < entries.getFirst().sequence()) {
            // From here on the files are of a history that the log has lost.
            deleteSegments(segments.tailMap(previousSequence, true));
        }
        long nextStartSequence = getNextStartSequence(previousSequence);
        List<Entry> missing = entries.stream()
                .takeWhile(entry -> entry.sequence() <= nextStartSequence)
                .toList();
        writeConsecutive(missing);
        return missing.size();
    }

    private void writeConsecutive(List<Entry> entries) throws IOException {
        long nowNanos = nanoClock.getAsLong();
        long previousSequence = entries.getFirst().previousSequence();
        if (activeSegment == null
                || !canAppend(activeSegment, previousSequence)
                || nowNanos - activeSinceNanos >= segmentDuration.toNanos()) {
            activeSegment =
                    FeedSegment.createSegment(files.getPath(previousSequence), disk, previousSequence, nowNanos);
            activeSinceNanos = nowNanos;
            segments.put(previousSequence, activeSegment);
        }
        activeSegment.appendBlocks(FeedBlocks.encodeEntries(entries), nowNanos);
    }

    private boolean canAppend(FeedSegment segment, long previousSequence) {
        return segment.getLastKnownSequence() == previousSequence
                && segment.getByteCount() < SEGMENT_BYTES
                && segment.equals(findSegment(previousSequence));
    }

    /** Returns the only segment that may hold the entry that follows the sequence {@code after}. */
    private @Nullable FeedSegment findSegment(long after) {
        Map.Entry<Long, FeedSegment> segment = segments.floorEntry(after);
        return segment == null ? null : segment.getValue();
    }

    private long getNextStartSequence(long after) {
        return Objects.requireNonNullElse(segments.higherKey(after), Long.MAX_VALUE);
    }

    Path getDirectory() {
        return directory;
    }

    /** Omits the files of an earlier process until they are indexed. */
    synchronized long countStoredBytes() {
        return segments.values().stream().mapToLong(FeedSegment::getByteCount).sum();
    }

    /** Returns the time since the last write to the oldest file, or -1 unless there is a newer one. */
    synchronized long getOldestFileAgeNanos() {
        return segments.size() > 1
                ? nanoClock.getAsLong() - segments.firstEntry().getValue().getLastWriteNanos()
                : -1;
    }

    /** Keeps the newest file. */
    synchronized void expireOldestFile() {
        if (segments.size() <= 1) {
            return;
        }
        FeedSegment oldest = segments.pollFirstEntry().getValue();
        try {
            oldest.deleteFile();
        } catch (IOException exception) {
            LOG.warn("Cannot delete an expired file in {}", directory, exception);
        }
        // Entries in a gap that follows may be recent, so only the segment's own blocks count as expired.
        expiredSequence = Math.min(oldest.getLastKnownSequence(), segments.firstKey());
    }

    private void deleteExpiredSegments() {
        while (getOldestFileAgeNanos() >= fileLifetime.toNanos()) {
            expireOldestFile();
        }
    }

    private static void deleteSegments(Map<Long, FeedSegment> range) throws IOException {
        for (FeedSegment segment : range.values()) {
            segment.deleteFile();
        }
        range.clear();
    }
}
