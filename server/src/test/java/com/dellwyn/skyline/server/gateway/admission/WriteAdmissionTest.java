package com.dellwyn.skyline.server.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.backlog.OverloadDetector;
import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.CpuState;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop writers at two gateways, and one engine whose tick takes all its queued input, in virtual time. */
final class WriteAdmissionTest {
    private static final long PROMISED_LAG_MS = 2_000;
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Duration WRITE_DELAY = Duration.ofMillis(50);
    private static final Duration SEAL_DELAY = Duration.ofMillis(50);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(100);
    private static final Duration MIN_TICK = Duration.ofMillis(50);
    private static final int STEADY_RATE = 5_000;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final SimulatedProcess process = new SimulatedProcess(simulation, 1);
    private final BacklogMeter meter =
            new BacklogMeter(process::getMonotonicNs, EnginePhases.createForZone(new SimpleMeterRegistry(), "zone"));
    private final OverloadDetector detector = new OverloadDetector();
    private final List<Writer> writers = new ArrayList<>();
    private final WriteAdmission firstGateway = createGateway();
    private final WriteAdmission secondGateway = createGateway();
    private final Writer steadyWriter = new Writer(firstGateway);
    private ClusterBacklog backlog = ClusterBacklog.NONE;
    private CpuState cpuState = CpuState.CPU_BUSY;
    private int capacity = 2 * STEADY_RATE;
    private Duration fixedCost = Duration.ZERO;
    private Duration nextStall = Duration.ZERO;
    private int queuedCount;
    private long oldestAcknowledgementNs;
    private long maxLagMs;

    private final class Writer {
        final WriteAdmission gateway;
        int rate;
        boolean changesTrucks = true;
        long admittedCount;
        long maxWaitMs;

        Writer(WriteAdmission gateway) {
            this.gateway = gateway;
            writers.add(this);
        }

        void sendRequest() {
            int updateCount = (int) (rate * STEP.toMillis() / 1_000);
            long sendMs = process.getMonotonicMs();
            WriteAdmission.Permit permit = gateway.addRequest(this, updateCount, WriteAdmission.RequestKind.LIMITED);
            var _ = permit.start.whenComplete((_, refusal) -> {
                maxWaitMs = Math.max(maxWaitMs, process.getMonotonicMs() - sendMs);
                if (refusal == null) {
                    admittedCount += updateCount;
                    simulation.schedule(WRITE_DELAY, () -> acknowledgeRequest(permit, updateCount));
                }
            });
        }

        private void acknowledgeRequest(WriteAdmission.Permit permit, int updateCount) {
            UpdateResult result =
                    UpdateResult.newBuilder().setApplied(changesTrucks).build();
            permit.end(UpdateResponse.newBuilder()
                    .addAllResults(Collections.nCopies(updateCount, result))
                    .build());
            long nowNs = process.getMonotonicNs();
            if (changesTrucks) {
                simulation.schedule(SEAL_DELAY, () -> addInput(updateCount, nowNs));
            }
        }
    }

    @BeforeEach
    void startSteadyLoad() {
        runTick();
        sendReport();
        steadyWriter.rate = STEADY_RATE;
        runLoad(40);
    }

    @Test
    void countingLimitedPartitionsReadsNoBacklog() {
        WriteAdmission gateway = new WriteAdmission(
                () -> fail("the backlog was read"), process.createUrgentScheduler("idle"), process::getMonotonicNs, 2);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(gateway.countLimitedPartitions()).isZero();
    }

