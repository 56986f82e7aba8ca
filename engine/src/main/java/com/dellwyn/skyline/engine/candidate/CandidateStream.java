package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.feedback.DistanceScale;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.feedback.HiddenTrucks;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.Inventory;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** What one zone holds of one partition. Each truck that reaches the zone is either shipped or hidden by its filters. */
final class CandidateStream {
    /** New filters may hide shipped trucks, so a sweep tests these again, this many times while all filters are replaced once. */
    private static final double SWEEPS_PER_TURNOVER = 2;

    /** After an inventory, which may be that of a larger zone, each generation tests at least this share until all were tested. */
    private static final double FIRST_SWEEP_SHARE = 1.0 / 64;

    /** A generation that changes this share of the cells is tested against all shipped trucks. */
    private static final double LARGE_CHANGE_SHARE = 1.0 / 8;

    final Area area;
    final SlotChanges changes;

    /** The index in its {@link StreamSet}, or -1 before it is added. */
    int index = -1;

    private final ShippingCounters counters;
    private final TruckStore trucks;
    private final BitSet isShipped = new BitSet();

    /** The shipped trucks that the sweep tests. */
    private final BitSet isHideable = new BitSet();

    private final HiddenTrucks hidden;
    private boolean isStarted;
    private int sweepSlot;
    private boolean isFirstSweep;

    CandidateStream(Area area, TruckStore trucks, ShippingCounters counters) {
        this(area, trucks, counters, new SlotChanges());
    }

    CandidateStream(Area area, TruckStore trucks, ShippingCounters counters, SlotChanges changes) {
        this.changes = changes;
        this.trucks = trucks;
        this.area = area;
        this.counters = counters;
        hidden = new HiddenTrucks(area);
    }

    long countBytes() {
        return changes.countBytes() + (isShipped.size() + isHideable.size()) / Byte.SIZE + hidden.countBytes();
    }

    /** Returns whether the snapshot has been written. */
    boolean isStarted() {
        return isStarted;
    }

    DistanceScale getScale() {
        return hidden.getScale();
    }

    IntStream streamShippedSlots() {
        return isShipped.stream();
    }

    long getGeneration() {
        return hidden.getGeneration();
    }

    /**
     * Starts the stream with the trucks in {@code reachingSlots}, and sends the slots in which those that are not hidden
     * differ from the zone's encoded {@code inventory}. {@code hidingKeys} are by slot. A truck that the zone holds stays
     * shipped until the sweep, because its test is the slowest and nearly always fails. Calls for different streams may be
     * concurrent.
     */
    void writeSnapshot(BitSet reachingSlots, byte[] inventory, IntToLongFunction hidingKeys) {
        isStarted = true;
        BitSet isOutdated = new BitSet();
        // A bit set would grow with the value of a slot that this partition does not have.
        IntArrayList unreachingSlots = new IntArrayList();
        long key = Inventory.decodeKey(inventory);
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        Inventory.decode(inventory, (slot, digest) -> {
            if (reachingSlots.get(slot)) {
                boolean isEqual = digest == Inventory.computeDigest(trucks.readTruck(slot, buffer), key);
                (isEqual ? isShipped : isOutdated).set(slot);
            } else {
                unreachingSlots.add(slot);
            }
        });
        isFirstSweep = !isShipped.isEmpty();
        isHideable.or(isShipped);
        IntArrayList slots = IntArrayList.toList(reachingSlots.stream()
                .filter(slot -> !isShipped.get(slot) && !tryHide(slot, hidingKeys.applyAsLong(slot))));
        Prefetcher prefetcher = new Prefetcher();
        for (int position = 0; position < slots.size(); position++) {
            trucks.prefetch(prefetcher, slots, position, Candidate.MAX_BYTE_COUNT);
            int slot = slots.getInt(position);
            isShipped.set(slot);
            isOutdated.clear(slot);
            changes.addCandidate(slot, trucks);
        }
        isOutdated.stream().forEach(changes::addEmpty);
        unreachingSlots.forEach(changes::addEmpty);
    }

    /** Records that {@code slot} is empty, or that its truck does not reach the zone. */
    void dropSlot(int slot) {
        if (isShipped.get(slot)) {
            withdrawSlot(slot);
        } else {
            hidden.removeSlot(slot);
        }
    }

    /** Tests a truck that reaches the zone against the filters, and returns whether it is shipped. */
    boolean shipOrHide(int slot, long hidingKey, boolean isTruckChanged) {
        counters.filterTestCount++;
        if (tryHide(slot, hidingKey)) {
            counters.filteredCount += isTruckChanged ? 1 : 0;
            withdrawSlot(slot);
            return false;
        }
        if (isTruckChanged || !isShipped.get(slot)) {
            isShipped.set(slot);
            sendTruck(slot);
        }
        return true;
    }

    /** Sends the new state of a shipped truck. */
    void sendTruck(int slot) {
        changes.addCandidate(slot, trucks);
        counters.shippedCount++;
    }

    /** Changes to the generation {@code filters}, and fills the empty list {@code slots} with the trucks that the caller must pass to {@link #shipOrHide}. */
    void replaceFilters(FilterSet filters, IntArrayList slots) {
        double changedShare = hidden.replaceFilters(filters, slots);
        boolean isLargeChange = changedShare > LARGE_CHANGE_SHARE;
        if (isLargeChange) {
            // The scale may be new.
            isHideable.or(isShipped);
        }
        int slotLimit = isHideable.length();
        int firstSlot = isLargeChange || sweepSlot >= slotLimit ? 0 : sweepSlot;
        double sweptShare = Math.max(SWEEPS_PER_TURNOVER * changedShare, isFirstSweep ? FIRST_SWEEP_SHARE : 0);
        sweepSlot = isLargeChange ? slotLimit : firstSlot + (int) (sweptShare * slotLimit) + 1;
        isFirstSweep &= sweepSlot < slotLimit;
        for (int slot = isHideable.nextSetBit(firstSlot);
                slot >= 0 && slot < sweepSlot;
                slot = isHideable.nextSetBit(slot + 1)) {
            slots.add(slot);
        }
    }

    private boolean tryHide(int slot, long hidingKey) {
        if (!DistanceScale.isHideable(hidingKey)) {
            isHideable.clear(slot);
            if (!isShipped.get(slot)) {
                hidden.removeSlot(slot);
            }
            return false;
        }
        boolean isHidden = hidden.tryHide(slot, hidingKey);
        isHideable.set(slot, !isHidden);
        return isHidden;
    }

    private void withdrawSlot(int slot) {
        if (isShipped.get(slot)) {
            isShipped.clear(slot);
            isHideable.clear(slot);
            changes.addEmpty(slot);
            counters.shippedCount++;
        }
    }
}
