package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition whose only clock is wrong for a while. */
class WrongClockTest {
    private static final long NOW_MS = 1_700_000_000_000L;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final FieldUpdate TRUCK = TestUpdates.createStoredTruck(-90);
    private static final FieldUpdate REMOVAL =
            FieldUpdate.newBuilder().setRemove(true).build();

    private final SimulatedPartition partition = new SimulatedPartition(0);

    @Test
    void timeFromAClockThatWasAheadBlocksOnlyOlderUpdates() {
        applyUpdate(partition, NOW_MS, createPrice(1, NOW_MS));
        applyUpdate(partition, NOW_MS + DAY_MS, REMOVAL);
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));

        assertThat(applyUpdate(partition, NOW_MS + 20_000, createPrice(2, NOW_MS + 9_000)))
                .isEqualTo(Outcome.SUPERSEDED);
        partition.restartFromSnapshot();
        assertThat(applyUpdate(partition, NOW_MS + 20_000, createPrice(3, NOW_MS + 11_000)))
                .isEqualTo(Outcome.APPLIED);
        assertThat(exportRow(partition).getRemove()).isFalse();
        applyUpdate(
                partition,
                NOW_MS + 20_000,
                REMOVAL.toBuilder().setTimeMs(NOW_MS + 12_000).build());
        assertThat(exportRow(partition).getRemove()).isTrue();
    }

    @Test
    void clockThatIsBehindLowersNoTimeOfAClient() {
        applyUpdate(partition, NOW_MS, createPrice(1, NOW_MS));
        applyUpdate(partition, NOW_MS + 5, TRUCK);

        assertThat(applyUpdate(partition, NOW_MS - DAY_MS, createPrice(2, NOW_MS - DAY_MS + 9)))
                .isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate(partition, NOW_MS + 9, createPrice(1, NOW_MS))).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void timeFromAClockThatWasAMinuteAheadBlocksNoUpdate() {
        applyUpdate(partition, NOW_MS + 60_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(1));

        assertThat(applyUpdate(partition, NOW_MS + 1_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.APPLIED);
    }

    /** Until the correction, the log equals that of a correct clock and a price that is a minute late. See docs/dev/clocks.md. */
    @Test
    void clockThatIsStillAheadBlocksUpdatesOnlyUntilItsCorrection() {
        applyUpdate(partition, NOW_MS + 60_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(1));

        assertThat(applyUpdate(partition, NOW_MS + 61_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate(partition, NOW_MS + 1_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.APPLIED);
    }

    /** The clock steps back by a minute, 10 s after it assigned a time. The offsets are from the present clock. */
    @ParameterizedTest
    @CsvSource({"-11000, SUPERSEDED", "-9000, APPLIED", "20000, APPLIED", "40000, SUPERSEDED", "51000, APPLIED"})
    void stepLowersATimeOnlyForALaterUpdateThatAgreesWithThePresentClock(long offsetMs, Outcome expected) {
        applyUpdate(partition, NOW_MS + 50_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));
        partition.restartFromSnapshot();

        assertThat(applyUpdate(partition, NOW_MS, createPrice(2, NOW_MS + offsetMs)))
                .isEqualTo(expected);
    }

    @Test
    void lateUpdateLowersNoTimeWithoutAStepAndNoTimeOfATracker() {
        applyUpdate(partition, NOW_MS, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));
        assertThat(applyUpdate(partition, NOW_MS + 10_000, createPrice(2, NOW_MS - 1)))
                .isEqualTo(Outcome.SUPERSEDED);

        applyUpdate(partition, NOW_MS + 10_000, createPrice(3, NOW_MS + 200_000));
        applyUpdate(partition, NOW_MS + 10_000, TRUCK);

        assertThat(applyUpdate(partition, NOW_MS + 11_000, createPrice(4, NOW_MS + 11_000)))
                .isEqualTo(Outcome.SUPERSEDED);
    }

    /** The line equals that of a wrong server clock, but this time must supersede the price in every order of arrival. */
    @Test
    void backupOfATrackerThatWasTwoMinutesAheadHasTheEffectOfItsUpdate() {
        SimulatedPartition wrongClock = new SimulatedPartition(0);
        applyUpdate(wrongClock, NOW_MS + 120_000, TRUCK);
        applyUpdate(
                partition, NOW_MS, TRUCK.toBuilder().setTimeMs(NOW_MS + 120_000).build());
        Update backup = exportRow(partition);
        SimulatedPartition restored = new SimulatedPartition(0);
        for (SimulatedPartition target : List.of(partition, restored)) {
            applyUpdate(target, NOW_MS + 10_000, createPrice(7_000, NOW_MS + 10_000));
        }

        importRow(restored, NOW_MS + 20_000, backup);

        assertThat(backup).isEqualTo(exportRow(wrongClock));
        assertThat(exportRow(restored)).isEqualTo(exportRow(partition));
    }

    /** The second wrong time may be below or above the first. */
    @ParameterizedTest
    @CsvSource({"60000, 120000", "86400000, 172800000", "172800000, 86400000", "86400000, 10000"})
    void truckRecoversFromEachOfTwoWrongClocks(long firstLeadMs, long secondLeadMs) {
        long nowMs = NOW_MS;
        for (long leadMs : new long[] {firstLeadMs, secondLeadMs}) {
            applyUpdate(partition, nowMs + leadMs, TRUCK);
            applyUpdate(partition, nowMs + leadMs, REMOVAL);
            applyUpdate(
                    partition,
                    nowMs + leadMs,
                    FieldUpdate.newBuilder().setCarrierId("wrong").build());
            partition.advanceAge(Duration.ofSeconds(1));
            nowMs += 1_000;

            assertThat(applyUpdate(
                            partition, nowMs, TRUCK.toBuilder().setTimeMs(nowMs).build()))
                    .isEqualTo(Outcome.APPLIED);
            assertThat(partition.state.getTrucks().getTruckCount()).isOne();
            applyUpdate(
                    partition,
                    nowMs,
                    FieldUpdate.newBuilder()
                            .setCarrierId("right")
                            .setTimeMs(nowMs)
                            .build());
            assertThat(exportRow(partition).getCarrierId()).isEqualTo("right");
        }
    }

    /** The time of such an entry is only a lower bound, so it proves no stored time wrong. */
    @Test
    void unconfirmedClockLowersNoTime() {
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        Update expected = exportRow(partition);
        partition.nowMs = NOW_MS;

        partition.applyCommand(
                TestUpdates.createCommand(Formats.VERSION, 2, ByteString.copyFromUtf8("T"), createPrice(2, NOW_MS + 1))
                        .setClockStatus(ClockStatus.CLOCK_STATUS_UNCONFIRMED));

        assertThat(exportRow(partition)).isEqualTo(expected);
    }

    private static Outcome importRow(SimulatedPartition target, long clockMs, Update exported) {
        return applyUpdate(target, clockMs, UpdateValidator.validateUpdate(exported));
    }

    private static Outcome applyUpdate(SimulatedPartition target, long clockMs, FieldUpdate update) {
        target.nowMs = clockMs;
        Operation.Builder operation =
                Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T")).addUpdates(update);
        return target.executeOperation(operation.setGrant(Grant.newBuilder().setOwnershipNumber(1)))
                .getOutcomes(0);
    }

    private static FieldUpdate createPrice(int price, long timeMs) {
        return FieldUpdate.newBuilder().setPrice(price).setTimeMs(timeMs).build();
    }

    private static Update exportRow(SimulatedPartition source) {
        return RowMessages.toUpdate(source.state.getTrucks().getRow(0));
    }
}
