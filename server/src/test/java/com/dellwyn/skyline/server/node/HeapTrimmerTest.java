package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapTrimmerTest {
    @Test
    void collectsAfterGrowthAndAfterShrinkageButNotInBetween() {
        AtomicLong oldMb = new AtomicLong();
        List<Long> collectedSizesMb = new ArrayList<>();
        HeapTrimmer trimmer = new HeapTrimmer(() -> oldMb.get() << 20, () -> collectedSizesMb.add(oldMb.get()));

        for (long sizeMb : List.of(100, 7000, 4000, 3950, 4050, 4100, 4150)) {
            oldMb.set(sizeMb);
            trimmer.run();
        }

        assertThat(collectedSizesMb).containsExactly(7000L, 4000L, 4150L);
    }
}
