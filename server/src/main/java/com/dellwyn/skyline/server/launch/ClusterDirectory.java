package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.LocalClusterFile;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The files of a local cluster: {@code cluster.json}, and for each node {@code node-N.json}, {@code node-N.log} and the
 * data directory {@code node-N/}, which holds nothing that a restart needs.
 */
final class ClusterDirectory {
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer().preservingProtoFieldNames();

    private final Path directory;

    ClusterDirectory(Path directory) {
        try {
            // The real path makes the nodes' command lines independent of how the user spells the directory.
            this.directory = Files.createDirectories(directory).toRealPath();
        } catch (IOException e) {
            throw new LaunchException("Cannot create the data directory %s: %s".formatted(directory, e), e);
        }
    }

    static boolean containsCluster(Path directory) {
        return Files.exists(getClusterFile(directory));
    }

    /** Runs {@code action} while no other thread or process changes this cluster. */
    void runLocked(Runnable action) {
        synchronized (ClusterDirectory.class) {
            try (FileChannel channel = FileChannel.open(
                    directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                action.run();
            } catch (IOException e) {
                throw new LaunchException("Cannot lock the data directory %s: %s".formatted(directory, e), e);
            }
        }
    }

    List<NodeProcess> readNodes() {
        return readEntries().values().stream()
                .map(node -> new NodeProcess(
                        node.getId(),
                        node.getPid(),
                        List.copyOf(node.getRolesList()),
                        node.getUrl(),
                        Path.of(node.getDataDir()),
                        getConfigFile(node.getId()),
                        directory.resolve("node-" + node.getId() + ".log")))
                .toList();
    }

    /** Validates and writes configurations, then lists their nodes in {@code cluster.json}. */
    void writeSettings(List<NodeSettings> allSettings) {
        Map<Integer, LocalClusterFile.Node> entries = readEntries();
        for (NodeSettings settings : allSettings) {
            NodeConfig config = new NodeConfig(settings, directory);
            writeJson(getConfigFile(config.getNodeId()), PRINTER, settings);
            int pid = entries.getOrDefault(config.getNodeId(), LocalClusterFile.Node.getDefaultInstance())
                    .getPid();
            entries.put(config.getNodeId(), createEntry(config, pid));
        }
        writeEntries(entries);
    }

    void recordStart(NodeConfig config, long pid) {
        Map<Integer, LocalClusterFile.Node> entries = readEntries();
        entries.put(config.getNodeId(), createEntry(config, Math.toIntExact(pid)));
        writeEntries(entries);
    }

    Path getConfigFile(int nodeId) {
        return directory.resolve("node-" + nodeId + ".json");
    }

    private static Path getClusterFile(Path directory) {
        return directory.resolve("cluster.json");
    }

    private static LocalClusterFile.Node createEntry(NodeConfig config, int pid) {
        return LocalClusterFile.Node.newBuilder()
                .setId(config.getNodeId())
                .setPid(pid)
                .addAllRoles(config.getSettings().getRolesList())
                .setUrl(config.toMember().getUrl())
                .setDataDir(config.getDataDirectory().toString())
                .build();
    }

    private Map<Integer, LocalClusterFile.Node> readEntries() {
        LocalClusterFile.Builder content = LocalClusterFile.newBuilder();
        try {
            if (containsCluster(directory)) {
                JsonFormat.parser().merge(Files.readString(getClusterFile(directory)), content);
            }
        } catch (IOException e) {
            throw new LaunchException("Cannot read %s: %s".formatted(getClusterFile(directory), e.getMessage()), e);
        }
        Map<Integer, LocalClusterFile.Node> entries = new TreeMap<>();
        content.getNodesList().forEach(node -> entries.put(node.getId(), node));
        return entries;
    }

    private void writeEntries(Map<Integer, LocalClusterFile.Node> entries) {
        writeJson(
                getClusterFile(directory),
                PRINTER.alwaysPrintFieldsWithNoPresence(),
                LocalClusterFile.newBuilder().addAllNodes(entries.values()).build());
    }

    private static void writeJson(Path file, JsonFormat.Printer printer, Message message) {
        try {
            AtomicFiles.replaceContent(file, (printer.print(message) + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new LaunchException("Cannot write %s: %s".formatted(file, e), e);
        }
    }
}
