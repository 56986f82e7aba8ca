package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.security.Credentials;
import com.dellwyn.skyline.server.security.TlsFiles;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewaysTest {
    private static final StatusResponse STATUS =
            StatusResponse.newBuilder().addProblems("test").build();

    private static final class StatusService extends SkylineGrpc.SkylineImplBase {
        @Override
        public void getStatus(StatusRequest request, StreamObserver<StatusResponse> observer) {
            observer.onNext(STATUS);
            observer.onCompleted();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "new"})
    void grpcClientsTrustEveryAuthorityOfABundle(String issuerName, @TempDir Path directory) throws IOException {
        Credentials.create(directory.resolve("old"), List.of());
        Credentials.create(directory.resolve("new"), List.of());
        Path bundle = Files.writeString(
                directory.resolve("bundle.pem"),
                Files.readString(directory.resolve("old/ca.pem")) + Files.readString(directory.resolve("new/ca.pem")));
        TlsFiles tls = Credentials.getGatewayTlsFiles(directory.resolve(issuerName));
        Server server = Server.builder()
                .https(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .tls(TlsKeyPair.of(tls.privateKey().toFile(), tls.certificate().toFile()))
                .service(GrpcService.builder().addService(new StatusService()).build())
                .build();
        server.start().join();
        var endpoints = new Endpoints(List.of("https://127.0.0.1:" + server.activeLocalPort()), bundle, null);

        try (var client = new SkylineClient(endpoints.createClientOptions());
                var gateways = new Gateways(endpoints)) {
            assertThat(client.getStatus()).isEqualTo(STATUS);
            assertThat(gateways.createStub(0).getStatus(StatusRequest.getDefaultInstance()))
                    .isEqualTo(STATUS);
        } finally {
            var _ = server.stop();
        }
    }
}
