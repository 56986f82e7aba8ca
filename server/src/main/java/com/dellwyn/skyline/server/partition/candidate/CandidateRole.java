package com.dellwyn.skyline.server.partition.candidate;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.EngineAccount;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.partition.PartitionObserver;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.CandidatesGrpc;
import com.dellwyn.skyline.server.proto.FilterDifference;
import com.dellwyn.skyline.server.proto.ReplicaProgress;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.StreamRequest;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.BoundedSender;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams the candidates of this node's replicas to the zones that request them, whoever leads. A replica has an engine only
 * while it has a stream. An engine starts once its peak fits in memory, which limits the concurrent builds.
 */
public final class CandidateRole implements PartitionObserver, AutoCloseable {
    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_RESTART_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_RESTART_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

    /** The zones of an engine that has waited for memory this long are refused, so that they can refuse their queries. */
    private static final long MEMORY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

    private static final Logger LOG = LoggerFactory.getLogger(CandidateRole.class);

    private final PartitionStreams.Services services;
    private final BytePool backlog;
    private final Map<Integer, ReadyReplica> replicas = new ConcurrentHashMap<>();

    /** Guarded by this, like the following fields, so that every engine learns of each stream exactly once. */
    private final Map<ZoneSubscription, SubscribedZone> subscriptions = new LinkedHashMap<>();

    private final SetMultimap<Integer, ZoneSubscription> streamsByPartition = LinkedHashMultimap.create();

    /** The latest restart of each partition after a failure. */
    private final Map<Integer, Restart> restarts = new HashMap<>();

    /** The last id of an engine or a stream. */
    private long lastId;

    /** All partitions of this node share the filters. */
    private record SubscribedZone(ZoneKey key, AtomicReference<FilterSet> filters) {}

    private record Restart(long timeNs, long delayNs) {}

    private static final class ReadyReplica {
        final Consumer<StateReader> stateSource;
        volatile long closedEpoch;
        volatile @Nullable PartitionStreams engine;

        /** The reservation of an engine that waits for the replica's state. */
        @Nullable
        EngineAccount startingAccount;

        /** Since when the engine has waited for memory. */
        OptionalLong waitStartNs = OptionalLong.empty();

        ReadyReplica(Consumer<StateReader> stateSource) {
            this.stateSource = stateSource;
        }

        void cancelStart() {
            if (startingAccount != null) {
                startingAccount.close();
                startingAccount = null;
            }
        }

        void stopEngine() {
            PartitionStreams stopped = engine;
            engine = null;
            if (stopped != null) {
                stopped.stop();
            }
        }
    }

