package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchConfirmationsTest {
    private final BatchConfirmations confirmations = new BatchConfirmations();

    @Test
    void confirmsNothingUntilEveryPartitionHasCommitted() {
        confirmations.recordCommit(0, 100, 7);

        assertThat(confirmations.findConfirmation(2)).isEmpty();
    }

    @Test
    void reportsTheFirstBatchesSinceTheTimeOfTheSlowestPartition() {
        confirmations.recordCommit(0, 100, 7);
        confirmations.recordCommit(0, 300, 8);
        confirmations.recordCommit(0, 400, 9);
        confirmations.recordCommit(1, 200, 20);
        confirmations.recordCommit(1, 150, 21);

        Confirmation confirmation = confirmations.findConfirmation(2).orElseThrow();

        assertThat(confirmation.timeNanos()).isEqualTo(200);
        assertThat(confirmation.sequences()).containsExactly(8, 20);
    }
}
