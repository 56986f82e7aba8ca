package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.dellwyn.skyline.server.gateway.GatewayOptions.Limits;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConsoleRouteTest {
    private static final int CONSOLE_FILE_COUNT = 34;

    @Test
    void opensAFileOnlyOnce() {
        AtomicInteger lookupCount = new AtomicInteger();
        ServerBuilder builder =
                Server.builder().http(new InetSocketAddress(InetAddress.ofLiteral(GatewayFixture.HOST), 0));
        ConsoleRoute.addConsole(builder, new ClassLoader(ConsoleRoute.class.getClassLoader()) {
            @Override
            public URL getResource(String name) {
                lookupCount.incrementAndGet();
                return super.getResource(name);
            }
        });
        try (Server server = builder.build()) {
            server.start().join();
            BlockingWebClient client =
                    BlockingWebClient.of("http://" + GatewayFixture.HOST + ":" + server.activeLocalPort());
            for (int index = 0; index < 3; index++) {
                assertThat(client.get("/main.js").status()).isEqualTo(HttpStatus.OK);
            }
        }

        assertThat(lookupCount).hasValue(1);
    }

    @Test
    void twentySlowDownloadsAreNotReset() throws IOException {
        assertSlowDownloadsStayOpen(20);
    }

    @Test
    @ExpectedToFail(
            value = "downloads need no token, and past the memory limit of anonymous connections they are reset",
            withExceptions = AssertionError.class)
    void twoHundredSlowDownloadsAreNotReset() throws IOException {
        assertSlowDownloadsStayOpen(200);
    }

    /** Each browser requests as many files as the console has, and has not yet read any. */
    private static void assertSlowDownloadsStayOpen(int browserCount) throws IOException {
        String[] fields = ":method GET :scheme http :authority localhost :path /main.js".split(" ");
        GatewayOptions options = new GatewayOptions(
                GatewayFixture.HOST, 0, null, _ -> Optional.empty(), new Limits(32 << 20, 10, 1_000, 64 << 20));
        List<RawConnection> browsers = new ArrayList<>();
        try (GatewayFixture fixture = new GatewayFixture(options)) {
            assertThatCode(() -> {
                        while (browsers.size() < browserCount) {
                            browsers.add(RawConnection.openHttp2(fixture, 0));
                            for (int index = 0; index < CONSOLE_FILE_COUNT; index++) {
                                var _ = browsers.getLast().startStream(fields);
                            }
                            browsers.getLast().exchangePing();
                        }
                        for (RawConnection browser : browsers) {
                            browser.exchangePing();
                        }
                    })
                    .doesNotThrowAnyException();
        } finally {
            for (RawConnection browser : browsers) {
                browser.close();
            }
        }
    }
}
