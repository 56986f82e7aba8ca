package com.dellwyn.skyline.server.control.view;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data directory to one cluster id. The directory, its logs and its feeds each have a file that names the id,
 * so one corrupt file does not unbind them, and parts of two clusters are not mixed. A node binds its directory before
 * it opens a partition, and never rebinds it.
 */
final class ClusterBinding {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);
    private static final String FILE_NAME = "cluster-id";
    private static final int FORMAT_VERSION = 1;
    private static final Pattern FILE_FORMAT = Pattern.compile("((\\d{1,9}) (\\S*)) (\\p{XDigit}{8})\n");

    private final Path dataDirectory;
    private final Path raftDirectory;
    private volatile String clusterId;

    /**
     * Reads the binding. Throws {@link ClusterMismatchException} if the directory names two clusters, or has replicas and
     * names none.
     *
     * @param viewClusterId the id in {@code viewFile}, or empty. Version 0.1.0 wrote it only there.
     */
    ClusterBinding(Path dataDirectory, Path viewFile, String viewClusterId) {
        this.dataDirectory = dataDirectory;
        this.raftDirectory = dataDirectory.resolve("raft");
        Map<String, Path> filesById = new TreeMap<>(Map.of(viewClusterId, viewFile));
        listFiles().forEach(file -> readId(file).ifPresent(id -> filesById.put(id, file)));
        filesById.remove("");
        if (filesById.size() > 1) {
            throw new ClusterMismatchException(
                    "data_dir has files of several cluster ids: %s. Restore it from one copy, or move it aside if other nodes have its partitions"
                            .formatted(filesById));
        }
        clusterId = filesById.keySet().stream().findAny().orElse("");
        try {
            if (clusterId.isEmpty()) {
                discardUnboundLog();
            }
            writeFiles(clusterId);
        } catch (IOException e) {
            if (clusterId.isEmpty()) {
                throw new UncheckedIOException("cannot prepare " + dataDirectory, e);
            }
            LOG.warn("Cannot write the {} files of {}: {}", FILE_NAME, dataDirectory, e.toString());
        }
    }

    /** Returns the id, or empty while the directory is unbound. Thread-safe. */
    String getClusterId() {
        return clusterId;
    }

    /** Binds an unbound directory durably. Throws {@link ClusterMismatchException} if it has another id. */
    void bindTo(String newClusterId) {
        if (clusterId.isEmpty()) {
            try {
                writeFiles(newClusterId);
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "cannot write the %s files of %s".formatted(FILE_NAME, dataDirectory), e);
            }
            clusterId = newClusterId;
        } else if (!clusterId.equals(newClusterId)) {
            throw new ClusterMismatchException(
                    "data_dir belongs to cluster id %s, not to %s".formatted(clusterId, newClusterId));
        }
    }

    /** Before 0.7.0, a founder that stopped before it was bound had only a control log, which may hold another cluster's first state. */
    private void discardUnboundLog() throws IOException {
        Path logDirectory = raftDirectory.resolve("log");
        if (!Files.isDirectory(logDirectory)
                || MoreFiles.listFiles(logDirectory).isEmpty()) {
            return;
        }
        if (readId(raftDirectory.resolve(FILE_NAME)).isEmpty()) {
            throw new ClusterMismatchException(
                    "data_dir %s has a log, but no readable file names its cluster. If it is certainly of this cluster, copy the file %s into it from another node. Otherwise move it aside"
                            .formatted(dataDirectory, FILE_NAME));
        }
        MoreFiles.deleteRecursively(raftDirectory.resolve("log"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private List<Path> listFiles() {
        return Stream.of(raftDirectory, dataDirectory.resolve("feed"), dataDirectory)
                .map(directory -> directory.resolve(FILE_NAME))
                .toList();
    }

    private void writeFiles(String id) throws IOException {
        String fields = FORMAT_VERSION + " " + id;
        for (Path file : listFiles()) {
            if (!readId(file).equals(Optional.of(id))) {
                AtomicFiles.createDirectories(requireNonNull(file.getParent()));
                AtomicFiles.replaceContent(
                        file, (fields + " " + computeChecksum(fields) + "\n").getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    /** Returns the id in {@code file}, which is the empty string before the binding, or nothing if it is unreadable. */
    private static Optional<String> readId(Path file) {
        Matcher matcher;
        try {
            matcher = FILE_FORMAT.matcher(Files.readString(file));
        } catch (IOException e) {
            return Optional.empty();
        }
        if (!matcher.matches() || !matcher.group(4).equals(computeChecksum(matcher.group(1)))) {
            return Optional.empty();
        }
        if (Integer.parseInt(matcher.group(2)) != FORMAT_VERSION) {
            throw new ClusterMismatchException("%s has format version %s, but this program reads version %d"
                    .formatted(file, matcher.group(2), FORMAT_VERSION));
        }
        return Optional.of(matcher.group(3));
    }

    private static String computeChecksum(String fields) {
        CRC32C checksum = new CRC32C();
        checksum.update(fields.getBytes(StandardCharsets.UTF_8));
        return "%08x".formatted(checksum.getValue());
    }
}
