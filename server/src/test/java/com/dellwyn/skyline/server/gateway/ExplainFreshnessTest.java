package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.Pickup;
import org.junit.jupiter.api.Test;

final class ExplainFreshnessTest {
    @Test
    void explanationIsStaleIfAPartitionConfirmsNoSequenceDuringTheCall() {
        ExplainRequest request = ExplainRequest.newBuilder()
                .setTruckId("T")
                .setPickup(Pickup.newBuilder().setLat(45).setLon(-96))
                .addMinCut(0)
                .addMinCut(FakeFleet.IDLE_SEQUENCE)
                .build();
        try (GatewayFixture fixture = new GatewayFixture()) {
            var stub = fixture.createBlockingStub();
            waitUntilAsserted(
                    () -> assertThat(stub.explainTruck(request).getStale()).isFalse());

            fixture.fleet.isPartitionOneReachable = false;

            assertThat(stub.explainTruck(request).getStale()).isTrue();
        }
    }
}
