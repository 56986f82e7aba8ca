package com.dellwyn.skyline.server.partition.candidate;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.candidate.ShippingCounters;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.memory.EngineAccount;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.EngineTicks;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.model.PoolParallelism;
import com.dellwyn.skyline.server.phase.EnginePhases;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.google.common.base.Suppliers;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link CandidateSource} of one replica: each closed epoch starts a tick, which seals its entries.
 * A tick that throws leaves the source in an unknown state, so this stops and reports the failure once.
 */
final class PartitionStreams implements CandidateSource.Sink<ZoneSubscription> {
    /** What all engines of a node share. */
    record Services(
            NodeRuntime runtime,
            ScheduledExecutorService pool,
            ScheduledExecutorService coalescingTimer,
            HeapLedger memory,
            MeterRegistry registry) {}

    /** The entries that wait for the engines exceed their share of the heap. A new engine reads the rows instead. */
    static final class QueueOverflowException extends IllegalStateException {
        private static final long serialVersionUID = 1;
    }

    private record ClosedEpoch(long epoch, List<Runnable> entries, long byteCount) {}

    /** The header of a record's array, its slot and the reference to it. */
    private static final int RECORD_OVERHEAD_BYTES = 24;

    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private static final int MAX_SEPARATE_EPOCH_COUNT = 30;
    private static final long MAX_TIMELY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STARVATION_WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    final BacklogMeter backlog;

    private final Services services;
    private final NodeRuntime runtime;
    private final int partition;
    private final long engineId;
    private final ScheduledExecutorService pool;

    /** Is created by the first tick. */
    private final Supplier<CandidateSource<ZoneSubscription>> source;

    private final EngineAccount memory;
    private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
    private final Queue<ClosedEpoch> closedEpochs = new ConcurrentLinkedQueue<>();
    private final Map<ZoneSubscription, Long> streamIds = new LinkedHashMap<>();
    private final AtomicInteger tickRequestCount = new AtomicInteger();
    private final Consumer<Throwable> failureHandler;
    private final Map<BoundedSender<SealedBatches>, SealedBatches.Builder> messages = new LinkedHashMap<>();
    private final List<Map.Entry<BoundedSender<SealedBatches>, SealedBatches>> sealedMessages = new ArrayList<>();

    /** Of the inventories of the current tick. */
    private final Map<ZoneSubscription, Long> maxSnapshotBytes = new HashMap<>();

    private final Counter shippedCounter;
    private final Counter filteredCounter;
    private final Timer tickTimer;

    /** The entries since the last closed epoch. For the group's thread only. */
    private List<Runnable> openEntries = new ArrayList<>();

    private long openEntryBytes;

    /** The epoch of the entries that the source is applying, or has applied last. */
    private long epoch;

    private long sealedSequence;
    private boolean isClosingEpoch;
    private long reportedShippedCount;
    private long reportedFilteredCount;
    private long starvationEndNs;
    private volatile boolean isStarved;
    private volatile long tickRequestNs;
    private volatile boolean isTickQueued;
    private volatile boolean isStopped;
    private volatile boolean hasSealed;

    PartitionStreams(
            int partition,
            long engineId,
            long sequence,
            Supplier<byte[] @Nullable []> records,
            Map<Integer, Long> dependencies,
            Services services,
            EngineAccount memory,
            Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        this.services = services;
        pool = services.pool();
        runtime = services.runtime();
        MeterRegistry registry = services.registry();
        starvationEndNs = runtime.getMonotonicNs();
        this.partition = partition;
        this.engineId = engineId;
        backlog = new BacklogMeter(runtime::getMonotonicNs, EnginePhases.createForPartition(registry, partition));
        shippedCounter = registry.counter("skyline.candidate.changes.shipped");
        filteredCounter = registry.counter("skyline.candidate.changes.filtered");
        tickTimer = registry.timer("skyline.candidate.ticks");
        this.memory = memory;
        source = Suppliers.memoize(() -> new CandidateSource<>(
                sequence,
                records.get(),
                dependencies,
                this,
                new PoolParallelism(pool, runtime::getMonotonicNs),
                memory));
    }

