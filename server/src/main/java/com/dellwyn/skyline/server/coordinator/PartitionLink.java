package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.server.proto.CandidatesGrpc;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.proto.ZoneSubscription;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One call from this coordinator to a node with partitions. It carries a subscription for each zone. Thread-safe. */
final class PartitionLink implements StreamObserver<SealedBatches> {
    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(150);

    private final LongSupplier subscriptionIds;
    private final Map<Long, ZoneFeed> zones = new ConcurrentHashMap<>();
    private final CallStreamObserver<SubscriptionCommands> commands;
    private final SubscriptionCommands.Builder unsentFeedback = SubscriptionCommands.newBuilder();
    private volatile boolean isClosed;
    private volatile boolean hasNewBatch;
    private long probeNs;

    PartitionLink(Channel channel, LongSupplier subscriptionIds, long nowNs) {
        probeNs = nowNs;
        this.subscriptionIds = subscriptionIds;
        commands = (CallStreamObserver<SubscriptionCommands>)
                CandidatesGrpc.newStub(channel).streamCandidates(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    /**
     * A peer that has lost power closes no connection, and its next process answers pings. Only a write ends such a
     * half-open call before the keep-alive timeout, so this sends an empty message if none has arrived since the last probe.
     */
    synchronized void probeIfSilent(long nowNs) {
        if (nowNs - probeNs >= PROBE_INTERVAL_NS) {
            probeNs = nowNs;
            if (!hasNewBatch) {
                send(SubscriptionCommands.newBuilder());
            }
            hasNewBatch = false;
        }
    }

    synchronized void subscribe(Collection<ZoneFeed> newZones) {
        SubscriptionCommands.Builder message = SubscriptionCommands.newBuilder();
        for (ZoneFeed zone : newZones) {
            long id = subscriptionIds.getAsLong();
            zones.put(id, zone);
            message.addSubscribe(
                    ZoneSubscription.newBuilder().setSubscription(id).setZone(zone.getKey()));
        }
        send(message);
    }

    synchronized void unsubscribe(ZoneFeed zone) {
        zones.forEach((id, subscribed) -> {
            if (subscribed.equals(zone)) {
                zones.remove(id);
                send(SubscriptionCommands.newBuilder().addUnsubscribe(id));
            }
        });
    }

    /** Replaces the subscription with {@code id}, if it is one of this link's. */
    synchronized void resubscribe(long id) {
        ZoneFeed zone = zones.remove(id);
        if (zone != null) {
            subscribe(List.of(zone));
            send(SubscriptionCommands.newBuilder().addUnsubscribe(id));
        }
    }

    /** Queues the feedback that is for this link's subscriptions. */
    synchronized void addFeedback(SubscriptionCommands feedback) {
        feedback.getFiltersList().stream()
                .filter(filters -> zones.containsKey(filters.getSubscription()))
                .forEach(unsentFeedback::addFilters);
        feedback.getInventoriesList().stream()
                .filter(inventory -> zones.containsKey(inventory.getSubscription()))
                .forEach(unsentFeedback::addInventories);
    }

    synchronized void flushFeedback() {
        if (unsentFeedback.getFiltersCount() + unsentFeedback.getInventoriesCount() > 0) {
            send(unsentFeedback);
            unsentFeedback.clear();
        }
    }

    synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            commands.onError(Status.CANCELLED.asRuntimeException());
        }
    }

    @Override
    public void onNext(SealedBatches sealed) {
        hasNewBatch = true;
        Map<Long, ZoneBatch> batches = new HashMap<>();
        sealed.getBatchesList().forEach(batch -> batches.put(batch.getSubscription(), batch));
        zones.forEach((id, zone) -> {
            ZoneBatch batch = batches.getOrDefault(id, ZoneBatch.getDefaultInstance());
            if (batch.getOmittedBytes() > 0) {
                zone.onSnapshotOmitted(batch.getOmittedBytes());
                return;
            }
            zone.receiveBatch(new CandidateBatch(
                    new StreamId(sealed.getPartition(), sealed.getTerm(), id),
                    getKind(batch),
                    sealed.getSequence(),
                    batch.getGeneration(),
                    batch.getDependenciesCount() == 0 ? Map.of() : batch.getDependenciesMap(),
                    batch.getChanges().isEmpty()
                            ? SlotChanges.NONE
                            : batch.getChanges().toByteArray(),
                    sealed.getEpoch(),
                    sealed.getClosesEpoch()));
        });
    }

    @Override
    public void onError(Throwable error) {
        isClosed = true;
    }

    @Override
    public void onCompleted() {
        isClosed = true;
    }

    private static Kind getKind(ZoneBatch batch) {
        return switch (batch.getKind()) {
            case KIND_ANNOUNCEMENT -> Kind.ANNOUNCEMENT;
            case KIND_SNAPSHOT -> Kind.SNAPSHOT;
            case KIND_DELTA -> Kind.DELTA;
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("a batch has the unknown kind " + batch.getKindValue());
        };
    }

    private synchronized void send(SubscriptionCommands.Builder message) {
        if (!isClosed) {
            commands.onNext(message.build());
        }
    }
}
