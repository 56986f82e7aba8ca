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
    /** While gateways limit the updates that overload an engine, its backlog falls below this after most ticks. */
    private static final long LATE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** If an engine is late for this long, updates are not the cause. */
    private static final long MAX_LATE_DURATION_NS = TimeUnit.SECONDS.toNanos(20);

    /** Long, so that a partition stays a main source while its updates are limited. */
    private static final long INPUT_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(5);

    /** A main source supplies at least this share of the input of the largest one. */
    private static final double MIN_MAIN_SOURCE_SHARE = 1.0 / 3;

    private final LongSupplier nanoClock;
    private final EnginePhases phases;
    private double[] inputSizes = new double[0];
    private long lastDecayNs;
    private long lastTimelyNs;

    private boolean hasQueuedInput;
    private long queuedArrivalNs;
    private boolean hasStartedInput;
    private long startedArrivalNs;

    public BacklogMeter(LongSupplier nanoClock, EnginePhases phases) {
        this.phases = phases;
        this.nanoClock = nanoClock;
        lastDecayNs = nanoClock.getAsLong();
        lastTimelyNs = lastDecayNs;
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
    }

    /** Must be called before the engine takes its queued input. */
    public synchronized void startInput() {
        if (hasQueuedInput && !hasStartedInput) {
            hasStartedInput = true;
            startedArrivalNs = queuedArrivalNs;
        }
        hasQueuedInput = false;
        phases.startTick(nanoClock.getAsLong());
    }

    /** Must be called when the engine has applied the input that it took. */
    public synchronized void finishInput() {
        hasStartedInput = false;
        long nowNs = nanoClock.getAsLong();
        phases.finishTick(nowNs);
        if (getAgeNs(nowNs) < LATE_AGE_NS) {
            lastTimelyNs = nowNs;
        }
    }

    /** Returns a backlog of age 0 if the engine has been late for {@link #MAX_LATE_DURATION_NS}. */
    public synchronized Backlog measureBacklog() {
        long nowNs = nanoClock.getAsLong();
        long ageNs = getAgeNs(nowNs);
        if (ageNs < LATE_AGE_NS) {
            lastTimelyNs = nowNs;
        }
        return nowNs - lastTimelyNs >= MAX_LATE_DURATION_NS
                ? Backlog.getDefaultInstance()
                : Backlog.newBuilder()
                        .setAgeMs((int) TimeUnit.NANOSECONDS.toMillis(ageNs))
                        .addAllPartitions(listMainSources())
                        .build();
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
