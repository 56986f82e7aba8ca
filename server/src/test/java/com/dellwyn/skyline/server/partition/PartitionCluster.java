package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.peer.PeerNetwork;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.replication.RaftHost;
import com.dellwyn.skyline.server.replication.Replica;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import static org.awaitility.Awaitility.await;

/** Partition roles in one process, on real Raft hosts, disks and loopback connections. Node ids start at 1. */
final class PartitionCluster implements AutoCloseable {
    private record TestNode(PeerNetwork network, RaftHost host, PartitionRole role) {}

    private static final PartitionObserver NO_OBSERVER = new PartitionObserver() {
        @Override
        public void onLeadershipAcquired(int partition, long term, long sequence, byte[][] records, Map<Integer, Long> dependencies) {}

        @Override
        public void onEntryApplied(int partition, long sequence, int[] slots, byte[][] records, Map<Integer, Long> dependencies) {}

        @Override
        public void onLeadershipLost(int partition) {}
    };

    private final Path directory;
    private final List<List<Integer>> placement;
    private final Map<Integer, String> addresses = new ConcurrentHashMap<>();
    private final Map<Integer, TestNode> nodes = new ConcurrentHashMap<>();
    private final PeerNetwork gatewayNetwork = new PeerNetwork("test", 99, addresses::get, null);
    private final List<FleetClient> gateways = new ArrayList<>();
    private volatile ClusterView view;

    /** {@code placement} lists the nodes of each partition. */
    PartitionCluster(Path directory, List<List<Integer>> placement) {
        this.directory = directory;
        this.placement = placement;
        shiftRegions(0);
        placement.stream().flatMap(List::stream).distinct().forEach(this::startNode);
        waitUntilAvailable();
    }

    void waitUntilAvailable() {
        FleetClient gateway = createGateway();
        await().atMost(Duration.ofSeconds(60))
                .until(() -> Arrays.stream(gateway.confirmSequences().get()).allMatch(sequence -> sequence >= 0));
    }

    /** Returns a gateway with an empty cache. */
    FleetClient createGateway() {
        gateways.add(new FleetClient(gatewayNetwork, () -> view, new SimpleMeterRegistry()));
        return gateways.getLast();
    }

    /** Gives each region to the partition {@code shift} higher than its own number. */
    void shiftRegions(int shift) {
        view = TestUpdates.createView(placement, shift);
    }

    Path getDataDirectory(int nodeId) {
        return directory.resolve("node-" + nodeId);
    }

    List<PartitionLoad> getLoads() {
        return nodes.values().stream().flatMap(node -> node.role().getLoads().stream()).toList();
    }

    int findLeader(int partition) {
        return await().atMost(Duration.ofSeconds(60))
                .until(
                        () -> nodes.keySet().stream()
                                .filter(nodeId -> nodes.get(nodeId).role().getLoads().stream().anyMatch(load -> load.getPartition() == partition))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    void waitUntilCaughtUp(int nodeId) {
        await().atMost(Duration.ofSeconds(60)).until(() -> openReplicas(nodeId).stream().allMatch(Replica::isCaughtUp));
    }

    void startNode(int nodeId) {
        MeterRegistry registry = new SimpleMeterRegistry();
        PeerNetwork network = new PeerNetwork("test", nodeId, addresses::get, null);
        RaftHost host = new RaftHost(nodeId, getDataDirectory(nodeId), network, registry);
        PartitionRole role = new PartitionRole(nodeId, getDataDirectory(nodeId), host, network, () -> view, NO_OBSERVER, registry);
        nodes.put(nodeId, new TestNode(network, host, role));
        openReplicas(nodeId);
        try {
            int port = network.startServer(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    Stream.concat(host.getServices().stream(), role.getServices().stream()).toList());
            addresses.put(nodeId, "127.0.0.1:" + port);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Closes the network first, so that pending calls break without a reply. */
    void stopNode(int nodeId) {
        TestNode node = nodes.remove(nodeId);
        addresses.remove(nodeId);
        node.network().close();
        node.host().close();
        node.role().close();
    }

    @Override
    public void close() {
        gateways.forEach(FleetClient::close);
        List.copyOf(nodes.keySet()).forEach(this::stopNode);
        gatewayNetwork.close();
    }

    private List<Replica<?>> openReplicas(int nodeId) {
        return IntStream.range(0, placement.size())
                .filter(partition -> placement.get(partition).contains(nodeId))
                .<Replica<?>>mapToObj(partition -> nodes.get(nodeId).role().openPartition(partition, placement.get(partition)))
                .toList();
    }
}
