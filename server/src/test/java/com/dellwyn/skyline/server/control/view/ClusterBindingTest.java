package com.dellwyn.skyline.server.control.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterBindingTest {
    @TempDir
    Path directory;

    @Test
    void keepsItsIdThroughAnyCorruptByteOfAFile() throws IOException {
        openBinding("").bindTo("first");
        Path file = directory.resolve("cluster-id");
        byte[] content = Files.readAllBytes(file);

        for (int offset = 0; offset < content.length; offset++) {
            byte[] corrupt = content.clone();
            corrupt[offset] ^= 1;
            Files.write(file, corrupt);

            assertThat(openBinding("").getClusterId()).isEqualTo("first");
            assertThat(file).hasBinaryContent(content);
        }
        assertThatThrownBy(() -> openBinding("").bindTo("second")).hasMessageContaining("first, not to second");
    }

    @Test
    void bindsADirectoryOfTheFirstReleaseToTheIdOfItsView() throws IOException {
        Path segment = writeSegment();

        assertThatThrownBy(() -> openBinding("")).hasMessageContaining("no readable file names its cluster");
        assertThat(openBinding("first").getClusterId()).isEqualTo("first");
        assertThat(openBinding("").getClusterId()).isEqualTo("first");
        assertThat(segment).exists();
    }

    @Test
    void refusesTheLogOfAnotherCluster(@TempDir Path other) throws IOException {
        openBinding("first");
        new ClusterBinding(other, other.resolve("view"), "second");
        Files.move(directory.resolve("raft"), directory.resolve("raft-before"));
        Files.move(other.resolve("raft"), directory.resolve("raft"));

        assertThatThrownBy(() -> openBinding("first")).hasMessageContainingAll("first=", "second=");
    }

    @Test
    void discardsTheLogOfAFounderThatWasNeverBound() throws IOException {
        openBinding("");
        Path segment = writeSegment();

        assertThat(openBinding("").getClusterId()).isEmpty();
        assertThat(segment).doesNotExist();
    }

    @Test
    void acceptsADirectoryOfWhichOnlyTheFilesWereDeleted() throws IOException {
        Files.delete(writeSegment());

        assertThat(openBinding("").getClusterId()).isEmpty();
    }

    private ClusterBinding openBinding(String viewClusterId) {
        return new ClusterBinding(directory, directory.resolve("view"), viewClusterId);
    }

    private Path writeSegment() throws IOException {
        return Files.createFile(
                Files.createDirectories(directory.resolve("raft/log")).resolve("000000000001.wal"));
    }
}