    /** See {@code PartitionLoad.starved}. A late tick counts while it waits, which can take many seconds. Thread-safe. */
    boolean isStarved() {
        return isStarved || (isTickQueued && runtime.getMonotonicNs() - tickRequestNs > MAX_TIMELY_TICK_NS);
    }

    /** Returns whether the first tick, which builds all certificates, has ended. */
    boolean hasSealed() {
        return hasSealed;
    }

    /** Queues a tick. One that is running is followed by another. */
    void requestTick() {
        if (tickRequestCount.getAndIncrement() == 0) {
            queueTick();
        }
    }

    /** Serves subscriptions and filters while no epoch closes. */
    void requestTickIfIdle(long maxIdleNs) {
        if (runtime.getMonotonicNs() - tickRequestNs >= maxIdleNs) {
            requestTick();
        }
    }

    private void queueTick() {
        tickRequestNs = runtime.getMonotonicNs();
        isTickQueued = true;
        pool.execute(() -> {
            isTickQueued = false;
            int requestCount = tickRequestCount.get();
            try {
                if (isStopped) {
                    memory.close();
                } else {
                    runTick(tickRequestNs);
                    if (tickRequestCount.addAndGet(-requestCount) > 0) {
                        queueTick();
                    }
                }
            } catch (Throwable failure) {
                // A node that shuts down stops its pool under a running tick.
                if (!isStopped) {
                    stop();
                    failureHandler.accept(failure);
                }
                memory.close();
            }
        });
    }

    /** A tick that is running keeps the memory, so the next one releases it. */
    synchronized void stop() {
        if (!isStopped) {
            isStopped = true;
            backlog.close();
            requestTick();
        }
    }

    void addEntry(long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies) {
        long byteCount = ENTRY_OVERHEAD_BYTES;
        for (byte[] record : records) {
            byteCount += RECORD_OVERHEAD_BYTES + (record == null ? 0 : record.length);
        }
        synchronized (this) {
            if (isStopped) {
                return;
            }
            if (memory.tryChargeEntry(byteCount)) {
                openEntryBytes += byteCount;
                openEntries.add(() -> source.get().applyEntry(sequence, slots, records, dependencies));
                backlog.addInput(partition, slots.length);
                return;
            }
            stop();
        }
        failureHandler.accept(new QueueOverflowException());
    }

    void closeEpoch(long closedEpoch) {
        if (!isStopped) {
            closedEpochs.add(new ClosedEpoch(closedEpoch, openEntries, openEntryBytes));
            openEntryBytes = 0;
            openEntries = new ArrayList<>();
            requestTick();
        }
    }

    void subscribe(ZoneSubscription subscription, long streamId, ZoneKey zone, Supplier<FilterSet> filters) {
        submit(() -> {
            source.get().unsubscribe(subscription);
            streamIds.put(subscription, streamId);
            source.get().subscribe(subscription, Messages.toTile(zone.getTile()), zone.getSelector(), filters);
        });
    }

    void unsubscribe(ZoneSubscription subscription) {
        submit(() -> {
            streamIds.remove(subscription);
            source.get().unsubscribe(subscription);
        });
    }

    private void submit(Runnable command) {
        if (!isStopped) {
            commands.add(command);
        }
    }

    void submitInventory(ZoneSubscription subscription, StreamInventory inventory) {
        submit(() -> {
            if (inventory.getStreamId() != streamIds.getOrDefault(subscription, 0L)) {
                return;
            }
            if (inventory.getMaxSnapshotBytes() > 0) {
                maxSnapshotBytes.put(subscription, inventory.getMaxSnapshotBytes());
            }
            source.get().applyInventory(subscription, inventory.getEntries().toByteArray());
        });
        // The zone's cuts wait for the snapshot.
        requestTick();
    }

