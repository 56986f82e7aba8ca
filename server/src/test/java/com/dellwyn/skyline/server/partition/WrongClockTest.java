package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.routing.UpdateValidator;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void backupWithWrongTimesRestoresWholeAndUndoesNoLaterUpdate() {
        applyUpdate(partition, NOW_MS + DAY_MS, REMOVAL);
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        FieldUpdate backup = UpdateValidator.validateUpdate(exportRow(partition), NOW_MS);
        SimulatedPartition restored = new SimulatedPartition(0);
        SimulatedPartition live = new SimulatedPartition(0);

        applyUpdate(restored, NOW_MS, backup);
        assertThat(exportRow(restored)).isEqualTo(exportRow(partition));
        applyUpdate(restored, NOW_MS, createPrice(7_000, NOW_MS + 100));
        assertThat(applyUpdate(restored, NOW_MS, backup)).isEqualTo(Outcome.SUPERSEDED);
        applyUpdate(live, NOW_MS, createPrice(7_000, NOW_MS + 100));
        applyUpdate(live, NOW_MS, backup);

        assertThat(exportRow(restored).getPricePerMile()).isEqualTo(7);
        assertThat(exportRow(live).getPricePerMile()).isEqualTo(7);
        assertThat(live.frames.getLast().trucks()).hasSize(1);
    }

    /** The same log results if the clock was right, is a minute behind now, and the price is 59 s late. */
    @Test
    @ExpectedToFail(
            value = "a single clock that was under 5 minutes ahead blocks updates for that long",
            withExceptions = AssertionError.class)
    void timeFromAClockThatWasAMinuteAheadBlocksNoUpdate() {
        applyUpdate(partition, NOW_MS + 60_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(1));

        assertThat(applyUpdate(partition, NOW_MS + 1_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail(
            value = "a backup's wrong times win once they are under 5 minutes ahead",
            withExceptions = AssertionError.class)
    void backupWithWrongTimesUndoesNoUpdateAfterTheClockHasReachedThem() {
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        FieldUpdate backup = UpdateValidator.validateUpdate(exportRow(partition), NOW_MS);
        applyUpdate(partition, NOW_MS, createPrice(7_000, NOW_MS + 100));

        applyUpdate(partition, NOW_MS + DAY_MS, backup);

        assertThat(exportRow(partition).getPricePerMile()).isEqualTo(7);
    }

    private static Outcome applyUpdate(SimulatedPartition target, long clockMs, FieldUpdate update) {
        target.nowMs = clockMs;
        Operation.Builder operation =
                Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T")).addUpdates(update);
        return target.executeOperation(operation.setGrant(Grant.newBuilder().setEpoch(1)))
                .getOutcomes(0);
    }

    private static FieldUpdate createPrice(int price, long timeMs) {
        return FieldUpdate.newBuilder().setPrice(price).setTimeMs(timeMs).build();
    }

    private static Update exportRow(SimulatedPartition source) {
        return RowMessages.toUpdate(source.state.getTrucks().getRow(0));
    }
}
