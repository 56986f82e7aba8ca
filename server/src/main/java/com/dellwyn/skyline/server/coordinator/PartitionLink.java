package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.server.proto.CandidatesGrpc;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.StreamRequest;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneBatch;
import com.dellwyn.skyline.server.proto.ZoneSubscription;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.StreamObserver;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One call from this coordinator to a node with partitions. It carries a subscription for each zone, and the streams that
 * those request. Thread-safe.
 */
final class PartitionLink implements StreamObserver<SealedBatches> {
    private static final long PROBE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The stream numbers that each request has for its announcements, of which a restarted engine sends another. */
    private static final long NUMBERS_PER_REQUEST = 1 << 20;

    private static final class Stream {
        final ZoneFeed zone;

        /** Supersedes the streams of all earlier requests, also on other links. */
        StreamId id;

        /** The ids of the engine and of the stream in the last announcement, or 0 before the first. */
        long engineId;

        long remoteId;

        Stream(ZoneFeed zone, StreamId id) {
            this.zone = zone;
            this.id = id;
        }
    }

    final int nodeId;

    private final LongSupplier ids;
    private final Map<ZoneFeed, Long> subscriptions = new HashMap<>();

    /** By partition and subscription. */
    private final Table<Integer, Long, Stream> streams = HashBasedTable.create();

    private final Int2LongMap closedEpochs = new Int2LongOpenHashMap();
    private final CallStreamObserver<SubscriptionCommands> commands;
    private final SubscriptionCommands.Builder unsentRequests = SubscriptionCommands.newBuilder();
    private final SubscriptionCommands.Builder unsentFeedback = SubscriptionCommands.newBuilder();
    private volatile boolean isClosed;
    private boolean isProbePending;
    private long probeNs;

    /** {@code ids} returns rising numbers for all links of the coordinator. */
    PartitionLink(int nodeId, Channel channel, LongSupplier ids) {
        this.nodeId = nodeId;
        this.ids = ids;
        commands = (CallStreamObserver<SubscriptionCommands>)
                CandidatesGrpc.newStub(channel).streamCandidates(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns the last epoch that the node's replica of {@code partition} is known to have closed, or 0. */
    synchronized long getClosedEpoch(int partition) {
        return closedEpochs.get(partition);
    }

    /** Forgets the closed epoch of {@code partition}, unless a stream keeps it current. */
    synchronized void forgetProbedEpoch(int partition) {
        if (!streams.containsRow(partition)) {
            closedEpochs.remove(partition);
        }
    }

    /** Asks for the closed epochs of the node's replicas. The write also ends a call that a power loss has left half-open. */
    synchronized void probeProgress(long nowNs) {
        if (!isProbePending || nowNs - probeNs >= PROBE_TIMEOUT_NS) {
            isProbePending = true;
            probeNs = nowNs;
            unsentRequests.setRequestsProgress(true);
        }
    }

    synchronized void startStream(ZoneFeed zone, int partition) {
        long subscription = subscriptions.computeIfAbsent(zone, _ -> {
            long id = ids.getAsLong();
            unsentRequests.addSubscribe(
                    ZoneSubscription.newBuilder().setSubscription(id).setZone(zone.getKey()));
            return id;
        });
        StreamId id = new StreamId(partition, ids.getAsLong() * NUMBERS_PER_REQUEST, subscription);
        streams.put(partition, subscription, new Stream(zone, id));
        unsentRequests.addRequests(
                StreamRequest.newBuilder().setSubscription(subscription).setPartition(partition));
    }

    synchronized void stopStream(ZoneFeed zone, int partition) {
        Long subscription = subscriptions.get(zone);
        if (subscription != null && streams.remove(partition, subscription) != null) {
            unsentRequests.addRequests(StreamRequest.newBuilder()
                    .setSubscription(subscription)
                    .setPartition(partition)
                    .setStops(true));
        }
    }

    synchronized boolean isAnnounced(ZoneFeed zone, int partition) {
        Stream stream = streams.get(partition, subscriptions.get(zone));
        return stream != null && stream.engineId > 0;
    }

    synchronized void unsubscribe(ZoneFeed zone) {
        Long subscription = subscriptions.remove(zone);
        if (subscription != null) {
            streams.column(subscription).clear();
            unsentRequests.addUnsubscribe(subscription);
        }
    }

    /** Queues the feedback that is for this link's subscriptions. The inventories name their streams as the zone does. */
    synchronized void addFeedback(SubscriptionCommands feedback) {
        feedback.getFiltersList().stream()
                .filter(filters -> subscriptions.containsValue(filters.getSubscription()))
                .forEach(unsentFeedback::addFilters);
        for (StreamInventory inventory : feedback.getInventoriesList()) {
            Stream stream = streams.get(inventory.getPartition(), inventory.getSubscription());
            if (stream != null && stream.id.number() == inventory.getStreamId()) {
                unsentFeedback.addInventories(inventory.toBuilder().setStreamId(stream.remoteId));
            }
        }
    }

    void flushRequests() {
        flushCommands(unsentRequests);
    }

    void flushFeedback() {
        flushCommands(unsentFeedback);
    }

    synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            commands.onError(Status.CANCELLED.asRuntimeException());
        }
    }

