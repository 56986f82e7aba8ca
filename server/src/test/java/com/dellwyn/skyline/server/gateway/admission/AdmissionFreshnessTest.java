package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.backlog.OverloadDetector;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import com.dellwyn.skyline.server.proto.CpuState;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A gateway's {@link RequestAdmission} in virtual time, between an open-loop writer and a queue that stands for the slowest
 * zones. Rates are in requests per second.
 */
final class AdmissionFreshnessTest {
    private static final Duration PROMISED_LAG = Duration.ofSeconds(2);
    private static final Duration STEP = Duration.ofMillis(50);
    private static final int STEPS_PER_SECOND = 20;
    private static final long PIPELINE_DELAY_NS = Duration.ofMillis(150).toNanos();
    private static final int STEADY_RATE = 400;

    private static final int UPDATES_PER_REQUEST = 10;
    private static final Duration REPORT_DELAY = Duration.ofMillis(100);
    private static final int SLOW_PARTITION = 0;
    private static final int OTHER_PARTITION = 1;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final ServiceRequestContext context = ServiceRequestContext.builder(
                    HttpRequest.of(HttpMethod.POST, "/v1/updates"))
            .serverConfigurator(server -> server.requestTimeoutMillis(0))
            .build();
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final Queue<Long> unappliedAckTimesNs = new ArrayDeque<>();
    private final OverloadDetector detector = new OverloadDetector();
    private CpuState cpuState = CpuState.CPU_BUSY;
    private int reportedBacklogMs;
    private int otherUpdatesPerRequest;
    private long acknowledgedCount;
    private long otherAcknowledgedCount;
    private final RequestAdmission admission = new RequestAdmission(
            () -> Lag.LAG_NONE, this::createBacklog, process.createUrgentScheduler("gateway"), process, registry);

    @BeforeEach
    void establishBaseline() {
        var _ = measureMaxLag(20, STEADY_RATE, 2 * STEADY_RATE);
    }

    @Test
    void burstOfThreeTimesTheCapacityStaysFresh() {
        assertThat(measureMaxLag(20, 6 * STEADY_RATE, 2 * STEADY_RATE)).isLessThan(PROMISED_LAG);
    }

    @Test
    void burstOfFiveTimesTheCapacityStaysFresh() {
        assertThat(measureMaxLag(20, 10 * STEADY_RATE, 2 * STEADY_RATE)).isLessThan(PROMISED_LAG);
    }

    @Test
    @ExpectedToFail(
            value = "the updates of the first half second are acknowledged before any backlog is reported",
            withExceptions = AssertionError.class)
    void costlyBurstOnAnIdleClusterStaysFresh() {
        var _ = measureMaxLag(5, 0, STEADY_RATE);

        assertThat(measureMaxLag(10, STEADY_RATE, STEADY_RATE / 10)).isLessThan(PROMISED_LAG);
    }

    /** As in the demo on 2 vCPUs: a light load, of which uncompiled engines apply a fifth in their first seconds. */
    @Test
    @ExpectedToFail(
            value = "the first updates are acknowledged before any backlog shows that the engines are not yet compiled",
            withExceptions = AssertionError.class)
    void lightLoadOnUncompiledEnginesStaysFresh() {
        assertThat(measureColdStartLag()).isLessThan(PROMISED_LAG);
    }

    @Test
    void lightLoadIsFreshOnceTheEnginesAreCompiled() {
        var _ = measureColdStartLag();
        var _ = measureMaxLag(1, STEADY_RATE / 4, STEADY_RATE);

        assertThat(measureMaxLag(10, STEADY_RATE / 4, STEADY_RATE)).isLessThan(PROMISED_LAG);
    }

    @Test
    void smallLossOfCapacityStaysFresh() {
        assertThat(measureMaxLag(30, STEADY_RATE, STEADY_RATE * 85 / 100)).isLessThan(PROMISED_LAG);
    }

    @Test
    void smallLossOfCapacityAtTheStartOfALoadStaysFresh() {
        var _ = measureMaxLag(5, 0, STEADY_RATE);
        smallLossOfCapacityStaysFresh();
    }

    @Test
    void smallLossOfCapacityBesideIdleCpusStaysFresh() {
        cpuState = CpuState.CPU_FREE;
        smallLossOfCapacityStaysFresh();
    }