    @Test
    void burstThatTheEngineAppliesInTimeIsAdmittedWhole() {
        steadyWriter.rate = 5 * STEADY_RATE / 2;
        capacity = steadyWriter.rate;
        runLoad(10);
        steadyWriter.rate = 10 * STEADY_RATE;
        runLoad(0.1);

        assertThat(steadyWriter.maxWaitMs).isZero();
        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);
    }

    @Test
    void singleStallOnANodeWithFreeCpuTimeDelaysNoWriter() {
        cpuState = CpuState.CPU_FREE;
        capacity = 10 * STEADY_RATE;
        nextStall = Duration.ofMillis(1_800);
        runLoad(10);

        assertThat(maxLagMs).isGreaterThan(1_800);
        assertThat(steadyWriter.maxWaitMs).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"CPU_FREE", "CPU_BUSY"})
    void lagOfAZoneThatCannotKeepUpIsBounded(CpuState state) {
        cpuState = state;
        capacity = STEADY_RATE / 2;
        runLoad(15);

        runLoad(40);

        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);
        assertThat(steadyWriter.admittedCount).isGreaterThan(40L * capacity * 85 / 100);
    }

    @Test
    void burstOfTenTimesTheRateIsDelayedBrieflyIfTheEngineKeepsUp() {
        capacity = 100 * STEADY_RATE;
        steadyWriter.rate = 10 * STEADY_RATE;
        runLoad(2);
        assertThat(steadyWriter.maxWaitMs).isLessThan(600);

        runLoad(5);

        assertThat(steadyWriter.maxWaitMs).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 70, 50})
    void saturatedEngineStaysFreshAtMostOfItsCapacity(int capacityPercent) {
        capacity = STEADY_RATE * capacityPercent / 100;
        runLoad(40);

        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);
        assertThat(steadyWriter.admittedCount).isGreaterThan(40L * capacity * 85 / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 800})
    void engineWithStallsKeepsMostOfItsCapacity(int stallMs) {
        steadyWriter.rate = 3 * STEADY_RATE / 2;
        capacity = steadyWriter.rate;
        for (int count = 0; count < 20; count++) {
            simulation.schedule(Duration.ofMillis(2_000L * count), () -> nextStall = Duration.ofMillis(stallMs));
        }

        runLoad(40);
        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);
        assertThat(steadyWriter.admittedCount).isGreaterThan(20L * capacity * (2_000 - stallMs) / 1_000 * 80 / 100);
    }

    /** Without admission, the stall alone delays updates by 1.5 times its duration. */
    @ParameterizedTest
    @CsvSource({"400, 0", "700, 0", "1000, 0", "400, 60", "700, 60", "1000, 60"})
    void writersWaitNoLongerThanASingleStallDelaysAnswers(int stallMs, int idleDurationS) {
        steadyWriter.rate = 0;
        runLoad(idleDurationS);
        steadyWriter.rate = STEADY_RATE;
        nextStall = Duration.ofMillis(stallMs);

        runLoad(10);

        assertThat(steadyWriter.maxWaitMs).isLessThan(stallMs * 3L / 2);
    }

    @Test
    void rateReturnsWithinTwoSecondsOfTheEndOfAnOverload() {
        capacity = STEADY_RATE / 5;
        runLoad(20);
        capacity = 4 * STEADY_RATE;
        runLoad(2);

        runLoad(1);

        assertThat(steadyWriter.admittedCount).isGreaterThanOrEqualTo(STEADY_RATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheWriterThatAddsTheOverloadWaits(boolean sharesGateway) {
        Writer heavyWriter = new Writer(sharesGateway ? firstGateway : secondGateway);
        heavyWriter.rate = 4 * STEADY_RATE;
        runLoad(15);
        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);

        runLoad(30);

        assertThat(maxLagMs).isLessThan(PROMISED_LAG_MS);
        assertThat(steadyWriter.maxWaitMs).isLessThan(700);
        assertThat(steadyWriter.admittedCount).isGreaterThan(30L * STEADY_RATE * 97 / 100);
        assertThat(heavyWriter.admittedCount).isBetween(30L * STEADY_RATE / 2, 30L * STEADY_RATE * 11 / 10);
    }

    @Test
    void lightWriterDoesNotWaitForTheQueueOfAHeavyOne() {
        steadyWriter.rate = 4 * STEADY_RATE;
        runLoad(5);
        Writer lightWriter = new Writer(firstGateway);
        lightWriter.rate = 50;

        runLoad(20);

        assertThat(lightWriter.admittedCount).isGreaterThan(20L * lightWriter.rate * 90 / 100);
        assertThat(lightWriter.maxWaitMs).isLessThan(steadyWriter.maxWaitMs);
    }

    @Test
    void longTicksThatDoNotDependOnTheirInputLimitNoWriterForLong() {
        fixedCost = Duration.ofMillis(1_200);
        capacity = 10 * STEADY_RATE;
        runLoad(10);

        runLoad(20);

        assertThat(steadyWriter.admittedCount).isEqualTo(20L * STEADY_RATE);
        assertThat(steadyWriter.maxWaitMs).isZero();
    }

    @Test
    void updatesThatChangeNothingDoNotWait() {
        capacity = STEADY_RATE;
        steadyWriter.rate = STEADY_RATE * 11 / 10;
        Writer replayingWriter = new Writer(firstGateway);
        replayingWriter.changesTrucks = false;
        runLoad(20);
        replayingWriter.rate = 4 * STEADY_RATE;
        runLoad(3);

        runLoad(5);

        assertThat(replayingWriter.admittedCount).isEqualTo(5L * replayingWriter.rate);
        assertThat(replayingWriter.maxWaitMs).isZero();
        assertThat(steadyWriter.maxWaitMs).isPositive();
    }

    private WriteAdmission createGateway() {
        return new WriteAdmission(() -> backlog, process.createUrgentScheduler("gateway"), process::getMonotonicNs, 2);
    }

    /** Resets the figures first. */
    private void runLoad(double durationS) {
        maxLagMs = 0;
        for (Writer writer : writers) {
            writer.admittedCount = 0;
            writer.maxWaitMs = 0;
        }
        for (int step = 0; step < durationS * 1_000 / STEP.toMillis(); step++) {
            writers.stream().filter(writer -> writer.rate > 0).forEach(Writer::sendRequest);
            simulation.runFor(STEP);
        }
    }

    private void addInput(int updateCount, long acknowledgementNs) {
        oldestAcknowledgementNs = queuedCount == 0 ? acknowledgementNs : oldestAcknowledgementNs;
        queuedCount += updateCount;
        meter.addInput(0, updateCount);
    }

    private void runTick() {
        if (queuedCount == 0) {
            simulation.schedule(MIN_TICK, this::runTick);
            return;
        }
        long acknowledgementNs = oldestAcknowledgementNs;
        Duration duration = fixedCost.plus(nextStall).plusMillis(1_000L * queuedCount / capacity);
        nextStall = Duration.ZERO;
        queuedCount = 0;
        meter.startInput();
        simulation.schedule(duration, () -> {
            meter.finishInput();
            maxLagMs = Math.max(maxLagMs, (process.getMonotonicNs() - acknowledgementNs) / 1_000_000);
            simulation.schedule(
                    duration.compareTo(MIN_TICK) < 0 ? MIN_TICK.minus(duration) : Duration.ZERO, this::runTick);
        });
    }

    private void sendReport() {
        backlog = detector.mergeReports(
                List.of(BacklogReport.newBuilder()
                        .setCpuState(cpuState)
                        .addZoneBacklogs(meter.measureBacklog())
                        .build()),
                process.getMonotonicNs());
        simulation.schedule(REPORT_INTERVAL, this::sendReport);
    }
}
