package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.partition.migration.Migration;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestartsTest {
    private static final long BASE = 300_000_000_000L;

    private PartitionState state = Migration.createState(0);
    private long index;
    private long base = BASE;
    private int formatVersion = Formats.VERSION;
    private String clusterId = "first";
    private long nowMs = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 400})
    void eachRestoreOfOneCopySkipsTheAbandonedSequences(int copyAgeDays) {
        long copiedSequence = appendUpdate();
        List<byte[]> copy = Snapshots.captureState(state).get();
        nowMs += Duration.ofDays(copyAgeDays).toMillis();
        for (int round = 0; round < 3; round++) {
            for (int count = 0; count < 5_000; count++) {
                var _ = appendUpdate();
            }
            long abandonedSequence = state.getSequence();
            state = Migration.restoreState(0, copy);
            index = 1;

            restartAfter(Duration.ofSeconds(2), 0);

            long sequence = appendUpdate();
            assertThat(sequence).isGreaterThan(abandonedSequence);
            assertThat(state.getRestarts().findGap(abandonedSequence)).isPresent();
            assertThat(List.of(0L, copiedSequence, sequence - 1_000))
                    .allMatch(cursor -> state.getRestarts().findGap(cursor).isEmpty());
        }
    }

    /** The log moves to the range of forced recoveries, where no sequence is foreign. So this checks the rest of that range. */
    @Test
    void wrongClocksDoNotExhaustTheBase() {
        List<Long> sequences = new ArrayList<>(List.of(appendUpdate()));
        for (int count = 0; count < 100; count++) {
            restartAfter(Duration.ofDays(count % 2 == 0 ? 10_000 : -10_000), 0);
            sequences.add(appendUpdate());
        }
        long lastSequence = sequences.getLast();

        assertThat(sequences).isSorted().doesNotHaveDuplicates();
        assertThat(sequences)
                .noneMatch(cursor -> Sequences.isForeign(cursor, lastSequence))
                .allMatch(cursor -> state.getRestarts().findGap(cursor).isEmpty());
        assertThat(state.getRestarts().findGap(2 * BASE))
                .as("a cursor of another log")
                .isPresent();
        assertThat(state.getRestarts().isRepairing()).isFalse();
        assertThat((1L << 53) - lastSequence)
                .as("remaining sequences, for a year of 200 entries a second")
                .isGreaterThan(200 * Duration.ofDays(365).toSeconds());
    }

    /** A recovery, or a clock that is wrong by years, moves the log out of its base. */
    @ParameterizedTest
    @CsvSource({"0, 1", "10000, 0"})
    void logInTheRecoveryRangeRefusesCursorsOfOtherBases(int downtimeDays, int incarnation) {
        long ownCursor = appendUpdate();
        restartAfter(Duration.ofDays(downtimeDays), incarnation);
        long recoveredCursor = appendUpdate();
        restartAfter(Duration.ofSeconds(2), incarnation);
        state = Migration.restoreState(0, Snapshots.captureState(state).get());

        assertThat(List.of(7L, BASE / 3 + 7, 2 * BASE + 7))
                .allMatch(cursor -> state.getRestarts().findGap(cursor).isPresent());
        assertThat(List.of(0L, ownCursor - 1_000, ownCursor, recoveredCursor))
                .allMatch(cursor -> state.getRestarts().findGap(cursor).isEmpty());
    }

    @Test
    void recoveredLogOfTheFirstReleaseKeepsTheCursorsOfBothBases() {
        base = 0;
        long oldSequence = appendUpdate();
        restartAfter(Duration.ZERO, 0);
        long oldCursor = state.getRestarts().toCursor(oldSequence);
        assertThat(state.getRestarts().toSequence(oldCursor)).isEqualTo(oldSequence);
        long movedCursor = appendUpdate();

        restartAfter(Duration.ofSeconds(2), 1);

        assertThat(List.of(oldCursor, movedCursor))
                .allMatch(cursor -> state.getRestarts().findGap(cursor).isEmpty());
    }

    @Test
    void eachRecoveryOfAnEmptyLogContinuesAboveTheLostOne() {
        for (int round = 0; round < 3; round++) {
            long lostSequence = appendUpdate();
            state = Migration.createState(0);
            index = 0;

            restartAfter(Duration.ofSeconds(2), 1);

            assertThat(state.getSequence()).isStrictlyBetween(lostSequence, 1L << 53);
            assertThat(state.getRestarts().findGap(lostSequence)).isPresent();
            assertThat(state.getRestarts().isRepairing()).isTrue();
        }
    }

    @Test
    void laterCopySkipsTheSequencesOfARestoredEarlierCopy() {
        assertLaterCopySkipsAbandonedSequence(0);
    }

    @Test
    void forcedRecoveryOfALaterCopySkipsTheSequencesOfARestoredEarlierCopy() {
        assertLaterCopySkipsAbandonedSequence(1);
    }

    @Test
    void logsOfTheFirstReleaseMoveToABaseAndRefuseTheCursorsOfEachOther() {
        base = 0;
        long oldCursor = appendUpdate();
        List<byte[]> copy = Snapshots.captureState(state).get();
        restartAfter(Duration.ZERO, 0);
        long cursor = appendUpdate();
        assertThat(Sequences.isForeign(oldCursor, cursor)).isFalse();
        assertThat(state.getRestarts().findGap(0)).isEmpty();
        assertThat(state.getRestarts().findGap(cursor)).isEmpty();
        assertThat(state.getRestarts().findGap(oldCursor + 50)).isPresent();

        state = Migration.restoreState(0, copy);
        index = 1;
        restartAfter(Duration.ofSeconds(2), 0);
        assertThat(state.getRestarts().findGap(cursor)).isPresent();
        assertThat(Sequences.isForeign(cursor, appendUpdate())).isFalse();

        clusterId = "second";
        state = Migration.restoreState(0, copy);
        index = 1;
        restartAfter(Duration.ZERO, 0);
        assertThat(Sequences.isForeign(cursor, appendUpdate())).isTrue();
    }

    @Test
    void earlierCursorOfAnotherLogOfTheFirstReleaseIsRefused() {
        base = 0;
        long foreignCursor = appendUpdate();
        List<byte[]> equallyLongLog = Snapshots.captureState(state).get();

        clusterId = "second";
        state = Migration.restoreState(0, equallyLongLog);
        restartAfter(Duration.ZERO, 0);

        assertThat(Sequences.isForeign(foreignCursor, appendUpdate())
                        || state.getRestarts().findGap(foreignCursor).isPresent())
                .isTrue();
    }

    @Test
    void leaderUpgradesAStateOfAnEarlierFormatHoweverRecentItsLastEntryIs() {
        formatVersion = 6;
        long sequence = appendUpdate();
        state = Migration.restoreState(0, Snapshots.captureState(state).get());
        assertThat(state.getRestarts().planRestart(sequence, 0, false, 0, nowMs))
                .isPresent();

        formatVersion = Formats.VERSION;
        sequence = appendUpdate();
        assertThat(state.getRestarts().planRestart(sequence, 0, false, 0, nowMs))
                .isEmpty();
    }

    /** Version 0.3.0 skips only the time since the last entry, and must still pass this version after a downgrade. */
    @Test
    void upgradeDoesNotSkipTheRunningTimeOfAnEarlierRelease() {
        formatVersion = 3;
        var _ = appendUpdate();
        nowMs += Duration.ofHours(1).toMillis();
        long copiedSequence = appendUpdate();
        long copyTimeMs = nowMs;

        formatVersion = Formats.VERSION;
        restartAfter(Duration.ofSeconds(2), 0);

        assertThat(state.getSequence()).isLessThanOrEqualTo(copiedSequence + nowMs - copyTimeMs);
    }

    /** Runs, restarts and restores of any earlier copy, over enough years to fill a base. */
    @ParameterizedTest
    @ValueSource(longs = {60_000, 2_000_000_000L})
    void noOrderOfRestoresRepeatsASequence(long maxStepMs) {
        RandomGenerator random = new SplittableRandom(1);
        List<Map.Entry<Long, List<byte[]>>> copiesWithIndex = new ArrayList<>();
        long highestSequence = appendUpdate();
        for (int round = 0; round < 200; round++) {
            copiesWithIndex.add(Map.entry(index, Snapshots.captureState(state).get()));
            Map.Entry<Long, List<byte[]>> copy = copiesWithIndex.get(random.nextInt(copiesWithIndex.size()));
            state = Migration.restoreState(0, copy.getValue());
            index = copy.getKey();
            restartAfter(Duration.ofMillis(2_000 + random.nextLong(maxStepMs)), 0);

            assertThat(state.getSequence() - Sequences.MIN_RESTART_MS).isGreaterThan(highestSequence);
            nowMs += random.nextLong(maxStepMs);
            highestSequence = appendUpdate();
        }
    }

    private void assertLaterCopySkipsAbandonedSequence(int incarnation) {
        var _ = appendUpdate();
        List<byte[]> earlierCopy = Snapshots.captureState(state).get();
        nowMs += Duration.ofMinutes(1).toMillis();
        var _ = appendUpdate();
        List<byte[]> laterCopy = Snapshots.captureState(state).get();
        state = Migration.restoreState(0, earlierCopy);
        index = 1;
        restartAfter(Duration.ofSeconds(2), 0);
        long abandonedSequence = appendUpdate();

        state = Migration.restoreState(0, laterCopy);
        index = 2;
        restartAfter(Duration.ofSeconds(2), incarnation);

        assertThat(state.getRestarts().findGap(abandonedSequence)).isPresent();
    }

    private void restartAfter(Duration downtime, int incarnation) {
        nowMs += downtime.toMillis();
        state.getRestarts()
                .planRestart(state.getSequence(), incarnation, false, Sequences.deriveBase(clusterId, 0), nowMs)
                .ifPresent(restart -> applyCommand(Command.newBuilder().setRestart(restart)));
    }

    private long appendUpdate() {
        applyCommand(Command.newBuilder().setUpdates(UpdateBatches.getDefaultInstance()));
        return state.getSequence();
    }

    private void applyCommand(Command.Builder builder) {
        Command command = builder.setFormatVersion(formatVersion)
                .setSequenceBase(base)
                .setTimeMs(nowMs++)
                .build();
        var _ = state.apply(state.getRestarts().assignSequence(state.getSequence(), ++index, command), command);
    }
}
