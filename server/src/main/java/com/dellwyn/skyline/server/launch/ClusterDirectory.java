package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.LocalClusterFile;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The files of a local cluster: {@code cluster.json}, and for each node {@code node-N.json}, {@code node-N.log} and the
 * data directory {@code node-N/}, which holds nothing that a restart needs.
 */
final class ClusterDirectory {
    private static final Duration LOCK_RELEASE_TIMEOUT = Duration.ofSeconds(10);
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
        return Files.exists(getClusterFile(directory))
                || !listConfigFiles(directory).isEmpty();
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

    void restoreClusterFile() {
        if (Files.notExists(getClusterFile(directory))) {
            writeEntries(readEntries());
        }
    }

    /** Throws if a process, such as one of {@code skyline node}, uses the default data directory of {@code nodeId}. */
    void checkUnlocked(int nodeId) {
        Path dataDirectory = directory.resolve("node-" + nodeId);
        if (!NodeLauncher.waitUntil(() -> !isLocked(dataDirectory.resolve("lock")), LOCK_RELEASE_TIMEOUT)) {
            throw new LaunchException("Node %d is still running: a process that cluster.json does not list uses %s"
                    .formatted(nodeId, dataDirectory));
        }
    }

    private static boolean isLocked(Path file) {
        synchronized (ClusterDirectory.class) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                return channel.tryLock() == null;
            } catch (NoSuchFileException e) {
                return false;
            } catch (IOException e) {
                throw new LaunchException("Cannot open %s: %s".formatted(file, e), e);
            }
        }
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

    private static List<Path> listConfigFiles(Path directory) {
        try {
            return Files.isDirectory(directory)
                    ? MoreFiles.listFiles(directory).stream()
                            .filter(file -> String.valueOf(file.getFileName()).matches("node-\\d+\\.json"))
                            .toList()
                    : List.of();
        } catch (IOException e) {
            throw new LaunchException("Cannot list the data directory %s: %s".formatted(directory, e), e);
        }
    }

    private LocalClusterFile.Node recoverEntry(Path configFile) {
        NodeConfig config = NodeConfig.load(configFile);
        if (!configFile.equals(getConfigFile(config.getNodeId()))) {
            throw new LaunchException(
                    "%s has node_id %d, which differs from its name".formatted(configFile, config.getNodeId()));
        }
        long pid = ProcessHandle.allProcesses()
                .mapToLong(ProcessHandle::pid)
                .filter(candidate ->
                        NodeCommand.findProcess(candidate, configFile).isPresent())
                .findAny()
                .orElse(0);
        return createEntry(config, Math.toIntExact(pid));
    }

    /** If {@code cluster.json} is missing or lists no node, the entries follow from the configurations and the running processes. */
    private Map<Integer, LocalClusterFile.Node> readEntries() {
        LocalClusterFile.Builder content = LocalClusterFile.newBuilder();
        try {
            if (Files.exists(getClusterFile(directory))) {
                JsonFormat.parser().merge(Files.readString(getClusterFile(directory)), content);
            }
            if (content.getNodesCount() == 0) {
                listConfigFiles(directory).forEach(file -> content.addNodes(recoverEntry(file)));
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
