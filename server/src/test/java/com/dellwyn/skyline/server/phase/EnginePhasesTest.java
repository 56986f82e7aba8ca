package com.dellwyn.skyline.server.phase;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.backlog.BacklogMeter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class EnginePhasesTest {
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private long nowNs;
    private final BacklogMeter meter = new BacklogMeter(() -> nowNs, EnginePhases.createForZone(registry, "z"));

    @Test
    void tickCountsOnceForEachSampledInput() {
        runTick(7, 10, 100);
        runTick(21, 50, 500);

        assertThat(getTimer("skyline.phase", "cut_wait").mean(NANOSECONDS)).isEqualTo(40);
        assertThat(getTimer("skyline.phase", "evaluation").mean(NANOSECONDS)).isEqualTo(400);
        assertThat(getTimer("skyline.engine.phase", "evaluation").count()).isEqualTo(4);
    }

    @Test
    void stoppedEngineLeavesNoSeries() {
        runTick(7, 10, 100);
        meter.close();
        runTick(7, 10, 100);

        assertThat(registry.find("skyline.engine.phase").meters()).isEmpty();
        assertThat(getTimer("skyline.phase", "evaluation").count()).isEqualTo(1);
    }

    private void runTick(int inputCount, long waitNs, long durationNs) {
        for (int index = 0; index < inputCount; index++) {
            meter.addInput(0, 1);
        }
        nowNs += waitNs;
        meter.startInput();
        nowNs += durationNs;
        meter.finishInput();
    }

    private Timer getTimer(String name, String phase) {
        return registry.get(name).tag("phase", phase).timer();
    }
}