    @Override
    public void onNext(SealedBatches sealed) {
        // The zones take locks of their own.
        routeBatches(sealed).forEach(Runnable::run);
    }

    @Override
    public void onError(Throwable error) {
        isClosed = true;
    }

    @Override
    public void onCompleted() {
        isClosed = true;
    }

    private synchronized List<Runnable> routeBatches(SealedBatches sealed) {
        if (sealed.hasProgress()) {
            isProbePending = false;
            closedEpochs.clear();
            closedEpochs.putAll(sealed.getProgress().getClosedEpochsMap());
            return List.of();
        }
        if (sealed.getClosesEpoch()) {
            closedEpochs.mergeLong(sealed.getPartition(), sealed.getEpoch(), Math::max);
        }
        Map<Long, ZoneBatch> batches = new HashMap<>();
        sealed.getBatchesList().forEach(batch -> batches.put(batch.getSubscription(), batch));
        List<Runnable> deliveries = new ArrayList<>();
        streams.row(sealed.getPartition()).forEach((subscription, stream) -> {
            ZoneBatch batch = batches.getOrDefault(subscription, ZoneBatch.getDefaultInstance());
            if (getKind(batch) == Kind.ANNOUNCEMENT && sealed.getEngineId() >= stream.engineId) {
                stream.engineId = sealed.getEngineId();
                stream.remoteId = batch.getStreamId();
                stream.id = new StreamId(sealed.getPartition(), stream.id.number() + 1, subscription);
            }
            // A refusal has the engine id 0 if the successor of the stream's engine could not start.
            if (sealed.getEngineId() == stream.engineId || (sealed.getEngineId() == 0 && batch.getOmittedBytes() > 0)) {
                StreamId id = stream.id;
                deliveries.add(() -> deliverBatch(stream.zone, id, sealed, batch));
            }
        });
        return deliveries;
    }

    private static void deliverBatch(ZoneFeed zone, StreamId id, SealedBatches sealed, ZoneBatch batch) {
        if (batch.getOmittedBytes() > 0) {
            zone.onSnapshotOmitted(batch.getOmittedBytes());
            return;
        }
        zone.receiveBatch(new CandidateBatch(
                id,
                getKind(batch),
                sealed.getSequence(),
                batch.getGeneration(),
                batch.getDependenciesCount() == 0 ? Map.of() : batch.getDependenciesMap(),
                batch.getChanges().isEmpty()
                        ? SlotChanges.NONE
                        : batch.getChanges().toByteArray(),
                sealed.getEpoch(),
                sealed.getClosesEpoch()));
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

    private synchronized void flushCommands(SubscriptionCommands.Builder unsent) {
        SubscriptionCommands message = unsent.build();
        unsent.clear();
        if (!isClosed && message.getSerializedSize() > 0) {
            commands.onNext(message);
        }
    }
}
