package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.runtime.EpochClock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionEpochsTest {
    private final List<Long> closedEpochs = new ArrayList<>();
    private final PartitionEpochs epochs =
            new PartitionEpochs(new EpochClock(() -> 0, Instant.EPOCH), closedEpochs::add);

    @Test
    void entriesEndTheEpochsWhoseClosingsWereLostOrOvertaken() {
        epochs.onEntry(100);
        epochs.onEntry(101);
        epochs.onEpochClosed(100);
        assertThat(closedEpochs).containsExactly(100L);
        epochs.onEpochClosed(104);
        assertThat(closedEpochs).containsExactly(100L, 101L, 104L);
    }

    @Test
    void leaderWithAnEarlierClockStillEndsBatches() {
        epochs.onEpochClosed(9_000);
        epochs.onEntry(100);
        epochs.onEpochClosed(100);
        assertThat(closedEpochs).containsExactly(9_000L, 9_000L);
    }
}
