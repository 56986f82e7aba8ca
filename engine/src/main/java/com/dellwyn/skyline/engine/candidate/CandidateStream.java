package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.FilterStore;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;

/**
 * What one zone holds of one partition. Each truck that reaches the zone is either shipped or hidden by the filter of
 * its slot. The stream names every filter in use, so the zone knows exactly which must have support at a cut.
 */
final class CandidateStream {
    final Area area;
    final SlotChanges changes = new SlotChanges();
    private final ShippingCounters counters;
    private final BitSet reaching = new BitSet();
    private final TruckStore trucks;
    private final BitSet isHidden = new BitSet();
    private final Int2IntOpenHashMap filterIndices = new Int2IntOpenHashMap();
    private final FilterStore filters = new FilterStore();
    private boolean isSnapshotPending = true;

    CandidateStream(Area area, TruckStore trucks, ShippingCounters counters) {
        this.trucks = trucks;
        this.area = area;
        this.counters = counters;
    }

    /** Returns whether the next batch is the stream's snapshot, and marks it as sent. */
    boolean takeSnapshotFlag() {
        boolean wasPending = isSnapshotPending;
        isSnapshotPending = false;
        return wasPending;
    }

    /** Records that {@code slot} is empty, or that its truck does not reach the zone. */
    void dropSlot(int slot) {
        if (reaching.get(slot)) {
            reaching.clear(slot);
            removeFilter(slot);
            changes.addEmpty(slot);
            countShipped();
        }
    }

    /** Brings up to date a truck of {@code table} that reaches the zone. */
    void updateSlot(int slot, TruckTable table, boolean isTruckChanged) {
        if (!reaching.get(slot)) {
            reaching.set(slot);
            shipCandidate(slot);
        } else if (isTruckChanged) {
            if (isHidden.get(slot) && hides(filters.getFilter(filterIndices.get(slot)), slot, table)) {
                counters.filteredCount++;
            } else {
                shipCandidate(slot);
            }
        }
    }

    /** Applies encoded feedback. The stream must be up to date with {@code table}. */
    void applyFeedback(byte[] feedback, TruckTable table) {
        SlotChanges.decode(feedback, new SlotChanges.Visitor() {
            @Override
            public void onFilter(int slot, Filter filter) {
                if (reaching.get(slot) && hides(filter, slot, table)) {
                    removeFilter(slot);
                    isHidden.set(slot);
                    filterIndices.put(slot, filters.addFilter(filter));
                    changes.addFilter(slot, filter);
                    countShipped();
                }
            }

            @Override
            public void onEmpty(int slot) {
                if (isHidden.get(slot)) {
                    shipCandidate(slot);
                }
            }

            @Override
            public void onCandidate(int slot, byte[] truck) {
                throw new IllegalArgumentException("feedback holds a candidate for slot " + slot);
            }
        });
    }

    private boolean hides(Filter filter, int slot, TruckTable table) {
        return filter.hides(area, table.getCriteria(slot), table.getBall(slot));
    }

    private void shipCandidate(int slot) {
        removeFilter(slot);
        changes.addCandidate(slot, trucks.copyTruck(slot));
        countShipped();
    }

    private void removeFilter(int slot) {
        if (isHidden.get(slot)) {
            isHidden.clear(slot);
            filters.removeFilter(filterIndices.remove(slot));
        }
    }

    private void countShipped() {
        counters.shippedCount += isSnapshotPending ? 0 : 1;
    }
}
