package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConsoleRouteTest {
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
}
