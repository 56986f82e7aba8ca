package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.model.EnginePools;
import com.dellwyn.skyline.server.model.EngineTicks;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.model.PoolParallelism;
import com.dellwyn.skyline.server.peer.BoundedSender;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.FilterDifference;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Zone} on the engine pools, one task at a time. Its methods are thread-safe and do not block. */
final class ZoneActor implements Upstream {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneActor.class);

    /**
     * The property is for measurements. 0 turns feedback off, and 3 trades fewer refetches for more shipping; see
     * journal/feedback.md.
     */
    private static final ZoneAssembler.Settings SETTINGS = ZoneAssembler.Settings.DEFAULT.withFilterDepth(
            Integer.getInteger("skyline.reserveDepth", ZoneAssembler.Settings.DEFAULT.filterDepth()));

    private static final long MAX_TICK_LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The timer is not exact, so half a period is left out. */
    private static final long MIN_TICK_GAP_NS =
            EngineTicks.PUBLISH_INTERVAL.minus(EngineTicks.PERIOD.dividedBy(2)).toNanos();

    /** Above this, one thread would fall behind whenever the machine is busy. See journal/hot-zones.md. */
    private static final double MAX_SINGLE_THREAD_UTILIZATION = 0.6;

    private final ZoneKey key;
    private final Zone zone;
    private final PartitionLinks links;
    private final Executor executor;
    private final Counter refetchCounter;
    private final Counter eventCounter;
    private final Timer tickTimer;
    private final Timer commandTimer;
    private final Queue<CandidateBatch> batches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTickQueued = new AtomicBoolean();
    private final ZoneQueries queries;
    private final SubscriptionCommands.Builder feedback = SubscriptionCommands.newBuilder();

    private final long creationNs = System.nanoTime();
    private final ZoneMeter meter;

    private volatile boolean hasFailed;
    private volatile boolean isStandby;
    private volatile boolean isTickUrgent = true;
    private volatile long tickRequestNs;
    private volatile long tickLatencyNs;

    ZoneActor(ZoneKey key, int partitionCount, PartitionLinks links, EnginePools pools, MeterRegistry registry) {
        this.key = key;
        this.links = links;
        meter = new ZoneMeter(key);
        Executor enginePool =
                task -> pools.selectZonePool(hasSettled(), isStandby).execute(() -> meter.runMetered(task));
        executor = new SerialExecutor(enginePool);
        refetchCounter = registry.counter("skyline.refetches");
        eventCounter = registry.counter("skyline.zone.events");
        tickTimer = registry.timer("skyline.zone.ticks");
        commandTimer = registry.timer("skyline.zone.commands");
        zone = new Zone(
                Messages.toTile(key.getTile()), partitionCount, SETTINGS, this, new ZoneParallelism(enginePool));
        queries = new ZoneQueries(zone, task -> submit(commandTimer, task), System::nanoTime);
    }

    ZoneKey getKey() {
        return key;
    }

    long getCreationNs() {
        return creationNs;
    }

    ZoneLoad getLoad() {
        return meter.getLoad();
    }

    /** Returns whether a task threw. The zone's state is then unknown, so it publishes nothing more. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the zone has passed the peak of memory that its snapshots cause. */
    boolean hasSettled() {
        return getLoad().getReady();
    }

    /** Returns the CPU time that the zone took to settle, on all threads. */
    long getLoadCpuNs() {
        return meter.getLoadCpuNs();
    }

    /** Returns whether the last tick ended long after it was requested. */
    boolean isLagging() {
        return tickLatencyNs > MAX_TICK_LATENCY_NS;
    }

    boolean isStandby() {
        return isStandby;
    }

    /** A standby zone uses one thread at most. */
    void setStandby(boolean isStandby) {
        this.isStandby = isStandby;
    }

    void receiveBatch(CandidateBatch batch) {
        batches.add(batch);
    }

    /** Queues a tick, unless the last one is recent and has not ended without a cut. */
    void requestTick() {
        long nowNs = System.nanoTime();
        if ((isTickUrgent || nowNs - tickRequestNs >= MIN_TICK_GAP_NS) && isTickQueued.compareAndSet(false, true)) {
            isTickUrgent = false;
            tickRequestNs = nowNs;
            submit(tickTimer, this::runTick);
        }
    }

    void openQuery(BoundedSender<ZoneFrames> sender, OpenQuery command) {
        submit(commandTimer, () -> queries.addCommand(sender, command));
    }

    void closeQuery(BoundedSender<ZoneFrames> sender, long queryKey, boolean isResumable) {
        submit(commandTimer, () -> queries.closeQuery(sender, queryKey, isResumable));
    }

    /** See {@link ZoneQueries#addExplanation}. */
    void explainRecord(ExplainRecordRequest request, CompletableFuture<ExplainResponse> result) {
        submit(commandTimer, () -> queries.addExplanation(request, result));
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {
        feedback.addFilters(FilterDifference.newBuilder()
                .setSubscription(subscription)
                .setDifference(UnsafeByteOperations.unsafeWrap(difference)));
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        feedback.addInventories(StreamInventory.newBuilder()
                .setSubscription(stream.subscription())
                .setPartition(stream.partition())
                .setTerm(stream.term())
                .setEntries(UnsafeByteOperations.unsafeWrap(inventory)));
    }

    @Override
    public void resubscribe(StreamId stream) {
        links.resubscribe(stream.subscription());
    }

    private void submit(Timer timer, Runnable task) {
        executor.execute(() -> timer.record(ZoneMeter.measureCpuNs(() -> runUnlessFailed(task)), TimeUnit.NANOSECONDS));
    }

    private void runUnlessFailed(Runnable task) {
        try {
            if (!hasFailed) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            hasFailed = true;
            LOG.error("Zone {} failed and will be rebuilt", ZoneKeys.formatName(key), e);
        }
    }

    private void runTick() {
        long requestNs = tickRequestNs;
        long startNs = System.nanoTime();
        isTickQueued.set(false);
        ZoneLogEntry entry = assembleCut();
        if (entry != null) {
            long eventCount = zone.countEvents();
            zone.applyEntry(entry);
            eventCounter.increment((double) (zone.countEvents() - eventCount));
            queries.publishCut(entry.cut(), System.nanoTime() - startNs);
        }
        queries.finishTick();
        if (!hasSettled() && zone.isConsistent()) {
            LOG.info(
                    "Zone {} has loaded {} candidates and {} filters, {} ms after its first use and with {} ms of CPU time",
                    ZoneKeys.formatName(key),
                    zone.getAssembler().getCandidateCount(),
                    zone.getAssembler().getFilterCount(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - creationNs),
                    TimeUnit.NANOSECONDS.toMillis(meter.getLoadCpuNs()));
        }
        meter.updateLoad(zone, queries);
        isTickUrgent = entry == null || !hasSettled();
        long endNs = System.nanoTime();
        tickLatencyNs = endNs - requestNs;
        if (hasSettled() && !isStandby) {
            EngineTicks.logIfSlow(() -> "zone " + ZoneKeys.formatName(key), requestNs, startNs, endNs);
        }
    }

    /** Sends the feedback before the entry is evaluated, so that the partitions' next batches answer it. */
    private @Nullable ZoneLogEntry assembleCut() {
        ZoneAssembler assembler = zone.getAssembler();
        for (CandidateBatch batch = batches.poll(); batch != null; batch = batches.poll()) {
            assembler.receiveBatch(batch);
        }
        long refetchCount = assembler.getRefetchCount();
        long suspensionCount = assembler.getSuspensionCount();
        ZoneLogEntry entry = assembler.assembleCut();
        links.sendFeedback(feedback.build());
        feedback.clear();
        refetchCounter.increment((double) (assembler.getRefetchCount() - refetchCount));
        if (assembler.getSuspensionCount() > suspensionCount) {
            LOG.warn(
                    "Zone {} suspends its filters, because refetches keep following each other",
                    ZoneKeys.formatName(key));
        }
        return entry;
    }

    private final class ZoneParallelism implements Parallelism {
        private final Parallelism pool;

        ZoneParallelism(Executor enginePool) {
            pool = new PoolParallelism(enginePool);
        }

        @Override
        public void runAll(int taskCount, IntConsumer task) {
            (isStandby ? NONE : pool).runAll(taskCount, task);
        }

        @Override
        public boolean sharesSmallBatches() {
            return getLoad().getUtilization() > MAX_SINGLE_THREAD_UTILIZATION;
        }
    }
}