    public CandidateRole(
            NodeRuntime runtime, ScheduledExecutorService enginePool, HeapLedger ledger, MeterRegistry registry) {
        // A single thread runs the due ticks of all partitions before the timer, so their batches share one write.
        ScheduledExecutorService timer =
                runtime.getCoreCount() == 1 ? enginePool : runtime.createScheduler("peer-coalescer");
        backlog = BoundedSender.createPool(runtime.getMaxHeapBytes());
        services = new PartitionStreams.Services(runtime, enginePool, timer, ledger, registry);
        TaskGuard.repeatTask(timer, IDLE_CHECK_INTERVAL, () -> {
            long maxIdleNs =
                    2 * runtime.getTickSchedule().getEpochTick().period().toNanos();
            listEngines().forEach(engine -> engine.requestTickIfIdle(maxIdleNs));
            retryWaitingEngines();
        });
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

    /** See {@code PartitionLoad.starved}. Returns false unless this node streams {@code partition}. */
    public boolean isStarved(int partition) {
        PartitionStreams engine = findEngine(partition);
        return engine != null && engine.isStarved();
    }

    /** Returns the backlog of each engine that has built its certificates. */
    public List<Backlog> measureBacklogs() {
        return listEngines().stream()
                .filter(PartitionStreams::hasSealed)
                .map(engine -> engine.backlog.measureBacklog())
                .toList();
    }

    @Override
    public synchronized void onReplicaReady(int partition, Consumer<StateReader> stateSource) {
        onReplicaUnready(partition);
        replicas.put(partition, new ReadyReplica(stateSource));
        requestEngine(partition);
    }

    @Override
    public void onEntryApplied(
            int partition, long sequence, int[] slots, byte[] @Nullable [] records, Map<Integer, Long> dependencies) {
        PartitionStreams engine = findEngine(partition);
        if (engine != null) {
            engine.addEntry(sequence, slots, records, dependencies);
        }
    }

    @Override
    public void onEpochClosed(int partition, long epoch) {
        ReadyReplica replica = replicas.get(partition);
        if (replica != null) {
            replica.closedEpoch = epoch;
            PartitionStreams engine = replica.engine;
            if (engine != null) {
                engine.closeEpoch(epoch);
            }
        }
    }

    @Override
    public synchronized void onReplicaUnready(int partition) {
        ReadyReplica replica = replicas.remove(partition);
        if (replica != null) {
            replica.cancelStart();
            replica.stopEngine();
        }
    }

    @Override
    public void close() {
        replicas.keySet().forEach(this::onReplicaUnready);
        services.coalescingTimer().shutdown();
    }

    private @Nullable PartitionStreams findEngine(int partition) {
        ReadyReplica replica = replicas.get(partition);
        return replica == null ? null : replica.engine;
    }

    private List<PartitionStreams> listEngines() {
        return replicas.values().stream()
                .map(replica -> replica.engine)
                .filter(Objects::nonNull)
                .toList();
    }

    private synchronized void requestEngine(int partition) {
        ReadyReplica replica = replicas.get(partition);
        if (replica == null
                || replica.engine != null
                || replica.startingAccount != null
                || !streamsByPartition.containsKey(partition)) {
            return;
        }
        replica.startingAccount = services.memory().tryOpenEngineAccount(partition);
        if (replica.startingAccount == null) {
            replica.waitStartNs = OptionalLong.of(
                    replica.waitStartNs.orElse(services.runtime().getMonotonicNs()));
        } else {
            replica.waitStartNs = OptionalLong.empty();
            replica.stateSource.accept((sequence, records, dependencies) ->
                    startEngine(partition, replica, sequence, records, dependencies));
        }
    }

    private synchronized void retryWaitingEngines() {
        long nowNs = services.runtime().getMonotonicNs();
        replicas.forEach((partition, replica) -> {
            if (replica.waitStartNs.isEmpty()) {
                return;
            }
            if (nowNs - replica.waitStartNs.getAsLong() > MEMORY_TIMEOUT_NS) {
                refuseStreams(partition);
            }
            if (streamsByPartition.containsKey(partition)) {
                requestEngine(partition);
            } else {
                replica.waitStartNs = OptionalLong.empty();
            }
        });
    }

    /** A stream without an announcement has the engine id 0. */
    private void refuseStreams(int partition) {
        LOG.warn("The engine of partition {} does not fit in memory, so its zones are refused", partition);
        for (ZoneSubscription subscription : streamsByPartition.removeAll(partition)) {
            subscription
                    .sender()
                    .send(SealedBatches.newBuilder()
                            .setPartition(partition)
                            .addBatches(subscription.createRefusal(1))
                            .build());
        }
    }

    private synchronized void startEngine(
            int partition,
            ReadyReplica replica,
            long sequence,
            Supplier<byte[] @Nullable []> records,
            Map<Integer, Long> dependencies) {
        EngineAccount memory = replica.startingAccount;
        if (memory == null || !streamsByPartition.containsKey(partition)) {
            replica.cancelStart();
            return;
        }
        replica.startingAccount = null;
        PartitionStreams engine = new PartitionStreams(
                partition,
                ++lastId,
                sequence,
                records,
                dependencies,
                services,
                memory,
                failure -> scheduleRestart(partition, replica, failure));
        streamsByPartition.get(partition).forEach(subscription -> announceStream(engine, subscription));
        replica.engine = engine;
        engine.requestTick();
    }

    /** The delay doubles while failures follow their restarts closely, since each restart builds all certificates. */
    private synchronized void scheduleRestart(int partition, ReadyReplica replica, Throwable failure) {
        replica.stopEngine();
        long nowNs = services.runtime().getMonotonicNs();
        Restart previous = restarts.get(partition);
        long delayNs = previous == null || nowNs - previous.timeNs() > MAX_RESTART_DELAY_NS
                ? MIN_RESTART_DELAY_NS
                : Math.min(2 * previous.delayNs(), MAX_RESTART_DELAY_NS);
        restarts.put(partition, new Restart(nowNs + delayNs, delayNs));
        services.registry().counter("skyline.candidate.restarts").increment();
        long delayMs = TimeUnit.NANOSECONDS.toMillis(delayNs);
        if (failure instanceof PartitionStreams.QueueOverflowException) {
            LOG.warn(
                    "The engine of partition {} has no memory for its backlog, and restarts in {} ms",
                    partition,
                    delayMs);
        } else {
            LOG.error(
                    "The candidate streams of partition {} failed, and restart in {} ms", partition, delayMs, failure);
        }
        TaskGuard.scheduleTask(services.pool(), delayNs, () -> requestEngine(partition));
    }

    private synchronized void subscribe(ZoneSubscription subscription, ZoneKey key) {
        if (!subscription.sender().isClosed()) {
            subscriptions.put(subscription, new SubscribedZone(key, new AtomicReference<>(FilterSet.EMPTY)));
        }
    }

    private synchronized void startStream(ZoneSubscription subscription, int partition) {
        if (subscriptions.containsKey(subscription)) {
            streamsByPartition.put(partition, subscription);
            PartitionStreams engine = findEngine(partition);
            if (engine == null) {
                requestEngine(partition);
            } else {
                announceStream(engine, subscription);
            }
        }
    }

    private synchronized void stopStream(ZoneSubscription subscription, int partition) {
        ReadyReplica replica = replicas.get(partition);
        if (streamsByPartition.remove(partition, subscription) && replica != null) {
            PartitionStreams engine = replica.engine;
            if (!streamsByPartition.containsKey(partition)) {
                replica.stopEngine();
            } else if (engine != null) {
                engine.unsubscribe(subscription);
            }
        }
    }

    private synchronized void unsubscribe(ZoneSubscription subscription) {
        subscriptions.remove(subscription);
        List.copyOf(streamsByPartition.keySet()).forEach(partition -> stopStream(subscription, partition));
    }

    private synchronized void unsubscribeAll(BoundedSender<SealedBatches> sender) {
        subscriptions.keySet().stream()
                .filter(subscription -> subscription.sender().equals(sender))
                .toList()
                .forEach(this::unsubscribe);
    }

    private synchronized @Nullable SubscribedZone findZone(ZoneSubscription subscription) {
        return subscriptions.get(subscription);
    }

    private void applyFilters(ZoneSubscription subscription, byte[] difference) {
        SubscribedZone zone = findZone(subscription);
        if (zone != null
                && zone.filters()
                        .updateAndGet(set -> set.applyDifference(difference))
                        .isAwaited()) {
            requestTicks(subscription);
        }
    }

    /** A tick between two epochs seals the last one again, so a refetch takes one round trip and skips no epoch. */
    private synchronized void requestTicks(ZoneSubscription subscription) {
        replicas.forEach((partition, replica) -> {
            PartitionStreams engine = replica.engine;
            if (engine != null && streamsByPartition.containsEntry(partition, subscription)) {
                engine.requestTick();
            }
        });
    }

    private void announceStream(PartitionStreams engine, ZoneSubscription subscription) {
        SubscribedZone zone = requireNonNull(subscriptions.get(subscription));
        engine.subscribe(subscription, ++lastId, zone.key(), zone.filters()::get);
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
                            subscribe(new ZoneSubscription(sender, command.getSubscription()), command.getZone()));
            commands.getUnsubscribeList().forEach(id -> unsubscribe(new ZoneSubscription(sender, id)));
            for (StreamRequest request : commands.getRequestsList()) {
                ZoneSubscription subscription = new ZoneSubscription(sender, request.getSubscription());
                if (request.getStops()) {
                    stopStream(subscription, request.getPartition());
                } else {
                    startStream(subscription, request.getPartition());
                }
            }
            for (FilterDifference filters : commands.getFiltersList()) {
                applyFilters(
                        new ZoneSubscription(sender, filters.getSubscription()),
                        filters.getDifference().toByteArray());
            }
            for (StreamInventory inventory : commands.getInventoriesList()) {
                PartitionStreams engine = findEngine(inventory.getPartition());
                if (engine != null) {
                    engine.submitInventory(new ZoneSubscription(sender, inventory.getSubscription()), inventory);
                }
            }
            if (commands.getRequestsProgress()) {
                ReplicaProgress.Builder progress = ReplicaProgress.newBuilder();
                replicas.forEach((partition, replica) -> progress.putClosedEpochs(partition, replica.closedEpoch));
                sender.send(SealedBatches.newBuilder().setProgress(progress).build());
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
