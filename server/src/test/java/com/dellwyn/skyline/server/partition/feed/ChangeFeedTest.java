package com.dellwyn.skyline.server.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.PageCacheDisk;
import com.dellwyn.skyline.server.replication.TestFiles;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest {
    private static final class FailingDisk implements Disk {
        boolean isFull;
        boolean isSyncFailing;
        long writtenByteCount;
        int syncCount;

        @Override
        public void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
            if (isFull) {
                Disk.super.write(file, source.slice(0, source.remaining() / 2), offset);
                throw new IOException("No space left on device");
            }
            writtenByteCount += source.remaining();
            Disk.super.write(file, source, offset);
        }

        @Override
        public void sync(FileChannel file) throws IOException {
            if (isSyncFailing) {
                throw new IOException("Input/output error");
            }
            syncCount++;
        }
    }

    private final AtomicLong clockNanos = new AtomicLong();

    private final FailingDisk disk = new FailingDisk();

    @TempDir
    private Path directory;

    private ChangeFeed feed;

    @BeforeEach
    void openFeed() throws IOException {
        feed = openFeed("first");
    }

    @Test
    void quotaExpiresTheOldestFilesOfAllFeedsButNotTheirNewest() throws IOException {
        ChangeFeed other = openFeed("second");
        for (long after = 0; after < 30; after += 10) {
            for (ChangeFeed current : List.of(feed, other)) {
                addEntries(current, after, after + 10);
                clockNanos.addAndGet(Duration.ofSeconds(61).toNanos());
            }
        }
        long fileByteCount = feed.countStoredBytes() / 3;

        new FeedQuota().enforceQuota(List.of(other, feed), 5 * fileByteCount);
        assertThat(feed.readPage(0, 30).getCoverage()).isEqualTo(FeedPage.Coverage.EXPIRED);
        assertThat(readSequences(feed, 10, 30)).isEqualTo(listSequences(10, 30));
        assertThat(readSequences(other, 0, 30)).isEqualTo(listSequences(0, 30));

        new FeedQuota().enforceQuota(List.of(other, feed), 0);
        assertThat(other.countStoredBytes()).isEqualTo(fileByteCount);
        assertThat(readSequences(other, 20, 30)).isEqualTo(listSequences(20, 30));
    }

    @Test
    void pageOfPackedChangesIsLimitedByTheirUnpackedLength() throws IOException {
        byte[] row = Arrays.copyOf(
                TruckRecord.allocate(new byte[] {'T'}, new byte[0], 0, 0, TruckRecord.MAX_FIX_COUNT), 700);
        for (int fix = 0; fix < TruckRecord.MAX_FIX_COUNT; fix++) {
            TruckRecord.setFix(row, fix, fix, 7, 1);
        }
        for (long sequence = 1; sequence <= 100; sequence++) {
            feed.addEntry(new ChangeFeed.Entry(
                    sequence - 1, sequence, Collections.nCopies(100, row), new EntryHeader(1, Map.of())));
        }
        feed.syncEntries();

        List<Change> changes = FeedBlocks.decodePage(feed.readPage(0, 100), 0).getChangesList();

        assertThat(disk.writtenByteCount).isLessThan(10_000L * TruckRecord.getByteCount(row) / 4);
        assertThat(changes).hasSize(900);
        assertThat(changes.getLast().getTruck().getFixes(31).getLat()).isEqualTo(31e-7);
    }

    @Test
    void blockThatExceedsAPageIsAloneInIt() {
        byte[] row = Arrays.copyOf(
                TruckRecord.allocate(new byte[] {'T'}, new byte[0], 0, 0, TruckRecord.MAX_FIX_COUNT), 700);
        disk.isFull = true;
        feed.addEntry(new ChangeFeed.Entry(0, 1, List.of(row), new EntryHeader(1, Map.of())));
        feed.addEntry(new ChangeFeed.Entry(1, 2, Collections.nCopies(2_000, row), new EntryHeader(2, Map.of())));
        List<FeedBlocks.Block> blocks = new ArrayList<>(FeedBlocks.splitPage(feed.readPage(0, 1)));
        blocks.addAll(FeedBlocks.splitPage(feed.readPage(1, 2)));

        for (int after = 0; after < 2; after++) {
            FeedMerger merger = new FeedMerger(new long[] {after}, FeedSegment.PAGE_BYTES);
            merger.addBlocks(0, blocks.subList(after, 2));
            merger.mergeBlocks();

            assertThat(merger.buildPage().getThroughList()).containsExactly(after + 1L);
            assertThat(feed.readPage(after, 2).getThrough()).isEqualTo(after + 1);
        }
    }

    @Test
    void changesThatTheLogHasSkippedAreDeletedAndCountAsAGap() throws IOException {
        addEntries(feed, 0, 10);
        addEntries(feed, 20, 30);
        addEntries(feed, 40, 50);
        addEntries(feed, 5_000, 5_010);
        feed.deleteLostSegments(50, 5_000);
        assertThat(feed.getGapCount()).isZero();

        feed.deleteLostSegments(24, 5_000);

        assertThat(feed.getGapCount()).isPositive();
        assertThat(feed.readPage(24, 5_010).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(feed.readPage(40, 5_010).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(readSequences(feed, 0, 10)).isEqualTo(listSequences(0, 10));
        assertThat(readSequences(feed, 5_000, 5_010)).isEqualTo(listSequences(5_000, 5_010));
    }

    @Test
    void pagesHoldEveryChangeOnceAndStopAtTheAppliedSequence() {
        addEntries(feed, 0, 4_000);

        assertThat(feed.readPage(0, 4_000).getThrough()).isLessThan(3_000);
        assertThat(readSequences(feed, 0, 3_000)).isEqualTo(listSequences(0, 3_000));
        assertThat(readSequences(feed, 101, 200)).isEqualTo(listSequences(100, 200));
    }

    @Test
    void rangeThatASnapshotSkippedIsMissingAndEndsThePageBeforeIt() {
        addEntries(feed, 0, 10);
        addEntries(feed, 20, 30);

        assertThat(feed.readPage(0, 30).getThrough()).isEqualTo(10);
        assertThat(feed.readPage(10, 30).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(feed.readPage(19, 30).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(readSequences(feed, 20, 30)).isEqualTo(listSequences(20, 30));
    }

    @Test
    void replayAfterARestartLeavesNoDuplicate() throws IOException {
        addEntries(feed, 0, 20);
        clockNanos.addAndGet(Duration.ofMinutes(2).toNanos());
        addEntries(feed, 20, 30);
        feed.closeFeed();

        feed = openFeed("first");
        addEntries(feed, 10, 40);

        assertThat(readSequences(feed, 0, 40)).isEqualTo(listSequences(0, 40));
    }

    @Test
    void replayKeepsIntactFilesAndWritesEachEntryOnce() throws IOException {
        addEntries(feed, 0, 20);
        addEntries(feed, 30, 40);
        long bytesPerEntry = disk.writtenByteCount / 15;
        feed = openFeed("first");

        addEntries(feed, 0, 4);
        assertThat(readSequences(feed, 0, 20)).isEqualTo(listSequences(0, 20));
        assertThat(readSequences(feed, 30, 40)).isEqualTo(listSequences(30, 40));

        addEntries(feed, 4, 50);
        assertThat(readSequences(openFeed("first"), 0, 50)).isEqualTo(listSequences(0, 50));
        assertThat(disk.writtenByteCount).isEqualTo((15 + 25) * bytesPerEntry);
    }

    @Test
    void replayOfAnotherHistoryReplacesTheFiles() throws IOException {
        addEntries(feed, 0, 20);
        addEntries(feed, 30, 40);
        feed = openFeed("first");

        addEntries(feed, 0, 10);
        queueEntries(feed, 10, 12, 3);
        feed.syncEntries();

        feed = openFeed("first");
        assertThat(readSequences(feed, 8, 12)).containsExactly(10L, 12L, 12L, 12L);
        assertThat(feed.readPage(12, 40).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(feed.readPage(30, 40).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
    }

    @Test
    void fullQueueIsWrittenByItsProducer() {
        queueEntries(feed, 0, 500, 1_000);
        long producerByteCount = disk.writtenByteCount;

        feed.flushEntries();

        assertThat(disk.writtenByteCount - producerByteCount).isLessThanOrEqualTo(ChangeFeed.MAX_QUEUED_BYTES);
        assertThat(listSequences(0, 500))
                .allMatch(sequence -> feed.readPage(sequence - 2, sequence).getThrough() == sequence);
    }

    @Test
    void entriesStayReadableOnAFullDiskAndAreWrittenAfterIt() throws IOException {
        addEntries(feed, 0, 10);
        disk.isFull = true;
        queueEntries(feed, 10, 4_000, 1);

        assertThatIOException().isThrownBy(feed::syncEntries);
        assertThat(readSequences(feed, 0, 3_000)).isEqualTo(listSequences(0, 3_000));
        assertThat(feed.getFailure()).isNull();
        queueEntries(feed, 4_000, 40_000, 1);
        assertThat(feed.getFailure()).contains("No space left");

        disk.isFull = false;
        feed.syncEntries();
        assertThat(feed.getFailure()).isNull();
        assertThat(readSequences(openFeed("first"), 0, 40_000)).isEqualTo(listSequences(0, 40_000));
    }

    @Test
    void fileIsWrittenAndSyncedAgainAfterAFailedSync() throws IOException {
        queueEntries(feed, 0, 10, 1);
        disk.isSyncFailing = true;
        assertThatIOException().isThrownBy(feed::syncEntries);
        long fileByteCount = disk.writtenByteCount;

        disk.isSyncFailing = false;
        feed.syncEntries();

        assertThat(disk.writtenByteCount).isEqualTo(2 * fileByteCount);
        assertThat(disk.syncCount).isOne();
    }

    @Test
    void blockThatIsCorruptedWhileTheFeedIsOpenIsRepaired() throws IOException {
        ChangeFeed second = openFeed("second");
        addEntries(second, 0, 20);
        addEntries(feed, 0, 10);
        Path file = createFiles("first").getPath(0);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1_000));

        assertThat(feed.readPage(0, 10).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(feed.getGapCount()).isOne();
        addEntries(feed, 10, 20);
        new FeedRepair(SystemRuntime.INSTANCE).fillGaps(feed, 0, 20, List.of(after -> second.readPage(after, 20)));

        assertThat(readSequences(feed, 0, 20)).isEqualTo(listSequences(0, 20));
    }

    @Test
    void undeletableExpiredFileBlocksNoWrite() throws IOException {
        addEntries(feed, 0, 10);
        clockNanos.addAndGet(Duration.ofMinutes(10).toNanos());
        addEntries(feed, 10, 20);
        Path file = createFiles("first").getPath(0);
        Files.delete(file);
        Files.createDirectories(file.resolve("child"));
        clockNanos.addAndGet(Duration.ofMinutes(2).toNanos());

        addEntries(feed, 20, 30);

        assertThat(readSequences(openFeed("first"), 10, 30)).isEqualTo(listSequences(10, 30));
    }

    @Test
    void unreadableFileIsUnavailableAndNotMissing() throws IOException {
        addEntries(feed, 0, 10);
        Path file = createFiles("first").getPath(0);
        Path movedFile = Files.move(file, directory.resolve("moved"));
        Files.createDirectory(file);

        assertThatRuntimeException().isThrownBy(() -> feed.readPage(0, 10)).withMessageStartingWith("UNAVAILABLE");

        Files.move(movedFile, file, StandardCopyOption.REPLACE_EXISTING);
        assertThat(readSequences(feed, 0, 10)).isEqualTo(listSequences(0, 10));
    }

    @Test
    void corruptBlockIsNeverServed() throws IOException {
        addEntries(feed, 0, 10);
        Path file = createFiles("first").getPath(0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);

        assertThat(feed.readPage(0, 10).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        feed = openFeed("first");
        assertThat(feed.readPage(0, 10).getThrough()).isEqualTo(4);
        assertThat(feed.readPage(4, 10).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
    }

    @Test
    void corruptSegmentYieldsWholePagesOrAGap() {
        Fuzz.runSeeds(200, random -> {
            feed = openFeed("fuzz");
            byte[] row = Arrays.copyOf(TruckRecord.allocate(new byte[] {'T'}, new byte[0], 0, 0, 1), 93);
            for (long sequence = 1; sequence <= 10; sequence++) {
                feed.addEntry(new ChangeFeed.Entry(
                        sequence - 1, sequence, Collections.nCopies(random.nextInt(3), row), EntryHeader.ABSENT));
            }
            List<Change> expected = new ArrayList<>(
                    FeedBlocks.decodePage(feed.readPage(0, 10), 0).getChangesList());
            Path file = createFiles("fuzz").getPath(0);
            Files.write(file, Fuzz.corruptBytes(Files.readAllBytes(file), random));
            if (random.nextBoolean()) {
                feed = openFeed("fuzz");
            }
            long after = random.nextInt(10);

            FeedPage page = feed.readPage(after, 10);

            if (page.getCoverage() == FeedPage.Coverage.COVERED) {
                assertThat(page.getThrough()).isBetween(after + 1, 10L);
                expected.removeIf(change -> change.getSequence() <= after || change.getSequence() > page.getThrough());
                assertThat(FeedBlocks.decodePage(page, 0).getChangesList()).isEqualTo(expected);
            } else {
                assertThat(page.getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
            }
            feed.deleteFeed();
        });
    }

    @Test
    void anyCursorYieldsTheChangesAfterItOrAGap() throws IOException {
        long base = Sequences.drawBase(new Random(1));
        addEntries(feed, base, base + 20);
        addEntries(feed, base + 40, base + 60);
        Fuzz.runSeeds(2_000, random -> {
            long after = random.nextBoolean()
                    ? base + random.nextInt(-5, 70)
                    : random.nextLong(Long.MAX_VALUE) >> random.nextInt(Long.SIZE);

            FeedPage page = feed.readPage(after, Long.MAX_VALUE);

            long offset = after - base;
            if ((offset >= 0 && offset < 20) || (offset >= 40 && offset < 60)) {
                assertThat(FeedBlocks.decodePage(page, 0).getChangesList())
                        .extracting(Change::getSequence)
                        .isEqualTo(listSequences(after / 2 * 2, base + (offset < 20 ? 20 : 60)));
            } else {
                assertThat(page.getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
            }
        });
    }

    @Test
    void changesExpireOnlyAfterTheRetention() {
        addEntries(feed, 0, 10);
        clockNanos.addAndGet(Duration.ofMinutes(10).toNanos());
        addEntries(feed, 10, 20);
        assertThat(readSequences(feed, 0, 20)).isEqualTo(listSequences(0, 20));

        clockNanos.addAndGet(Duration.ofMinutes(2).toNanos());
        assertThat(feed.readPage(0, 20).getCoverage()).isEqualTo(FeedPage.Coverage.EXPIRED);
        assertThat(readSequences(feed, 10, 20)).isEqualTo(listSequences(10, 20));
    }

    @Test
    void repairCopiesWhatOtherReplicasHaveAndRetriesAfterAFailure() throws IOException {
        ChangeFeed second = openFeed("second");
        ChangeFeed third = openFeed("third");
        addEntries(second, 100, 3_000);
        addEntries(third, 2_900, 5_000);
        addEntries(feed, 200, 300);
        addEntries(feed, 4_000, 5_000);
        FeedRepair.Source unreachable = _ -> {
            throw Status.UNAVAILABLE.asRuntimeException();
        };
        FeedRepair repair = new FeedRepair(SystemRuntime.INSTANCE);

        assertThat(repair.fillGaps(feed, 0, 5_000, List.of(unreachable, after -> third.readPage(after, 5_000))))
                .isZero();
        assertThat(repair.fillGaps(feed, 0, 5_000, List.of(after -> second.readPage(after, 3_000))))
                .isEqualTo(5_000);

        assertThat(readSequences(feed, 100, 5_000)).isEqualTo(listSequences(100, 5_000));
        assertThat(feed.readPage(0, 5_000).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
    }

    /** The logs have the same sequences, as after forced recoveries of both. */
    @ParameterizedTest
    @CsvSource({"other, 0", "cluster, 1"})
    void fileOfAnotherClusterOrPartitionIsNotServed(String clusterId, int partition) throws IOException {
        var foreignFiles = new FeedFiles(directory.resolve("foreign"), clusterId, partition);
        addEntries(new ChangeFeed(foreignFiles, clockNanos::get, disk, Duration.ofMinutes(10)), 0, 10);
        addEntries(feed, 10, 20);
        Path foreignFile = foreignFiles.getPath(0);
        Files.copy(foreignFile, directory.resolve("first").resolve(foreignFile.getFileName()));
        Files.copy(foreignFile, directory.resolve("first/0.v2.feed"));

        feed = openFeed("first");

        assertThat(feed.readPage(0, 20).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(readSequences(feed, 10, 20)).isEqualTo(listSequences(10, 20));
        feed.deleteFeed();
        assertThat(directory.resolve("first")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"100000000000, true", "100000000000, false", "300000000000, true", "300000000000, false"})
    void fileOfAnEarlierFormatIsKeptOnlyIfItHasTheBaseOfTheLog(long foreignBase, boolean startsAtZero)
            throws IOException {
        long base = 200_000_000_000L;
        addEntries(feed, foreignBase, foreignBase + 10);
        addEntries(feed, base, base + 10);
        Path upgraded = Files.createDirectory(directory.resolve("upgraded"));
        long foreignStart = startsAtZero ? 0 : foreignBase;
        Files.copy(createFiles("first").getPath(foreignBase), upgraded.resolve(foreignStart + ".v2.feed"));
        Files.copy(createFiles("first").getPath(base), upgraded.resolve(base + ".v2.feed"));
        feed = openFeed("upgraded");

        feed.deleteForeignSegments(base + 10);

        assertThat(feed.readPage(foreignStart, Long.MAX_VALUE).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(readSequences(openFeed("upgraded"), base, base + 10)).isEqualTo(listSequences(base, base + 10));
    }

    @Test
    void repairCopiesNoBlockOfAnotherLog() throws IOException {
        long foreignBase = 100_000_000_000L;
        long base = 200_000_000_000L;
        ChangeFeed source = openFeed("second");
        addEntries(source, foreignBase, foreignBase + 10);
        addEntries(source, base, base + 10);
        feed.deleteForeignSegments(base + 10);

        new FeedRepair(SystemRuntime.INSTANCE)
                .fillGaps(feed, 0, base + 10, List.of(after -> source.readPage(after, Long.MAX_VALUE)));

        assertThat(feed.readPage(foreignBase, Long.MAX_VALUE).getCoverage()).isEqualTo(FeedPage.Coverage.MISSING);
        assertThat(readSequences(feed, base, base + 10)).isEqualTo(listSequences(base, base + 10));
    }

    @Test
    void fileFromAfterAForcedRecoveryIsKeptWhileTheLogReplaysEarlierEntries() {
        long start = Sequences.computeRecoverySequence(1_800_000_000_000L);
        addEntries(feed, start, start + 10);

        feed.deleteForeignSegments(200_000_000_010L);

        assertThat(readSequences(feed, start, start + 10)).isEqualTo(listSequences(start, start + 10));
    }

    @Test
    void writeSucceedsAfterTheDirectoryWasDeleted() throws IOException {
        addEntries(feed, 0, 10);
        Files.move(directory.resolve("first"), directory.resolve("moved"));

        queueEntries(feed, 10, 20, 1);

        assertThatNoException().isThrownBy(feed::syncEntries);
        assertThat(feed.getGapCount()).isPositive();
        assertThat(feed.findGap(0, 20)).isZero();
        assertThat(readSequences(openFeed("first"), 10, 20)).isEqualTo(listSequences(10, 20));
    }

    /** A snapshot follows the second sync, after which the log no longer has the changes. */
    @Test
    void changesWhoseSyncFailedAreDurableAfterARestart() throws IOException {
        PageCacheDisk pageCache = new PageCacheDisk(directory);
        failSync(pageCache);

        ChangeFeed restarted = new ChangeFeed(createFiles("first"), clockNanos::get, pageCache, Duration.ofMinutes(10));
        addEntries(restarted, 0, 10);
        pageCache.evictPages();

        assertThat(readSequences(openFeed("first"), 0, 10)).isEqualTo(listSequences(0, 10));
    }

    @Test
    void syncFailsUntilChangesThatLeftThePageCacheAreCopied() throws IOException {
        PageCacheDisk pageCache = new PageCacheDisk(directory);
        failSync(pageCache);

        pageCache.evictPages();

        assertThatIOException().isThrownBy(feed::syncEntries).withMessageContaining("after sequence 0");
        assertThatIOException().isThrownBy(feed::syncEntries);
        assertThat(feed.getGapCount()).isPositive();
        ChangeFeed second = openFeed("second");
        addEntries(second, 0, 10);
        feed.fillGap(0, second.readPage(0, 10));
        feed.syncEntries();
        assertThat(readSequences(openFeed("first"), 0, 10)).isEqualTo(listSequences(0, 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileWhoseDirectorySyncFailedIsDurableAfterARetry(boolean restarts) throws IOException {
        PageCacheDisk pageCache = new PageCacheDisk(directory);
        feed = new ChangeFeed(createFiles("first"), clockNanos::get, pageCache, Duration.ofMinutes(10));
        queueEntries(feed, 0, 10, 1);
        pageCache.isDirectorySyncFailing = true;
        assertThatIOException().isThrownBy(feed::syncEntries);
        pageCache.isDirectorySyncFailing = false;
        if (restarts) {
            feed = new ChangeFeed(createFiles("first"), clockNanos::get, pageCache, Duration.ofMinutes(10));
        }

        feed.syncEntries();
        pageCache.evictPages();

        assertThat(readSequences(openFeed("first"), 0, 10)).isEqualTo(listSequences(0, 10));
    }

    @Test
    void scrubberFindsTheLastBlockOfALargeFeedWithinItsRetention() throws IOException {
        Duration retention = Duration.ofSeconds(12);
        feed = new ChangeFeed(createFiles("first"), () -> 0, disk, retention);
        queueEntries(feed, 0, 400, 700);
        queueEntries(feed, 402, 404, 1);
        feed.syncEntries();
        TestFiles.flipByte(createFiles("first").getPath(402), 100);
        AtomicLong clockMs = new AtomicLong();
        FeedScrubber scrubber = new FeedScrubber(() -> List.of(feed), clockMs::get);
        clockMs.addAndGet(retention.toMillis());

        for (long step = 0; step < retention.dividedBy(FeedScrubber.STEP_INTERVAL); step++) {
            scrubber.verifyNextPages();
        }

        assertThat(feed.getGapCount()).isOne();
    }

    /** Leaves the changes in (0, 10] of {@link #feed} in the page cache only. */
    private void failSync(PageCacheDisk pageCache) throws IOException {
        feed = new ChangeFeed(createFiles("first"), clockNanos::get, pageCache, Duration.ofMinutes(10));
        queueEntries(feed, 0, 10, 1);
        pageCache.isSyncFailing = true;
        assertThatIOException().isThrownBy(feed::syncEntries);
        pageCache.isSyncFailing = false;
    }

    private ChangeFeed openFeed(String name) throws IOException {
        return new ChangeFeed(createFiles(name), clockNanos::get, disk, Duration.ofMinutes(10));
    }

    private FeedFiles createFiles(String name) {
        return new FeedFiles(directory.resolve(name), "cluster", 0);
    }

    /** Adds an entry with one change at each even sequence in (after, through]. */
    private static void addEntries(ChangeFeed feed, long after, long through) {
        queueEntries(feed, after, through, 1);
        assertThatNoException().isThrownBy(feed::syncEntries);
    }

    private static void queueEntries(ChangeFeed feed, long after, long through, int changeCount) {
        byte[] row = Arrays.copyOf(
                TruckRecord.allocate(new byte[] {'T'}, new byte[0], 0, 0, TruckRecord.MAX_FIX_COUNT), 589);
        for (long sequence : listSequences(after, through)) {
            feed.addEntry(new ChangeFeed.Entry(
                    sequence - 2, sequence, Collections.nCopies(changeCount, row), EntryHeader.ABSENT));
        }
    }

    private static List<Long> listSequences(long after, long through) {
        return LongStream.iterate(after + 2, sequence -> sequence <= through, sequence -> sequence + 2)
                .boxed()
                .toList();
    }

    private static List<Long> readSequences(ChangeFeed feed, long after, long appliedSequence) {
        List<Long> sequences = new ArrayList<>();
        for (long position = after; position < appliedSequence; ) {
            FeedPage page = feed.readPage(position, appliedSequence);
            assertThat(page.getCoverage()).as("coverage after %d", position).isEqualTo(FeedPage.Coverage.COVERED);
            FeedBlocks.decodePage(page, 0).getChangesList().forEach(change -> sequences.add(change.getSequence()));
            position = page.getThrough();
        }
        return sequences;
    }
}
