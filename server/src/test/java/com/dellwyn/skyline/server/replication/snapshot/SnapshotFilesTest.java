package com.dellwyn.skyline.server.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.PageCacheDisk;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.TestFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotFilesTest {
    private static final int GROUP_ID = 5;

    @TempDir
    Path directory;

    @Test
    void reportsAFlippedBitATruncationOrZeroesAtEveryOffset() throws IOException {
        Random random = new Random(1);
        List<byte[]> chunks = List.of(new byte[40], new byte[0], new byte[25]);
        chunks.forEach(random::nextBytes);
        RaftSnapshotHeader header = RaftSnapshotHeader.newBuilder()
                .setGroupId(GROUP_ID)
                .setPosition(Positions.of(3, 1_000))
                .setChunkCount(chunks.size())
                .build();
        SnapshotFiles files = new SnapshotFiles(directory, StorageOptions.DEFAULT.disk());
        files.writeSnapshot(new Snapshot(header, chunks));
        assertThat(files.readSnapshot(GROUP_ID).orElseThrow().chunks()).containsExactlyElementsOf(chunks);
        Path file = Disk.listFiles(directory, ".snapshot").getFirst();
        byte[] intact = Files.readAllBytes(file);

        for (int offset = 0; offset < intact.length; offset++) {
            byte[] flipped = intact.clone();
            flipped[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            byte[] truncated = Arrays.copyOf(intact, offset);
            for (byte[] content : List.of(flipped, truncated, Arrays.copyOf(truncated, intact.length))) {
                Files.write(file, content);
                assertThatThrownBy(() -> files.readSnapshot(GROUP_ID), "offset %d", offset)
                        .isInstanceOf(SnapshotFiles.CorruptFileException.class);
            }
        }
    }

    /** The second process finds the file, and deletes the log that it covers. */
    @Test
    void fileWhoseDirectorySyncFailedIsDurableAfterARestart() throws IOException {
        PageCacheDisk disk = new PageCacheDisk(directory);
        SnapshotFiles files = new SnapshotFiles(directory, disk);
        Snapshot snapshot = new Snapshot(
                RaftSnapshotHeader.newBuilder().setGroupId(GROUP_ID).build(), List.of());
        disk.isDirectorySyncFailing = true;
        assertThatThrownBy(() -> files.writeSnapshot(snapshot)).hasMessage("Input/output error");
        disk.isDirectorySyncFailing = false;
        assertThat(new SnapshotFiles(directory, disk).getPositions()).containsKey(GROUP_ID);

        disk.evictPages();

        assertThat(new SnapshotFiles(directory, disk).getPositions()).containsKey(GROUP_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatCannotBeOpenedIsAnErrorAndNoAbsence(boolean isSymbolicLinkLoop) throws IOException {
        SnapshotFiles files = new SnapshotFiles(directory, Disk.SYSTEM);
        assertThat(files.readSnapshot(GROUP_ID)).isEmpty();
        RaftSnapshotHeader header = RaftSnapshotHeader.newBuilder()
                .setGroupId(GROUP_ID)
                .setPosition(Positions.of(3, 1_000))
                .build();
        files.writeSnapshot(new Snapshot(header, List.of()));
        Path file = Disk.listFiles(directory, ".snapshot").getFirst();

        Files.delete(file);
        if (isSymbolicLinkLoop) {
            Files.createSymbolicLink(file, file);
        }

        assertThatThrownBy(() -> files.readSnapshot(GROUP_ID)).isInstanceOf(FileSystemException.class);
    }

    @Test
    void fileWithACorruptChunkCoversNoEntryAtTheStart() throws IOException {
        RaftSnapshotHeader header = RaftSnapshotHeader.newBuilder()
                .setGroupId(GROUP_ID)
                .setPosition(Positions.of(3, 1_000))
                .setChunkCount(1)
                .build();
        Disk disk = StorageOptions.DEFAULT.disk();
        new SnapshotFiles(directory, disk).writeSnapshot(new Snapshot(header, List.of(new byte[40])));
        assertThat(new SnapshotFiles(directory, disk).getPositions()).containsOnlyKeys(GROUP_ID);
        Path file = Disk.listFiles(directory, ".snapshot").getFirst();

        TestFiles.flipByte(file, Files.size(file) - 1);

        assertThat(new SnapshotFiles(directory, disk).getPositions()).isEmpty();
    }

    @Test
    void paddedOrRenamedFileCoversNoEntryAtTheStart() throws IOException {
        RaftSnapshotHeader header = RaftSnapshotHeader.newBuilder()
                .setGroupId(GROUP_ID)
                .setPosition(Positions.of(3, 1_000))
                .setChunkCount(1)
                .build();
        Disk disk = StorageOptions.DEFAULT.disk();
        new SnapshotFiles(directory, disk).writeSnapshot(new Snapshot(header, List.of(new byte[40])));
        Path file = Disk.listFiles(directory, ".snapshot").getFirst();
        byte[] intact = Files.readAllBytes(file);

        Files.write(file, Arrays.copyOf(intact, 4_096));
        assertThat(new SnapshotFiles(directory, disk).getPositions()).isEmpty();

        Files.write(directory.resolve("group-6.snapshot"), intact);
        assertThat(new SnapshotFiles(directory, disk).getPositions()).isEmpty();
    }

    @Test
    void corruptFileIsReportedOrYieldsTheWrittenSnapshot() throws IOException {
        SnapshotFiles files = new SnapshotFiles(directory, StorageOptions.DEFAULT.disk());
        Random contentRandom = new Random(1);
        List<byte[]> chunks = Stream.generate(() -> Fuzz.createBytes(contentRandom, 0, 60))
                .limit(4)
                .toList();
        RaftSnapshotHeader header = RaftSnapshotHeader.newBuilder()
                .setGroupId(GROUP_ID)
                .setChunkCount(chunks.size())
                .build();
        files.writeSnapshot(new Snapshot(header, chunks));
        Path file = Disk.listFiles(directory, ".snapshot").getFirst();
        byte[] intact = Files.readAllBytes(file);

        Fuzz.runSeeds(1_000, random -> {
            Files.write(file, Fuzz.corruptBytes(intact, random));
            try {
                Snapshot snapshot = files.readSnapshot(GROUP_ID).orElseThrow();
                assertThat(snapshot.header()).isEqualTo(header);
                assertThat(snapshot.chunks()).containsExactlyElementsOf(chunks);
            } catch (IOException e) {
                assertThat(e)
                        .hasMessageMatching(".*%s (is corrupt: |has format version ).+".formatted(file.getFileName()));
            }
        });
    }
}
