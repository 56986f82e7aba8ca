package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.RowKind;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.storage.TruckStore;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ships each truck of one selector to the zones for which it has no witness in its own partition. A
 * <em>scattered</em> cloud has none for most zones and is a witness for few, so it stays out of the fleet and reaches all.
 * A pruner without certificates, which the {@link PrunerBudget} may require, treats every truck as scattered.
 * Streams and scattered clouds use the slots of the partition. All other slots here are rows of a {@link RowMap}.
 */
final class LocalPruner {
    /** What makes two zones able to share a pruner. */
    record Key(TruckSelector selector, boolean includesAntipode) {
        boolean includesTruck(byte[] truck) {
            return selector.matchesTruck(truck);
        }

        boolean isSecondary() {
            return includesAntipode || !selector.selectsAll();
        }
    }

    /** The index and the certificate of a truck. SourceMemoryTest compares it with their arrays. */
    static final long BYTES_PER_TRUCK = 550;

    /** The prefetcher, the logs and the other buffers of a fixed size. */
    private static final int FIXED_BYTES = 16 << 10;

    /**
     * A new witness fires no event, since a loose bound is only wasteful. A sweep tightens the bounds instead, by this
     * many slots per changed and per inserted truck.
     */
    private static final double SWEEP_PER_CHANGE = 0.25;

    private static final double SWEEP_PER_INSERTION = 4;

    /** A multiple of 64, so that no two tasks write the same word of a bit set. */
    private static final int SLOTS_PER_TASK = 64 * Long.SIZE;

    private static final float MAX_CLOUD_RADIUS = (float) (50_000 * Direction.METRE);
    private static final Ball WHOLE_SPHERE = new Ball(1, 0, 0, 4);

    final CertifiedFleet fleet;
    final StreamSet streams;
    final boolean hasCertificates;
    private final Key key;
    private final Parallelism parallelism;
    private final IntArrayList streamIndices = new IntArrayList();
    private final TruckTable table;
    private final RowMap rows;
    private final IntArrayList removedRows = new IntArrayList();
    private final Certificate certificate = new Certificate();
    private final Prefetcher prefetcher = new Prefetcher();
    private final List<ReachLog> logs = Stream.generate(ReachLog::new)
            .limit(CertifiedFleet.MAX_WORKER_COUNT)
            .toList();

    /** The changed trucks of which the streams have not been told, and those whose ball and criteria are the same. */
    private final BitSet isUnreported = new BitSet();

    private final IntArrayList unmovedSlots = new IntArrayList();
    private final BitSet reachesSeveralZones = new BitSet();
    private final BitSet isScattered = new BitSet();

    /** The changed trucks that are or were scattered. */
    private final IntOpenHashSet scatteredChanges = new IntOpenHashSet();

    /** By slot, the radius of a ball around the truck that contains its reach. It spares most reads of certificates. */
    private float[] reachRadii;

    private int sweepSlot;
    private double sweepCredit;

    LocalPruner(Key key, TruckStore trucks, Parallelism parallelism, boolean hasCertificates) {
        this(key, trucks, parallelism, hasCertificates, new StreamSet());
    }

