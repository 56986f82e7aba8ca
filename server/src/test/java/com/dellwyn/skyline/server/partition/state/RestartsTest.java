package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartsTest {
    private static final long BASE = 300_000_000_000L;

    private PartitionState state = new PartitionState(0);
    private long index;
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
            state = Snapshots.restoreState(0, copy);
            index = 1;

            restartAfter(Duration.ofSeconds(2), 0);

            long sequence = appendUpdate();
            assertThat(sequence).isGreaterThan(abandonedSequence);
            assertThat(state.getRestarts().findGap(abandonedSequence)).isPresent();
            assertThat(List.of(0L, copiedSequence, sequence - 1_000))
                    .allMatch(cursor -> state.getRestarts().findGap(cursor).isEmpty());
        }
    }

    @Test
    void wrongClocksDoNotExhaustTheBase() {
        long firstSequence = appendUpdate();
        for (int count = 0; count < 100; count++) {
            restartAfter(Duration.ofDays(count % 2 == 0 ? 10_000 : -10_000), 0);
        }
        assertThat(Sequences.isForeign(firstSequence, appendUpdate())).isFalse();
    }

    @Test
    void eachRecoveryOfAnEmptyLogContinuesAboveTheLostOne() {
        for (int round = 0; round < 3; round++) {
            long lostSequence = appendUpdate();
            state = new PartitionState(0);
            index = 0;

            restartAfter(Duration.ofSeconds(2), 1);

            assertThat(state.getSequence()).isStrictlyBetween(lostSequence, 1L << 53);
            assertThat(state.getRestarts().findGap(lostSequence)).isPresent();
            assertThat(state.getRestarts().isRepairing()).isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the earlier copy skips the running time of the later one, which itself does not",
            withExceptions = AssertionError.class)
    void laterCopySkipsTheSequencesOfARestoredEarlierCopy() {
        assertLaterCopySkipsAbandonedSequence(0);
    }

    @Test
    void forcedRecoveryOfALaterCopySkipsTheSequencesOfARestoredEarlierCopy() {
        assertLaterCopySkipsAbandonedSequence(1);
    }

    private void assertLaterCopySkipsAbandonedSequence(int incarnation) {
        var _ = appendUpdate();
        List<byte[]> earlierCopy = Snapshots.captureState(state).get();
        nowMs += Duration.ofMinutes(1).toMillis();
        var _ = appendUpdate();
        List<byte[]> laterCopy = Snapshots.captureState(state).get();
        state = Snapshots.restoreState(0, earlierCopy);
        index = 1;
        restartAfter(Duration.ofSeconds(2), 0);
        long abandonedSequence = appendUpdate();

        state = Snapshots.restoreState(0, laterCopy);
        index = 2;
        restartAfter(Duration.ofSeconds(2), incarnation);

        assertThat(state.getRestarts().findGap(abandonedSequence)).isPresent();
    }

    private void restartAfter(Duration downtime, int incarnation) {
        nowMs += downtime.toMillis();
        state.getRestarts()
                .planRestart(state.getSequence(), incarnation, false, nowMs)
                .ifPresent(restart -> applyCommand(Command.newBuilder().setRestart(restart)));
    }

    private long appendUpdate() {
        applyCommand(Command.newBuilder().setUpdates(UpdateBatches.getDefaultInstance()));
        return state.getSequence();
    }

    private void applyCommand(Command.Builder builder) {
        Command command = builder.setFormatVersion(Formats.VERSION)
                .setSequenceBase(BASE)
                .setTimeMs(nowMs++)
                .build();
        var _ = state.apply(state.getRestarts().assignSequence(state.getSequence(), ++index, command), command);
    }
}
