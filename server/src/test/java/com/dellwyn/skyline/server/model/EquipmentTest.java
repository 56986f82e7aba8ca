package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EquipmentTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "frigorífico 2",
                " Frigorífico-2",
                "frigorífico\u00a02\u00a0",
                "frigori\u0301fico_2",
                "frigorífico \uff12"
            })
    void spellingsOfANameHaveOneStoredForm(String name) {
        assertThat(Equipment.normalize(name)).isEqualTo("frigorífico_2");
    }

    @Test
    void storedFormIsItsOwnStoredForm() {
        Stream<String> names = IntStream.range(0, 0x20000)
                .mapToObj(Character::toString)
                .flatMap(letter -> Stream.of("", "\u030c", "\u0331", "\u0342", "\u0308\u0301")
                        .map(letter::concat));

        assertThat(names.map(Equipment::toStoredForm)
                        .filter(stored -> !Equipment.toStoredForm(stored).equals(stored)))
                .isEmpty();
    }

    @Test
    void unpairedSurrogateIsRefused() {
        assertThatThrownBy(() -> Equipment.normalize("van\ud83d"))
                .hasMessageContaining("equipment has an unpaired surrogate");
    }

    /** Its normalization would take hours. */
    @Test
    void longRunOfCombiningMarksIsRefusedWithoutNormalization() {
        String name = "a" + "\u0301".repeat(2_000_000) + "\u0316".repeat(2_000_000);

        assertThatThrownBy(() -> Equipment.normalize(name))
                .hasMessage("INVALID_ARGUMENT: equipment has 8000001 bytes of UTF-8, but must have at most 32");
        assertThat(Equipment.isSame(name, "reefer")).isFalse();
    }
}
