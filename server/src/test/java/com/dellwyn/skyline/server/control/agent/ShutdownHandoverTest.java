package com.dellwyn.skyline.server.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ShutdownHandoverTest {
    @Test
    void spacesTransfersBySizeWithinATotalOfEightSeconds() {
        assertThat(ShutdownHandover.computeTransferPauseMs(0, 13)).isZero();
        assertThat(ShutdownHandover.computeTransferPauseMs(8_000, 4)).isEqualTo(400);
        assertThat(ShutdownHandover.computeTransferPauseMs(50_000, 16)).isEqualTo(500);
    }
}
