package com.dellwyn.skyline.bench.driver;

import java.time.Duration;
import java.util.List;

/**
 * Stretches the workload's update schedule, so that one fleet is measured at several rates. The last factor applies from
 * the start of the measured window, and the others share the warm-up equally. A single factor applies throughout.
 */
public record RateSteps(List<Double> factors, Duration warmup) {
    /** Returns the time since the start of the load of an update that the workload schedules at {@code workloadSeconds}. */
    double toLoadSeconds(double workloadSeconds) {
        int stepCount = factors.size() - 1;
        double loadSeconds = 0;
        double remainingSeconds = workloadSeconds;
        int index = 0;
        for (; index < stepCount; index++) {
            double stepSeconds = warmup.toMillis() / 1e3 / stepCount;
            if (remainingSeconds < stepSeconds * factors.get(index)) {
                break;
            }
            remainingSeconds -= stepSeconds * factors.get(index);
            loadSeconds += stepSeconds;
        }
        return loadSeconds + remainingSeconds / factors.get(index);
    }
}
