package com.dellwyn.skyline.cli.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A failure outside the cluster names its cause. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
final class FailureMessageIT {
    @Test
    void namesAProxyWithoutHttp2(Distribution distribution) throws IOException {
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> refuseRequests(server));
            String url = "http://127.0.0.1:" + server.getLocalPort();

            assertThat(distribution
                            .startSkyline("status", "--url", url, "--timeout", 120)
                            .awaitExit()
                            .stderr())
                    .contains(url + ": the server does not speak HTTP/2")
                    .doesNotContain("Hex dump");
        }
    }

    @Test
    void refusesAnArgumentThatWasNotDecoded(Distribution distribution) {
        String script = "LC_ALL=C.UTF-8 exec bin/skyline release $'cami\\xf3n' --hold-id h";
        Program.Result result = distribution.startProgram("bash", "-c", script).awaitExit();

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("is not valid UTF-8");
    }

    private static void refuseRequests(ServerSocket server) {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // The client has reset the connection, or the test has ended.
            }
        }
    }
}
