package com.dellwyn.skyline.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HoldCommandTest {
    @Test
    void failedReleaseOfARefusedIdAdvisesANewId() throws IOException {
        // Its releaseHold is unimplemented, and so fails.
        var gateway = new SkylineGrpc.SkylineImplBase() {
            @Override
            public void holdTruck(HoldRequest request, StreamObserver<HoldResponse> observer) {
                observer.onError(Status.ALREADY_EXISTS.asRuntimeException());
            }
        };
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(gateway)
                .build()
                .start();
        var command = new HoldCommand();
        command.givenHoldId = "a";
        try (var client = new SkylineClient(new ClientOptions(List.of("http://127.0.0.1:" + server.getPort()))
                .setAttemptTimeout(Duration.ofMinutes(1)))) {
            assertThatThrownBy(() -> command.runWithClient(client, new PrintWriter(Writer.nullWriter())))
                    .hasMessageContainingAll("UNKNOWN", "draw a new one", "ALREADY_EXISTS");
        } finally {
            server.shutdownNow();
        }
    }
}
