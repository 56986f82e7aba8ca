package com.dellwyn.skyline.server.control.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IdRangesTest {
    @Test
    void parsesAndFormatsRanges() {
        assertThat(IdRanges.parseIds("7, 1-3,2,0", 10)).containsExactly(0, 1, 2, 3, 7);
        assertThat(IdRanges.formatIds(List.of(7, 0, 1, 2, 3))).isEqualTo("0-3,7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a", "3-1", "-1", "1-11", "1234567"})
    void namesAnInvalidPart(String part) {
        assertThatThrownBy(() -> IdRanges.parseIds("1," + part, 10)).hasMessageStartingWith("'" + part + "'");
    }
}
