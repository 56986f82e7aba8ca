package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.replication.Disk;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one partition's feed. A name holds the sequence before the first block, a hash of the cluster id and the
 * partition, and the format version. Formats 1 and 2 have the same blocks, and no hash.
 */
public record FeedFiles(Path directory, String clusterId, int partition) {
    private static final Logger LOG = LoggerFactory.getLogger(FeedFiles.class);
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})\\.(?:\\w+\\.v3|(v[12]))\\.feed");

    /** Once this file exists, a file of an earlier format can only have been copied here. */
    private static final String MIGRATED_MARKER = "format-3";

    public Path getPath(long startSequence) {
        long hash = Hashing.murmur3_128()
                .hashUnencodedChars(clusterId + "/" + partition)
                .asLong();
        return directory.resolve(startSequence + "." + Long.toHexString(hash) + ".v3.feed");
    }

    /** Renames the files of earlier formats once, and returns this feed's files by start sequence. A crash repeats the rest. */
    Map<Long, Path> openFiles() throws IOException {
        Path marker = AtomicFiles.createDirectories(directory).resolve(MIGRATED_MARKER);
        List<Path> entries = listEntries();
        boolean isMigrated = entries.contains(marker);
        Map<Long, Path> filesByStart = new TreeMap<>();
        for (Path file : entries) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (!name.matches()) {
                continue;
            }
            long startSequence = Long.parseLong(name.group(1));
            Path expectedFile = getPath(startSequence);
            if (name.group(2) != null && !isMigrated) {
                filesByStart.put(startSequence, Files.move(file, expectedFile, StandardCopyOption.ATOMIC_MOVE));
            } else if (file.equals(expectedFile)) {
                filesByStart.put(startSequence, file);
            } else {
                LOG.warn(
                        "Ignoring {}, which is no feed file of partition {} of cluster id {}",
                        file,
                        partition,
                        clusterId);
            }
        }
        if (!isMigrated) {
            if (!filesByStart.isEmpty()) {
                AtomicFiles.syncPath(directory);
            }
            Files.createFile(marker);
        }
        return filesByStart;
    }

    /** Throws unless the feed, which must be closed, can be opened and written. It leaves no empty directory. */
    public void checkWritable(Disk disk) throws IOException {
        openFiles();
        disk.checkWritable(directory);
        if (listEntries().equals(List.of(directory.resolve(MIGRATED_MARKER)))) {
            deleteDirectory();
        }
    }

    void deleteDirectory() throws IOException {
        if (!Files.notExists(directory)) {
            for (Path file : listEntries()) {
                Files.deleteIfExists(file);
            }
            Files.deleteIfExists(directory);
        }
    }

    private List<Path> listEntries() throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.toList();
        }
    }
}
