package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.backlog.BacklogMeter;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.FilterDifference;
import com.dellwyn.skyline.server.proto.StreamInventory;
import com.dellwyn.skyline.server.proto.SubscriptionCommands;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one zone's assembler to the partitions. Only {@link #receiveBatch} and {@link #onSnapshotOmitted} are thread-safe. */
final class ZoneFeed implements Upstream {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneFeed.class);

    /** The objects of a queued batch. A zone gets one per partition and epoch, also without changes. */
    private static final int BATCH_OVERHEAD_BYTES = 96;

    final CutPacer pacer;

    private final ZoneKey key;
    private final Runnable tickRequester;
    private final PartitionLinks links;
    private final BacklogMeter backlog;
    private final ZoneAccount memory;
    private final Counter refetchCounter;
    private final Queue<CandidateBatch> batches = new ConcurrentLinkedQueue<>();
    private final SubscriptionCommands.Builder feedback = SubscriptionCommands.newBuilder();

    /** {@code tickRequester} runs on a network thread whenever the input of a cut is complete. */
    ZoneFeed(
            ZoneKey key,
            int partitionCount,
            PartitionLinks links,
            BacklogMeter backlog,
            ZoneAccount memory,
            MeterRegistry meters,
            Runnable tickRequester) {
        this.tickRequester = tickRequester;
        pacer = new CutPacer(partitionCount, links.getRuntime());
        this.memory = memory;
        this.backlog = backlog;
        this.key = key;
        this.links = links;
        refetchCounter = meters.counter("skyline.refetches");
    }

    ZoneKey getKey() {
        return key;
    }

    void subscribe() {
        links.subscribe(this);
    }

    void unsubscribe() {
        links.unsubscribe(this);
    }

    void receiveBatch(CandidateBatch batch) {
        if (!memory.tryChargeBatch(countBatchBytes(batch))) {
            return;
        }
        batches.add(batch);
        backlog.addInput(
                batch.stream().partition(), batch.kind() == CandidateBatch.Kind.DELTA ? batch.changes().length : 0);
        if (pacer.recordBatch(batch)) {
            tickRequester.run();
        }
    }

    void onSnapshotOmitted(long byteCount) {
        memory.refuseBatches(Zone.PEAK_BYTES_PER_BATCH_BYTE * byteCount);
    }

    /** Sends the feedback before the cut is evaluated, so that the partitions' next batches answer it. */
    @Nullable
    CutChanges assembleCut(ZoneAssembler assembler) {
        deliverBatches(assembler);
        long refetchCount = assembler.getRefetchCount();
        long suspensionCount = assembler.getSuspensionCount();
        CutChanges changes = pacer.assembleCut(assembler);
        flushFeedback();
        refetchCounter.increment((double) (assembler.getRefetchCount() - refetchCount));
        if (assembler.getSuspensionCount() > suspensionCount) {
            LOG.warn(
                    "Zone {} suspends its filters, because refetches keep following each other",
                    ZoneKeys.formatName(key));
        }
        return changes;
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
                .setStreamId(stream.number())
                .setMaxSnapshotBytes(memory.computeMaxBatchBytes())
                .setEntries(UnsafeByteOperations.unsafeWrap(inventory)));
    }

    @Override
    public void resubscribe(StreamId stream) {
        links.restartStream(this, stream.partition());
    }

    void deliverBatches(ZoneAssembler assembler) {
        long byteCount = 0;
        for (CandidateBatch batch = batches.poll(); batch != null; batch = batches.poll()) {
            assembler.growPartitionCount(links.getPartitionCount());
            assembler.receiveBatch(batch);
            byteCount += countBatchBytes(batch);
        }
        memory.releaseBatches(byteCount);
    }

    private static long countBatchBytes(CandidateBatch batch) {
        return BATCH_OVERHEAD_BYTES + (long) batch.changes().length;
    }

    private void flushFeedback() {
        links.sendFeedback(feedback.build());
        feedback.clear();
    }
}
