package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.transport.LivenessService;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client reads two feeds through a {@link PageReadQueue}. Node 1 has a replica of both, and leads one. Node 2 is silent. */
class FeedIsolationTest extends PartitionsGrpc.PartitionsImplBase {
    private static final int HEALTHY_PARTITION = 0;
    private static final int LEADERLESS_PARTITION = 1;
    private static final long LAST_SEQUENCE = 5;
    private static final int READ_COUNT = 80;
    private static final Duration QUORUM_ROUND_TIME = Duration.ofMillis(80);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final SimulatedProcess replica = new SimulatedProcess(simulation, 1);
    private final SimulatedProcess gateway = new SimulatedProcess(simulation, 3);
    private final ClusterView view = TestUpdates.createView(List.of(List.of(1), List.of(2, 1)), 0);
    private final PageReadQueue queue =
            new PageReadQueue(gateway, gateway.createScheduler("timer"), new SimpleMeterRegistry());
    private final FleetClient fleet = new FleetClient(
            new MonitoredChannels(network.createChannels(gateway), gateway),
            () -> view,
            ClusterLoad::getDefaultInstance,
            new SimpleMeterRegistry(),
            gateway);
    private CompletableFuture<Boolean> encodingEnd = CompletableFuture.completedFuture(true);
    private int pageReadCount;

    @BeforeEach
    void startReplicas() {
        network.startServer(replica, List.of(this, new LivenessService()));
        network.startServer(new SimulatedProcess(simulation, 2), List.of(this, new LivenessService()));
        network.blockLink(2, 3);
    }

    @Test
    void leaderlessPartitionIsUnavailableAndDelaysNoOtherFeed() {
        List<CompletableFuture<ChangesResponse>> leaderless = startReads(LEADERLESS_PARTITION, LAST_SEQUENCE);
        simulation.runFor(Duration.ofSeconds(2));

        CompletableFuture<ChangesResponse> healthy = startRead(HEALTHY_PARTITION, 0);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(healthy).isCompletedWithValueMatching(page -> page.getThrough() == LAST_SEQUENCE);

        simulation.runFor(Duration.ofSeconds(4));
        assertThat(leaderless)
                .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageContaining("UNAVAILABLE"));
    }

    @Test
    void followerServesItsChangesWithoutASecondWaitForTheSilentLeader() {
        List<CompletableFuture<ChangesResponse>> reads = startReads(LEADERLESS_PARTITION, 0);
        simulation.runFor(Duration.ofMillis(2_500));

        assertAllReachLastSequence(reads);
    }

    @Test
    void emptyPagesWaitForTheirQuorumRoundsConcurrently() {
        List<CompletableFuture<ChangesResponse>> reads = startReads(HEALTHY_PARTITION, LAST_SEQUENCE);
        simulation.runFor(QUORUM_ROUND_TIME.multipliedBy(2));

        assertAllReachLastSequence(reads);
    }

    @Test
    void pagesWithChangesAreReadOnlyWhenTheQueueAdmitsThem() {
        encodingEnd = new CompletableFuture<>();
        var _ = startReads(HEALTHY_PARTITION, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(pageReadCount).isEqualTo(Math.max(1, gateway.getCoreCount() / 2));
    }

    @Override
    public void readFeed(FeedRequest request, StreamObserver<FeedPage> responses) {
        Runnable respond = () -> {
            responses.onNext(FeedPage.newBuilder().setThrough(LAST_SEQUENCE).build());
            responses.onCompleted();
        };
        if (request.getAfter() < LAST_SEQUENCE) {
            pageReadCount += request.getProbe() ? 0 : 1;
            respond.run();
        } else if (request.getPartition() == HEALTHY_PARTITION) {
            replica.schedule(QUORUM_ROUND_TIME.toNanos(), respond);
        } else {
            responses.onError(Status.FAILED_PRECONDITION.asRuntimeException());
        }
    }

    private static void assertAllReachLastSequence(List<CompletableFuture<ChangesResponse>> reads) {
        assertThat(reads)
                .allSatisfy(read ->
                        assertThat(read).isCompletedWithValueMatching(page -> page.getThrough() == LAST_SEQUENCE));
    }

    private List<CompletableFuture<ChangesResponse>> startReads(int partition, long after) {
        return Stream.generate(() -> startRead(partition, after))
                .limit(READ_COUNT)
                .toList();
    }

    private CompletableFuture<ChangesResponse> startRead(int partition, long after) {
        ChangesRequest request = ChangesRequest.newBuilder()
                .setPartition(partition)
                .setAfter(after)
                .build();
        return fleet.getChanges(request, (nodeId, read) -> queue.readPage("client", nodeId, read, encodingEnd));
    }
}
