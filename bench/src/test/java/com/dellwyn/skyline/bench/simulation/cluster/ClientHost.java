package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.FormatMethod;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The process of all clients, and what they record. Neither it nor its links to the gateways get faults. */
final class ClientHost {
    static final int NODE_ID = 0;

    final Simulation simulation;
    final SimulatedCluster cluster;
    final FleetGenerator generator;
    final History history;
    final Violations violations;

    /** On fast links, a gateway fails a request after 5 s. */
    Duration requestTimeout = Duration.ofSeconds(6);

    /** Whether the feed may refuse the cursors from before a recovery. */
    boolean expectsRecovery;

    private final SimulatedProcess process;
    private final PeerChannels channels;
    private int pendingRequestCount;

    ClientHost(Simulation simulation, SimulatedCluster cluster, int truckCount, Violations violations) {
        this(simulation, cluster, truckCount, violations, cluster.settings.partitionCount());
    }

    /** The history has cuts of {@code finalPartitionCount} entries, to which the scenario may grow the cluster. */
    ClientHost(
            Simulation simulation,
            SimulatedCluster cluster,
            int truckCount,
            Violations violations,
            int finalPartitionCount) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.violations = violations;
        process = new SimulatedProcess(simulation, NODE_ID);
        channels = cluster.network.createChannels(process);
        generator = new FleetGenerator(process, truckCount);
        history = new History(finalPartitionCount);
    }

    /** Returns a cut of the server in the length of the history. */
    long[] parseCut(List<Long> cut) {
        return Arrays.copyOf(Cuts.toArray(cut), history.getPartitionCount());
    }

    /** Returns a cut of the history as a client has it: without the added partitions, until one has a sequence. */
    List<Long> formatCut(long[] cut) {
        int firstCount = cluster.settings.partitionCount();
        boolean hasGrown = Arrays.stream(cut).skip(firstCount).anyMatch(sequence -> sequence > 0);
        return Longs.asList(hasGrown ? cut : Arrays.copyOf(cut, firstCount));
    }

    int drawGatewayId() {
        return simulation.drawElement(cluster.machines).getNodeId();
    }

    Channel getChannel(int gatewayId) {
        return channels.getChannel(gatewayId, PeerChannels.Lane.REQUESTS);
    }

    boolean hasPendingRequests() {
        return pendingRequestCount > 0;
    }

    /** The result fails with the call's status. A fault may make a request unavailable or slow, and nothing else. */
    private <Q, R> CompletableFuture<R> startCall(int gatewayId, MethodDescriptor<Q, R> method, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        pendingRequestCount++;
        ClientCalls.asyncUnaryCall(
                getChannel(gatewayId)
                        .newCall(method, CallOptions.DEFAULT.withDeadline(process.createDeadline(requestTimeout))),
                request,
                new StreamObserver<>() {
                    @Override
                    public void onNext(R response) {
                        result.complete(response);
                    }

                    @Override
                    public void onError(Throwable failure) {
                        pendingRequestCount--;
                        Status status = Status.fromThrowable(failure);
                        boolean isExpected = switch (status.getCode()) {
                            case UNAVAILABLE, RESOURCE_EXHAUSTED -> true;
                            // Only the client's own timeout has no description.
                            case DEADLINE_EXCEEDED -> status.getDescription() == null;
                            case NOT_FOUND -> request instanceof GetTruckRequest || request instanceof DrainNodeRequest;
                            case FAILED_PRECONDITION ->
                                request instanceof DrainNodeRequest
                                        || request instanceof AddPartitionsRequest
                                        || request instanceof HoldRequest;
                            case ALREADY_EXISTS -> request instanceof HoldRequest;
                            case OUT_OF_RANGE ->
                                expectsRecovery
                                        && String.valueOf(status.getDescription())
                                                .contains("recovery at sequence");
                            default -> false;
                        };
                        checkPromise(
                                Promise.API_RULES, isExpected, "%s failed with %s", method.getBareMethodName(), status);
                        result.completeExceptionally(failure);
                    }

                    @Override
                    public void onCompleted() {
                        pendingRequestCount--;
                    }
                });
        return result;
    }

    /** Passes the response or the failure to {@code handler}. An exception of the handler fails the run. */
    <Q, R> void sendRequest(
            int gatewayId, MethodDescriptor<Q, R> method, Q request, BiConsumer<Optional<R>, Status> handler) {
        var _ = startCall(gatewayId, method, request)
                .whenComplete((response, failure) -> simulation.schedule(
                        0,
                        () -> handler.accept(
                                Optional.ofNullable(response),
                                failure == null ? Status.OK : Status.fromThrowable(failure))));
    }

    @FormatMethod
    void checkPromise(Promise promise, boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            violations.addViolation(promise, simulation.getTimeNs(), format.formatted(arguments));
        }
    }
}
