package com.dellwyn.skyline.bench.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults on the data directory of a node that is stopped or paused. */
record NodeDisk(Path directory) {
    void saveCopy() {
        Commands.runCommand("cp", "-a", directory.toString(), getCopyDirectory().toString());
    }

    void restoreCopy() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(getCopyDirectory(), directory);
    }

    void eraseFiles() throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Flips a bit in, truncates or deletes one file of a random type, and describes what it did. */
    String corruptFile(SplittableRandom random) throws IOException {
        List<List<Path>> filesByType;
        try (Stream<Path> paths = Files.walk(directory)) {
            filesByType = List.copyOf(paths.filter(
                            file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                    .sorted()
                    .collect(Collectors.groupingBy(MoreFiles::getFileExtension, TreeMap::new, Collectors.toList()))
                    .values());
        }
        List<Path> files = filesByType.get((int) (random.nextDouble() * filesByType.size()));
        Path file = files.get((int) (random.nextDouble() * files.size()));
        long offset = (long) (random.nextDouble() * Files.size(file));
        int mode = random.nextInt(4);
        if (mode == 0) {
            Files.delete(file);
            return "deleted " + directory.relativize(file);
        }
        try (var content = new RandomAccessFile(file.toFile(), "rw")) {
            if (mode == 1) {
                content.setLength(offset);
            } else {
                content.seek(offset);
                int value = content.read();
                content.seek(offset);
                content.write(value ^ 1);
            }
        }
        return "%s %s at offset %d"
                .formatted(mode == 1 ? "truncated" : "flipped a bit of", directory.relativize(file), offset);
    }

    /** Returns the size of the newest segment of the write-ahead log. The node may be running. */
    long getLogSegmentBytes() throws IOException {
        try (Stream<Path> segments = Files.list(directory.resolve("raft/log"))) {
            return segments.max(Comparator.naturalOrder())
                    .map(file -> file.toFile().length())
                    .orElse(0L);
        }
    }

    private Path getCopyDirectory() {
        return directory.resolveSibling(directory.getFileName() + "-copy");
    }
}
