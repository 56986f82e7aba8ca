package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Calls that never complete, and have a {@code grpc-timeout} header but no timer in the client. */
class GrpcTimeoutTest {
    private static final List<String> TIMEOUTS = List.of("1n", "1m", "100m");

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    private final ManagedChannel channel = fixture.openChannel(fixture.gateway.getPort());

    @Test
    void unaryCallEndsWithDeadlineExceeded() {
        fixture.fleet.updateCompletion = new CompletableFuture<>();
        fixture.fleet.feedReadCompletion = new CompletableFuture<>();
        UpdateRequest updates = UpdateRequest.newBuilder()
                .addUpdates(Update.newBuilder().setTruckId("T").setRemove(true))
                .build();

        assertDeadlineExceeded(SkylineGrpc.getApplyUpdatesMethod(), List.of(updates));
        assertDeadlineExceeded(SkylineGrpc.getGetChangesMethod(), List.of(ChangesRequest.getDefaultInstance()));
    }

    @Test
    void callWithoutItsRequestEndsWithDeadlineExceeded() {
        assertDeadlineExceeded(SkylineGrpc.getApplyUpdatesMethod(), List.of());
        assertDeadlineExceeded(SkylineGrpc.getExportFleetMethod(), List.of());
        assertDeadlineExceeded(HealthGrpc.getCheckMethod(), List.of());
    }

    @Test
    void exportEndsWithDeadlineExceeded() {
        fixture.fleet.exportPageCount = Integer.MAX_VALUE;

        assertDeadlineExceeded(SkylineGrpc.getExportFleetMethod(), List.of(ExportRequest.getDefaultInstance()));
        GatewayFixture.waitUntilAsserted(
                () -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }

    @Test
    void healthWatchEndsWithDeadlineExceeded() {
        assertDeadlineExceeded(HealthGrpc.getWatchMethod(), List.of(HealthCheckRequest.getDefaultInstance()));
    }

    @Test
    void watchEndsWithDeadlineExceeded() {
        List<WatchCommand> commands = List.of(WatchCommand.newBuilder()
                .setSubscribe(WatchClient.createSubscribe("q", 45))
                .build());

        assertDeadlineExceeded(SkylineGrpc.getWatchMethod(), commands);
        assertDeadlineExceeded(SkylineGrpc.getWatchPackedMethod(), commands);
        fixture.waitUntilBudgetsAreEmpty();
    }

    private <Q, R> void assertDeadlineExceeded(MethodDescriptor<Q, R> method, List<Q> requests) {
        assertThat(TIMEOUTS).allSatisfy(timeout -> {
            Status status = runCall(method, requests, timeout);
            assertThat(status.getCode())
                    .as("%s: %s", method.getBareMethodName(), status)
                    .isEqualTo(Status.Code.DEADLINE_EXCEEDED);
        });
    }

    /** The call stays open for requests if {@code requests} is empty. */
    private <Q, R> Status runCall(MethodDescriptor<Q, R> method, List<Q> requests, String timeout) throws Exception {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), timeout);
        CompletableFuture<Status> result = new CompletableFuture<>();
        // gRPC delays the headers of a unary call until its request.
        ClientCall<Q, R> call = channel.newCall(
                method.toBuilder()
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .build(),
                CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        result.complete(status);
                    }
                },
                headers);
        call.request(Integer.MAX_VALUE);
        requests.forEach(call::sendMessage);
        if (!requests.isEmpty()) {
            call.halfClose();
        }
        return result.get(90, TimeUnit.SECONDS);
    }
}
