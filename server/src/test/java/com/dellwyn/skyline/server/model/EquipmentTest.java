package com.dellwyn.skyline.server.model;

import static org.assertj.core.api.Assertions.assertThat;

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
}
