package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.dellwyn.skyline.server.gateway.GatewayOptions.Limits;
import com.dellwyn.skyline.server.gateway.connection.DownloadQueue;
import com.google.common.io.Resources;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class ConsoleRouteTest {
    private static final int CONSOLE_FILE_COUNT = 34;
    private static final GatewayOptions OPTIONS_WITH_TOKENS = new GatewayOptions(
            GatewayFixture.HOST, 0, null, new FakeTokens(), new Limits(32 << 20, 10, 1_000, 64 << 20));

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
    void compressesAFileOnlyForAClientThatAcceptsIt() throws IOException {
        try (GatewayFixture fixture = new GatewayFixture()) {
            BlockingWebClient client = BlockingWebClient.of(fixture.createUri("http", ""));
            AggregatedHttpResponse plain = client.prepare()
                    .get("/main.js")
                    .header("accept-encoding", "br, gzip;q=0")
                    .execute();
            AggregatedHttpResponse compressed = client.prepare()
                    .get("/main.js")
                    .header("accept-encoding", "br, gzip")
                    .execute();

            assertThat(plain.headers().get("content-encoding")).isNull();
            assertThat(compressed.headers().get("content-encoding")).isEqualTo("gzip");
            assertThat(compressed.headers().get("etag"))
                    .isNotEqualTo(plain.headers().get("etag"));
            assertThat(new GZIPInputStream(compressed.content().toInputStream()))
                    .hasBinaryContent(plain.content().array());
        }
    }

    @Test
    void twentySlowDownloadsWithOpenRequestsAreNotReset() throws IOException {
        assertSlowDownloadsStayOpen(20, false);
    }

    @Test
    void twoHundredSlowDownloadsAreNotReset() throws IOException {
        assertSlowDownloadsStayOpen(200, true);
    }

    @Test
    void queuedDownloadsAreServedUnlessCancelled() throws IOException {
        try (GatewayFixture fixture = new GatewayFixture(OPTIONS_WITH_TOKENS)) {
            try (RawConnection browser = RawConnection.openHttp2(fixture, 0)) {
                List<Integer> streamIds = startDownloads(browser, CONSOLE_FILE_COUNT, true);
                assertThat(fixture.readGauge("open.requests")).isEqualTo(DownloadQueue.MAX_STARTED_COUNT);

                browser.cancelCall(streamIds.removeLast());
                browser.extendWindow(0, 1 << 20);
                for (int streamId : streamIds) {
                    browser.extendWindow(streamId, 1 << 16);
                }

                int fileByteCount = Resources.toByteArray(Resources.getResource("console/main.js")).length;
                int unreadByteCount = streamIds.size() * fileByteCount;
                while (unreadByteCount > 0) {
                    unreadByteCount -=
                            browser.readUntilFrame(RawConnection.DATA).payload().remaining();
                }
                waitUntilAsserted(
                        () -> assertThat(fixture.readGauge("anonymous.bytes")).isZero());
                browser.exchangePing();
            }
            fixture.waitUntilBudgetsAreEmpty();
        }
    }

    @Test
    void queuedDownloadsAreCharged() throws IOException {
        try (GatewayFixture fixture = new GatewayFixture(OPTIONS_WITH_TOKENS);
                RawConnection browser = RawConnection.openHttp2(fixture, 0)) {
            startDownloads(browser, 1_000, true);

            waitUntilAsserted(
                    () -> assertThat(fixture.readGauge("anonymous.bytes")).isGreaterThan(1 << 20));
        }
    }

    /** Each browser requests as many files as the console has, and has not yet read any. */
    private static void assertSlowDownloadsStayOpen(int browserCount, boolean endsRequests) throws IOException {
        List<RawConnection> browsers = new ArrayList<>();
        try (GatewayFixture fixture = new GatewayFixture(OPTIONS_WITH_TOKENS)) {
            assertThatCode(() -> {
                        while (browsers.size() < browserCount) {
                            browsers.add(RawConnection.openHttp2(fixture, 0));
                            startDownloads(browsers.getLast(), CONSOLE_FILE_COUNT, endsRequests);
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

    /** Returns the stream ids. */
    private static List<Integer> startDownloads(RawConnection browser, int fileCount, boolean endsRequests)
            throws IOException {
        String[] fields = ":method GET :scheme http :authority localhost :path /main.js".split(" ");
        List<Integer> streamIds = new ArrayList<>();
        while (streamIds.size() < fileCount) {
            streamIds.add(endsRequests ? browser.sendRequestWithoutBody(fields) : browser.startStream(fields));
        }
        browser.exchangePing();
        return streamIds;
    }
}
