package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GatewayPoolTest {
    @Test
    void eachRotationUsesAllGatewaysAndStartsAtAnyOfThem() {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var third = new FakeGateway();
                var pool = createPool(first, second, third)) {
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

    @Test
    void requestsSkipAGatewayWithMorePendingRequestsAndRotateAmongTheOthers() {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var third = new FakeGateway();
                var pool = createPool(first, second, third)) {
            Gateway slow = pool.selectForRequest();

            List<Gateway> selected = pool.callGateway(
                    slow,
                    Long.MAX_VALUE,
                    _ -> Stream.generate(pool::selectForRequest).limit(6).toList());

            assertThat(selected).doesNotContain(slow);
            assertThat(Set.copyOf(selected)).hasSize(2);
            assertThat(Stream.generate(pool::selectForRequest).limit(3)).contains(slow);
        }
    }

    @Test
    void failedGatewayIsBypassedOnlyWhileAnotherHasNotFailed() {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var pool = createPool(first, second)) {
            Gateway failed = pool.selectForRequest();
            assertThat(pool.isBypassed(failed)).isFalse();

            pool.recordFailure(failed, Status.DEADLINE_EXCEEDED);
            assertThat(pool.isBypassed(failed)).isTrue();

            pool.recordFailure(pool.selectForRequest(), Status.DEADLINE_EXCEEDED);
            assertThat(pool.isBypassed(failed)).isFalse();
        }
    }

    @Test
    void requestsSkipARecoveringGatewayUnlessAllAreRecovering() {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var pool = createPool(first, second)) {
            first.healthHandler = () -> HealthCheck.NOT_SERVING;
            second.healthHandler = first.healthHandler;
            Gateway recovering = pool.selectForRequest();
            recovering.startRecovery();
            assertThat(Stream.generate(pool::selectForRequest).limit(4)).doesNotContain(recovering);

            pool.selectForRequest().startRecovery();

            assertThat(Stream.generate(pool::selectForRequest).limit(2)).contains(recovering);
        }
    }

    @Test
    void recoveryEndsOnlyAfterAnUnbrokenSeriesOfReadyProbes() {
        var gateway = new Gateway(URI.create("http://127.0.0.1:1"));
        gateway.startRecovery();
        gateway.recordReadiness(true, 0);
        gateway.recordReadiness(false, 1);
        gateway.recordReadiness(true, 2);
        gateway.recordReadiness(true, Gateway.MIN_READY_NANOS + 1);
        assertThat(gateway.isRecovering()).isTrue();

        gateway.recordReadiness(true, Gateway.MIN_READY_NANOS + 2);

        assertThat(gateway.isRecovering()).isFalse();
    }

    @Test
    @Timeout(120)
    void unavailableGatewayGetsRequestsAgainOnceItIsReady() throws InterruptedException {
        try (var first = new FakeGateway();
                var second = new FakeGateway();
                var pool = createPool(first, second)) {
            Gateway failed = pool.selectForRequest();
            pool.recordFailure(failed, Status.UNAVAILABLE);

            while (pool.selectForRequest() != failed) {
                Thread.sleep(SilenceDetector.TICK_MS);
            }

            assertThat(failed.isRecovering()).isFalse();
        }
    }

    private static GatewayPool createPool(FakeGateway... gateways) {
        return new GatewayPool(
                new ClientOptions(Stream.of(gateways).map(FakeGateway::getUrl).toList()));
    }
}
