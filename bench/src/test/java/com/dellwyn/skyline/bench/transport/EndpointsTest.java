package com.dellwyn.skyline.bench.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.security.Credentials;
import com.dellwyn.skyline.server.security.TlsFiles;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.server.Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EndpointsTest {
    @TempDir
    Path directory;

    @Test
    void trustsEveryCertificateOfTheCaFile() throws Exception {
        Credentials.create(directory.resolve("other"), List.of());
        Credentials.create(directory.resolve("own"), List.of());
        Path bundle = Files.writeString(
                directory.resolve("bundle.pem"),
                Files.readString(directory.resolve("other/ca.pem"))
                        + Files.readString(directory.resolve("own/ca.pem")));
        TlsFiles tls = Credentials.getGatewayTlsFiles(directory.resolve("own"));
        Server server = Server.builder()
                .https(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .tls(TlsKeyPair.of(tls.privateKey().toFile(), tls.certificate().toFile()))
                .service("/healthz", (_, _) -> HttpResponse.of(200))
                .build();
        server.start().join();
        String url = "https://127.0.0.1:" + server.activeLocalPort();

        try {
            assertThat(fetchStatusCode(url, bundle)).isEqualTo(200);
            assertThatThrownBy(() -> fetchStatusCode(url, directory.resolve("other/ca.pem")))
                    .isInstanceOf(SSLException.class);
        } finally {
            var _ = server.stop();
        }
    }

    @Test
    void refusesACaFileWithoutACertificate() throws IOException {
        Path file = Files.writeString(directory.resolve("empty.pem"), "");

        assertThatThrownBy(() -> new Endpoints(List.of(), file, null).createHttpClient())
                .hasMessageContaining("cannot read the certificate " + file);
    }

    private static int fetchStatusCode(String url, Path caCertificate) throws IOException, InterruptedException {
        var endpoints = new Endpoints(List.of(url), caCertificate, null);
        try (HttpClient client = endpoints.createHttpClient()) {
            return client.send(
                            endpoints
                                    .createHttpRequest(url, "/healthz", Duration.ofMinutes(1))
                                    .build(),
                            BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
