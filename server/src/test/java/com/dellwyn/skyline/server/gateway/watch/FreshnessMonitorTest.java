package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.router.Confirmation;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreshnessMonitorTest {
    private static final int PARTITION_COUNT = 3;

    private final class SentProbe {
        final long sentNanos = nowNanos;
        final long[] sequences = committed.clone();
        final CompletableFuture<long[]> response = new CompletableFuture<>();
    }

    private final List<SentProbe> probes = new ArrayList<>();
    private final long[] committed = new long[PARTITION_COUNT];

    /** Starts near the overflow, which only differences of times survive. */
    private long nowNanos = Long.MAX_VALUE - TimeUnit.SECONDS.toNanos(10);

    private long wallOffsetMs;
    private final SuspensionDetector suspensions = new SuspensionDetector(() -> 0, () -> wallOffsetMs);
    private final FreshnessMonitor monitor =
            new FreshnessMonitor(this::startProbe, () -> nowNanos, suspensions::getSuspendedNanos);

    @Test
    void suspensionExpiresStoredAndPendingProbesAlsoAfterABackwardStep() {
        monitor.sendProbe();
        probes.getLast().response.complete(committed);
        monitor.sendProbe();
        nowNanos++;
        wallOffsetMs -= 3_600_000;
        assertThat(monitor.isStale(new Cut(committed))).isFalse();

        wallOffsetMs += 2_000;
        assertThat(monitor.isStale(new Cut(committed))).isTrue();
        probes.getLast().response.complete(committed);
        assertThat(monitor.isStale(new Cut(committed))).isTrue();

        monitor.sendProbe();
        probes.getLast().response.complete(committed);
        assertThat(monitor.isStale(new Cut(committed))).isFalse();
    }

    @Test
    void shortSuspensionsAgeAProbeByTheirSum() {
        monitor.sendProbe();
        probes.getLast().response.complete(committed);

        for (; wallOffsetMs < 1_850; wallOffsetMs += SuspensionDetector.MIN_STEP_MS / 2) {
            assertThat(monitor.isStale(new Cut(committed))).isFalse();
        }
        wallOffsetMs += SuspensionDetector.MIN_STEP_MS;

        assertThat(monitor.isStale(new Cut(committed))).isTrue();
    }

    @Test
    void timesAProbeFromItsSendingNotItsResponse() {
        monitor.sendProbe();
        nowNanos += FreshnessMonitor.VALIDITY_NANOS - 1;
        probes.getFirst().response.complete(committed);
        assertThat(monitor.isStale(new Cut(committed))).isFalse();

        nowNanos++;
        assertThat(monitor.isStale(new Cut(committed))).isTrue();
    }

    @Test
    void idleGatewayOfALargeClusterProbesRarelyAndStillNoticesAnOutage() {
        runIdleSeconds(20, committed);
        probes.clear();

        runIdleSeconds(80, committed);
        assertThat(probes).hasSize(2);
        assertThat(monitor.isEveryPartitionReachable()).isTrue();
        assertThat(monitor.isStale(new Cut(committed)))
                .as("without a valid probe")
                .isTrue();

        runIdleSeconds(43, new long[] {0, Cut.UNCONFIRMED, 0});
        assertThat(monitor.isEveryPartitionReachable()).isFalse();
        runIdleSeconds(1, committed);
        assertThat(monitor.isEveryPartitionReachable()).isTrue();
    }

    @Test
    void idleGatewayOfALargeClusterBacksOffDuringALongOutage() {
        long[] failure = {0, Cut.UNCONFIRMED, 0};
        runIdleSeconds(20, committed);
        runIdleSeconds(100, failure);
        probes.clear();

        runIdleSeconds(60, failure);
        assertThat(probes).hasSizeBetween(8, 15);
        runIdleSeconds(8, committed);
        assertThat(monitor.isEveryPartitionReachable()).isTrue();
    }

    @Test
    void firstQueryOfAnIdleGatewayGetsAProbeAtOnce() {
        runIdleSeconds(20, committed);

        monitor.onQueryAdded();
        assertThat(monitor.isFreshCutExpected()).isTrue();
        probes.getLast().response.complete(committed);

        assertThat(monitor.isStale(new Cut(committed))).isFalse();
    }

    @Test
    void confirmationReplacesProbesAndExpiresFromItsOwnTime() {
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        long confirmationNanos = nowNanos;
        Optional<Confirmation> confirmation = Optional.of(new Confirmation(confirmationNanos, committed.clone()));

        nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
        monitor.sendProbeUnlessConfirmed(confirmation, true, 100);
        assertThat(probes).isEmpty();
        assertThat(monitor.isStale(new Cut(committed))).isFalse();

        nowNanos += TimeUnit.MILLISECONDS.toNanos(200);
        monitor.sendProbeUnlessConfirmed(confirmation, true, 100);
        assertThat(probes).hasSize(1);

        nowNanos = confirmationNanos + FreshnessMonitor.VALIDITY_NANOS;
        assertThat(monitor.isStale(new Cut(committed))).isTrue();
    }

    private void runIdleSeconds(int seconds, long[] response) {
        for (long tick = 0;
                tick < seconds * 1_000L / TickSchedule.SHORT.probe().period().toMillis();
                tick++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(
                    TickSchedule.SHORT.probe().period().toMillis());
            monitor.sendProbeIfDue(false, 1_000);
            probes.forEach(probe -> probe.response.complete(response));
        }
    }

    @Test
    void matchesTheDefinitionUnderDelaysLossesAndPauses() {
        Random random = new Random(1);
        int staleCount = 0;
        int stepCount = 5_000;
        for (int step = 0; step < stepCount; step++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(random.nextInt(100) == 0 ? 3_000 : random.nextInt(150));
            committed[random.nextInt(PARTITION_COUNT)]++;
            if (random.nextBoolean()) {
                monitor.sendProbe();
            }
            probes.removeIf(probe -> probe.response.isDone() && !isValid(probe));
            for (SentProbe probe : probes) {
                if (!probe.response.isDone() && random.nextInt(4) == 0) {
                    if (random.nextInt(3) == 0) {
                        probe.sequences[random.nextInt(PARTITION_COUNT)] = Cut.UNCONFIRMED;
                    }
                    probe.response.complete(probe.sequences);
                }
            }
            Cut cut = Cut.create(PARTITION_COUNT, partition -> Math.max(0, committed[partition] - random.nextInt(9)));

            boolean isFresh = IntStream.range(0, PARTITION_COUNT).allMatch(partition -> isCovered(cut, partition));

            assertThat(monitor.isStale(cut)).as("step %d", step).isEqualTo(!isFresh);
            staleCount += isFresh ? 0 : 1;
        }
        assertThat(staleCount).isBetween(stepCount / 10, stepCount * 9 / 10);
    }

    private boolean isCovered(Cut cut, int partition) {
        return probes.stream()
                .filter(probe -> probe.response.isDone() && isValid(probe))
                .mapToLong(probe -> probe.sequences[partition])
                .anyMatch(confirmed -> confirmed >= 0 && confirmed <= cut.getSequence(partition));
    }

    private boolean isValid(SentProbe probe) {
        return nowNanos - probe.sentNanos < FreshnessMonitor.VALIDITY_NANOS;
    }

    private CompletableFuture<long[]> startProbe() {
        probes.add(new SentProbe());
        return probes.getLast().response;
    }
}
