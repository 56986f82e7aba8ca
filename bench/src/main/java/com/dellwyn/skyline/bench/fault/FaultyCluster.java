package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.LoopbackPorts;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A local cluster whose processes, links, disks and clocks can fail. Not thread-safe. */
final class FaultyCluster implements AutoCloseable {
    static final int CONTROL_NODE_COUNT = 3;
    static final Duration SITE_ROUND_TRIP = Duration.ofMillis(30);

    private static final int SITE_COUNT = 3;
    private static final int REPLACEMENT_DELAY_SECONDS = 5;
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    final ProxyNetwork network = new ProxyNetwork();

    private final LocalCluster cluster;
    private final boolean hasFakeClocks;
    private final boolean hasSlowDisks;
    private final List<String> preloadedLibraries = new ArrayList<>();
    private final Map<Integer, String> replacedClassPaths = new HashMap<>();
    private final Set<Integer> poweredOffNodeIds = new TreeSet<>();
    private final Set<Integer> stoppedNodeIds = new TreeSet<>();
    private final Set<Integer> pausedNodeIds = new TreeSet<>();
    private final Set<Integer> fullNodeIds = new TreeSet<>();

    /** Configures the nodes of {@code cluster}, which are not running yet, for {@code kinds}. */
    FaultyCluster(LocalCluster cluster, List<FaultKind> kinds) throws IOException {
        this.cluster = cluster;
        hasFakeClocks = kinds.contains(FaultKind.CLOCK_JUMP);
        if (hasFakeClocks) {
            preloadedLibraries.add(FakeClocks.findLibrary().toString());
        }
        hasSlowDisks = kinds.contains(FaultKind.SLOW_DISK);
        if (hasSlowDisks) {
            preloadedLibraries.add(SlowDisk.compileLibrary(getDirectory()).toString());
        }
        for (int nodeId : getNodeIds()) {
            stoppedNodeIds.add(nodeId);
            // A killed node must refuse connections, which a proxy would accept, so only network faults use proxies.
            if (kinds.stream().anyMatch(FaultKind::needsProxies)) {
                routeThroughProxies(nodeId);
            }
            if (kinds.contains(FaultKind.SITE_LOSS)) {
                assignSite(nodeId);
            }
            if (kinds.contains(FaultKind.CONTROL_LOSS)) {
                List<String> roles = nodeId <= CONTROL_NODE_COUNT
                        ? List.of(Roles.CONTROL)
                        : List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY);
                cluster.updateSettings(nodeId, settings -> settings.clearRoles().addAllRoles(roles));
            }
            if (kinds.contains(FaultKind.NODE_LOSS)) {
                cluster.updateSettings(
                        nodeId,
                        settings -> settings.getPolicyBuilder().setReplacementDelaySeconds(REPLACEMENT_DELAY_SECONDS));
            }
        }
    }

    List<Integer> getNodeIds() {
        return cluster.getNodes().stream().map(NodeProcess::id).toList();
    }

    /** Returns the nodes in the site of {@code nodeId}. */
    List<Integer> getSiteNodeIds(int nodeId) {
        return getNodeIds().stream()
                .filter(otherId -> getSite(otherId).equals(getSite(nodeId)))
                .toList();
    }

    static String getSite(int nodeId) {
        return "site-" + ((nodeId - 1) % SITE_COUNT + 1);
    }

    long getProcessId(int nodeId) {
        return cluster.getNode(nodeId).pid();
    }

    /** Returns when every node serves. */
    List<String> startGateways() {
        startStoppedNodes();
        cluster.startStoppedNodes();
        return cluster.getNodes().stream()
                .filter(node -> node.roles().contains(Roles.GATEWAY))
                .map(NodeProcess::url)
                .toList();
    }

    void killNodes(Collection<Integer> nodeIds) {
        List<ProcessHandle> processes = nodeIds.stream()
                .flatMap(nodeId -> cluster.getNode(nodeId).findProcess().stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        stoppedNodeIds.addAll(nodeIds);
        pausedNodeIds.removeAll(nodeIds);
    }

    void stopNode(int nodeId) {
        cluster.stopNode(nodeId);
        stoppedNodeIds.add(nodeId);
    }

    /** Does not wait until the nodes serve. */
    void startStoppedNodes() {
        List.copyOf(stoppedNodeIds).forEach(this::startNode);
    }

    void startNode(int nodeId) {
        waitForExit(nodeId);
        if (preloadedLibraries.isEmpty() && !replacedClassPaths.containsKey(nodeId)) {
            cluster.spawnNode(nodeId);
        } else {
            NodeSpawner.spawnNode(
                    cluster.getNode(nodeId),
                    replacedClassPaths.getOrDefault(nodeId, NodeSpawner.getOwnClassPath()),
                    prepareEnvironment(nodeId));
        }
        stoppedNodeIds.remove(nodeId);
    }

    /** Shuts the node down, and starts the build in {@code classPath}, which also runs after later restarts. */
    void upgradeNode(int nodeId, String classPath) {
        stopNode(nodeId);
        replacedClassPaths.put(nodeId, classPath);
        startNode(nodeId);
    }

    /** The nodes fall silent for peers and clients, and close no connection. The repair starts new processes. */
    void powerOffNodes(List<Integer> nodeIds) {
        nodeIds.forEach(this::pauseNode);
        poweredOffNodeIds.addAll(nodeIds);
    }

    void pauseNode(int nodeId) {
        sendSignal(nodeId, "STOP");
        pausedNodeIds.add(nodeId);
    }

    void resumeNodes() {
        pausedNodeIds.forEach(nodeId -> sendSignal(nodeId, "CONT"));
        pausedNodeIds.clear();
    }

    void blockLinks(int nodeId, boolean blocksOutgoing, boolean blocksIncoming) {
        for (int otherId : getNodeIds()) {
            if (blocksOutgoing) {
                network.blockLink(nodeId, otherId);
            }
            if (blocksIncoming) {
                network.blockLink(otherId, nodeId);
            }
        }
    }

    /** Makes every write of the node past offset {@code byteCount} of a file fail. */
    void limitFileSize(int nodeId, long byteCount) {
        setFileSizeLimit(nodeId, Long.toString(byteCount));
        fullNodeIds.add(nodeId);
    }

    void setClockOffset(int nodeId, Duration offset) {
        FakeClocks.setOffset(cluster.getNode(nodeId), offset);
    }

    SlowDisk getSlowDisk(int nodeId) {
        return new SlowDisk(getDirectory(), "node-" + nodeId);
    }

    NodeDisk getDisk(int nodeId) {
        if (stoppedNodeIds.contains(nodeId)) {
            waitForExit(nodeId);
        }
        return new NodeDisk(cluster.getNode(nodeId).dataDirectory());
    }

    /** Returns the nodes that ended by themselves, which count as stopped from now on. */
    List<Integer> collectCrashedNodeIds() {
        List<Integer> nodeIds = cluster.getNodes().stream()
                .filter(node -> !node.isRunning() && !stoppedNodeIds.contains(node.id()))
                .map(NodeProcess::id)
                .toList();
        stoppedNodeIds.addAll(nodeIds);
        return nodeIds;
    }

    void healFaults(boolean resetsConnections) {
        network.healLinks(resetsConnections);
        killNodes(poweredOffNodeIds);
        poweredOffNodeIds.clear();
        resumeNodes();
        if (hasSlowDisks) {
            getNodeIds().forEach(nodeId -> getSlowDisk(nodeId).setSyncDelay(Duration.ZERO));
        }
        fullNodeIds.forEach(nodeId -> setFileSizeLimit(nodeId, "unlimited"));
        fullNodeIds.clear();
        if (hasFakeClocks) {
            getNodeIds().forEach(nodeId -> setClockOffset(nodeId, Duration.ZERO));
        }
        startStoppedNodes();
    }

    @Override
    public void close() {
        killNodes(getNodeIds());
        network.close();
    }

    private Path getDirectory() {
        return cluster.getNodes().getFirst().configFile().resolveSibling(".");
    }

    /** Returns the variables of a node that starts with a correct clock and a fast disk. */
    private Map<String, String> prepareEnvironment(int nodeId) {
        Map<String, String> environment = new HashMap<>();
        if (!preloadedLibraries.isEmpty()) {
            environment.put("LD_PRELOAD", String.join(":", preloadedLibraries));
        }
        if (hasFakeClocks) {
            setClockOffset(nodeId, Duration.ZERO);
            environment.putAll(FakeClocks.getEnvironment(cluster.getNode(nodeId)));
        }
        if (hasSlowDisks) {
            getSlowDisk(nodeId).setSyncDelay(Duration.ZERO);
            environment.putAll(getSlowDisk(nodeId).getEnvironment());
        }
        return environment;
    }

    private void assignSite(int nodeId) {
        cluster.updateSettings(nodeId, settings -> settings.setSite(getSite(nodeId)));
        getNodeIds().stream()
                .filter(otherId -> !getSite(otherId).equals(getSite(nodeId)))
                .forEach(otherId -> network.delayLink(nodeId, otherId, SITE_ROUND_TRIP.dividedBy(2)));
    }

    private void routeThroughProxies(int nodeId) throws IOException {
        for (NodeProcess peer : cluster.getNodes()) {
            if (peer.id() != nodeId) {
                int peerPort = URI.create("//" + peer.loadConfig().getSettings().getPeerAddress())
                        .getPort();
                String address = LoopbackPorts.formatAddress(network.openProxy(nodeId, peer.id(), peerPort));
                cluster.updateSettings(nodeId, settings -> settings.putPeerAddressOverrides(peer.id(), address));
            }
        }
    }

    private void waitForExit(int nodeId) {
        if (!Waits.waitUntil(() -> !cluster.getNode(nodeId).isRunning(), EXIT_TIMEOUT)) {
            throw new IllegalStateException("node %d did not end after SIGKILL".formatted(nodeId));
        }
    }

    private void sendSignal(int nodeId, String signal) {
        cluster.getNode(nodeId)
                .findProcess()
                .ifPresent(process -> Commands.runCommand("sh", "-c", "kill -%s %d".formatted(signal, process.pid())));
    }

    private void setFileSizeLimit(int nodeId, String softLimit) {
        cluster.getNode(nodeId)
                .findProcess()
                .ifPresent(process ->
                        Commands.runCommand("prlimit", "--pid=" + process.pid(), "--fsize=" + softLimit + ":"));
    }
}