    @Test
    void fivefoldCostPerUpdateStaysFresh() {
        assertThat(measureMaxLag(30, STEADY_RATE, 2 * STEADY_RATE / 5)).isLessThan(PROMISED_LAG);
    }

    @Test
    @ExpectedToFail(
            value = "the updates of the first half second are acknowledged before any backlog shows their cost",
            withExceptions = AssertionError.class)
    void tenfoldCostPerUpdateStaysFresh() {
        assertThat(measureMaxLag(10, STEADY_RATE, 2 * STEADY_RATE / 10)).isLessThan(PROMISED_LAG);
    }

    @Test
    void tenfoldCostPerUpdateIsFreshAfterItsFirstBacklog() {
        var _ = measureMaxLag(6, STEADY_RATE, 2 * STEADY_RATE / 10);

        assertThat(measureMaxLag(20, STEADY_RATE, 2 * STEADY_RATE / 10)).isLessThan(PROMISED_LAG);
    }

    @ParameterizedTest
    @EnumSource(names = {"CPU_FREE", "CPU_BUSY"})
    void overloadedZoneGetsMostOfItsCapacityAndLimitsNoOtherPartition(CpuState state) {
        cpuState = state;
        otherUpdatesPerRequest = UPDATES_PER_REQUEST;
        var _ = measureMaxLag(20, STEADY_RATE, 2 * STEADY_RATE);
        acknowledgedCount = 0;
        otherAcknowledgedCount = 0;

        assertThat(measureMaxLag(60, STEADY_RATE, STEADY_RATE / 2)).isLessThan(PROMISED_LAG);

        long offeredCount = 60L * STEADY_RATE * UPDATES_PER_REQUEST;
        assertThat(acknowledgedCount).isGreaterThan(offeredCount / 2 * 90 / 100);
        assertThat(otherAcknowledgedCount).isGreaterThan(offeredCount * 98 / 100);
    }

    @ParameterizedTest
    @EnumSource(names = {"CPU_FREE", "CPU_BUSY"})
    void endOfALongTickAdmitsNoSecondBacklog(CpuState state) {
        cpuState = state;
        var _ = measureMaxLag(8, STEADY_RATE, 0);
        int appliedRate = unappliedAckTimesNs.size() / UPDATES_PER_REQUEST / 8;
        unappliedAckTimesNs.clear();

        assertThat(measureMaxLag(10, STEADY_RATE, appliedRate)).isLessThan(PROMISED_LAG);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void periodicBatchesAreNotRefusedForShortBacklogs(boolean hasBacklogAfterEachBatch) {
        var _ = measureMaxLag(60, 0, STEADY_RATE);
        UpdateRequest batch = UpdateRequest.newBuilder()
                .addAllUpdates(Collections.nCopies(500, createUpdate(SLOW_PARTITION)))
                .build();
        acknowledgedCount = 0;

        for (int index = 0; index < 10; index++) {
            var _ = sendRequest(batch);
            simulation.runFor(Duration.ofMillis(1_100));
            unappliedAckTimesNs.clear();
            reportedBacklogMs = index == 0 || hasBacklogAfterEachBatch ? 500 : 0;
            simulation.runFor(Duration.ofMillis(200));
            reportedBacklogMs = 0;
            simulation.runFor(Duration.ofMillis(1_200));
        }

        assertThat(acknowledgedCount).isEqualTo(10L * batch.getUpdatesCount());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(registry.get("skyline.gateway.limited.partitions").gauge().value())
                .isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"CPU_FREE", "CPU_BUSY"})
    void fullRateReturnsAfterAZoneHasStalled(CpuState state) {
        cpuState = state;
        var _ = measureMaxLag(3, STEADY_RATE, 0);
        var _ = measureMaxLag(6, STEADY_RATE, 3 * STEADY_RATE);
        acknowledgedCount = 0;

        var _ = measureMaxLag(5, STEADY_RATE, 3 * STEADY_RATE);

        assertThat(acknowledgedCount).isGreaterThanOrEqualTo(5L * STEADY_RATE * UPDATES_PER_REQUEST);
    }

