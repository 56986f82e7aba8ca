package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class VectorKernelsTest {
    @Test
    void namesOnlyTheClassesThatUseVectors() {
        assertThat(VectorKernels.createFlags())
                .anyMatch(flag -> flag.contains(",com.dellwyn.skyline.engine.certificate.Sectors::*,"))
                .noneMatch(flag -> flag.contains(".Criteria::"));
    }
}
