package com.dellwyn.skyline.server.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.PageCacheDisk;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.TestFiles;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes logs of one group with conflicting terms, damages the files, and checks what a restart makes of them. */
class LogRecoveryTest {
    private static final int GROUP_ID = 5;
    private static final StorageOptions OPTIONS = new StorageOptions(1_000, 1, 1, 0, new Disk() {
        @Override
        public void sync(FileChannel file) {}
    });

    private record RecoveredLog(List<String> commands, boolean damaged) {}

    @TempDir
    Path directory;

    @Test
    void anyCorruptionYieldsAnEarlierLogAndIsReported() throws IOException {
        for (int seed = 0; seed < 25; seed++) {
            Random random = new Random(seed);
            Path dataDirectory = directory.resolve("seed-" + seed);
            List<List<String>> history = writeHistory(dataDirectory, random);
            List<Path> segments = TestFiles.listSegments(dataDirectory);
            Path copy = directory.resolve("copy");
            TestFiles.copyDirectory(dataDirectory, copy);
            assertThat(recoverLog(copy, 1)).isEqualTo(new RecoveredLog(history.getLast(), false));

            Path segment = segments.get(random.nextInt(segments.size() - 1));
            switch (random.nextInt(3)) {
                case 0 ->
                    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), (int) Files.size(segment) - 1));
                case 1 -> Files.delete(segments.get(1));
                default ->
                    TestFiles.flipByte(segment, random.nextLong(SegmentFormat.FILE_HEADER_BYTES, Files.size(segment)));
            }
            RecoveredLog recovered = recoverLog(dataDirectory, 1);
            assertThat(recovered.damaged()).as("seed %d", seed).isTrue();
            assertThat(history).as("seed %d", seed).contains(recovered.commands());
        }
    }

    /** Corruption at the end of the last segment is indistinguishable from a torn write. */
    @Test
    void corruptSegmentLosesNoEntryUnreported() {
        Fuzz.runSeeds(50, random -> {
            Path dataDirectory = directory.resolve("fuzz");
            List<List<String>> history = writeHistory(dataDirectory, random);
            List<Path> segments = TestFiles.listSegments(dataDirectory);
            Path segment = segments.get(random.nextInt(segments.size()));
            Files.write(segment, Fuzz.corruptBytes(Files.readAllBytes(segment), random));

            RecoveredLog recovered = recoverLog(dataDirectory, 1);

            assertThat(history).contains(recovered.commands());
            if (!recovered.damaged() && !segment.equals(segments.getLast())) {
                assertThat(recovered.commands()).isEqualTo(history.getLast());
            }
            TestFiles.deleteDirectory(dataDirectory);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void segmentThatIsBackEndsTheDamage(int segmentIndex) throws IOException {
        List<List<String>> history = writeHistory(directory, new Random(1));
        Path segment = TestFiles.listSegments(directory).get(segmentIndex);
        Path movedFile = Files.move(segment, directory.resolve("moved"));
        assertThat(recoverLog(directory, 1).damaged()).isTrue();
        assertThat(recoverLog(directory, 1).damaged()).isTrue();

        Files.move(movedFile, segment);

        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(history.getLast(), false));
    }

    @Test
    void entriesBehindAMissingSnapshotAreKeptUntilTheGroupContinuesWithoutThem() throws IOException {
        Map<Integer, RaftPosition> snapshots = Map.of(GROUP_ID, Positions.of(1, 100));
        startAndCompact(Map.of(), group -> group.appendTerm(1, 1));
        for (int start = 0; start < 9; start++) {
            LogStore store = openStore(directory, 1, snapshots);
            appendCommand(store.openGroup(GROUP_ID));
            store.getWriteAheadLog().close();
        }

        assertThat(startAndCompact(Map.of(), _ -> {})).isZero();
        assertThat(startAndCompact(snapshots, group -> group.getState().discardSnapshot()))
                .isZero();
        LogStore store = openStore(directory, 1, snapshots);
        assertThat(store.openGroup(GROUP_ID).getState())
                .matches(state -> !state.damaged && state.getLastIndex() == 109);
        store.getWriteAheadLog().close();

        assertThat(startAndCompact(Map.of(), LogRecoveryTest::appendCommand)).isPositive();
        assertThat(recoverLog(directory, 1).damaged()).isTrue();
    }

    /** A repair stores the entries of the second segment again, and is interrupted before those of the third. */
    @Test
    void compactionKeepsTheEntriesThatFollowAnInterruptedRepair() throws IOException {
        Map<Integer, RaftPosition> snapshots = Map.of(GROUP_ID, Positions.of(1, 100));
        for (int start = 0; start < 2; start++) {
            startAndCompact(snapshots, LogRecoveryTest::appendCommand);
        }
        startAndCompact(Map.of(), group -> {
            group.getState().advanceSnapshot(snapshots.get(GROUP_ID));
            appendCommand(group);
        });
        for (int start = 0; start < 4; start++) {
            startAndCompact(snapshots, GroupLog::markRepaired);
            LogStore store = openStore(directory, 1, snapshots);
            appendCommand(store.openGroup(GROUP_ID + 1));
            store.getWriteAheadLog().close();
        }

        LogStore store = openStore(directory, 1, snapshots);
        store.getWriteAheadLog().close();
        assertThat(store.openGroup(GROUP_ID).getState().getLastIndex()).isEqualTo(102);
    }

    /** Returns the number of segments that compaction deletes after {@code action}. */
    private int startAndCompact(Map<Integer, RaftPosition> snapshots, Consumer<GroupLog> action) throws IOException {
        LogStore store = openStore(directory, 1, snapshots);
        action.accept(store.openGroup(GROUP_ID));
        syncAndClose(store, () -> {});
        int deletedCount = 0;
        for (Optional<Path> file = store.compactLog(); file.isPresent(); file = store.compactLog()) {
            Files.delete(file.get());
            deletedCount++;
        }
        return deletedCount;
    }

    /** The second process finds the frame in the page cache, so it counts the entry as durable and may acknowledge it. */
    @Test
    void frameWhoseSyncFailedIsDurableAfterARestart() throws IOException {
        PageCacheDisk disk = new PageCacheDisk(directory);
        StorageOptions options = new StorageOptions(1_000, 1, 1, 0, disk);
        LogStore store = openStore(directory, 1, Map.of(), options);
        appendCommand(store.openGroup(GROUP_ID));
        disk.isSyncFailing = true;
        store.getWriteAheadLog().close();
        disk.isSyncFailing = false;

        LogStore restarted = openStore(directory, 1, Map.of(), options);
        assertThat(restarted.openGroup(GROUP_ID).getState().getLastIndex()).isOne();
        restarted.getWriteAheadLog().close();
        disk.evictPages();

        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(List.of("\0".repeat(600)), false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentWhoseDirectorySyncFailedIsDurableAfterARetry(boolean restarts) throws IOException {
        PageCacheDisk disk = new PageCacheDisk(directory);
        StorageOptions options = new StorageOptions(1_000, 1, 1, 0, disk);
        LogStore store = openStore(directory, 1, Map.of(), options);
        appendCommand(store.openGroup(GROUP_ID));
        disk.isDirectorySyncFailing = true;
        if (restarts) {
            store.getWriteAheadLog().close();
            disk.isDirectorySyncFailing = false;
            openStore(directory, 1, Map.of(), options).getWriteAheadLog().close();
        } else {
            syncAndClose(store, () -> {
                await().forever().until(disk::hasUnwrittenEntries);
                disk.isDirectorySyncFailing = false;
            });
        }

        disk.evictPages();

        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(List.of("\0".repeat(600)), false));
    }

    @Test
    void startRestoresASegmentWhoseRenewalWasInterrupted() throws IOException {
        List<List<String>> history = writeHistory(directory, new Random(1));
        Path segment = TestFiles.listSegments(directory).getLast();
        Files.move(segment, segment.resolveSibling(segment.getFileName() + Disk.RENEWAL_SUFFIX));

        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(history.getLast(), false));
    }

    /** {@code keptByteCount} -1 deletes the segment. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, SegmentFormat.FILE_HEADER_BYTES, 300})
    void lossOfMarkedFramesIsReportedAtEachStartUntilTheyAreBack(int keptByteCount) throws IOException {
        writeHistory(directory, new Random(1));
        writeMarkedCommand();
        Path segment = TestFiles.listSegments(directory).getLast();
        byte[] content = Files.readAllBytes(segment);
        Files.delete(segment);
        if (keptByteCount >= 0) {
            Files.write(segment, Arrays.copyOf(content, keptByteCount));
        }

        assertThat(recoverLog(directory, 1).damaged()).isTrue();
        assertThat(recoverLog(directory, 1).damaged()).isTrue();

        Files.write(segment, content);
        assertThat(recoverLog(directory, 1).damaged()).isFalse();
    }

    /** An earlier release continues the log without updating the mark. */
    @Test
    void markOfACompactedSegmentIsNoDamage() throws IOException {
        writeMarkedCommand();
        Map<Integer, RaftPosition> snapshots = Map.of(GROUP_ID, Positions.of(1, 1));
        startAndCompact(snapshots, LogRecoveryTest::appendCommand);
        Files.delete(TestFiles.listSegments(directory).getFirst());

        LogStore store = openStore(directory, 1, snapshots);
        store.getWriteAheadLog().close();

        assertThat(store.openGroup(GROUP_ID).getState()).matches(state -> !state.damaged && state.getLastIndex() == 2);
    }

    private void writeMarkedCommand() throws IOException {
        LogStore store = openStore(directory, 1, Map.of(), new StorageOptions(10_000, 1, 1, 0, OPTIONS.disk()));
        GroupLog group = store.openGroup(GROUP_ID);
        GroupState state = group.getState();
        group.appendEntry(new GroupState.Entry(
                state.getLastIndex() + 1,
                Math.max(1, state.getLastPosition().getTerm()),
                new Payload(Payload.Kind.COMMAND, Fuzz.createBytes(new Random(1), 600, 601))));
        var _ = group.advanceVerifiableIndex();
        syncAndClose(store, () -> {});
    }

    private static void syncAndClose(LogStore store, Runnable duringSync) throws IOException {
        EventLoop loop = new EventLoop(SystemRuntime.INSTANCE, "test-loop");
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        loop.start(() -> {});
        loop.execute(() -> store.submitWrites(loop, () -> synced.complete(true)));
        duringSync.run();
        synced.join();
        loop.stop();
        store.getWriteAheadLog().close();
    }

    private static void appendCommand(GroupLog group) {
        long index = group.getState().getLastIndex() + 1;
        try {
            group.appendEntry(new GroupState.Entry(index, 1, new Payload(Payload.Kind.COMMAND, new byte[600])));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void corruptSnapshotDiscardsNoLogThatStartsAtTheFirstEntry() throws IOException {
        List<List<String>> history = writeHistory(directory, new Random(1));
        LogStore store = openStore(directory, 1);
        GroupState state = store.openGroup(GROUP_ID).getState();
        store.getWriteAheadLog().close();

        state.discardSnapshot();

        assertThat(state.getEntries()).isNotEmpty().hasSameSizeAs(history.getLast());
        assertThat(state.damaged).isTrue();
    }

    @Test
    void tornTailIsTruncatedWithoutDamage() throws IOException {
        List<List<String>> history = writeHistory(directory, new Random(1));
        Path lastSegment = TestFiles.listSegments(directory).getLast();
        Files.write(lastSegment, new byte[] {0, 0, 0, 50, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, StandardOpenOption.APPEND);

        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(history.getLast(), false));
        assertThat(recoverLog(directory, 1)).isEqualTo(new RecoveredLog(history.getLast(), false));
    }

    @Test
    @ExpectedToFail(value = "a read error may be transient, so it ends the start", withExceptions = IOException.class)
    void unreadableSegmentCountsAsDamage() throws IOException {
        writeHistory(directory, new Random(1));
        Path segment = TestFiles.listSegments(directory).get(1);
        Files.delete(segment);
        Files.createDirectory(segment);

        assertThat(recoverLog(directory, 1).damaged()).isTrue();
    }

    @Test
    void refusesLogOfAnotherNodeOrVersion() throws IOException {
        writeHistory(directory, new Random(1));
        assertThatThrownBy(() -> recoverLog(directory, 2)).hasMessageContaining("belongs to node 1, expected node 2");

        Path segment = TestFiles.listSegments(directory).getFirst();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(segment)).putInt(4, 3);
        Files.write(
                segment,
                content.putInt(12, Disk.computeChecksum(content.slice(0, 12))).array());
        assertThatThrownBy(() -> recoverLog(directory, 1)).hasMessageContaining("format version 3, expected 1 to 2");
    }

    /** Returns the log after each append. */
    private static List<List<String>> writeHistory(Path dataDirectory, Random random) throws IOException {
        List<List<String>> history = new ArrayList<>(List.of(List.of()));
        List<String> commands = new ArrayList<>();
        int term = 1;
        for (int start = 0; start < 6; start++) {
            LogStore store = openStore(dataDirectory, 1);
            for (int i = 0; i < 10; i++) {
                if (random.nextInt(6) == 0) {
                    term++;
                    commands.subList(Math.max(0, commands.size() - random.nextInt(8)), commands.size())
                            .clear();
                }
                commands.add("term " + term + " index " + (commands.size() + 1));
                Payload payload = new Payload(
                        Payload.Kind.COMMAND,
                        ByteString.copyFromUtf8(commands.getLast()).toByteArray());
                store.openGroup(GROUP_ID).appendEntry(new GroupState.Entry(commands.size(), term, payload));
                history.add(List.copyOf(commands));
            }
            store.getWriteAheadLog().close();
        }
        return history;
    }

    private static RecoveredLog recoverLog(Path dataDirectory, int nodeId) throws IOException {
        LogStore store = openStore(dataDirectory, nodeId);
        GroupState state = store.openGroup(GROUP_ID).getState();
        List<String> commands = new ArrayList<>();
        for (GroupState.Entry entry : state.getEntries()) {
            commands.add(ByteString.copyFrom(store.getWriteAheadLog().readPayload(entry.payload()))
                    .toStringUtf8());
        }
        store.getWriteAheadLog().close();
        return new RecoveredLog(commands, state.damaged);
    }

    private static LogStore openStore(Path dataDirectory, int nodeId) throws IOException {
        return openStore(dataDirectory, nodeId, Map.of());
    }

    private static LogStore openStore(Path dataDirectory, int nodeId, Map<Integer, RaftPosition> snapshotPositions)
            throws IOException {
        return openStore(dataDirectory, nodeId, snapshotPositions, OPTIONS);
    }

    private static LogStore openStore(
            Path dataDirectory, int nodeId, Map<Integer, RaftPosition> snapshotPositions, StorageOptions options)
            throws IOException {
        return new LogStore(
                dataDirectory.resolve("raft/log"),
                nodeId,
                snapshotPositions,
                options,
                ReplicationMetrics.register(new SimpleMeterRegistry()),
                SystemRuntime.INSTANCE);
    }
}
