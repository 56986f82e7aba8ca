package com.dellwyn.skyline.server.candidate;

import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.server.partition.PartitionObserver;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.CandidatesGrpc;
import com.dellwyn.skyline.server.proto.FilterDifference;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.HeapCorrection;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BacklogBudget;
import com.dellwyn.skyline.server.transport.BoundedSender;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams the candidates of the partitions that this node leads to the zones that subscribed to this node. */
public final class CandidateRole implements PartitionObserver, AutoCloseable {
    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_RESTART_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_RESTART_DELAY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(CandidateRole.class);

    private final Leadership.Services services;
    private final BacklogBudget backlog;
    private final Map<Integer, Leadership> leaderships = new ConcurrentHashMap<>();

    /** Guarded by this, so that every leadership learns of each subscription exactly once. */
    private final Map<Subscription, SubscribedZone> subscriptions = new LinkedHashMap<>();

    /** The latest restart of each partition after a failure. Guarded by this. */
    private final Map<Integer, Restart> restarts = new HashMap<>();

    /** All partitions of this node share the filters. */
    private record SubscribedZone(ZoneKey key, AtomicReference<FilterSet> filters) {}

    private record Restart(long timeNs, long delayNs) {}

    /** Creates a role that has the heap to itself. */
    public CandidateRole(NodeRuntime runtime, ScheduledExecutorService enginePool, MeterRegistry registry) {
        this(runtime, enginePool, () -> 0, registry);
    }

    /** {@code otherBytes} returns the heap usage of the rest of the node, and must not block. */
    public CandidateRole(
            NodeRuntime runtime, ScheduledExecutorService enginePool, LongSupplier otherBytes, MeterRegistry registry) {
        // A single thread runs the due ticks of all partitions before the timer, so their batches share one write.
        ScheduledExecutorService timer =
                runtime.getCoreCount() == 1 ? enginePool : runtime.createScheduler("peer-coalescer");
        backlog = new BacklogBudget(runtime.getMaxHeapBytes());
        services = new Leadership.Services(
                runtime,
                enginePool,
                timer,
                new CandidateMemory(
                        runtime.getMaxHeapBytes(), otherBytes, new HeapCorrection(runtime)::computeUncountedBytes),
                registry);
        TaskGuard.repeatTask(timer, IDLE_CHECK_INTERVAL, () -> {
            long maxIdleNs =
                    2 * runtime.getTickSchedule().getEpochTick().period().toNanos();
            leaderships.values().forEach(leadership -> leadership.requestTickIfIdle(maxIdleNs));
        });
    }

    /** Returns the heap that the engines of the led partitions need. Does not block. */
    public long getUsedBytes() {
        return services.memory().getUsedBytes();
    }

    public List<BindableService> getServices() {
        return List.of(new CandidatesGrpc.CandidatesImplBase() {
            @Override
            public StreamObserver<SubscriptionCommands> streamCandidates(StreamObserver<SealedBatches> batches) {
                CommandReceiver receiver = new CommandReceiver(new BoundedSender<>(batches, backlog));
                // A call that this side ends gets neither onError nor onCompleted.
                receiver.sender.setCloseHandler(receiver::onCompleted);
                return receiver;
            }
        });
    }

    /** See {@code PartitionLoad.starved}. Returns false unless this node leads {@code partition}. */
    public boolean isStarved(int partition) {
        Leadership leadership = leaderships.get(partition);
        return leadership != null && leadership.isStarved();
    }

    @Override
    public synchronized void onLeadershipAcquired(
            int partition,
            long term,
            long sequence,
            byte[] @Nullable [] records,
            Map<Integer, Long> dependencies,
            Runnable restart) {
        Leadership previous = leaderships.get(partition);
        if (previous != null && previous.getTerm() == term) {
            closeAllStreams();
        }
        onLeadershipLost(partition);
        Leadership leadership = new Leadership(
                partition,
                term,
                sequence,
                records,
                dependencies,
                services,
                failure -> scheduleRestart(partition, failure, restart));
        subscriptions.forEach((subscription, zone) -> startStream(leadership, subscription, zone));
        leaderships.put(partition, leadership);
        // Every cut waits for the certificates that the first tick builds.
        leadership.requestTick();
    }

    @Override
    public void onEntryApplied(
            int partition, long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies) {
        Leadership leadership = leaderships.get(partition);
        if (leadership != null) {
            leadership.addEntry(sequence, slots, records, dependencies);
        }
    }

