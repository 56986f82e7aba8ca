package com.dellwyn.skyline.server.launch;

import com.dellwyn.skyline.server.control.lifecycle.ClusterInitializer;
import com.dellwyn.skyline.server.node.ConfigException;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.transport.HostPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster of one process per node on loopback, with node ids from 1. Its whole state is in its directory, so any
 * process can open it. All methods throw {@link LaunchException}, and {@link ConfigException} for an invalid option or setting.
 */
public final class LocalCluster {
    /** The environment variable whose JSON settings are merged into the configurations of a new cluster. */
    private static final String SETTINGS_VARIABLE = "SKYLINE_NODE_SETTINGS";

    private static final int MAX_NODE_COUNT = 200;
    private static final int MAX_SEED_COUNT = 3;

    /**
     * The parameters of a new cluster.
     *
     * @param basePort the first of {@code nodeCount} public ports, which as many peer ports follow; 0 selects free
     *     ports
     */
    public record Options(Path dataDirectory, int nodeCount, int partitionCount, int basePort) {}

    private final ClusterDirectory directory;

    private LocalCluster(Path dataDirectory) {
        this.directory = new ClusterDirectory(dataDirectory);
    }

    /** Creates the cluster unless the directory has one, starts its stopped nodes, and returns when all serve. */
    public static LocalCluster start(Options options) {
        LocalCluster cluster = create(options);
        cluster.startStoppedNodes();
        return cluster;
    }

    /** Writes the configurations unless the directory has a cluster, and starts nothing. */
    public static LocalCluster create(Options options) {
        checkRange("nodes", options.nodeCount(), 1, MAX_NODE_COUNT);
        checkRange("partitions", options.partitionCount(), 1, NodeConfig.MAX_PARTITION_COUNT);
        checkRange("base-port", options.basePort(), 0, HostPort.MAX_PORT + 1 - 2 * options.nodeCount());
        LocalCluster cluster = new LocalCluster(options.dataDirectory());
        cluster.directory.runLocked(() -> {
            if (!ClusterDirectory.containsCluster(options.dataDirectory())) {
                List<NodeSettings> allSettings = createSettings(options);
                // Checked before anything is written, so that the user can retry with another base port.
                allSettings.forEach(
                        settings -> NodeLauncher.checkPortsFree(new NodeConfig(settings, options.dataDirectory())));
                cluster.directory.writeSettings(allSettings);
            }
        });
        return cluster;
    }

    public static LocalCluster open(Path dataDirectory) {
        if (!ClusterDirectory.containsCluster(dataDirectory)) {
            String problem = Files.isDirectory(dataDirectory) ? "has no cluster.json" : "does not exist";
            throw new LaunchException("The data directory %s %s".formatted(dataDirectory, problem));
        }
        return new LocalCluster(dataDirectory);
    }

    /** Returns all nodes in the order of their ids, the stopped ones included. */
    public List<NodeProcess> getNodes() {
        return directory.readNodes();
    }

