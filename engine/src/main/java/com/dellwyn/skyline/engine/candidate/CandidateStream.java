package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.FilterStore;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;

/**
 * What one zone holds of one partition. Each truck that reaches the zone is either shipped or hidden by the filter of
 * its slot.
 *
 * <p>A zone keeps a filter from its offer until the next change of the slot arrives. So an offer needs no answer: it is
 * accepted only if no change of its slot was on the way, and ignoring it merely ships more.
 */
final class CandidateStream {
    final Area area;
    final SlotChanges changes = new SlotChanges();
    private final ShippingCounters counters;
    private final BitSet reaching = new BitSet();
    private final TruckStore trucks;
    private final BitSet isHidden = new BitSet();

    /** By reaching slot, the index of its filter if it is hidden, and otherwise the number of its last change. */
    private final Int2IntOpenHashMap states = new Int2IntOpenHashMap();

    private final FilterStore filters = new FilterStore();
    private int changeCount;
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
            states.remove(slot);
            changes.addEmpty(slot);
            countShipped();
        }
    }

    /** Brings up to date a truck that reaches the zone. */
    void updateSlot(int slot, boolean isTruckChanged) {
        if (!reaching.get(slot)) {
            reaching.set(slot);
            shipCandidate(slot);
        } else if (isTruckChanged) {
            updateIfReaching(slot);
        }
    }

    /** Brings up to date a changed truck whose reach is the same. */
    void updateIfReaching(int slot) {
        if (isHidden.get(slot) && hides(filters.getFilter(states.get(slot)), slot)) {
            counters.filteredCount++;
        } else if (reaching.get(slot)) {
            shipCandidate(slot);
        }
    }

    /** Applies encoded feedback. The stream must be up to date with its trucks. */
    void applyFeedback(byte[] feedback) {
        SlotChanges.decode(feedback, new SlotChanges.Visitor() {
            @Override
            public void onFilter(int slot, Filter filter, int receivedCount) {
                // The difference tolerates overflow.
                if (reaching.get(slot)
                        && !isHidden.get(slot)
                        && states.get(slot) - receivedCount < 0
                        && hides(filter, slot)) {
                    isHidden.set(slot);
                    states.put(slot, filters.addFilter(filter));
                }
            }

            @Override
            public void onEmpty(int slot) {
                if (reaching.get(slot)) {
                    shipCandidate(slot);
                }
            }

            @Override
            public void onCandidate(int slot, byte[] truck) {
                throw new IllegalArgumentException("feedback holds a candidate for slot " + slot);
            }
        });
    }

    private boolean hides(Filter filter, int slot) {
        byte[] truck = trucks.copyTruck(slot);
        return filter.hides(area, TruckRecord.getCriteria(truck), Candidate.getBall(truck));
    }

    private void shipCandidate(int slot) {
        removeFilter(slot);
        states.put(slot, changeCount);
        changes.addCandidate(slot, trucks.copyTruck(slot));
        countShipped();
    }

    private void removeFilter(int slot) {
        if (isHidden.get(slot)) {
            isHidden.clear(slot);
            filters.removeFilter(states.get(slot));
        }
    }

    private void countShipped() {
        changeCount++;
        counters.shippedCount += isSnapshotPending ? 0 : 1;
    }
}
