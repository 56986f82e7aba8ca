package com.dellwyn.skyline.server.candidate;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.candidate.ShippingCounters;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.model.EngineTicks;
import com.dellwyn.skyline.server.model.PoolParallelism;
import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link CandidateSource} of one term of one partition: each tick takes the queued input and seals a batch.
 * A tick that throws leaves the source in an unknown state, so the leadership stops and reports the failure once.
 */
final class Leadership implements CandidateSource.Sink<Subscription> {
    /** What all leaderships of a node share. */
    record Services(
            NodeRuntime runtime,
            ScheduledExecutorService pool,
            ScheduledExecutorService coalescingTimer,
            CandidateMemory memory,
            MeterRegistry registry) {}

    private static final long MAX_TIMELY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STARVATION_WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    final BacklogMeter backlog;

    private final Services services;
    private final NodeRuntime runtime;
    private final int partition;
    private final long term;
    private final ScheduledExecutorService pool;
    private final CandidateSource<Subscription> source;
    private final CandidateMemory.Account memory;
    private final Queue<Consumer<CandidateSource<Subscription>>> tasks = new ConcurrentLinkedQueue<>();
    private final Map<BoundedSender<SealedBatches>, SealedBatches.Builder> messages = new LinkedHashMap<>();

    /** Of the inventories of the current tick. */
    private final Map<Subscription, Long> maxSnapshotBytes = new HashMap<>();

    private final Counter shippedCounter;
    private final Counter filteredCounter;
    private final Timer tickTimer;
    private long reportedShippedCount;
    private long reportedFilteredCount;
    private long starvationEndNs;
    private volatile boolean isStarved;
    private volatile long nextTickDueNs;
    private volatile boolean isTickQueued;
    private volatile boolean isStopped;
    private volatile boolean hasSealed;

    Leadership(
            int partition,
            long term,
            long sequence,
            byte[] @Nullable [] records,
            Map<Integer, Long> dependencies,
            Services services) {
        this.services = services;
        pool = services.pool();
        runtime = services.runtime();
        MeterRegistry registry = services.registry();
        starvationEndNs = runtime.getMonotonicNs();
        this.partition = partition;
        this.term = term;
        backlog = new BacklogMeter(runtime::getMonotonicNs, EnginePhases.createForPartition(registry, partition));
        shippedCounter = registry.counter("skyline.candidate.changes.shipped");
        filteredCounter = registry.counter("skyline.candidate.changes.filtered");
        tickTimer = registry.timer("skyline.candidate.ticks");
        memory = services.memory().openAccount();
        source = new CandidateSource<>(
                sequence, records, dependencies, this, new PoolParallelism(pool, runtime::getMonotonicNs), memory);
        memory.setUsedBytes(source.countBytes());
    }

    long getTerm() {
        return term;
    }

    /** See {@code PartitionLoad.starved}. A late tick counts while it waits, which can take many seconds. Thread-safe. */
    boolean isStarved() {
        return isStarved || (isTickQueued && runtime.getMonotonicNs() - nextTickDueNs > MAX_TIMELY_TICK_NS);
    }

    /** Returns whether the first tick, which builds all certificates, has ended. */
    boolean hasSealed() {
        return hasSealed;
    }

    /** The first tick runs at once, because every cut waits for its certificates. */
    void start(Consumer<Throwable> failureHandler) {
        scheduleTick(0, failureHandler);
    }

    private void scheduleTick(long delayNs, Consumer<Throwable> failureHandler) {
        long dueNs = runtime.getMonotonicNs() + delayNs;
        nextTickDueNs = dueNs;
        isTickQueued = true;
        TaskGuard.scheduleTask(pool, delayNs, () -> {
            isTickQueued = false;
            try {
                if (!isStopped) {
                    runTick(dueNs);
                    scheduleTick(EngineTicks.computeSealDelayNanos(runtime), failureHandler);
                }
            } catch (Throwable failure) {
                // A node that shuts down stops its pool under a running tick.
                if (!isStopped) {
                    stop();
                    failureHandler.accept(failure);
                }
            }
        });
    }

    void stop() {
        isStopped = true;
        memory.close();
        backlog.close();
    }

    void submit(Consumer<CandidateSource<Subscription>> task) {
        if (!isStopped) {
            tasks.add(task);
        }
    }

    void submitInventory(Subscription subscription, StreamInventory inventory) {
        submit(_ -> {
            if (inventory.getMaxSnapshotBytes() > 0) {
                maxSnapshotBytes.put(subscription, inventory.getMaxSnapshotBytes());
            }
            source.applyInventory(subscription, inventory.getEntries().toByteArray());
        });
    }

    @Override
    public void onBatch(
            Subscription subscription,
            Kind kind,
            long sequence,
            long generation,
            Map<Integer, Long> dependencies,
            byte[] changes) {
        SealedBatches.Builder message = messages.computeIfAbsent(
                subscription.sender(),
                sender -> SealedBatches.newBuilder()
                        .setPartition(partition)
                        .setTerm(term)
                        .setSequence(sequence));
        if (kind == Kind.SNAPSHOT && changes.length > maxSnapshotBytes.getOrDefault(subscription, Long.MAX_VALUE)) {
            message.addBatches(
                    ZoneBatch.newBuilder().setSubscription(subscription.id()).setOmittedBytes(changes.length));
        } else if (kind != Kind.DELTA || changes.length > 0 || generation > 0 || !dependencies.isEmpty()) {
            ZoneBatch.Builder batch = ZoneBatch.newBuilder()
                    .setSubscription(subscription.id())
                    .setGeneration(generation)
                    .setKind(
                            switch (kind) {
                                case ANNOUNCEMENT -> ZoneBatch.Kind.KIND_ANNOUNCEMENT;
                                case SNAPSHOT -> ZoneBatch.Kind.KIND_SNAPSHOT;
                                case DELTA -> ZoneBatch.Kind.KIND_DELTA;
                            })
                    .setChanges(UnsafeByteOperations.unsafeWrap(changes));
            message.addBatches((dependencies.isEmpty() ? batch : batch.putAllDependencies(dependencies)).build());
        }
    }

    @Override
    public void onSealed() {
        messages.forEach(
                (sender, message) -> sender.sendCoalesced(message.build(), runtime, services.coalescingTimer()));
        messages.clear();
    }

    private void runTick(long dueNs) {
        long startNs = runtime.getMonotonicNs();
        long startCpuNs = runtime.getThreadCpuNs();
        backlog.startInput();
        for (int count = tasks.size(); count > 0; count--) {
            tasks.remove().accept(source);
        }
        source.sealBatches();
        maxSnapshotBytes.clear();
        memory.setUsedBytes(source.countBytes());
        backlog.finishInput();
        hasSealed = true;
        long endNs = runtime.getMonotonicNs();
        if (endNs - dueNs > Math.max(MAX_TIMELY_TICK_NS, 2 * (runtime.getThreadCpuNs() - startCpuNs))) {
            starvationEndNs = endNs + STARVATION_WINDOW_NS;
        }
        isStarved = endNs - starvationEndNs < 0;
        tickTimer.record(endNs - startNs, TimeUnit.NANOSECONDS);
        EngineTicks.logIfSlow(() -> "partition " + partition, dueNs, startNs, endNs);
        ShippingCounters counters = source.getCounters();
        shippedCounter.increment((double) (counters.getShippedCount() - reportedShippedCount));
        filteredCounter.increment((double) (counters.getFilteredCount() - reportedFilteredCount));
        reportedShippedCount = counters.getShippedCount();
        reportedFilteredCount = counters.getFilteredCount();
    }
}
