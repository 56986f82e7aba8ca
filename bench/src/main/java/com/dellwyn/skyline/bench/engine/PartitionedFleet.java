package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.Delivery;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.model.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The trucks of a workload on a virtual clock, as partitions store them and as the oracle does. There is no handoff: a
 * truck stays in the partition of its first position.
 */
final class PartitionedFleet {
    private static final int MAX_SAMPLE_COUNT = 20_000;

    /** The updates of one partition in one tick. A record is null if its truck was removed. */
    record Entry(IntArrayList slots, List<byte @Nullable []> records) {}

    /** A truck's record before an update in the entry {@code sequence}; null if the truck was absent. */
    @SuppressWarnings("ArrayRecordComponent") // An undo record is never compared or modified.
    private record UndoRecord(long sequence, int truck, String truckId, byte @Nullable [] previousRecord) {}

    private final FleetGenerator generator;
    private final Deque<UndoRecord> undoLog = new ArrayDeque<>();
    private final Oracle oracle = new Oracle();
    private final List<FacePoint> positionSample = new ArrayList<>();
    private final byte[] @Nullable [] records;
    private final int[] partitions;
    private final int[] slots;
    private final int[] slotCounts;
    private long updateCount;

    /** Each initial truck passes through {@code initialModifier}. */
    PartitionedFleet(Workload workload, int partitionCount, UnaryOperator<Update> initialModifier) {
        generator = new FleetGenerator(workload);
        int truckCount = generator.getTruckCount();
        records = new byte[truckCount][];
        for (int truck = 0; truck < truckCount; truck++) {
            applyUpdate(initialModifier.apply(generator.createFullUpdate(truck)));
            if (truck % Math.ceilDiv(truckCount, MAX_SAMPLE_COUNT) == 0) {
                positionSample.add(getPosition(truck));
            }
        }
        TileMap regions = TileMap.createRegions(positionSample, partitionCount);
        partitions = new int[truckCount];
        slots = new int[truckCount];
        slotCounts = new int[regions.getTiles().size()];
        for (int truck = 0; truck < truckCount; truck++) {
            partitions[truck] = regions.findIndex(getPosition(truck));
            slots[truck] = slotCounts[partitions[truck]]++;
        }
    }

    static int parseTruckIndex(String truckId) {
        return Integer.parseInt(truckId.substring(1));
    }

    int getPartitionCount() {
        return slotCounts.length;
    }

    int getTruckCount() {
        return records.length;
    }

    long getUpdateCount() {
        return updateCount;
    }

    List<FacePoint> getPositionSample() {
        return positionSample;
    }

    /** Returns the record of a truck that is present. */
    byte[] getRecord(int truck) {
        return Objects.requireNonNull(records[truck]);
    }

    /** Returns the records of {@code partition} by slot. */
    byte[] @Nullable [] copyRecords(int partition) {
        byte[] @Nullable [] result = new byte[slotCounts[partition]][];
        for (int truck = 0; truck < records.length; truck++) {
            if (partitions[truck] == partition) {
                result[slots[truck]] = records[truck];
            }
        }
        return result;
    }

    /** Applies the updates that are due before {@code timeMs}, and returns them by partition. {@code timeMs} is the sequence of those entries. */
    List<Entry> advanceClock(long timeMs) {
        List<Entry> entries = IntStream.range(0, slotCounts.length)
                .mapToObj(_ -> new Entry(new IntArrayList(), new ArrayList<>()))
                .toList();
        while (generator.getNextUpdateSeconds() < timeMs / 1e3) {
            Delivery delivery = generator.createNextDelivery(LongUnaryOperator.identity());
            // A partition passes no update that changes nothing to its engine.
            if (delivery.isObsolete()) {
                continue;
            }
            Update update = delivery.update();
            int truck = parseTruckIndex(update.getTruckId());
            undoLog.add(new UndoRecord(timeMs, truck, update.getTruckId(), records[truck]));
            applyUpdate(update);
            entries.get(partitions[truck]).slots().add(slots[truck]);
            entries.get(partitions[truck]).records().add(records[truck]);
            updateCount++;
        }
        return entries;
    }

    /**
     * Throws an AssertionError unless {@code members} is the oracle's answer to {@code request} at the current time.
     */
    void verifyAnswer(Subscribe request, Map<String, Double> members) {
        List<String> differences = oracle.computeAnswer(request).findDifferences(members);
        if (!differences.isEmpty()) {
            throw new AssertionError("wrong answer for query " + request.getQueryId() + ": " + differences.getFirst());
        }
    }

    /**
     * Like {@link #verifyAnswer}, but without the entries above {@code cut}. No sequence in {@code cut} may be below one
     * that was passed to {@link #trimUndoLog}.
     */
    void verifyAnswerAtCut(Subscribe request, Map<String, Double> members, long[] cut) {
        List<UndoRecord> excluded = undoLog.stream()
                .filter(undo -> undo.sequence() > cut[partitions[undo.truck()]])
                .toList();
        excluded.reversed().forEach(undo -> setOracleTruck(undo.truckId(), undo.previousRecord()));
        try {
            verifyAnswer(request, members);
        } finally {
            excluded.forEach(undo -> setOracleTruck(undo.truckId(), records[undo.truck()]));
        }
    }

    /** Discards the undo records of the entries up to {@code sequence}. */
    void trimUndoLog(long sequence) {
        while (!undoLog.isEmpty() && undoLog.getFirst().sequence() <= sequence) {
            undoLog.removeFirst();
        }
    }

    private void setOracleTruck(String truckId, byte @Nullable [] record) {
        if (record == null) {
            oracle.removeTruck(truckId);
        } else {
            oracle.putTruck(Messages.toTruck(record));
        }
    }

    private void applyUpdate(Update update) {
        oracle.applyUpdate(update);
        int truck = parseTruckIndex(update.getTruckId());
        records[truck] = update.getRemove() ? null : mergeFields(records[truck], update);
    }

    private static byte[] mergeFields(byte @Nullable [] record, Update update) {
        Truck.Builder truck = record == null
                ? Truck.newBuilder().setTruckId(update.getTruckId())
                : Messages.toTruck(record).toBuilder();
        if (update.hasPricePerMile()) {
            truck.setPricePerMile(update.getPricePerMile());
        }
        if (update.hasRating()) {
            truck.setRating(update.getRating());
        }
        if (update.hasHoursLeft()) {
            truck.setHoursLeft(update.getHoursLeft());
        }
        if (update.getFixesCount() > 0) {
            truck.clearFixes().addAllFixes(update.getFixesList());
        }
        return Messages.toRecord(truck.build());
    }

    private FacePoint getPosition(int truck) {
        byte[] record = getRecord(truck);
        return FacePoint.fromE7(TruckRecord.getLatE7(record, 0), TruckRecord.getLonE7(record, 0));
    }
}
