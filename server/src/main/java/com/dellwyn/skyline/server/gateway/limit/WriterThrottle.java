package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Slows the heaviest writers of a gateway while answers lag in zones that it does not watch, because an acknowledgement
 * promises freshness. The {@link BurstWindow} handles the other lags sooner, and finds the capacity faster. A writer's
 * <em>baseline</em> is the rate at which it wrote while answers were fresh. Only the excess over it is limited at first,
 * so a steady writer does not pay for another's burst. Not thread-safe. See journal/overload-budgets.md.
 *
 * <pre>
 * unlimited -> limited     answers lag: each tick halves the rate of the heaviest writers, down to their baselines
 * limited -> limited       answers are fresh: the limit grows fast up to half the rate that lagged, then grows slowly
 * limited -> unlimited     the writer has stayed below its limit for 10 s
 * </pre>
 *
 * @param <K> the identity of a writer
 */
final class WriterThrottle<K> {
    static final Duration TICK = Duration.ofMillis(250);
    static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final double MIN_RATE = 10;
    private static final int TICKS_PER_SECOND = (int) Duration.ofSeconds(1).dividedBy(TICK);
    private static final int HISTORY_TICK_COUNT = 8 * TICKS_PER_SECOND;

    /** A lag shows this late, so the newest rates may be its cause and are no part of the baseline. */
    private static final int UNCONFIRMED_TICK_COUNT = 3 * TICKS_PER_SECOND;

    /** Covers the share that a client shifts here from one of three gateways. */
    private static final double BASELINE_HEADROOM = 1.5;

    /** The updates of a burst may cost more than those of the baseline, as in a repricing. */
    private static final double BURSTING_HEADROOM = 1.2;

    /** How much of its unused baseline a writer may send at once, without a burst. */
    private static final long BASELINE_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Below this share of the shared minimum rate, a writer needs no baseline. */
    private static final double LIGHT_WRITER_SHARE = 0.125;

    /** If there are more writers than this, they share the allowances of this many light ones. */
    private static final int MAX_LIGHT_WRITER_COUNT = 16;

    /** A writer may catch up by this much of its baseline, since whatever delayed answers may have delayed it too. */
    private static final double CATCH_UP_SECONDS = 3;

    /** If most zones lag for longer than a burst's backlog lasts, the capacity has fallen, and baselines are lowered. */
    private static final int BASELINE_GRACE_TICK_COUNT = 8 * TICKS_PER_SECOND;

    /** After a large writer's pause, such as that between an import and its stream, zones lag until their code is compiled. */
    private static final int COLD_START_TICK_COUNT = 45 * TICKS_PER_SECOND;

    /** The part of a cold start in which most zones may lag although the cluster has the capacity for its load. */
    private static final int FIRST_COMPILATION_TICK_COUNT = 15 * TICKS_PER_SECOND;

    private static final double BASELINE_DECAY_PER_TICK = 0.93;
    private static final double BASELINE_RECOVERY_PER_TICK = 1.005;
    private static final double MIN_BASELINE_SHARE = 0.2;

    /** A few zones that still lag after this are slow for another reason, such as their queries. */
    private static final int MAX_PARTIAL_LAG_TICK_COUNT = 20 * TICKS_PER_SECOND;

    /** The growth after the first lag. It falls with the square of the number of lags, so a lasting excess causes few. */
    private static final double FIRST_GROWTH_PER_TICK = 0.04;

    private static final double FAST_GROWTH_PER_TICK = 1.4;

    /** Lags that follow each other lower the end of the fast growth only this much, as writes may not be their cause. */
    private static final double SAFE_RATE_DECAY = 0.8;

    private static final int MAX_COUNTED_LAGS = 3;
    private static final int RELEASE_TICK_COUNT = 10 * TICKS_PER_SECOND;
    private static final int IDLE_TICK_COUNT = 300 * TICKS_PER_SECOND;

    private final Map<K, Writer> writers = new HashMap<>();
    private final double sharedMinRate;
    private long tickCount;
    private long coldStartEndTick;
    private long loadStartTick;
    private long lastLagTick = -UNCONFIRMED_TICK_COUNT;
    private long lastTickNs;
    private int lagTickCount;
    private long activeWriterCount;
    private double baselineShare = 1;

    /** {@code sharedMinRate} is the updates per second that the limited writers share, however long answers lag. */
    WriterThrottle(double sharedMinRate, long nowNs) {
        this.sharedMinRate = sharedMinRate;
        lastTickNs = nowNs;
    }

