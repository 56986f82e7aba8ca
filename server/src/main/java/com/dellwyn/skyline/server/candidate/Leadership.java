package com.dellwyn.skyline.server.candidate;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.candidate.ShippingCounters;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.server.model.PoolParallelism;
import com.dellwyn.skyline.server.peer.BoundedSender;
import com.dellwyn.skyline.server.peer.Ticks;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link CandidateSource} of one term of one partition: each tick takes the queued input and seals a batch.
 */
final class Leadership implements CandidateSource.Sink<Subscription> {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    /** The property trades freshness for CPU time; see journal/comparisons.md. */
    private static final long TICK_MS = Long.getLong("skyline.sealIntervalMs", 25L * Ticks.FACTOR);

    /** All partitions seal together, so that their batches share network writes, and just after their commits. */
    private static final Duration TICK_PHASE = Duration.ofMillis(15L * Ticks.FACTOR);

    private static final long MIN_LOGGED_TICK_MS = 1_000;
    private static final RateLimiter SLOW_TICK_LOG_LIMITER = RateLimiter.create(0.5);

    private final int partition;
    private final long term;
    private final ScheduledExecutorService pool;
    private final CandidateSource<Subscription> source;
    private final Queue<Consumer<CandidateSource<Subscription>>> tasks = new ConcurrentLinkedQueue<>();
    private final Map<BoundedSender<SealedBatches>, SealedBatches.Builder> messages = new HashMap<>();
    private final Counter shippedCounter;
    private final Counter filteredCounter;
    private final Timer tickTimer;
    private long reportedShippedCount;
    private long reportedFilteredCount;
    private volatile boolean isStopped;

    Leadership(
            int partition,
            long term,
            long sequence,
            byte[] @Nullable [] records,
            Map<Integer, Long> dependencies,
            ScheduledExecutorService pool,
            MeterRegistry registry) {
        this.pool = pool;
        this.partition = partition;
        this.term = term;
        shippedCounter = registry.counter("skyline.candidate.changes.shipped");
        filteredCounter = registry.counter("skyline.candidate.changes.filtered");
        tickTimer = registry.timer("skyline.candidate.ticks");
        source = new CandidateSource<>(sequence, records, dependencies, this, new PoolParallelism(pool));
    }

    long getTerm() {
        return term;
    }

    void start() {
        var _ = pool.schedule(
                () -> {
                    tickTimer.record(this::runTick);
                    if (!isStopped) {
                        start();
                    }
                },
                Ticks.computeDelayNanos(Duration.ofMillis(TICK_MS), TICK_PHASE),
                TimeUnit.NANOSECONDS);
    }

    void stop() {
        isStopped = true;
    }

    void submit(Consumer<CandidateSource<Subscription>> task) {
        if (!isStopped) {
            tasks.add(task);
        }
    }

    @Override
    public void onBatch(
            Subscription subscription, Kind kind, long sequence, Map<Integer, Long> dependencies, byte[] changes) {
        SealedBatches.Builder message = messages.computeIfAbsent(
                subscription.sender(),
                sender -> SealedBatches.newBuilder()
                        .setPartition(partition)
                        .setTerm(term)
                        .setSequence(sequence));
        if (kind != Kind.DELTA || changes.length > 0 || !dependencies.isEmpty()) {
            ZoneBatch.Builder batch = ZoneBatch.newBuilder()
                    .setSubscription(subscription.id())
                    .setAnnouncement(kind == Kind.ANNOUNCEMENT)
                    .setSnapshot(kind == Kind.SNAPSHOT)
                    .setChanges(UnsafeByteOperations.unsafeWrap(changes));
            message.addBatches((dependencies.isEmpty() ? batch : batch.putAllDependencies(dependencies)).build());
        }
    }

    @Override
    public void onSealed() {
        messages.forEach((sender, message) -> sender.sendCoalesced(message.build()));
        messages.clear();
    }

    private void runTick() {
        if (isStopped) {
            return;
        }
        long startNs = System.nanoTime();
        try {
            for (int count = tasks.size(); count > 0; count--) {
                tasks.remove().accept(source);
            }
            source.sealBatches();
        } catch (RuntimeException e) {
            // A node that shuts down stops its pool under a running tick.
            if (!isStopped) {
                isStopped = true;
                LOG.error(
                        "The candidate streams of partition {} stopped, so answers are stale until its leader changes",
                        partition,
                        e);
            }
        }
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        if (elapsedMs > MIN_LOGGED_TICK_MS && SLOW_TICK_LOG_LIMITER.tryAcquire()) {
            LOG.warn("A tick of partition {} took {} ms, which delays every cut", partition, elapsedMs);
        }
        ShippingCounters counters = source.getCounters();
        shippedCounter.increment((double) (counters.getShippedCount() - reportedShippedCount));
        filteredCounter.increment((double) (counters.getFilteredCount() - reportedFilteredCount));
        reportedShippedCount = counters.getShippedCount();
        reportedFilteredCount = counters.getFilteredCount();
    }
}
