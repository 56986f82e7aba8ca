package com.dellwyn.skyline.server.partition.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import org.junit.jupiter.api.Test;

final class FeedRepairTest {
    @Test
    void limitCoversTheEntriesAfterAMoveToAnotherBase() {
        long base = Sequences.deriveBase("cluster", 0);
        FeedPage page = FeedPage.newBuilder()
                .setThrough(20)
                .setSkippedSequenceCount(5_000)
                .setAppliedSequence(base + 5_030)
                .build();

        assertThat(FeedRepair.computeLimit(page, 10, 30)).isEqualTo(base + 5_030);
    }
}