    /** Returns how long the request must wait, or throws RESOURCE_EXHAUSTED if that would be too long. */
    long admitUpdates(K key, int updateCount, long nowNs) {
        Writer writer = writers.computeIfAbsent(key, _ -> new Writer(nowNs));
        if (tickCount - writer.lastUseTick > UNCONFIRMED_TICK_COUNT && writer.computeBaseline() > sharedMinRate) {
            coldStartEndTick = tickCount + COLD_START_TICK_COUNT;
            loadStartTick = tickCount;
        }
        writer.lastUseTick = tickCount;
        long delayNs = 0;
        if (writer.isLimited()) {
            delayNs = Math.max(0, writer.nextFreeNs - nowNs);
            if (delayNs > TICK.toNanos()) {
                writer.lastSaturatedTick = tickCount;
            }
            if (delayNs > MAX_DELAY_NS) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription(
                                "answers have lagged behind updates, so this client may currently send %.0f updates per second"
                                        .formatted(writer.limit))
                        .asRuntimeException();
            }
            writer.nextFreeNs = nowNs
                    + Math.max(writer.nextFreeNs - nowNs, -writer.maxCreditNs)
                    + (long) (1e9 * updateCount / writer.limit);
        }
        writer.tickUpdateCount += updateCount;
        return delayNs;
    }

    /** Returns whether an admitted request is within its writer's baseline, and otherwise belongs to a burst. */
    boolean tryChargeBaseline(K key, int updateCount, double capacityShare, long nowNs) {
        Writer writer = writers.computeIfAbsent(key, _ -> new Writer(nowNs));
        if (writer.baselineFreeNs - nowNs > 0) {
            return false;
        }
        double lightRate = LIGHT_WRITER_SHARE
                * sharedMinRate
                * MAX_LIGHT_WRITER_COUNT
                / Math.max(MAX_LIGHT_WRITER_COUNT, activeWriterCount);
        double headroom = isBursting(key) ? BURSTING_HEADROOM : BASELINE_HEADROOM;
        double rate =
                capacityShare * Math.max(lightRate, headroom * Math.min(writer.activeRate, writer.computeBaseline()));
        writer.baselineFreeNs = nowNs
                + Math.max(writer.baselineFreeNs - nowNs, -BASELINE_CREDIT_NS)
                + (long) (1e9 * updateCount / rate);
        return true;
    }

    /** Returns whether a request of this writer has recently waited for the {@link BurstWindow}. */
    boolean isBursting(K key) {
        Writer writer = writers.get(key);
        return writer != null && tickCount < writer.burstEndTick;
    }

    /** Records that a request waits for the {@link BurstWindow}. The rate that the window allows is no baseline. */
    void onBurstDelayed(K key, long nowNs) {
        writers.computeIfAbsent(key, _ -> new Writer(nowNs)).burstEndTick = tickCount + 2L * TICKS_PER_SECOND;
    }

    /** Returns whether writes have just begun, or a large writer has just resumed, so that a lag may be due to compilation. */
    boolean isLoadStarting() {
        return tickCount - loadStartTick < FIRST_COMPILATION_TICK_COUNT;
    }

    /** Counts the writers that have a rate limit, or whose bursts are being delayed. */
    int countLimitedWriters() {
        return (int) writers.values().stream()
                .filter(writer -> writer.isLimited() || tickCount < writer.burstEndTick)
                .count();
    }

    /** Must be called once per {@link #TICK}. A lag that {@code isPaced} by the {@link BurstWindow} lowers no limit. */
    void onTick(Lag lag, boolean isPaced, long nowNs) {
        double elapsedSeconds = Math.max(nowNs - lastTickNs, 1) / 1e9;
        lastTickNs = nowNs;
        tickCount++;
        lagTickCount = lag == Lag.LAG_NONE ? 0 : lagTickCount + 1;
        boolean isLagging =
                lag == Lag.LAG_MOST_ZONES || (lagTickCount > 0 && lagTickCount <= MAX_PARTIAL_LAG_TICK_COUNT);
        writers.values().removeIf(writer -> tickCount - writer.lastUseTick > IDLE_TICK_COUNT);
        writers.values().forEach(writer -> writer.measureRate(elapsedSeconds, tickCount));
        // Also during a lag: a client that has left must not count as limited, nor keep a part of the shared minimum
        // rate.
        writers.values().stream()
                .filter(writer -> tickCount - writer.lastUseTick > RELEASE_TICK_COUNT)
                .forEach(Writer::removeLimit);
        activeWriterCount = writers.values().stream()
                .filter(writer -> tickCount - writer.lastUseTick <= UNCONFIRMED_TICK_COUNT)
                .count();
        loadStartTick = activeWriterCount == 0 ? tickCount : loadStartTick;
        if (!isLagging) {
            baselineShare = Math.min(1, baselineShare * BASELINE_RECOVERY_PER_TICK);
            writers.values().forEach(writer -> writer.onFreshTick(tickCount, tickCount - lastLagTick));
            return;
        }
        lastLagTick = tickCount;
        if (isPaced) {
            return;
        }
        if (lag == Lag.LAG_MOST_ZONES
                && tickCount >= coldStartEndTick
                && (lagTickCount > BASELINE_GRACE_TICK_COUNT || baselineShare < 1)) {
            baselineShare = Math.max(
                    MIN_BASELINE_SHARE, Math.min(baselineShare, 1 / BASELINE_HEADROOM) * BASELINE_DECAY_PER_TICK);
        }
        limitHeaviestWriters(nowNs);
    }

    private void limitHeaviestWriters(long nowNs) {
        long limitedCount = writers.values().stream().filter(Writer::isLimited).count();
        double minRate = Math.max(MIN_RATE, sharedMinRate / Math.max(1, limitedCount));
        ToDoubleFunction<Writer> floor =
                writer -> Math.max(minRate, BASELINE_HEADROOM * baselineShare * writer.computeBaseline());
        List<Writer> excessiveWriters = writers.values().stream()
                .filter(writer -> writer.getAllowedRate() > floor.applyAsDouble(writer))
                .toList();
        double level = excessiveWriters.stream()
                        .mapToDouble(Writer::getAllowedRate)
                        .max()
                        .orElse(0)
                / 2;
        for (Writer writer : excessiveWriters) {
            if (writer.getAllowedRate() > level) {
                writer.lowerLimit(
                        Math.max(level, floor.applyAsDouble(writer)),
                        baselineShare < 1 ? 0 : CATCH_UP_SECONDS * writer.computeBaseline(),
                        tickCount,
                        nowNs);
            }
        }
    }

    private static final class Writer {
        /** The rates of the latest ticks in which answers were fresh and this writer was active and not held back. */
        private final float[] freshRates = new float[HISTORY_TICK_COUNT];

        private int nextRateIndex;
        private double tickRate;

        /** A moving average over about a second. */
        private double rate;

        /** A moving average over about 4 s in which the writer was active outside a burst. It also falls during a lag, as after an import. */
        private double activeRate;

        private double fastGrowthLimit;
        private int lagCount;
        private boolean isLimitFalling;
        double limit = Double.POSITIVE_INFINITY;
        long tickUpdateCount;
        long nextFreeNs;
        long maxCreditNs;
        long lastUseTick;
        long lastSaturatedTick;
        long baselineFreeNs;
        long burstEndTick;

        Writer(long nowNs) {
            baselineFreeNs = nowNs - BASELINE_CREDIT_NS;
        }

        void removeLimit() {
            limit = Double.POSITIVE_INFINITY;
            lagCount = 0;
        }

        boolean isLimited() {
            return limit < Double.POSITIVE_INFINITY;
        }

        double getAllowedRate() {
            return Math.min(rate, limit);
        }

        void measureRate(double elapsedSeconds, long tick) {
            tickRate = tickUpdateCount / elapsedSeconds;
            tickUpdateCount = 0;
            rate += (tickRate - rate) / TICKS_PER_SECOND;
            if (tickRate > 0 && tick >= burstEndTick) {
                activeRate += (tickRate - activeRate) / (4 * TICKS_PER_SECOND);
            }
        }

        double computeBaseline() {
            return IntStream.range(0, HISTORY_TICK_COUNT - UNCONFIRMED_TICK_COUNT)
                    .mapToDouble(age -> freshRates[(nextRateIndex + age) % HISTORY_TICK_COUNT])
                    .average()
                    .orElseThrow();
        }

        void lowerLimit(double newLimit, double catchUpCount, long tick, long nowNs) {
            maxCreditNs = TICK.toNanos() + (long) (1e9 * catchUpCount / newLimit);
            if (!isLimited()) {
                nextFreeNs = nowNs - maxCreditNs;
            }
            if (!isLimitFalling && (!isLimited() || getAllowedRate() > fastGrowthLimit)) {
                fastGrowthLimit = Math.max(getAllowedRate() / 2, isLimited() ? SAFE_RATE_DECAY * fastGrowthLimit : 0);
                lagCount = Math.min(lagCount + 1, MAX_COUNTED_LAGS);
            } else if (!isLimitFalling) {
                fastGrowthLimit *= SAFE_RATE_DECAY;
            }
            isLimitFalling = true;
            limit = newLimit;
            lastSaturatedTick = tick;
        }

        void onFreshTick(long tick, long freshTickCount) {
            if (lagCount > 1 && freshTickCount % RELEASE_TICK_COUNT == 0) {
                lagCount--;
            }
            isLimitFalling = false;
            if (freshTickCount > UNCONFIRMED_TICK_COUNT
                    && tick >= burstEndTick
                    && tick - lastUseTick <= TICKS_PER_SECOND
                    && (!isLimited() || tick - lastSaturatedTick > 2L * TICKS_PER_SECOND)) {
                freshRates[nextRateIndex] = (float) tickRate;
                nextRateIndex = (nextRateIndex + 1) % HISTORY_TICK_COUNT;
            }
            if (!isLimited() || tick - lastSaturatedTick > RELEASE_TICK_COUNT) {
                removeLimit();
            } else if (limit < fastGrowthLimit) {
                limit = Math.min(FAST_GROWTH_PER_TICK * limit, fastGrowthLimit);
            } else {
                limit *= 1 + FIRST_GROWTH_PER_TICK / (lagCount * lagCount);
            }
        }
    }
}
