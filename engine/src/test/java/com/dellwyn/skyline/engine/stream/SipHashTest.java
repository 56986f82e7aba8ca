package com.dellwyn.skyline.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SipHashTest {
    /** The values are those of {@code hash(bytes(range(length)))} in Python 3.11 with {@code PYTHONHASHSEED=0}. */
    @Test
    void matchesAnotherImplementation() {
        byte[] bytes = new byte[64];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) index;
        }

        assertThat(IntStream.of(8, 15, 63).mapToObj(length -> SipHash.computeHash(0, bytes, length)))
                .containsExactly(-1525574692105212182L, -932606700130547222L, 4061470857350050649L);
        assertThat(SipHash.computeHash(1, bytes, 8)).isNotEqualTo(SipHash.computeHash(0, bytes, 8));
    }
}
