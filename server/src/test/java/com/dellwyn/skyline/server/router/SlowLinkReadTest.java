package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.proto.partition.FindOwnersRequest;
import com.dellwyn.skyline.server.proto.partition.FindOwnersResponse;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.transport.LivenessService;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three replicas answer pings at once, and pages and searches after a delay. */
class SlowLinkReadTest extends PartitionsGrpc.PartitionsImplBase {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final int GATEWAY_ID = 4;
    private static final ByteString TRUCK_ID = ByteString.copyFromUtf8("T");

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final SimulatedProcess gateway = new SimulatedProcess(simulation, GATEWAY_ID);
    private final Peers peers = new Peers(new MonitoredChannels(network.createChannels(gateway), gateway), gateway);
    private final ClusterView view = TestUpdates.createView(List.of(NODE_IDS), 0);

    @BeforeEach
    void startReplicas() {
        NODE_IDS.forEach(nodeId ->
                network.startServer(new SimulatedProcess(simulation, nodeId), List.of(this, new LivenessService())));
        network.setResponseDelay(response -> switch (response) {
            case FeedPage _ -> Duration.ofSeconds(4);
            case FindOwnersResponse _ -> Duration.ofMillis(600);
            default -> Duration.ZERO;
        });
    }

    @Test
    void feedPageThatTakesSecondsIsRead() {
        CompletableFuture<ChangesResponse> page = startFeedRead();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(page).isCompletedWithValueMatching(response -> response.getThrough() == 5);
    }

    @Test
    void searchFindsAnOwnerOnASlowNode() {
        CompletableFuture<Map<ByteString, Ownership>> owners = startSearch();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(owners).isCompletedWithValueMatching(found -> found.containsKey(TRUCK_ID));
    }

    @Test
    void silentNodesGetNoLongerTimeout() {
        NODE_IDS.forEach(nodeId -> network.blockLink(nodeId, GATEWAY_ID));
        CompletableFuture<ChangesResponse> page = startFeedRead();
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(page).isCompletedExceptionally();

        CompletableFuture<Map<ByteString, Ownership>> owners = startSearch();
        simulation.runFor(Duration.ofMillis(400));
        assertThat(owners).isCompletedWithValue(Map.of());
    }

    @Override
    public void readFeed(FeedRequest request, StreamObserver<FeedPage> responses) {
        responses.onNext(FeedPage.newBuilder().setThrough(5).build());
        responses.onCompleted();
    }

    @Override
    public void findOwners(FindOwnersRequest request, StreamObserver<FindOwnersResponse> responses) {
        responses.onNext(FindOwnersResponse.newBuilder()
                .addTrucks(Ownership.newBuilder().setTruckId(TRUCK_ID))
                .build());
        responses.onCompleted();
    }

    private CompletableFuture<ChangesResponse> startFeedRead() {
        FeedReader reader = new FeedReader(peers, () -> view, new Leaders(peers, () -> view));
        return CompletableFuture.supplyAsync(
                () -> reader.readChanges(ChangesRequest.getDefaultInstance(), NODE_IDS.getFirst()),
                gateway::startVirtualThread);
    }

    private CompletableFuture<Map<ByteString, Ownership>> startSearch() {
        CompletableFuture<Map<ByteString, Ownership>> owners = new CompletableFuture<>();
        gateway.startVirtualThread(
                () -> new OwnerSearch(peers, () -> view).findOwners(List.of(TRUCK_ID), owners::complete));
        return owners;
    }
}
