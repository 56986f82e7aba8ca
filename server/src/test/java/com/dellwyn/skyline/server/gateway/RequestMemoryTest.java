package com.dellwyn.skyline.server.gateway;

import static com.dellwyn.skyline.server.gateway.GatewayFixture.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestMemoryTest {
    @AutoClose
    private final GatewayFixture fixture = new GatewayFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedRequestKeepsItsShareUntilItsWorkEnds(boolean usesGrpc) throws IOException {
        fixture.fleet.updateCompletion = new CompletableFuture<>();
        try (RawConnection connection =
                usesGrpc ? RawConnection.openHttp2(fixture, 1 << 20) : new RawConnection(fixture)) {
            if (usesGrpc) {
                connection.sendMessage(
                        connection.startCall(SkylineGrpc.getApplyUpdatesMethod()), createRequest(1, 1), true);
            } else {
                connection.sendText(
                        "POST /v1/updates HTTP/1.1\r\nHost: localhost\r\nContent-Length: 16\r\n\r\n{\"updates\":[{}]}");
            }
            waitUntilAsserted(() -> assertThat(fixture.fleet.appliedUpdates).hasSize(1));
        }
        waitUntilAsserted(() -> assertThat(fixture.readGauge("open.requests")).isZero());

        assertThat(fixture.readGauge("body.bytes")).isPositive();
        fixture.fleet.updateCompletion.complete(true);
        fixture.waitUntilBudgetsAreEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip"})
    void refusesAMessageThatWouldExpandBeforeItIsParsed(String compression) {
        var stub = fixture.createBlockingStub().withCompression(compression);
        UnknownFieldSet.Builder unknown = UnknownFieldSet.newBuilder();
        IntStream.range(2, 100_000).forEach(number -> unknown.mergeVarintField(number, 0));
        UnknownFieldSet group = UnknownFieldSet.newBuilder()
                .addField(
                        1,
                        UnknownFieldSet.Field.newBuilder()
                                .addGroup(unknown.build())
                                .build())
                .build();

        for (ThrowingCallable call : new ThrowingCallable[] {
            () -> stub.applyUpdates(createRequest(1_000_000, 0)),
            () -> stub.applyUpdates(createRequest(1, 1_000_000)),
            () -> stub.querySkyline(SkylineRequest.newBuilder()
                    .addAllMinCut(Collections.nCopies(3_000_000, 0L))
                    .build()),
            () -> stub.getTruck(GetTruckRequest.newBuilder()
                    .setUnknownFields(unknown.build())
                    .build()),
            () -> stub.getTruck(
                    GetTruckRequest.newBuilder().setUnknownFields(group).build())
        }) {
            assertThatThrownBy(call).hasMessageStartingWith("INVALID_ARGUMENT: the request has too many entries");
        }
        fixture.waitUntilBudgetsAreEmpty();
    }

    @Test
    void refusesJsonBeforeItsTreeIsComplete() throws Exception {
        String fields =
                IntStream.range(0, 60_000).mapToObj("\"%d\":0"::formatted).collect(Collectors.joining(",", "{", "}"));
        String fixes = "{\"updates\":[{\"fixes\":[" + "{},".repeat(60_000) + "{}]}]}";

        assertThat(fixture.sendRequest("/v1/skyline", fields).body()).contains("at most 100000 tokens");
        assertThat(fixture.sendRequest("/v1/updates", fixes).body()).contains("at most 100000 tokens");
        fixture.waitUntilBudgetsAreEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsTheLargestValidRequest(boolean usesGrpc) throws Exception {
        UpdateRequest request = createRequest(10_000, 32);

        if (usesGrpc) {
            assertThat(fixture.createBlockingStub().applyUpdates(request).getResultsCount())
                    .isEqualTo(10_000);
        } else {
            String json = JsonFormat.printer().omittingInsignificantWhitespace().print(request);
            assertThat(fixture.sendRequest("/v1/updates", json).statusCode()).isEqualTo(200);
        }

        assertThat(fixture.fleet.appliedUpdates).hasSize(10_000);
    }

    /** The budget admits at most 100 unanswered calls per core. */
    @Test
    void refusesExplanationsPastTheBudget() {
        CompletableFuture<Long> version = new CompletableFuture<>();
        fixture.fleet.truckVersions = version::join;
        var stub = SkylineGrpc.newFutureStub(fixture.createBlockingStub().getChannel());
        ExplainRequest request = ExplainRequest.newBuilder()
                .setTruckId("T")
                .setPickup(WatchClient.createPickup(45))
                .build();

        var calls = Stream.generate(() -> stub.explainTruck(request))
                .limit(100L * (2 + Runtime.getRuntime().availableProcessors()))
                .toList();

        waitUntilAsserted(() -> assertThat(calls).anyMatch(Future::isDone));
        assertThatThrownBy(Futures.inCompletionOrder(calls).getFirst()::get)
                .hasMessageContaining("RESOURCE_EXHAUSTED: the gateway's one-shot queries");
        version.complete(1L);
        fixture.waitUntilBudgetsAreEmpty();
    }

    private static UpdateRequest createRequest(int updateCount, int fixCount) {
        Update update = Update.newBuilder()
                .addAllFixes(Collections.nCopies(fixCount, Fix.getDefaultInstance()))
                .build();
        return UpdateRequest.newBuilder()
                .addAllUpdates(Collections.nCopies(updateCount, update))
                .build();
    }
}
