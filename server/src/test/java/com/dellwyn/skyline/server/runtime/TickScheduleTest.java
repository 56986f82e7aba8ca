package com.dellwyn.skyline.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickScheduleTest {
    @Test
    void lengthensTicksWithTheNodesPerCore() {
        assertThat(TickSchedule.selectSchedule(8, 1)).isEqualTo(TickSchedule.SHORT);
        assertThat(TickSchedule.selectSchedule(24, 8)).isEqualTo(TickSchedule.MEDIUM);
        assertThat(TickSchedule.selectSchedule(80, 8)).isEqualTo(TickSchedule.MEDIUM);
        assertThat(TickSchedule.selectSchedule(9, 1)).isEqualTo(TickSchedule.LONG);
        assertThat(TickSchedule.selectSchedule(24, 2)).isEqualTo(TickSchedule.LONG);
    }
}