    @Override
    public void onEpochClosed(int partition, long epoch) {
        Leadership leadership = leaderships.get(partition);
        if (leadership != null) {
            leadership.closeEpoch(epoch);
        }
    }

    /** Returns the backlog of each led partition that has built its certificates. */
    public List<Backlog> measureBacklogs() {
        return leaderships.values().stream()
                .filter(Leadership::hasSealed)
                .map(leadership -> leadership.backlog.measureBacklog())
                .toList();
    }

    @Override
    public void onLeadershipLost(int partition) {
        Leadership leadership = leaderships.remove(partition);
        if (leadership != null) {
            leadership.stop();
        }
    }

    @Override
    public void close() {
        leaderships.keySet().forEach(this::onLeadershipLost);
        services.coalescingTimer().shutdown();
    }

    /** The delay doubles while failures follow their restarts closely, since each restart builds all certificates. */
    private synchronized void scheduleRestart(int partition, Throwable failure, Runnable restart) {
        long nowNs = services.runtime().getMonotonicNs();
        Restart previous = restarts.get(partition);
        long delayNs = previous == null || nowNs - previous.timeNs() > MAX_RESTART_DELAY_NS
                ? MIN_RESTART_DELAY_NS
                : Math.min(2 * previous.delayNs(), MAX_RESTART_DELAY_NS);
        restarts.put(partition, new Restart(nowNs + delayNs, delayNs));
        services.registry().counter("skyline.candidate.restarts").increment();
        LOG.error(
                "The candidate streams of partition {} failed, and restart in {} ms",
                partition,
                TimeUnit.NANOSECONDS.toMillis(delayNs),
                failure);
        TaskGuard.scheduleTask(services.pool(), delayNs, restart);
    }

    /**
     * A stream is named by its term and subscription, so a restart within a term needs new subscriptions. Coordinators
     * make them when their calls end. The feedback for the failed streams then matches no subscription.
     */
    private void closeAllStreams() {
        for (Subscription subscription : List.copyOf(subscriptions.keySet())) {
            subscription.sender().close(Status.UNAVAILABLE.withDescription("a partition restarted its streams"));
            unsubscribe(subscription);
        }
    }

    private synchronized void subscribe(Subscription subscription, ZoneKey key) {
        if (subscription.sender().isClosed()) {
            return;
        }
        SubscribedZone zone = new SubscribedZone(key, new AtomicReference<>(FilterSet.EMPTY));
        subscriptions.put(subscription, zone);
        leaderships.values().forEach(leadership -> startStream(leadership, subscription, zone));
    }

    private synchronized void unsubscribe(Subscription subscription) {
        subscriptions.remove(subscription);
        leaderships.values().forEach(leadership -> leadership.unsubscribe(subscription));
    }

    private synchronized void unsubscribeAll(BoundedSender<SealedBatches> sender) {
        subscriptions.keySet().stream()
                .filter(subscription -> subscription.sender().equals(sender))
                .toList()
                .forEach(this::unsubscribe);
    }

    private synchronized @Nullable SubscribedZone findZone(Subscription subscription) {
        return subscriptions.get(subscription);
    }

    private static void startStream(Leadership leadership, Subscription subscription, SubscribedZone zone) {
        leadership.subscribe(subscription, zone.key(), zone.filters()::get);
    }

    private final class CommandReceiver implements StreamObserver<SubscriptionCommands> {
        private final BoundedSender<SealedBatches> sender;

        CommandReceiver(BoundedSender<SealedBatches> sender) {
            this.sender = sender;
        }

        @Override
        public void onNext(SubscriptionCommands commands) {
            commands.getSubscribeList()
                    .forEach(command ->
                            subscribe(new Subscription(sender, command.getSubscription()), command.getZone()));
            commands.getUnsubscribeList().forEach(id -> unsubscribe(new Subscription(sender, id)));
            for (FilterDifference filters : commands.getFiltersList()) {
                SubscribedZone zone = findZone(new Subscription(sender, filters.getSubscription()));
                if (zone != null) {
                    zone.filters()
                            .updateAndGet(set ->
                                    set.applyDifference(filters.getDifference().toByteArray()));
                }
            }
            for (StreamInventory inventory : commands.getInventoriesList()) {
                Leadership leadership = leaderships.get(inventory.getPartition());
                if (leadership != null && leadership.getTerm() == inventory.getTerm()) {
                    leadership.submitInventory(new Subscription(sender, inventory.getSubscription()), inventory);
                }
            }
        }

        @Override
        public void onError(Throwable error) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            sender.close(Status.CANCELLED);
            unsubscribeAll(sender);
        }
    }
}