    public NodeProcess getNode(int nodeId) {
        return getNodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new LaunchException("The cluster has no node " + nodeId));
    }

    /** Creates the cluster if no node has one, and returns when every node serves. After a failure, the nodes that this call started are stopped again. */
    public void startStoppedNodes() {
        List<Integer> startedNodeIds = new ArrayList<>();
        try {
            spawnStoppedNodes(_ -> true, startedNodeIds);
            initializeIfNew();
            NodeLauncher.waitUntilReady(getNodes());
        } catch (LaunchException | ConfigException e) {
            NodeLauncher.stopProcesses(
                    startedNodeIds.stream().map(this::getNode).toList());
            throw e;
        }
    }

    /** Starts one node unless it is running, and does not wait until it serves. */
    public void spawnNode(int nodeId) {
        spawnStoppedNodes(node -> node.id() == nodeId, new ArrayList<>());
    }

    /**
     * Configures one more node like the first, on free ports, and returns its id. Does not start it. A cluster of one
     * node does not admit it.
     */
    public int addNode() {
        int nodeId = getNodes().getLast().id() + 1;
        int publicPort = LoopbackPorts.findFreeRange(2);
        directory.runLocked(() -> {
            NodeSettings template =
                    NodeConfig.readSettings(getNodes().getFirst().configFile());
            directory.writeSettings(List.of(assignIdentity(template, nodeId, publicPort, publicPort + 1)));
        });
        if (nodeId <= MAX_SEED_COUNT) {
            String peerAddress = LoopbackPorts.formatAddress(publicPort + 1);
            getNodes().forEach(node -> updateSettings(node.id(), settings -> settings.putSeeds(nodeId, peerAddress)));
        }
        return nodeId;
    }

    /** Edits a node's configuration file, which takes effect at the node's next start. */
    public void updateSettings(int nodeId, Consumer<NodeSettings.Builder> editor) {
        directory.runLocked(() -> {
            NodeSettings.Builder settings =
                    NodeConfig.readSettings(getNode(nodeId).configFile()).toBuilder();
            editor.accept(settings);
            directory.writeSettings(List.of(settings.build()));
        });
    }

    /** Shuts one node down cleanly, and returns when its process has ended. */
    public void stopNode(int nodeId) {
        NodeLauncher.stopProcesses(List.of(getNode(nodeId)));
    }

    /** Shuts all nodes down cleanly, and returns when their processes have ended. */
    public void stop() {
        NodeLauncher.stopProcesses(getNodes());
        getNodes().forEach(node -> directory.checkUnlocked(node.id()));
    }

    /** The directory lists every node, so it also shows that a cluster of one node has never grown. */
    private void initializeIfNew() {
        List<NodeProcess> nodes = getNodes();
        Map<Integer, String> addresses = nodes.stream()
                .collect(Collectors.toMap(
                        NodeProcess::id, node -> node.loadConfig().getSettings().getAdvertisedPeerAddress()));
        NodeConfig config = nodes.getFirst().loadConfig();
        if (!addresses.keySet().containsAll(config.getSettings().getSeedsMap().keySet())) {
            // The nodes belong to a cluster with seeds elsewhere.
            return;
        }
        try (OperatorSession session = new OperatorSession(config, addresses)) {
            ClusterInitializer initializer = session.createInitializer(addresses.keySet());
            try {
                NodeLauncher.repeatWhileRunning(nodes, initializer::advanceCreation);
            } catch (ClusterInitializer.ClusterExistsException e) {
                if (nodes.size() == 1 && initializer.isConfirmationDue()) {
                    NodeLauncher.repeatWhileRunning(nodes, () -> initializer.advanceConfirmation(config.getNodeId()));
                }
            }
        } catch (IllegalStateException e) {
            throw new LaunchException("Cannot create the cluster: " + e.getMessage(), e);
        }
    }

    private void spawnStoppedNodes(Predicate<NodeProcess> filter, List<Integer> startedNodeIds) {
        directory.runLocked(() -> {
            if (getNodes().stream().anyMatch(NodeProcess::isRunningAtFormerPath)) {
                throw new LaunchException(
                        "The data directory was moved while its nodes were running, and they still use the former path. Run 'cluster stop' first");
            }
            directory.restoreClusterFile();
            List<NodeProcess> stoppedNodes = getNodes().stream()
                    .filter(filter.and(node -> !node.isRunning()))
                    .toList();
            stoppedNodes.forEach(node -> NodeLauncher.checkPortsFree(node.loadConfig()));
            for (NodeProcess node : stoppedNodes) {
                directory.recordStart(node.loadConfig(), NodeLauncher.spawnProcess(node));
                startedNodeIds.add(node.id());
            }
        });
    }

    private static List<NodeSettings> createSettings(Options options) {
        int nodeCount = options.nodeCount();
        int firstPublicPort = options.basePort() == 0 ? LoopbackPorts.findFreeRange(2 * nodeCount) : options.basePort();
        int firstPeerPort = firstPublicPort + nodeCount;
        NodeSettings.Builder template = NodeSettings.newBuilder()
                .setClusterName("local-" + UUID.randomUUID())
                .setPartitionCount(options.partitionCount())
                .setInitialNodeCount(nodeCount)
                .setNodesPerMachine(nodeCount);
        for (int index = 0; index < Math.min(nodeCount, MAX_SEED_COUNT); index++) {
            template.putSeeds(index + 1, LoopbackPorts.formatAddress(firstPeerPort + index));
        }
        template.mergeFrom(
                NodeConfig.parseSettings(System.getenv().getOrDefault(SETTINGS_VARIABLE, "{}"), SETTINGS_VARIABLE));
        return IntStream.range(0, nodeCount)
                .mapToObj(index ->
                        assignIdentity(template.build(), index + 1, firstPublicPort + index, firstPeerPort + index))
                .toList();
    }

    private static NodeSettings assignIdentity(NodeSettings template, int nodeId, int publicPort, int peerPort) {
        return template.toBuilder()
                .setNodeId(nodeId)
                .setDataDir("node-" + nodeId)
                .setPublicAddress(LoopbackPorts.formatAddress(publicPort))
                .setPeerAddress(LoopbackPorts.formatAddress(peerPort))
                .build();
    }

    private static void checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new ConfigException("%s is %d, but must be from %d to %d".formatted(name, value, min, max));
        }
    }
}
