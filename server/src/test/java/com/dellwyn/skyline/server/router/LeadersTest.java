package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.TestUpdates;
import com.dellwyn.skyline.server.proto.partition.Leaderships;
import com.dellwyn.skyline.server.proto.partition.LeadershipsRequest;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.proto.partition.StepResponse;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader answers polls after one round trip, and steps, which it replicates, after two. */
final class LeadersTest extends PartitionsGrpc.PartitionsImplBase {
    private static final int LEADER_ID = 1;
    private static final int CALLER_ID = 2;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final SimulatedProcess caller = new SimulatedProcess(simulation, CALLER_ID);
    private final ClusterView view = TestUpdates.createView(List.of(List.of(LEADER_ID)), 0);
    private final Leaders leaders = new Leaders(new Peers(network.createChannels(caller), caller), () -> view);

    @ParameterizedTest
    @ValueSource(ints = {600, 900, 1_200})
    void callOnASlowLinkSucceedsUntilTheLinkIsCut(int roundTripMs) {
        network.startServer(new SimulatedProcess(simulation, LEADER_ID), List.of(this));
        network.setResponseDelay(
                response -> Duration.ofMillis(roundTripMs).multipliedBy(response instanceof StepResponse ? 2 : 1));

        for (int callIndex = 0; callIndex < 5; callIndex++) {
            assertThat(runStep()).isCompleted();
        }
        network.blockLink(LEADER_ID, CALLER_ID);
        assertThat(runStep()).isCompletedExceptionally();
    }

    @Override
    public void getLeaderships(LeadershipsRequest request, StreamObserver<Leaderships> responses) {
        responses.onNext(Leaderships.newBuilder().putTerms(0, 1).build());
        responses.onCompleted();
    }

    @Override
    public void commitStep(StepRequest request, StreamObserver<StepResponse> responses) {
        responses.onNext(StepResponse.getDefaultInstance());
        responses.onCompleted();
    }

    private CompletableFuture<Leaders.Answer<StepResponse>> runStep() {
        CompletableFuture<Leaders.Answer<StepResponse>> answer = CompletableFuture.supplyAsync(
                () -> leaders.callLeader(0, stub -> stub.commitStep(StepRequest.getDefaultInstance())),
                caller::startVirtualThread);
        simulation.runFor(Duration.ofSeconds(5));
        return answer;
    }
}
