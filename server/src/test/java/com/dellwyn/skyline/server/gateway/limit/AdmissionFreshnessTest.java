package com.dellwyn.skyline.server.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.gateway.watch.CutAges;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A gateway's {@link RequestAdmission} in virtual time, between an open-loop writer and a queue that stands for the slowest
 * zones. Rates are in requests per second. Each expected failure differs from a passing test only by its trigger.
 */
final class AdmissionFreshnessTest {
    private static final Duration PROMISED_LAG = Duration.ofSeconds(2);
    private static final Duration STEP = Duration.ofMillis(50);
    private static final int STEPS_PER_SECOND = 20;
    private static final long PIPELINE_DELAY_NS = Duration.ofMillis(150).toNanos();
    private static final long LATE_AGE_NS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_MEASURED_AGE_NS = Duration.ofMillis(1_850).toNanos();
    private static final Duration CONTROL_DELAY = Duration.ofMillis(750);
    private static final int STEADY_RATE = 400;

    /** The gateway's limits grow with the cores too, so the results do not depend on the machine. */
    private static final int UPDATES_PER_REQUEST =
            5 * Math.max(2, Runtime.getRuntime().availableProcessors());

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final ServiceRequestContext context = ServiceRequestContext.builder(
                    HttpRequest.of(HttpMethod.POST, "/v1/updates"))
            .serverConfigurator(server -> server.requestTimeoutMillis(0))
            .build();
    private final Queue<Long> unappliedAckTimesNs = new ArrayDeque<>();
    private Lag reportedLag = Lag.LAG_NONE;
    private boolean hasQueries = true;
    private boolean isOnlyOneZoneSlow;
    private final RequestAdmission admission = new RequestAdmission(
            () -> reportedLag,
            this::measureCutAges,
            process.createUrgentScheduler("gateway"),
            process,
            new SimpleMeterRegistry());

    @BeforeEach
    void establishBaseline() {
        var _ = measureMaxLag(20, STEADY_RATE, 2 * STEADY_RATE);
    }

    @Test
    void burstThroughAGatewayWithQueriesStaysFresh() {
        assertThat(measureMaxLag(20, 10 * STEADY_RATE, 2 * STEADY_RATE)).isLessThan(PROMISED_LAG);
    }

    @Test
    @ExpectedToFail(value = "a gateway without queries has no burst window", withExceptions = AssertionError.class)
    void burstThroughAGatewayWithoutQueriesStaysFresh() {
        hasQueries = false;
        burstThroughAGatewayWithQueriesStaysFresh();
    }

    @Test
    void smallLossOfCapacityStaysFresh() {
        assertThat(measureMaxLag(30, STEADY_RATE, STEADY_RATE * 85 / 100)).isLessThan(PROMISED_LAG);
    }

    @Test
    @ExpectedToFail(
            value = "no steady writer is slowed in the first 15 s of a load",
            withExceptions = AssertionError.class)
    void smallLossOfCapacityAtTheStartOfALoadStaysFresh() {
        var _ = measureMaxLag(5, 0, STEADY_RATE);
        smallLossOfCapacityStaysFresh();
    }

    @Test
    @ExpectedToFail(value = "no steady writer is slowed unless most zones lag", withExceptions = AssertionError.class)
    void smallLossOfCapacityInOneZoneStaysFresh() {
        isOnlyOneZoneSlow = true;
        smallLossOfCapacityStaysFresh();
    }

    @Test
    @ExpectedToFail(
            value = "updates within a baseline are admitted by count, whatever they cost",
            withExceptions = AssertionError.class)
    void fivefoldCostPerUpdateStaysFresh() {
        assertThat(measureMaxLag(30, STEADY_RATE, 2 * STEADY_RATE / 5)).isLessThan(PROMISED_LAG);
    }

    private Duration measureMaxLag(int seconds, int offeredRate, int appliedRate) {
        long maxLagNs = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            for (int count = 0; count < offeredRate / STEPS_PER_SECOND; count++) {
                var _ = admission.runUpdates(context, UPDATES_PER_REQUEST, this::acknowledgeRequest);
            }
            simulation.runFor(STEP);
            maxLagNs = Math.max(maxLagNs, getLagNs());
            for (int count = 0; count < appliedRate / STEPS_PER_SECOND && getLagNs() >= PIPELINE_DELAY_NS; count++) {
                unappliedAckTimesNs.remove();
            }
            Lag extent = isOnlyOneZoneSlow ? Lag.LAG_SOME_ZONES : Lag.LAG_MOST_ZONES;
            Lag lag = getLagNs() > LATE_AGE_NS ? extent : Lag.LAG_NONE;
            simulation.schedule(CONTROL_DELAY, () -> reportedLag = lag);
        }
        return Duration.ofNanos(maxLagNs);
    }

    private CompletableFuture<UpdateResponse> acknowledgeRequest() {
        unappliedAckTimesNs.add(simulation.getTimeNs());
        return CompletableFuture.completedFuture(UpdateResponse.getDefaultInstance());
    }

    private long getLagNs() {
        return unappliedAckTimesNs.isEmpty() ? 0 : simulation.getTimeNs() - unappliedAckTimesNs.element();
    }

    private Optional<CutAges> measureCutAges() {
        long ageNs = Math.clamp(getLagNs(), PIPELINE_DELAY_NS, MAX_MEASURED_AGE_NS);
        return hasQueries
                ? Optional.of(new CutAges(isOnlyOneZoneSlow ? PIPELINE_DELAY_NS : ageNs, ageNs))
                : Optional.empty();
    }
}
