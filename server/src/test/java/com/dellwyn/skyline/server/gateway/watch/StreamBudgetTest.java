package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.gateway.watch.StreamBudget.Account;
import com.dellwyn.skyline.server.gateway.watch.StreamBudget.Verdict;
import com.dellwyn.skyline.server.memory.BytePool;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamBudgetTest {
    private static final int LIMIT_BYTES = 1 << 20;

    private final StreamBudget budget = new StreamBudget(new BytePool(LIMIT_BYTES), 0);
    private final Account stalled = openAccount();

    @Test
    void stalledStreamIsLeftAloneWithinTheLimit() {
        stalled.setUnsentBytes(LIMIT_BYTES, 0);

        assertThat(stalled.judgeStream(100 * StreamBudget.RESET_DELAY_NS)).isEqualTo(Verdict.KEEP);
    }

    @Test
    void stalledStreamFirstLosesItsChangesAndThenEnds() {
        stalled.setUnsentBytes(2 * LIMIT_BYTES, 0);

        assertThat(stalled.judgeStream(StreamBudget.SUSPENSION_DELAY_NS - 1)).isEqualTo(Verdict.KEEP);
        assertThat(stalled.judgeStream(StreamBudget.SUSPENSION_DELAY_NS)).isEqualTo(Verdict.SUSPEND_QUERIES);
        assertThat(stalled.judgeStream(StreamBudget.RESET_DELAY_NS)).isEqualTo(Verdict.RESET_STREAM);
    }

    @Test
    void progressProtectsAStreamWithinLimits() {
        stalled.setUnsentBytes(3 * LIMIT_BYTES, 0);
        long nowNs = StreamBudget.MAX_READ_NS - 1;
        stalled.setSentBytes(LIMIT_BYTES, nowNs);

        assertThat(stalled.judgeStream(nowNs)).isEqualTo(Verdict.KEEP);
        assertThat(stalled.judgeStream(nowNs + 1)).isEqualTo(Verdict.RESET_STREAM);
        openAccount().setUnsentBytes(3 * LIMIT_BYTES, 0);
        assertThat(stalled.judgeStream(nowNs)).isEqualTo(Verdict.RESET_STREAM);
    }

    @Test
    void streamThatReadsInBurstsIsNotResetHoweverMuchTheOthersHold() {
        openAccount().setUnsentBytes(10 * LIMIT_BYTES, 0);
        stalled.setUnsentBytes(2 * LIMIT_BYTES, 0);
        stalled.setSentBytes(10 * BytePool.MIN_BYTES_PER_SECOND, 1);

        assertThat(stalled.judgeStream(TimeUnit.SECONDS.toNanos(12))).isEqualTo(Verdict.SUSPEND_QUERIES);
        assertThat(stalled.judgeStream(TimeUnit.SECONDS.toNanos(13))).isEqualTo(Verdict.RESET_STREAM);
    }

    @Test
    void smallStalledStreamEndsIfTheBudgetStaysExceeded() {
        openAccount().setUnsentBytes(2 * LIMIT_BYTES, 0);
        stalled.setUnsentBytes(StreamBudget.MIN_RESET_BYTES / 2, 0);

        assertThat(stalled.judgeStream(StreamBudget.RESET_DELAY_NS)).isEqualTo(Verdict.SUSPEND_QUERIES);
        assertThat(stalled.judgeStream(2 * StreamBudget.RESET_DELAY_NS)).isEqualTo(Verdict.RESET_STREAM);
    }

    @Test
    void newStreamsOfOneConnectionLeaveRoomForThoseOfAnother() {
        for (int index = 0; index < 1_000; index++) {
            Account account = budget.new Account("heavy", 0);
            if (account.tryStartOpening(false, 0)) {
                account.addPendingBytes(LIMIT_BYTES / 16);
            }
        }

        assertThat(budget.new Account("light", 0).tryStartOpening(true, 0)).isTrue();
    }

    @Test
    void newStreamsShareARateOfDetailedAnswersAndAReaderDoesNot() {
        assertThat(Stream.generate(() -> openAccount().tryStartOpening(true, 0))
                        .limit(100)
                        .filter(Boolean::booleanValue))
                .hasSize(StreamBudget.UNPROVEN_DETAILS_BURST_COUNT);

        Account reader = openAccount();
        assertThat(reader.tryStartOpening(false, 0)).isTrue();
        reader.onWrite(1_000, 1);
        reader.setUnsentBytes(0, 0);
        assertThat(reader.tryStartOpening(true, 0)).isTrue();
        assertThat(openAccount().tryStartOpening(true, StreamBudget.UNPROVEN_DETAILS_INTERVAL_NS))
                .isTrue();
    }

    @Test
    void firstAnswersDoubleWithEachThatIsReadPastTheLimit() {
        stalled.setUnsentBytes(3 * LIMIT_BYTES, 0);
        Account reader = openAccount();
        assertThat(reader.tryStartOpening(true, 0)).as("with details").isFalse();

        for (int expectedCount : new int[] {1, 2, 4, 8}) {
            assertThat(Stream.generate(() -> reader.tryStartOpening(false, 0))
                            .limit(20)
                            .filter(Boolean::booleanValue))
                    .hasSize(expectedCount);
            reader.onWrite(1_000, expectedCount);
            reader.setUnsentBytes(0, 0);
        }
    }

    /** Opens the account of a stream with a connection of its own. */
    private Account openAccount() {
        return budget.new Account(new Object(), 0);
    }
}