    @Override
    public void onBatch(
            ZoneSubscription subscription,
            Kind kind,
            long sequence,
            long generation,
            Map<Integer, Long> dependencies,
            byte[] changes) {
        sealedSequence = sequence;
        SealedBatches.Builder message = obtainMessage(subscription);
        if (kind == Kind.SNAPSHOT && changes.length > maxSnapshotBytes.getOrDefault(subscription, Long.MAX_VALUE)) {
            message.addBatches(subscription.createRefusal(changes.length));
        } else if (kind != Kind.DELTA || changes.length > 0 || generation > 0 || !dependencies.isEmpty()) {
            ZoneBatch.Builder batch = ZoneBatch.newBuilder()
                    .setSubscription(subscription.id())
                    .setGeneration(generation)
                    .setStreamId(kind == Kind.ANNOUNCEMENT ? streamIds.getOrDefault(subscription, 0L) : 0)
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
    public void onRefused(ZoneSubscription subscription, long byteCount) {
        streamIds.remove(subscription);
        obtainMessage(subscription).addBatches(subscription.createRefusal(byteCount));
    }

    @Override
    public void onSealed() {
        if (isClosingEpoch) {
            streamIds
                    .keySet()
                    .forEach(subscription -> obtainMessage(subscription).setClosesEpoch(true));
            isClosingEpoch = false;
        }
        messages.forEach((sender, message) -> sealedMessages.add(Map.entry(sender, message.build())));
        messages.clear();
    }

    /** A zone reads its previous source until an announcement, so that waits for the certificates, which follow the seal. */
    private void sendSealedMessages() {
        sealedMessages.forEach(
                message -> message.getKey().sendCoalesced(message.getValue(), runtime, services.coalescingTimer()));
        sealedMessages.clear();
    }

    private SealedBatches.Builder obtainMessage(ZoneSubscription subscription) {
        return messages.computeIfAbsent(
                subscription.sender(),
                _ -> SealedBatches.newBuilder()
                        .setPartition(partition)
                        .setEngineId(engineId)
                        .setSequence(sealedSequence)
                        .setEpoch(epoch));
    }

    /** Each epoch has its own batch, so that every replica's stream has the same cuts, unless zones no longer wait for it. */
    private void sealEpochs() {
        int epochCount = closedEpochs.size();
        for (int index = epochCount - 1; index >= 0 && !isStopped; index--) {
            ClosedEpoch closed = closedEpochs.remove();
            epoch = closed.epoch();
            isClosingEpoch = false;
            closed.entries().forEach(Runnable::run);
            memory.releaseEntries(closed.byteCount());
            if (index < MAX_SEPARATE_EPOCH_COUNT) {
                isClosingEpoch = true;
                source.get().sealBatches();
                if (isClosingEpoch) {
                    onSealed();
                }
                sendSealedMessages();
                if (index > 0) {
                    memory.setUsedBytes(source.get().countBytes());
                }
            }
        }
        if (epochCount == 0) {
            isClosingEpoch = epoch > 0;
            source.get().sealBatches();
            sendSealedMessages();
        }
    }

    private void runTick(long dueNs) {
        long startNs = runtime.getMonotonicNs();
        long startCpuNs = runtime.getThreadCpuNs();
        backlog.startInput();
        for (int count = commands.size(); count > 0; count--) {
            commands.remove().run();
        }
        sealEpochs();
        maxSnapshotBytes.clear();
        memory.setUsedBytes(source.get().countBytes());
        backlog.finishInput();
        hasSealed = true;
        long endNs = runtime.getMonotonicNs();
        if (endNs - dueNs > Math.max(MAX_TIMELY_TICK_NS, 2 * (runtime.getThreadCpuNs() - startCpuNs))) {
            starvationEndNs = endNs + STARVATION_WINDOW_NS;
        }
        isStarved = endNs - starvationEndNs < 0;
        tickTimer.record(endNs - startNs, TimeUnit.NANOSECONDS);
        EngineTicks.logIfSlow(() -> "partition " + partition, dueNs, startNs, endNs);
        ShippingCounters counters = source.get().getCounters();
        shippedCounter.increment((double) (counters.getShippedCount() - reportedShippedCount));
        filteredCounter.increment((double) (counters.getFilteredCount() - reportedFilteredCount));
        reportedShippedCount = counters.getShippedCount();
        reportedFilteredCount = counters.getFilteredCount();
    }
}
