package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Events;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.Scope;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.storage.TruckStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Ships each truck of one equipment type to the zones for which it has no witness in its own partition. */
final class LocalPruner implements CertifiedFleet.Listener {
    /** What makes two zones able to share a pruner. An empty equipment stands for all trucks. */
    record Key(String equipment, boolean includesAntipode) {}

    /**
     * A new witness fires no event, since a loose bound is only wasteful. A sweep tightens the bounds instead, by this
     * many slots per changed and per inserted truck.
     */
    private static final double SWEEP_PER_CHANGE = 0.25;

    private static final double SWEEP_PER_INSERTION = 4;

    /** A multiple of 64, so that no two tasks write the same word of a bit set. */
    private static final int SLOTS_PER_TASK = 64 * Long.SIZE;

    final CertifiedFleet fleet;
    final StreamSet streams = new StreamSet();
    private final Key key;
    private final Parallelism parallelism;
    private final IntArrayList streamIndices = new IntArrayList();
    private final TruckTable table;
    private final Certificate certificate = new Certificate();
    private final Prefetcher prefetcher = new Prefetcher();

    /** The changed trucks of which the streams have not been told, and the trucks that moved within their anchors. */
    private final BitSet isUnreported = new BitSet();

    private final IntArrayList anchoredSlots = new IntArrayList();
    private final BitSet reachesSeveralZones = new BitSet();
    private int sweepSlot;
    private double sweepCredit;

