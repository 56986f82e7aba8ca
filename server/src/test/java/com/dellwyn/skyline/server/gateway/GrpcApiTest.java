package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Context;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class GrpcApiTest {
    private static final UnknownFieldSet UNKNOWN_FIELD = UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            new GatewayOptions(GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1_000, 2, 100)));

    private final SkylineGrpc.SkylineBlockingStub stub = fixture.createBlockingStub();

    @Test
    void answersQueriesAndRefusesBadRequests() {
        SkylineRequest.Builder query = SkylineRequest.newBuilder()
                .setPickup(WatchClient.createPickup(45))
                .setThreshold(1);
        assertThat(stub.querySkyline(query.build()).getTrucks(0).getTruckId()).isEqualTo("lat:450000000");

        assertThatThrownBy(
                        () -> stub.querySkyline(query.setThreshold(Double.NaN).build()))
                .hasMessage("INVALID_ARGUMENT: threshold is NaN, but must be in [1E-6, 1]");
        assertThatThrownBy(() ->
                        stub.querySkyline(query.setUnknownFields(UNKNOWN_FIELD).build()))
                .hasMessage("INVALID_ARGUMENT: SkylineRequest has unknown fields with the numbers [99]");
        assertThatThrownBy(() -> stub.getTruck(GetTruckRequest.newBuilder()
                        .setTruckId("x".repeat(1_000))
                        .build()))
                .hasMessageStartingWith("RESOURCE_EXHAUSTED");
        assertThat(stub.applyUpdates(UpdateRequest.newBuilder()
                                .addUpdates(Update.newBuilder().setUnknownFields(UNKNOWN_FIELD))
                                .addUpdates(Update.newBuilder().setTruckId("b"))
                                .build())
                        .getResultsList())
                .extracting(result -> result.getError().getCode())
                .containsExactly("INVALID_ARGUMENT", "");
    }

    @Test
    void limitsQueriesPerStreamButNotTheSumOfCommands() {
        WatchClient client = new WatchClient(fixture, WatchClient.Transport.GRPC_PACKED);
        client.subscribe("a", 45);
        client.subscribe("b", 45);
        client.sendCommand(WatchCommand.newBuilder().setSubscribe(WatchClient.createSubscribe("c", 45)));
        for (int index = 0; index < 200; index++) {
            client.moveQuery("a", 40 + index % 5);
        }

        client.waitUntilCurrent();
        assertThat(client.errors)
                .singleElement()
                .matches(error -> error.getCode().equals("RESOURCE_EXHAUSTED"));
    }

    @Test
    void exportsPagesAndReleasesACancelledExport() {
        assertThat(stub.exportFleet(ExportRequest.getDefaultInstance()))
                .toIterable()
                .extracting(page -> page.getTrucks(0).getTruckId())
                .containsExactly("T0", "T1", "T2");

        fixture.fleet.exportPageCount = Integer.MAX_VALUE;
        try (Context.CancellableContext context = Context.current().withCancellation()) {
            context.run(
                    () -> stub.exportFleet(ExportRequest.getDefaultInstance()).next());
        }
        waitUntilAsserted(() -> assertThat(fixture.fleet.openExportCount).hasValue(0));
    }

    @Test
    void servesHealthAndReflection() throws Exception {
        waitUntilAsserted(() -> assertThat(HealthGrpc.newBlockingStub(stub.getChannel())
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(ServingStatus.SERVING));

        var reflection =
                ServerReflectionGrpc.newBlockingV2Stub(stub.getChannel()).serverReflectionInfo();
        reflection.write(
                ServerReflectionRequest.newBuilder().setListServices("").build());
        assertThat(reflection.read().getListServicesResponse().getServiceList())
                .extracting(ServiceResponse::getName)
                .contains(SkylineGrpc.SERVICE_NAME);
    }
}