    private LocalPruner(
            Key key, TruckStore trucks, Parallelism parallelism, boolean hasCertificates, StreamSet streams) {
        this.hasCertificates = hasCertificates;
        this.key = key;
        this.streams = streams;
        rows = new RowMap(!key.selector().selectsAll());
        this.parallelism = parallelism;
        fleet = new CertifiedFleet(new Scope.Everywhere(key.includesAntipode()), parallelism);
        table = fleet.getTrucks();
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            putTruck(slot, trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null);
        }
        sweepCredit = 0;
        reachRadii = new float[table.getSlotLimit()];
        fleet.recertify(Collections.nCopies(CertifiedFleet.MAX_WORKER_COUNT, new FirstBuildListener()), false);
        isUnreported.clear();
        scatteredChanges.clear();
        scatteredChanges.trim(Prefetcher.GROUP_SIZE);
        for (int slot = table.findNextSlot(0); slot >= 0; slot = table.findNextSlot(slot + 1)) {
            reachesSeveralZones.set(slot, reachRadii[slot] >= 1);
        }
    }

    void putTruck(int slot, byte @Nullable [] truck) {
        int row = rows.findRow(slot);
        boolean wasPresent = row != RowMap.NONE && table.contains(row);
        boolean isIncluded = truck != null && key.includesTruck(truck);
        boolean isNowScattered = truck != null
                && isIncluded
                && (!hasCertificates || Candidate.getBall(truck).radius() > MAX_CLOUD_RADIUS);
        if (isNowScattered || isScattered.get(slot)) {
            isScattered.set(slot, isNowScattered);
            scatteredChanges.add(slot);
        }
        if (truck != null && isIncluded && !isNowScattered) {
            long criteria = TruckRecord.getCriteria(truck);
            Ball cloud = Candidate.getBall(truck);
            row = rows.obtainRow(slot);
            if (!wasPresent || !cloud.equals(table.getBall(row))) {
                fleet.put(row, criteria, cloud, RowKind.TRUCK);
            } else if (criteria != table.getCriteria(row)) {
                fleet.setCriteria(row, criteria);
            } else {
                unmovedSlots.add(row);
            }
            isUnreported.set(row);
            sweepCredit += wasPresent ? SWEEP_PER_CHANGE : SWEEP_PER_INSERTION;
        } else if (wasPresent) {
            fleet.remove(row);
            isUnreported.clear(row);
            removedRows.add(row);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void recertify() {
        fleet.recertify(logs, false);
        reportLogs();
        for (int position = 0; position < unmovedSlots.size(); position++) {
            fleet.getCertificates().prefetch(prefetcher, unmovedSlots, position);
            reportUnmovedChange(unmovedSlots.getInt(position));
        }
        unmovedSlots.clear();
        scatteredChanges.forEach(this::reportScatteredChange);
        scatteredChanges.clear();
        scatteredChanges.trim(Prefetcher.GROUP_SIZE);
        for (sweepCredit = Math.min(sweepCredit, table.getSlotLimit()); sweepCredit >= 1; sweepCredit--) {
            sweepSlot = (sweepSlot + 1) % table.getSlotLimit();
            if (reachesSeveralZones.get(sweepSlot)) {
                fleet.tightenCertificate(sweepSlot, logs.getFirst());
            }
        }
        reportLogs();
        removedRows.forEach(this::releaseIfAbsent);
        removedRows.clear();
        removedRows.trim(Prefetcher.GROUP_SIZE);
    }

    /** Returns this pruner or, once most of its trucks have left, a smaller one with its streams. Call it between batches. */
    LocalPruner rebuildIfSparse(TruckStore trucks) {
        return rows.isSparse() ? rebuildPruner(trucks, hasCertificates) : this;
    }

    /** Returns a new pruner with the streams of this one. Call it between batches. */
    LocalPruner rebuildPruner(TruckStore trucks, boolean buildsCertificates) {
        LocalPruner rebuilt = new LocalPruner(key, trucks, parallelism, buildsCertificates, streams);
        for (int row = rebuilt.table.findNextSlot(0); row >= 0; row = rebuilt.table.findNextSlot(row + 1)) {
            rebuilt.reportReach(row, WHOLE_SPHERE);
        }
        rebuilt.isScattered.stream().filter(slot -> !isScattered.get(slot)).forEach(rebuilt::reportScatteredChange);
        return rebuilt;
    }

    int countScatteredTrucks() {
        return isScattered.cardinality();
    }

    /** Returns the heap usage between batches, without that of the streams. */
    long countBytes() {
        return FIXED_BYTES
                + fleet.countBytes()
                + fleet.countWorkerBytes()
                + rows.countBytes()
                + (long) Float.BYTES * reachRadii.length
                + (isScattered.size() + isUnreported.size()) / Byte.SIZE;
    }

    /** Adds streams, and writes the snapshot of each for its inventory. The fleet must be between batches. */
    void addStreams(List<CandidateStream> newStreams, List<byte[]> inventories, long[] digests) {
        StreamSet newSet = new StreamSet();
        newStreams.forEach(newSet::addStream);
        newStreams.forEach(streams::addStream);
        long[][] reachingSlots = new long[newStreams.size()][Math.ceilDiv(table.getSlotLimit(), Long.SIZE)];
        parallelism.runAll(
                Math.ceilDiv(table.getSlotLimit(), SLOTS_PER_TASK),
                task -> markReachingSlots(task * SLOTS_PER_TASK, newSet, reachingSlots));
        parallelism.runAll(newStreams.size(), index -> {
            BitSet slots = rows.mapToSlots(BitSet.valueOf(reachingSlots[index]));
            slots.or(isScattered);
            newStreams.get(index).writeSnapshot(slots, inventories.get(index), digests);
        });
    }

    private void reportLogs() {
        for (ReachLog log : logs) {
            for (int position = 0; position < log.slots.size(); position++) {
                fleet.getCertificates().prefetch(prefetcher, log.slots, position);
                if (!scatteredChanges.contains(rows.getSlot(log.slots.getInt(position)))) {
                    reportReach(log.slots.getInt(position), log.extents.get(position));
                }
            }
            log.clear();
        }
    }

    private void reportScatteredChange(int slot) {
        // A scattered cloud has a row only during its report.
        int row = rows.obtainRow(slot);
        isUnreported.set(row);
        reportReach(row, WHOLE_SPHERE);
        releaseIfAbsent(row);
    }

    private void releaseIfAbsent(int row) {
        if (!table.contains(row)) {
            rows.releaseRow(row);
        }
    }

    /** Tells the streams near {@code extent} whether the truck reaches their zones. */
    private void reportReach(int slot, Ball extent) {
        boolean isPresent = table.contains(slot);
        if (isPresent) {
            fleet.getCertificates().load(slot, certificate);
            reachRadii = FloatArrays.grow(reachRadii, slot + 1);
            reachRadii[slot] = measureReachRadius(slot, certificate);
        }
        streams.selectStreams(extent, streamIndices);
        int partitionSlot = rows.getSlot(slot);
        int zoneCount = 0;
        for (int position = 0; position < streamIndices.size(); position++) {
            CandidateStream stream = streams.getStream(streamIndices.getInt(position));
            if (isPresent ? mayReach(certificate, table.getBall(slot), stream.area) : isScattered.get(partitionSlot)) {
                stream.updateSlot(partitionSlot, isUnreported.get(slot));
                zoneCount++;
            } else {
                stream.dropSlot(partitionSlot);
            }
        }
        isUnreported.clear(slot);
        reachesSeveralZones.set(slot, isPresent && (zoneCount > 1 || certificate.getReach() >= 1));
    }

    /** Reads each certificate once for all streams, because it is rarely in the cache. */
    private void markReachingSlots(int firstSlot, StreamSet newStreams, long[][] reachingSlots) {
        Certificate loaded = new Certificate();
        Prefetcher taskPrefetcher = new Prefetcher();
        IntArrayList indices = new IntArrayList();
        IntArrayList slots = new IntArrayList();
        for (int slot = table.findNextSlot(firstSlot);
                slot >= 0 && slot < firstSlot + SLOTS_PER_TASK;
                slot = table.findNextSlot(slot + 1)) {
            assert isReachRadiusCurrent(slot, loaded) : "the reach radius of slot " + slot + " is too small";
            newStreams.selectStreams(table.getBall(slot).withRadius(reachRadii[slot]), indices);
            if (!indices.isEmpty()) {
                slots.add(slot);
            }
        }
        for (int position = 0; position < slots.size(); position++) {
            fleet.getCertificates().prefetch(taskPrefetcher, slots, position);
            int slot = slots.getInt(position);
            fleet.getCertificates().load(slot, loaded);
            Ball ball = table.getBall(slot);
            newStreams.selectStreams(ReachLog.encloseReaches(null, loaded), indices);
            for (int rank = 0; rank < indices.size(); rank++) {
                if (mayReach(loaded, ball, newStreams.getStream(indices.getInt(rank)).area)) {
                    reachingSlots[indices.getInt(rank)][slot / Long.SIZE] |= 1L << slot;
                }
            }
        }
    }

    private float measureReachRadius(int slot, Certificate current) {
        Ball reach = ReachLog.encloseReaches(null, current);
        return reach.radius() + reach.computeChord(table.getBall(slot));
    }

    private boolean isReachRadiusCurrent(int slot, Certificate scratch) {
        fleet.getCertificates().load(slot, scratch);
        return reachRadii[slot] >= measureReachRadius(slot, scratch);
    }

    private void reportUnmovedChange(int slot) {
        if (isUnreported.get(slot) && !scatteredChanges.contains(rows.getSlot(slot))) {
            isUnreported.clear(slot);
            fleet.getCertificates().load(slot, certificate);
            streams.selectStreams(ReachLog.encloseReaches(null, certificate), streamIndices);
            for (int position = 0; position < streamIndices.size(); position++) {
                streams.getStream(streamIndices.getInt(position)).updateIfReaching(rows.getSlot(slot));
            }
        }
    }

    private boolean mayReach(Certificate certificate, Ball ball, Area area) {
        return (!key.includesAntipode() && area.isNearAntipode(ball)) || certificate.mayReach(area);
    }

    /** Workers share it, because each writes only the slots of its own trucks. */
    private final class FirstBuildListener implements CertifiedFleet.Listener {
        @Override
        public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
            if (after != null) {
                reachRadii[slot] = measureReachRadius(slot, after);
            }
        }

        @Override
        public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events) {
            onReplaced(slot, before, after);
        }
    }
}
