package com.dellwyn.skyline.server.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.dellwyn.skyline.server.runtime.SystemRuntime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class GatewayWarmupTest {
    /** A node only logs a failed warm-up, so nothing else would notice that the gateway refuses its calls. */
    @Test
    @Timeout(120)
    void everyCallIsAnswered() {
        assertThatCode(() -> GatewayWarmup.runGateway(SystemRuntime.INSTANCE)).doesNotThrowAnyException();
    }
}
