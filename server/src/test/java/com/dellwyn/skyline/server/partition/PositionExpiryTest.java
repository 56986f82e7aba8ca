package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Freeze;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionExpiryTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T1");
    private static final Duration TTL = Duration.ofHours(10);
    private static final FieldUpdate CRITERIA =
            TestUpdates.createStoredTruck(0).toBuilder().clearFixes().build();

    private static final long NOW_MS = 1_800_000_000_000L;

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition source = fleet.partitions.get(0);
    private final SimulatedPartition target = fleet.partitions.get(1);

    @Test
    void onlyANewerPositionPostponesOrEndsTheExpiry() {
        source.nowMs = 100;
        source.createTruck(ID, 0);
        assertThat(isActiveAfter(source, 9)).isTrue();
        applyUpdate(createPosition());
        assertThat(isActiveAfter(source, 9)).isTrue();
        applyUpdate(FieldUpdate.newBuilder().setPrice(7));
        applyUpdate(createPosition().setTimeMs(1));

        assertThat(isActiveAfter(source, 1)).isFalse();
        applyUpdate(FieldUpdate.newBuilder().setPrice(8).setAvailable(true));
        assertThat(isActiveAfter(source, 20)).isFalse();
        assertThat(source.expiredIds).containsExactly(ID);
        applyUpdate(createPosition());
        assertThat(isActiveAfter(source, 9)).isTrue();
    }

    @Test
    void timeWithoutAPositionCarriesOverToAPartitionOfAnotherAge() {
        source.advanceAge(Duration.ofHours(500));
        source.createTruck(ID, 0);
        source.advanceAge(Duration.ofHours(6));

        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows());
        target.restartFromSnapshot();

        assertThat(isActiveAfter(target, 3)).isTrue();
        assertThat(isActiveAfter(target, 1)).isFalse();
    }

    @Test
    void proposedExpirySparesATruckThatHasMovedSinceOrIsFrozen() {
        source.createTruck(ID, 0);
        source.advanceAge(TTL);
        Command.Builder expiry = Command.newBuilder()
                .setExpirePositions(ExpirePositions.newBuilder()
                        .addAllTrucks(source.listRows())
                        .setTtlMs(TTL.toMillis()));

        applyUpdate(createPosition());
        source.commitCommand(expiry);
        source.advanceAge(TTL);
        source.commitCommand(
                Command.newBuilder().setFreeze(Freeze.newBuilder().setTarget(1).addAllTrucks(source.listRows())));
        source.commitCommand(expiry);

        assertThat(source.expiredIds).isEmpty();
    }

    @Test
    void ttlCountsWhileTheTruckIsIncompleteAlsoAcrossAHandoff() {
        storeOnlyAPosition();
        source.advanceAge(Duration.ofHours(6));
        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows());
        target.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(CRITERIA));

        assertThat(isActiveAfter(target, 3)).isTrue();
        assertThat(isActiveAfter(target, 1)).isFalse();
    }

    @Test
    void truckThatIsCompletedPastItsTtlIsNeverActive() {
        storeOnlyAPosition();
        source.advanceAge(TTL);
        assertThat(reportsExpiry(CRITERIA.toBuilder())).isTrue();

        assertThat(Rows.getFlags(source.state.getTrucks().getRow(0))).isEqualTo(Rows.EXPIRED_FLAG);
        assertThat(source.frames).allMatch(frame -> frame.trucks().isEmpty());
    }

    @Test
    void ageAtArrivalCountsTowardTheTtl() {
        source.nowMs = NOW_MS;

        assertThat(reportsExpiry(createTruck(Duration.ofHours(7)))).isFalse();

        source.restartFromSnapshot();
        assertThat(isActiveAfter(source, 2)).isTrue();
        assertThat(isActiveAfter(source, 1)).isFalse();
    }

    @Test
    void positionThatArrivesPastTheTtlIsNeverActiveAndItsResultSaysSo() {
        source.nowMs = NOW_MS;

        assertThat(reportsExpiry(createTruck(Duration.ofDays(30)))).isTrue();
        assertThat(reportsExpiry(createTruck(Duration.ofDays(30)))).isTrue();
        assertThat(reportsExpiry(createTruck(TTL))).isTrue();

        assertThat(Rows.getVersion(source.state.getTrucks().getRow(0))).isEqualTo(2);
        assertThat(source.frames).allMatch(frame -> frame.trucks().isEmpty());
        assertThat(reportsExpiry(createTruck(TTL.minusMillis(1)))).isFalse();
        assertThat(source.frames.getLast().trucks()).containsKey(ID);
    }

    @Test
    void oldPositionOfAnIncompleteTruckIsReportedAndStaysExpired() {
        source.nowMs = NOW_MS;

        assertThat(reportsExpiry(createPosition().setTimeMs(NOW_MS - TTL.toMillis())))
                .isTrue();
        assertThat(reportsExpiry(CRITERIA.toBuilder())).isTrue();

        assertThat(source.frames).allMatch(frame -> frame.trucks().isEmpty());
    }

    /** A tracker whose clock was reset reports such times. */
    @ParameterizedTest
    @ValueSource(longs = {0, 315_964_800_000L, 999_999_999_999L})
    void positionFromBefore2001IsExpiredAtItsArrival(long observedAtMs) {
        source.nowMs = NOW_MS;

        assertThat(reportsExpiry(createTruck(Duration.ZERO).setTimeMs(observedAtMs)))
                .isTrue();
    }

    /** Format 7 takes a low time for a counter. A time ahead of the clock does not extend the TTL. */
    @ParameterizedTest
    @CsvSource({"7, 0", "7, 999999999999", "8, " + (NOW_MS + 200_000)})
    void ttlOfAPositionWithoutAnAgeCountsFromItsArrival(int formatVersion, long observedAtMs) {
        source.nowMs = NOW_MS;
        source.formatVersion = formatVersion;

        assertThat(reportsExpiry(createTruck(Duration.ZERO).setTimeMs(observedAtMs)))
                .isFalse();

        assertThat(isActiveAfter(source, 9)).isTrue();
        assertThat(isActiveAfter(source, 1)).isFalse();
    }

    @Test
    void oldPositionStaysActiveWithoutATtlUntilOneIsSet() {
        source.nowMs = NOW_MS;
        source.commitCommand(TestUpdates.createCommand(
                Formats.VERSION, 1, ID, createTruck(Duration.ofDays(30)).build()));

        assertThat(source.frames.getLast().trucks()).containsKey(ID);
        assertThat(isActiveAfter(source, 0)).isFalse();
    }

    /** Applies {@code update} under the TTL, and returns whether its result has the position as expired. */
    private boolean reportsExpiry(FieldUpdate.Builder update) {
        long batchNumber = source.state.getSequence() + 1;
        return source.applyCommand(TestUpdates.createCommand(source.formatVersion, batchNumber, ID, update.build())
                        .setPositionTtlMs(TTL.toMillis()))
                .getBatchResults()
                .getFirst()
                .getExpiredIndicesList()
                .contains(0);
    }

    private static FieldUpdate.Builder createTruck(Duration positionAge) {
        return TestUpdates.createStoredTruck(0).toBuilder().setTimeMs(NOW_MS - positionAge.toMillis());
    }

    private void storeOnlyAPosition() {
        source.commitCommand(TestUpdates.createCommand(
                Formats.VERSION, 1, ID, createPosition().build()));
    }

    private boolean isActiveAfter(SimulatedPartition partition, int hourCount) {
        partition.advanceAge(Duration.ofHours(hourCount));
        new RowCollector(partition, fleet).expirePositions(TTL);
        return partition.frames.getLast().trucks().containsKey(ID);
    }

    private void applyUpdate(FieldUpdate.Builder update) {
        source.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(update));
    }

    private static FieldUpdate.Builder createPosition() {
        return FieldUpdate.newBuilder().setFixes(TestUpdates.encodeFixes(1, 1));
    }
}