    @Test
    void refusedUpdatesKeepTheirIndicesAndDoNotDelayTheOthers() {
        cpuState = CpuState.CPU_FREE;
        var _ = measureMaxLag(3, STEADY_RATE, 0);
        var _ = measureMaxLag(2, 0, 0);
        acknowledgedCount = 0;
        int pairCount = 100;
        UpdateRequest.Builder request = UpdateRequest.newBuilder();
        for (int count = 0; count < pairCount; count++) {
            request.addUpdates(createUpdate(SLOW_PARTITION)).addUpdates(createUpdate(OTHER_PARTITION));
        }

        CompletableFuture<UpdateResponse> response = sendRequest(request.build());
        assertThat(otherAcknowledgedCount).isEqualTo(pairCount);
        simulation.runFor(Duration.ofMillis(150));

        assertThat(acknowledgedCount).isZero();
        List<UpdateResult> results =
                response.getNow(UpdateResponse.getDefaultInstance()).getResultsList();
        assertThat(results).hasSize(2 * pairCount);
        for (int index = 0; index < results.size(); index++) {
            assertThat(results.get(index).getTruckId())
                    .isEqualTo(request.getUpdates(index).getTruckId());
            assertThat(results.get(index).getError().getCode()).isEqualTo(index % 2 == 0 ? "RESOURCE_EXHAUSTED" : "");
        }
    }

    private Duration measureColdStartLag() {
        var _ = measureMaxLag(5, 0, STEADY_RATE);
        return measureMaxLag(4, STEADY_RATE / 4, STEADY_RATE / 20);
    }

    private Duration measureMaxLag(int seconds, int offeredRate, int appliedRate) {
        UpdateRequest request = UpdateRequest.newBuilder()
                .addAllUpdates(Collections.nCopies(UPDATES_PER_REQUEST, createUpdate(SLOW_PARTITION)))
                .addAllUpdates(Collections.nCopies(otherUpdatesPerRequest, createUpdate(OTHER_PARTITION)))
                .build();
        int appliedCount = appliedRate / STEPS_PER_SECOND * UPDATES_PER_REQUEST;
        long maxLagNs = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            for (int count = 0; count < offeredRate / STEPS_PER_SECOND; count++) {
                var _ = sendRequest(request);
            }
            simulation.runFor(STEP);
            maxLagNs = Math.max(maxLagNs, getLagNs());
            for (int count = 0; count < appliedCount && getLagNs() >= PIPELINE_DELAY_NS; count++) {
                unappliedAckTimesNs.remove();
            }
            int backlogMs =
                    (int) Duration.ofNanos(getLagNs() - PIPELINE_DELAY_NS).toMillis();
            simulation.schedule(REPORT_DELAY, () -> reportedBacklogMs = backlogMs);
        }
        return Duration.ofNanos(maxLagNs);
    }

    /** The id of a truck is its partition. */
    private static Update createUpdate(int partition) {
        return Update.newBuilder().setTruckId(Integer.toString(partition)).build();
    }

    private static int getPartition(Update update) {
        return Integer.parseInt(update.getTruckId());
    }

    private CompletableFuture<UpdateResponse> sendRequest(UpdateRequest request) {
        return admission.runUpdates(context, request, AdmissionFreshnessTest::getPartition, this::acknowledgeRequest);
    }

    private CompletableFuture<UpdateResponse> acknowledgeRequest(UpdateRequest request) {
        UpdateResponse.Builder response = UpdateResponse.newBuilder();
        for (Update update : request.getUpdatesList()) {
            if (getPartition(update) == SLOW_PARTITION) {
                unappliedAckTimesNs.add(simulation.getTimeNs());
                acknowledgedCount++;
            } else {
                otherAcknowledgedCount++;
            }
            response.addResults(UpdateResult.newBuilder()
                    .setTruckId(update.getTruckId())
                    .setApplied(true)
                    .setPartition(getPartition(update)));
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private ClusterBacklog createBacklog() {
        return detector.mergeReports(
                List.of(BacklogReport.newBuilder()
                        .setCpuState(cpuState)
                        .addZoneBacklogs(Backlog.newBuilder()
                                .setAgeMs(reportedBacklogMs < BacklogMeter.MIN_AGE_MS ? 0 : reportedBacklogMs)
                                .addPartitions(SLOW_PARTITION))
                        .build()),
                process.getMonotonicNs());
    }

    private long getLagNs() {
        return unappliedAckTimesNs.isEmpty() ? 0 : simulation.getTimeNs() - unappliedAckTimesNs.element();
    }
}
