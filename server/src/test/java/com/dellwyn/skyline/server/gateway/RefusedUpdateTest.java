package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.gateway.admission.RequestAdmission;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The results of updates for a partition that is overloaded, on virtual time. */
class RefusedUpdateTest {
    private static final Update VALID =
            Update.newBuilder().setTruckId("T").setRating(4).build();
    private static final Update HEALTHY = VALID.toBuilder().setTruckId("H").build();
    private static final Update INVALID = VALID.toBuilder().setRating(99).build();

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final ServiceRequestContext context = ServiceRequestContext.builder(
                    HttpRequest.of(HttpMethod.POST, "/v1/updates"))
            .serverConfigurator(server -> server.requestTimeoutMillis(0))
            .build();
    private final FakeFleet fleet = new FakeFleet() {
        @Override
        public int guessPartition(Update update) {
            return update.getTruckId().equals(HEALTHY.getTruckId()) ? 1 : 0;
        }

        @Override
        public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
            return super.applyUpdates(request).thenApply(response -> {
                UpdateResponse.Builder applied = response.toBuilder();
                applied.getResultsBuilderList().forEach(result -> result.setApplied(true));
                return applied.build();
            });
        }
    };
    private final RequestAdmission admission = new RequestAdmission(
            () -> Lag.LAG_NONE,
            () -> new ClusterBacklog(true, Map.of(0, Duration.ofSeconds(30).toNanos()), Set.of(0)),
            process.createUrgentScheduler("gateway"),
            process,
            registry);

    @BeforeEach
    void activateLimit() {
        var _ = sendUpdates(Collections.nCopies(100, VALID));
        simulation.runFor(Duration.ofMillis(100));
    }

    @Test
    void requestIsRefusedAsAWholeOnlyIfAllItsUpdatesAreValid() {
        Update undecodable = VALID.toBuilder()
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                99,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build())
                .build();
        CompletableFuture<UpdateResponse> valid = sendUpdates(List.of(VALID));
        CompletableFuture<UpdateResponse> withInvalid = sendUpdates(List.of(VALID, INVALID));
        CompletableFuture<UpdateResponse> withUndecodable = sendUpdates(List.of(undecodable, VALID));

        assertThat(readErrorCodes(withInvalid)).containsExactly("RESOURCE_EXHAUSTED", "INVALID_ARGUMENT");
        assertThat(readErrorCodes(withUndecodable)).containsExactly("INVALID_ARGUMENT", "RESOURCE_EXHAUSTED");
        assertThat(valid.exceptionNow()).hasMessageContaining("RESOURCE_EXHAUSTED");
    }

    @Test
    void invalidUpdateOfARefusedPartIsNotReportedAsRefused() {
        assertThat(readErrorCodes(sendUpdates(List.of(VALID, HEALTHY, INVALID))))
                .containsExactly("RESOURCE_EXHAUSTED", "", "INVALID_ARGUMENT");
    }

    private CompletableFuture<UpdateResponse> sendUpdates(List<Update> updates) {
        context.setAttr(AccessControl.CALLER, Caller.ANONYMOUS);
        return UpdateBatch.decodeProtobuf(
                        UpdateRequest.newBuilder().addAllUpdates(updates).build())
                .applyTo(
                        fleet,
                        new ApiMetrics(registry, new UpdateTimer(process, registry, _ -> {})),
                        admission,
                        context);
    }

    private List<String> readErrorCodes(CompletableFuture<UpdateResponse> response) {
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(response).isCompleted();
        return response.join().getResultsList().stream()
                .map(result -> result.getError().getCode())
                .toList();
    }
}
