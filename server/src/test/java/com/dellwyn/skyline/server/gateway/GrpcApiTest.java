package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GrpcApiTest {
    private static final UnknownFieldSet UNKNOWN_FIELD = UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    /** About 330 KB, or 1 KB with gzip. */
    private static final UpdateRequest LARGE_REQUEST = UpdateRequest.newBuilder()
            .addAllUpdates(Collections.nCopies(
                    5_000,
                    Update.newBuilder()
                            .setTruckId("x".repeat(60))
                            .setRemove(true)
                            .build()))
            .build();

    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture(
            new GatewayOptions(GatewayFixture.HOST, 0, null, null, new GatewayOptions.Limits(1_000, 2, 100, 64 << 20)));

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

    @ParameterizedTest
    @EnumSource
    void limitsQueriesPerStreamButNotTheSumOfCommands(WatchClient.Transport transport) {
        WatchClient client = new WatchClient(fixture, transport);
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
    void refusesRequestsPastTheBudgetUntilEarlierOnesEnd() throws Exception {
        String json = "{\"pickup\": {\"lat\": 45, \"lon\": -96}, \"threshold\": 1}";
        SkylineRequest query = SkylineRequest.newBuilder()
                .setPickup(WatchClient.createPickup(45))
                .setThreshold(1)
                .build();
        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> true);
        List<Future<?>> waitingCalls = Stream.<Future<?>>generate(
                        () -> SkylineGrpc.newFutureStub(stub.getChannel()).querySkyline(query))
                .limit(4)
                .toList();
        waitUntilAsserted(() ->
                assertThat(fixture.coordinators.getFirst().getQueryCount()).isEqualTo(4));

        assertThatThrownBy(() -> stub.querySkyline(query)).hasMessageStartingWith("RESOURCE_EXHAUSTED: the gateway's");
        assertThat(fixture.sendRequest("/v1/skyline", json).statusCode()).isEqualTo(429);

        waitingCalls.forEach(call -> call.cancel(true));
        waitUntilAsserted(() ->
                assertThat(fixture.coordinators.getFirst().getQueryCount()).isZero());
        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> false);
        assertThat(fixture.sendRequest("/v1/skyline", json).statusCode()).isEqualTo(200);
    }

    @Test
    void refusesOnlyLargeRequestsUnreadDuringAnOverload() {
        try (GatewayFixture defaultLimits = new GatewayFixture()) {
            defaultLimits.fleet.isOverloaded = true;
            var client = defaultLimits.createBlockingStub();
            assertThatThrownBy(() -> client.applyUpdates(LARGE_REQUEST)).hasMessage("RESOURCE_EXHAUSTED: overloaded");
            assertThatThrownBy(() -> client.withCompression("gzip").applyUpdates(LARGE_REQUEST))
                    .hasMessage("RESOURCE_EXHAUSTED: overloaded");
            assertThat(client.applyUpdates(UpdateRequest.newBuilder()
                                    .addUpdates(LARGE_REQUEST.getUpdates(0))
                                    .build())
                            .getResultsCount())
                    .isOne();
        }
    }

    @Test
    void refusesALargeRequestBeforeItsBodyIsComplete() {
        try (GatewayFixture defaultLimits = new GatewayFixture()) {
            defaultLimits.fleet.isOverloaded = true;
            ResponseHeaders response = startStalledUpload(defaultLimits, SkylineGrpc.getApplyUpdatesMethod())
                    .join()
                    .headers();

            assertThat(response.getInt("grpc-status")).isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
        }
    }

    @Test
    void stalledUploadsYieldToALargeRequest() {
        try (GatewayFixture defaultLimits = new GatewayFixture()) {
            var uploads = Stream.generate(() -> startStalledUpload(defaultLimits, SkylineGrpc.getApplyUpdatesMethod()))
                    .limit(9)
                    .toList();
            // The refusal of one shows that the other eight hold every permit.
            CompletableFuture.anyOf(uploads.toArray(CompletableFuture<?>[]::new))
                    .join();

            var client = defaultLimits.createBlockingStub();
            await().ignoreExceptions()
                    .until(() -> client.applyUpdates(LARGE_REQUEST).getResultsCount() == 5_000);

            assertThat(uploads)
                    .map(upload -> upload.join().headers().getInt("grpc-status"))
                    .containsOnly(Status.Code.RESOURCE_EXHAUSTED.value());
        }
    }

    @Test
    void stalledHealthChecksTakeNoShareOfTheBudget() {
        try (GatewayFixture defaultLimits = new GatewayFixture()) {
            for (int index = 0; index < 20; index++) {
                var _ = startStalledUpload(defaultLimits, HealthGrpc.getCheckMethod());
            }
            for (int index = 0; index < 3; index++) {
                assertThat(defaultLimits
                                .createBlockingStub()
                                .withCompression("gzip")
                                .applyUpdates(LARGE_REQUEST)
                                .getResultsCount())
                        .isEqualTo(5_000);
            }
        }
    }

    @Test
    void limitsTheDecompressedSizeOfCallsOutsideTheBudget() throws Exception {
        String text = "x".repeat(GrpcRoutes.MAX_SMALL_MESSAGE_BYTES);
        try (GatewayFixture defaultLimits = new GatewayFixture()) {
            Channel channel = defaultLimits.createBlockingStub().getChannel();
            assertThatThrownBy(() -> HealthGrpc.newBlockingStub(channel)
                            .withCompression("gzip")
                            .check(HealthCheckRequest.newBuilder()
                                    .setService(text)
                                    .build()))
                    .hasMessageStartingWith("RESOURCE_EXHAUSTED");

            var watch = SkylineGrpc.newBlockingV2Stub(channel)
                    .withCompression("gzip")
                    .watch();
            watch.write(WatchCommand.newBuilder()
                    .setSubscribe(WatchClient.createSubscribe(text, 45))
                    .build());
            assertThatThrownBy(() -> {
                        while (watch.hasNext()) {
                            assertThat(watch.read().hasError()).isFalse();
                        }
                    })
                    .hasMessageStartingWith("RESOURCE_EXHAUSTED");
        }
    }

    @Test
    void keepsTheConnectionOfAClientThatCancelsManyCalls() {
        SkylineRequest query = SkylineRequest.newBuilder()
                .setPickup(WatchClient.createPickup(45))
                .setThreshold(1)
                .build();
        fixture.coordinators.forEach(coordinator -> coordinator.coldZones = _ -> true);
        var futureStub = SkylineGrpc.newFutureStub(stub.getChannel());
        for (int index = 0; index < 600; index++) {
            Future<?> call = futureStub.querySkyline(query);
            // The response to a later call proves that the call has reached the gateway.
            assertThat(stub.getStatus(StatusRequest.getDefaultInstance()).getNodesCount())
                    .isEqualTo(1);
            call.cancel(true);
        }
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

    /** Announces a message of 1 MiB, and sends none of it. */
    private static CompletableFuture<AggregatedHttpResponse> startStalledUpload(
            GatewayFixture gateway, MethodDescriptor<?, ?> method) {
        HttpRequestWriter request =
                HttpRequest.streaming(RequestHeaders.builder(HttpMethod.POST, "/" + method.getFullMethodName())
                        .contentType(MediaType.parse("application/grpc"))
                        .build());
        request.write(HttpData.wrap(ByteBuffer.allocate(5).putInt(1, 1 << 20).array()));
        return WebClient.of(gateway.createUri("h2c", "")).execute(request).aggregate();
    }
}
