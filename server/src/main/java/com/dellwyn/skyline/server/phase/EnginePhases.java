package com.dellwyn.skyline.server.phase;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Times a sample of one engine's input: its wait for a tick, and that tick. A long tick delays more input than a short
 * one, so it counts more often. Each duration goes to the node's histogram and to a sum for the engine. Not thread-safe.
 */
public final class EnginePhases {
    /** A prime, so that no partition's batches are always skipped. */
    private static final int SAMPLE_INTERVAL = 7;

    private static final int MAX_SAMPLE_COUNT = 8_192;
    private static final String ENGINE_TIMER_NAME = "skyline.engine.phase";

    private final MeterRegistry registry;
    private final String engineName;
    private final Phase waitPhase;
    private final Phase tickPhase;
    private final Timer waitHistogram;
    private final Timer tickHistogram;
    private final LongArrayList queuedArrivalsNs = new LongArrayList();
    private final LongArrayList tickStartsNs = new LongArrayList();
    private int skippedCount;
    private boolean hasEngineTimers;
    private boolean isClosed;

    private EnginePhases(MeterRegistry registry, String engineName, Phase waitPhase, Phase tickPhase) {
        this.registry = registry;
        this.engineName = engineName;
        this.waitPhase = waitPhase;
        this.tickPhase = tickPhase;
        waitHistogram = waitPhase.registerHistogram(registry);
        tickHistogram = tickPhase.registerHistogram(registry);
    }

    public static EnginePhases createForPartition(MeterRegistry registry, int partition) {
        return new EnginePhases(registry, Integer.toString(partition), Phase.SEAL_WAIT, Phase.SEAL);
    }

    public static EnginePhases createForZone(MeterRegistry registry, String zoneName) {
        return new EnginePhases(registry, zoneName, Phase.CUT_WAIT, Phase.EVALUATION);
    }

    public String getEngineName() {
        return engineName;
    }

    /** Counts one input, and returns whether the caller must pass its arrival to {@link #addSample}. */
    public boolean countInput() {
        skippedCount = (skippedCount + 1) % SAMPLE_INTERVAL;
        return skippedCount == 0 && queuedArrivalsNs.size() + tickStartsNs.size() < MAX_SAMPLE_COUNT;
    }

    public void addSample(long arrivalNs) {
        queuedArrivalsNs.add(arrivalNs);
    }

    public void startTick(long nowNs) {
        int sampleCount = queuedArrivalsNs.size();
        recordAges(queuedArrivalsNs, nowNs, waitPhase, waitHistogram);
        for (int index = 0; index < sampleCount; index++) {
            tickStartsNs.add(nowNs);
        }
    }

    public void finishTick(long nowNs) {
        recordAges(tickStartsNs, nowNs, tickPhase, tickHistogram);
    }

    /** Removes the engine's series. */
    public void close() {
        if (hasEngineTimers && !isClosed) {
            List.of(waitPhase, tickPhase).forEach(phase -> registry.remove(registerEngineTimer(phase)));
        }
        isClosed = true;
    }

    private void recordAges(LongArrayList timesNs, long nowNs, Phase phase, Timer histogram) {
        if (!timesNs.isEmpty() && !isClosed) {
            // Not cached, because the engine's predecessor can remove the series after this engine has started.
            Timer engineTimer = registerEngineTimer(phase);
            hasEngineTimers = true;
            for (int index = 0; index < timesNs.size(); index++) {
                histogram.record(nowNs - timesNs.getLong(index), TimeUnit.NANOSECONDS);
                engineTimer.record(nowNs - timesNs.getLong(index), TimeUnit.NANOSECONDS);
            }
        }
        timesNs.clear();
    }

    private Timer registerEngineTimer(Phase phase) {
        return registry.timer(ENGINE_TIMER_NAME, "engine", engineName, "phase", phase.getLabel());
    }
}
