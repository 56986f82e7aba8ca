package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.util.SelfSignedCertificate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TrustedAuthorityTest {
    @Test
    @SuppressWarnings("deprecation") // Its replacement is in a module that gRPC does not shade.
    void clientTrustsAnAuthorityThatWasAppendedAfterItsStart(@TempDir Path directory) throws Exception {
        var oldAuthority = new SelfSignedCertificate("old");
        var newAuthority = new SelfSignedCertificate("localhost");
        Path file = Files.copy(oldAuthority.certificate().toPath(), directory.resolve("ca.pem"));
        SkylineResponse answer = SkylineResponse.newBuilder().addCut(1).build();
        try (var service = new FakeGateway()) {
            service.queryHandler = _ -> answer;
            Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .useTransportSecurity(newAuthority.certificate(), newAuthority.privateKey())
                    .addService(service)
                    .build()
                    .start();
            try (var client = new SkylineClient(new ClientOptions(List.of("https://localhost:" + server.getPort()))
                    .setCaCertificate(file)
                    .setTimeout(Duration.ofMinutes(1)))) {
                Files.write(file, Files.readAllBytes(newAuthority.certificate().toPath()), StandardOpenOption.APPEND);

                assertThat(client.querySkyline(SkylineRequest.getDefaultInstance()))
                        .isEqualTo(answer);
            } finally {
                server.shutdownNow();
            }
        }
    }
}
