package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The failures that the server's error handler and decorators answer in place of the gRPC service. */
final class GrpcErrorFormatTest {
    private static final UpdateRequest UPDATES = UpdateRequest.newBuilder()
            .addUpdates(Update.newBuilder().setTruckId("T").setRemove(true))
            .build();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void cancelledRequestGetsNoResponseAndKeepsItsConnection(boolean isGrpc, boolean isComplete) throws IOException {
        fixture.fleet.updateCompletion = new CompletableFuture<>();
        try (RawConnection connection = RawConnection.openHttp2(fixture, 1 << 20)) {
            connection.startCoalescing();
            for (int index = 0; index < 50; index++) {
                int streamId = isGrpc
                        ? connection.startCall(SkylineGrpc.getApplyUpdatesMethod())
                        : connection.startStream(
                                ":method POST :scheme http :authority localhost :path /v1/updates".split(" "));
                if (isComplete) {
                    connection.sendMessage(streamId, UPDATES, true);
                }
                if (index % 2 == 0) {
                    connection.exchangePing();
                }
                connection.cancelCall(streamId);
                connection.exchangePing();
            }
            connection.exchangePing();

            assertThat(connection.receivedTypes).doesNotContain(RawConnection.HEADERS, RawConnection.DATA);
        }
    }

    @Test
    void unknownMethodIsUnimplemented() {
        Status status = runFailingCall(
                SkylineGrpc.getGetStatusMethod().toBuilder()
                        .setFullMethodName("skyline.v1.Skyline/Absent")
                        .build(),
                CallOptions.DEFAULT);

        assertThat(status.getCode()).isEqualTo(Status.Code.UNIMPLEMENTED);
        assertThat(status.getDescription()).isEqualTo("POST /skyline.v1.Skyline/Absent matches no route");
    }

    @Test
    void refusedHostIsPermissionDenied() {
        Status status =
                runFailingCall(SkylineGrpc.getGetStatusMethod(), CallOptions.DEFAULT.withAuthority("other%41.example"));

        assertThat(status.getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(status.getDescription()).startsWith("Host is \"other%41.example\", but must be");
    }

    private Status runFailingCall(MethodDescriptor<StatusRequest, StatusResponse> method, CallOptions options) {
        return Status.fromThrowable(catchThrowable(() -> ClientCalls.blockingUnaryCall(
                fixture.openChannel(fixture.gateway.getPort()), method, options, StatusRequest.getDefaultInstance())));
    }
}
