package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.Backlog;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Measures the age of the oldest input that one engine has not applied, and which partitions it gets input from. Thread-safe. */
public final class BacklogMeter {
    /** A shorter backlog is the normal wait for a tick. */
    public static final int MIN_AGE_MS = 250;

    /** Long, so that a partition stays a main source while its updates are limited. */
    private static final long INPUT_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(5);

    /** A main source supplies at least this share of the input of the largest one. */
    private static final double MIN_MAIN_SOURCE_SHARE = 1.0 / 3;

    private final LongSupplier nanoClock;
    private final EnginePhases phases;
    private double[] inputSizes = new double[0];
    private long lastDecayNs;
    private final FixedCost fixedCost = new FixedCost();

    private boolean hasQueuedInput;
    private long queuedArrivalNs;
    private boolean hasStartedInput;
    private long startedArrivalNs;
    private long queuedSize;
    private long startedSize;
    private long tickStartNs;

    public BacklogMeter(LongSupplier nanoClock, EnginePhases phases) {
        this.phases = phases;
        this.nanoClock = nanoClock;
        lastDecayNs = nanoClock.getAsLong();
    }

    /** Records the arrival of input from {@code partition}. {@code size} has any unit that is proportional to its updates. */
    public synchronized void addInput(int partition, int size) {
        if (!hasQueuedInput) {
            hasQueuedInput = true;
            queuedArrivalNs = nanoClock.getAsLong();
            decayInputSizes(queuedArrivalNs);
        }
        if (phases.countInput()) {
            phases.addSample(nanoClock.getAsLong());
        }
        if (partition >= inputSizes.length) {
            inputSizes = Arrays.copyOf(inputSizes, partition + 1);
        }
        inputSizes[partition] += size;
        queuedSize += size;
    }

    /** Must be called before the engine takes its queued input. */
    public synchronized void startInput() {
        if (hasQueuedInput && !hasStartedInput) {
            hasStartedInput = true;
            startedArrivalNs = queuedArrivalNs;
        }
        hasQueuedInput = false;
        startedSize += queuedSize;
        queuedSize = 0;
        tickStartNs = nanoClock.getAsLong();
        phases.startTick(tickStartNs);
    }

    /** Must be called when the engine has applied the input that it took. */
    public synchronized void finishInput() {
        hasStartedInput = false;
        long nowNs = nanoClock.getAsLong();
        phases.finishTick(nowNs);
        fixedCost.addTick(startedSize, nowNs - tickStartNs, nowNs);
        startedSize = 0;
    }

    /** Returns an age of 0 if it is short, or if fewer updates would not shorten it. */
    public synchronized Backlog measureBacklog() {
        long ageNs = getAgeNs(nanoClock.getAsLong());
        int ageMs = (int) TimeUnit.NANOSECONDS.toMillis(ageNs);
        Backlog.Builder backlog = Backlog.newBuilder().setEngineName(phases.getEngineName());
        if (ageMs >= MIN_AGE_MS && !fixedCost.explainsAge(ageNs)) {
            backlog.setAgeMs(ageMs).addAllPartitions(listMainSources());
        }
        return backlog.build();
    }

    /** Must be called when the engine stops. */
    public synchronized void close() {
        phases.close();
    }

    private long getAgeNs(long nowNs) {
        if (hasStartedInput) {
            return nowNs - startedArrivalNs;
        }
        return hasQueuedInput ? nowNs - queuedArrivalNs : 0;
    }

    private List<Integer> listMainSources() {
        double minSize = MIN_MAIN_SOURCE_SHARE * Arrays.stream(inputSizes).max().orElse(0);
        return IntStream.range(0, inputSizes.length)
                .filter(partition -> inputSizes[partition] > minSize)
                .boxed()
                .toList();
    }

    private void decayInputSizes(long nowNs) {
        double factor = Math.pow(0.5, (double) (nowNs - lastDecayNs) / INPUT_HALF_LIFE_NS);
        Arrays.setAll(inputSizes, partition -> factor * inputSizes[partition]);
        lastDecayNs = nowNs;
    }
}
