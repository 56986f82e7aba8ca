package com.dellwyn.skyline.server.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ControlAgentTest {
    @Test
    void spacesTransfersBySizeWithinATotalOfEightSeconds() {
        assertThat(ControlAgent.computeTransferPauseMs(0, 13)).isZero();
        assertThat(ControlAgent.computeTransferPauseMs(8_000, 4)).isEqualTo(400);
        assertThat(ControlAgent.computeTransferPauseMs(50_000, 16)).isEqualTo(500);
    }
}
