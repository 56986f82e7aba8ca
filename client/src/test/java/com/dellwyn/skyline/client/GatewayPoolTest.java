package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayPoolTest {
    @Test
    void eachRotationUsesAllGatewaysAndStartsAtAnyOfThem() {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var third = new FakeGateway();
                var pool =
                        new GatewayPool(new ClientOptions(List.of(first.getUrl(), second.getUrl(), third.getUrl())))) {
            Set<Gateway> firstGateways = new HashSet<>();
            for (int rotationIndex = 0; rotationIndex < 100; rotationIndex++) {
                List<Gateway> rotation =
                        Stream.generate(pool::selectForStream).limit(3).toList();
                assertThat(rotation).doesNotHaveDuplicates();
                firstGateways.add(rotation.getFirst());
            }
            assertThat(firstGateways).hasSize(3);
        }
    }
}