    LocalPruner(Key key, TruckStore trucks, Parallelism parallelism) {
        this.key = key;
        this.parallelism = parallelism;
        fleet = new CertifiedFleet(new Scope.Everywhere(key.includesAntipode()), parallelism);
        table = fleet.getTrucks();
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            putTruck(slot, trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null);
        }
        sweepCredit = 0;
        fleet.recertify(Collections.nCopies(CertifiedFleet.MAX_WORKER_COUNT, NONE), false);
        isUnreported.clear();
        for (int slot = table.findNextSlot(0); slot >= 0; slot = table.findNextSlot(slot + 1)) {
            fleet.getCertificates().load(slot, certificate);
            reachesSeveralZones.set(slot, certificate.getReach() >= 1);
        }
    }

    void putTruck(int slot, byte @Nullable [] truck) {
        boolean wasPresent = table.contains(slot);
        if (truck != null && (key.equipment().isEmpty() || key.equipment().equals(TruckRecord.getEquipment(truck)))) {
            long criteria = TruckRecord.getCriteria(truck);
            Ball cloud = Candidate.getBall(truck);
            boolean isAnchored = wasPresent && Anchors.isSuitable(table.getBall(slot), cloud);
            if (!isAnchored) {
                fleet.put(slot, criteria, Anchors.createAnchor(wasPresent ? table.getBall(slot) : cloud, cloud));
            } else if (criteria != table.getCriteria(slot)) {
                fleet.put(slot, criteria, table.getBall(slot));
            } else {
                anchoredSlots.add(slot);
            }
            isUnreported.set(slot);
            sweepCredit += wasPresent ? SWEEP_PER_CHANGE : SWEEP_PER_INSERTION;
        } else if (wasPresent) {
            fleet.remove(slot);
            isUnreported.clear(slot);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void recertify() {
        fleet.recertify(List.of(this), false);
        for (int position = 0; position < anchoredSlots.size(); position++) {
            fleet.getCertificates().prefetch(prefetcher, anchoredSlots, position);
            reportAnchoredMove(anchoredSlots.getInt(position));
        }
        anchoredSlots.clear();
        for (sweepCredit = Math.min(sweepCredit, table.getSlotLimit()); sweepCredit >= 1; sweepCredit--) {
            sweepSlot = (sweepSlot + 1) % table.getSlotLimit();
            if (reachesSeveralZones.get(sweepSlot)) {
                fleet.tightenCertificate(sweepSlot, this);
            }
        }
    }

    /** Adds streams, and writes the snapshot of each for its inventory. The fleet must be between batches. */
    void addStreams(List<CandidateStream> newStreams, List<byte[]> inventories) {
        StreamSet newSet = new StreamSet();
        newStreams.forEach(newSet::addStream);
        newStreams.forEach(streams::addStream);
        long[][] reachingSlots = new long[newStreams.size()][Math.ceilDiv(table.getSlotLimit(), Long.SIZE)];
        parallelism.runAll(
                Math.ceilDiv(table.getSlotLimit(), SLOTS_PER_TASK),
                task -> markReachingSlots(task * SLOTS_PER_TASK, newSet, reachingSlots));
        parallelism.runAll(
                newStreams.size(),
                index -> newStreams
                        .get(index)
                        .writeSnapshot(BitSet.valueOf(reachingSlots[index]), inventories.get(index)));
    }

    @Override
    public void onReplaced(int slot, @Nullable Certificate before, @Nullable Certificate after) {
        if (before == null && after == null) {
            return;
        }
        Ball ball = table.getBall(slot);
        streams.selectStreams(encloseReaches(before, after), streamIndices);
        int zoneCount = 0;
        for (int position = 0; position < streamIndices.size(); position++) {
            CandidateStream stream = streams.getStream(streamIndices.getInt(position));
            if (after != null && mayReach(after, ball, stream.area)) {
                stream.updateSlot(slot, isUnreported.get(slot));
                zoneCount++;
            } else {
                stream.dropSlot(slot);
            }
        }
        isUnreported.clear(slot);
        reachesSeveralZones.set(slot, zoneCount > 1 || (after != null && after.getReach() >= 1));
    }

    @Override
    public void onRivalsChanged(int slot, Certificate before, Certificate after, Events events) {
        if (events.isRebuilt() && !(before.isClosed() && after.isClosed())) {
            onReplaced(slot, before, after);
        }
    }

    /** Reads each certificate once for all streams, because it is rarely in the cache. */
    private void markReachingSlots(int firstSlot, StreamSet newStreams, long[][] reachingSlots) {
        Certificate loaded = new Certificate();
        Prefetcher taskPrefetcher = new Prefetcher();
        IntArrayList indices = new IntArrayList();
        IntArrayList slots = IntArrayList.toList(
                IntStream.range(firstSlot, firstSlot + SLOTS_PER_TASK).filter(table::contains));
        for (int position = 0; position < slots.size(); position++) {
            fleet.getCertificates().prefetch(taskPrefetcher, slots, position);
            int slot = slots.getInt(position);
            fleet.getCertificates().load(slot, loaded);
            Ball ball = table.getBall(slot);
            newStreams.selectStreams(encloseReaches(null, loaded), indices);
            for (int rank = 0; rank < indices.size(); rank++) {
                if (mayReach(loaded, ball, newStreams.getStream(indices.getInt(rank)).area)) {
                    reachingSlots[indices.getInt(rank)][slot / Long.SIZE] |= 1L << slot;
                }
            }
        }
    }

    private void reportAnchoredMove(int slot) {
        if (isUnreported.get(slot)) {
            isUnreported.clear(slot);
            fleet.getCertificates().load(slot, certificate);
            streams.selectStreams(encloseReaches(null, certificate), streamIndices);
            for (int position = 0; position < streamIndices.size(); position++) {
                streams.getStream(streamIndices.getInt(position)).updateIfReaching(slot);
            }
        }
    }

    private boolean mayReach(Certificate certificate, Ball ball, Area area) {
        return (!key.includesAntipode() && area.isNearAntipode(ball)) || certificate.mayReach(area);
    }

    private static Ball encloseReaches(@Nullable Certificate before, @Nullable Certificate after) {
        Ball first = Objects.requireNonNull(before != null ? before : after).encloseReach();
        Ball last = after != null ? after.encloseReach() : first;
        return last.withRadius(Math.max(last.radius(), first.radius() + last.computeChord(first)) + Ball.MARGIN);
    }
}
