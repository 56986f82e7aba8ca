package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.WatchClient.Transport;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnreadStreamTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(new GatewayOptions(
            GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1 << 20, 100, 100, LIMIT_BYTES)));

    @ParameterizedTest
    @EnumSource
    void streamsThatDoNotReadLoseTheirShareAndAReaderKeepsItsAnswers(Transport transport) {
        List<WatchClient> idleClients = Stream.generate(() -> new WatchClient(fixture, transport))
                .limit(6)
                .toList();
        for (WatchClient client : idleClients) {
            client.subscribe("first", 45);
            client.waitUntilCurrent();
            client.setPaused(true);
        }
        waitUntilAsserted(() -> assertThat(idleClients).allMatch(client -> client.hasStoppedReading));
        fixture.fleet.commitChanges(
                IntStream.range(0, 20_000).boxed().collect(Collectors.toMap("%060d"::formatted, _ -> 1.0)));
        waitUntilAsserted(() -> assertThat(getUnsentByteCount()).isGreaterThan(LIMIT_BYTES));

        WatchClient reader = new WatchClient(fixture, transport);
        for (int index = 0; index < 3; index++) {
            reader.subscribe("q" + index, 45);
        }

        reader.waitUntilCurrent();
        waitUntilAsserted(() -> assertThat(getUnsentByteCount()).isLessThanOrEqualTo(LIMIT_BYTES));
        assertThat(fixture.registry
                        .get("skyline.gateway.stream.resets")
                        .counter()
                        .count())
                .isBetween(1.0, 6.0);
        assertThat(reader.errors).isEmpty();
    }

    private double getUnsentByteCount() {
        return fixture.registry.get("skyline.gateway.unsent.bytes").gauge().value();
    }
}
