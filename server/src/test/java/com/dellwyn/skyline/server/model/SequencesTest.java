package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SequencesTest {
    @Test
    void keepsTheBaseOfTheFirstCommandAndFitsADouble() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 10_000; round++) {
            long base = Sequences.drawBase(random);
            long otherBase = Sequences.drawBase(random);
            long index = random.nextLong(3, 99_000_000_000L);
            long first = Sequences.computeNext(0, base, 2);
            long later = Sequences.computeNext(first, otherBase, index);

            assertThat(later).isEqualTo(base + index).isLessThan(1L << 53);
            assertThat(Sequences.isForeign(first - 1000, later)).isFalse();
            assertThat(Sequences.isForeign(0, later)).isFalse();
            assertThat(Sequences.isForeign(index, later)).isTrue();
            assertThat(Sequences.isForeign(Long.MAX_VALUE, later)).isTrue();
            assertThat(Sequences.isForeign(otherBase + 2, later)).isEqualTo(otherBase != base);
        }
    }

    @Test
    void continuesALogOfTheFirstRelease() {
        assertThat(Sequences.computeNext(0, 0, 2)).isEqualTo(2);
        assertThat(Sequences.computeNext(2, Sequences.drawBase(new SplittableRandom(1)), 3))
                .isEqualTo(3);
    }
}
