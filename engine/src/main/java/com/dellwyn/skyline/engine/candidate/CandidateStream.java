package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What one zone holds of one partition. Each truck that reaches the zone is either shipped or hidden by the filter of
 * its slot. The stream names every filter in use, so the zone knows exactly which must have support at a cut.
 */
final class CandidateStream {
    final Area area;
    final SlotChanges changes = new SlotChanges();
    private final ShippingCounters counters;
    private final BitSet reaching = new BitSet();
    private final Int2ObjectOpenHashMap<Filter> filters = new Int2ObjectOpenHashMap<>();
    private boolean isSnapshotPending = true;

    /** Whether a truck was ever shipped from beyond its reach, because its certificate does not cover its antipode. */
    boolean hasAntipodalTrucks;

    CandidateStream(Area area, ShippingCounters counters) {
        this.area = area;
        this.counters = counters;
    }

    /** Returns whether the next batch is the stream's snapshot, and marks it as sent. */
    boolean takeSnapshotFlag() {
        boolean wasPending = isSnapshotPending;
        isSnapshotPending = false;
        return wasPending;
    }

    /** Brings {@code slot} up to date. {@code truck} is null if it is absent or does not reach the zone. */
    void updateSlot(int slot, byte @Nullable [] truck, boolean isTruckChanged) {
        boolean wasReaching = reaching.get(slot);
        if (truck == null) {
            if (wasReaching) {
                reaching.clear(slot);
                filters.remove(slot);
                changes.addEmpty(slot);
                countShipped();
            }
        } else if (!wasReaching) {
            reaching.set(slot);
            shipCandidate(slot, truck);
        } else if (isTruckChanged) {
            Filter filter = filters.get(slot);
            if (filter != null && filter.hides(area, truck)) {
                counters.filteredCount++;
            } else {
                shipCandidate(slot, truck);
            }
        }
    }

    /** Applies encoded feedback. {@code fleet} must be between batches. */
    void applyFeedback(byte[] feedback, CertifiedFleet fleet) {
        SlotChanges.decode(feedback, new SlotChanges.Visitor() {
            @Override
            public void onFilter(int slot, Filter filter) {
                byte[] truck = fleet.getTruck(slot);
                if (truck != null && reaching.get(slot) && filter.hides(area, truck)) {
                    filters.put(slot, filter);
                    changes.addFilter(slot, filter);
                    countShipped();
                }
            }

            @Override
            public void onEmpty(int slot) {
                byte[] truck = fleet.getTruck(slot);
                if (truck != null && filters.containsKey(slot)) {
                    shipCandidate(slot, truck);
                }
            }

            @Override
            public void onCandidate(int slot, byte[] truck) {
                throw new IllegalArgumentException("feedback holds a candidate for slot " + slot);
            }
        });
    }

    private void shipCandidate(int slot, byte[] truck) {
        filters.remove(slot);
        changes.addCandidate(slot, truck);
        countShipped();
    }

    private void countShipped() {
        counters.shippedCount += isSnapshotPending ? 0 : 1;
    }
}
