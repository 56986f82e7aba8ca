package com.dellwyn.skyline.engine.candidate;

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

/** What one zone holds of one partition. Each truck that reaches the zone is either shipped or hidden by its filters. */
final class CandidateStream {
    /**
     * A shipped truck is tested against the filters when it changes. So that idle ones are too, each generation tests
     * those among this share of the slots.
     */
    private static final int SWEEP_DIVISOR = 1_024;

    /** The same for the first sweep after an inventory, which may be that of a larger zone. */
    private static final int FIRST_SWEEP_DIVISOR = 64;

    /** The buffers for one truck and for the changes of a batch. */
    private static final int FIXED_BYTES = 8 << 10;

    final Area area;
    final SlotChanges changes = new SlotChanges();

    private final ShippingCounters counters;
    private final TruckStore trucks;
    private final BitSet isShipped = new BitSet();
    private final HiddenTrucks hidden;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private int sweepSlot;
    private int sweepDivisor = SWEEP_DIVISOR;

    CandidateStream(Area area, TruckStore trucks, ShippingCounters counters) {
        this.trucks = trucks;
        this.area = area;
        this.counters = counters;
        hidden = new HiddenTrucks(area);
    }

    long countBytes() {
        return FIXED_BYTES + isShipped.size() / Byte.SIZE + hidden.countBytes();
    }

    long getGeneration() {
        return hidden.getGeneration();
    }

    /**
     * Starts the stream with the trucks in {@code reachingSlots}, and sends the slots in which those that are not hidden
     * differ from the zone's encoded {@code inventory}. {@code digests} are by slot. A truck that the zone holds stays
     * shipped until the sweep, because its test is the slowest and nearly always fails. Calls for different streams may be
     * concurrent.
     */
    void writeSnapshot(BitSet reachingSlots, byte[] inventory, long[] digests) {
        BitSet isOutdated = new BitSet();
        // A bit set would grow with the value of a slot that this partition does not have.
        IntArrayList unreachingSlots = new IntArrayList();
        Inventory.decode(inventory, (slot, digest) -> {
            if (reachingSlots.get(slot)) {
                (digest == digests[slot] ? isShipped : isOutdated).set(slot);
            } else {
                unreachingSlots.add(slot);
            }
        });
        sweepDivisor = isShipped.isEmpty() ? SWEEP_DIVISOR : FIRST_SWEEP_DIVISOR;
        IntArrayList slots = IntArrayList.toList(reachingSlots.stream().filter(slot -> !isShipped.get(slot)));
        Prefetcher prefetcher = new Prefetcher();
        for (int position = 0; position < slots.size(); position++) {
            trucks.prefetch(prefetcher, slots, position, Candidate.MAX_BYTE_COUNT);
            int slot = slots.getInt(position);
            if (!hidden.tryHide(slot, readTruck(slot))) {
                isShipped.set(slot);
                isOutdated.clear(slot);
                changes.addCandidate(slot, trucks.copyTruck(slot));
            }
        }
        isOutdated.stream().forEach(changes::addEmpty);
        unreachingSlots.forEach(changes::addEmpty);
    }

    /** Records that {@code slot} is empty, or that its truck does not reach the zone. */
    void dropSlot(int slot) {
        if (!hidden.removeSlot(slot)) {
            withdrawSlot(slot);
        }
    }

    /** Brings up to date a truck that reaches the zone. */
    void updateSlot(int slot, boolean isTruckChanged) {
        if (isTruckChanged || !isReaching(slot)) {
            counters.filteredCount += shipOrHide(slot) ? 0 : 1;
        }
    }

    /** Brings up to date a changed truck whose reach is the same. */
    void updateIfReaching(int slot) {
        if (isReaching(slot)) {
            updateSlot(slot, true);
        }
    }

    /** Returns whether {@code filters} are a new generation. The stream must be up to date with its trucks. */
    boolean applyFilters(FilterSet filters) {
        if (filters.getGeneration() == getGeneration()) {
            return false;
        }
        IntArrayList exposedSlots = new IntArrayList();
        boolean isLargeChange = hidden.replaceFilters(filters, exposedSlots);
        int slotLimit = isShipped.length();
        int firstSlot = isLargeChange || sweepSlot >= slotLimit ? 0 : sweepSlot;
        sweepSlot = isLargeChange ? slotLimit : firstSlot + slotLimit / sweepDivisor + 1;
        sweepDivisor = sweepSlot < slotLimit ? sweepDivisor : SWEEP_DIVISOR;
        for (int slot = isShipped.nextSetBit(firstSlot);
                slot >= 0 && slot < sweepSlot;
                slot = isShipped.nextSetBit(slot + 1)) {
            if (hidden.tryHide(slot, readTruck(slot))) {
                withdrawSlot(slot);
            }
        }
        exposedSlots.forEach(slot -> {
            if (hidden.contains(slot)) {
                shipOrHide(slot);
            }
        });
        return true;
    }

    private boolean isReaching(int slot) {
        return isShipped.get(slot) || hidden.contains(slot);
    }

    /** Returns whether the truck was shipped. */
    private boolean shipOrHide(int slot) {
        if (hidden.tryHide(slot, readTruck(slot))) {
            withdrawSlot(slot);
            return false;
        }
        isShipped.set(slot);
        changes.addCandidate(slot, trucks.copyTruck(slot));
        counters.shippedCount++;
        return true;
    }

    private void withdrawSlot(int slot) {
        if (isShipped.get(slot)) {
            isShipped.clear(slot);
            changes.addEmpty(slot);
            counters.shippedCount++;
        }
    }

    private byte[] readTruck(int slot) {
        return trucks.readTruck(slot, buffer);
    }
}
