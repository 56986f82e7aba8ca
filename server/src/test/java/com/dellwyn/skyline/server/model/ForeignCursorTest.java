package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ForeignCursorTest {
    @Test
    @ExpectedToFail(value = "all logs that version 0.1.0 began keep base 0", withExceptions = AssertionError.class)
    void distinguishesTwoLogsOfTheFirstRelease() {
        RandomGenerator random = new SplittableRandom(1);
        long cursor = Sequences.computeNext(17, Sequences.drawBase(random), 18);
        long sequence = Sequences.computeNext(40, Sequences.drawBase(random), 41);

        assertThat(Sequences.isForeign(cursor, sequence)).isTrue();
    }
}
