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
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private int changeCount;

    CandidateStream(Area area, TruckStore trucks, ShippingCounters counters) {
        this.trucks = trucks;
        this.area = area;
        this.counters = counters;
    }

    /**
     * Starts the stream with the trucks in {@code reachingSlots}, and ships those that no filter of the zone's encoded
     * {@code inventory} hides. Each filter is tested against the truck that is in its slot now, so the result does not
     * depend on where the inventory came from. Calls for different streams may be concurrent.
     */
    void writeSnapshot(BitSet reachingSlots, byte[] inventory) {
        reaching.or(reachingSlots);
        states.ensureCapacity(reaching.cardinality());
        SlotChanges.decode(inventory, new FeedbackVisitor() {
            @Override
            public void onFilter(int slot, Filter filter, int receivedCount) {
                if (!(reaching.get(slot) && tryHide(slot, filter))) {
                    onEmpty(slot);
                }
            }

            @Override
            public void onEmpty(int slot) {
                if (!reaching.get(slot)) {
                    changes.addEmpty(slot);
                    changeCount++;
                }
            }
        });
        for (int slot = reaching.nextSetBit(0); slot >= 0; slot = reaching.nextSetBit(slot + 1)) {
            if (!isHidden.get(slot)) {
                writeCandidate(slot);
            }
        }
    }

    /** Records that {@code slot} is empty, or that its truck does not reach the zone. */
    void dropSlot(int slot) {
        if (reaching.get(slot)) {
            reaching.clear(slot);
            removeFilter(slot);
            states.remove(slot);
            changes.addEmpty(slot);
            changeCount++;
            counters.shippedCount++;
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
        SlotChanges.decode(feedback, new FeedbackVisitor() {
            @Override
            public void onFilter(int slot, Filter filter, int receivedCount) {
                // The difference tolerates overflow.
                if (reaching.get(slot) && !isHidden.get(slot) && states.get(slot) - receivedCount < 0) {
                    tryHide(slot, filter);
                }
            }

            @Override
            public void onEmpty(int slot) {
                if (reaching.get(slot)) {
                    shipCandidate(slot);
                }
            }
        });
    }

    private boolean tryHide(int slot, Filter filter) {
        boolean isAccepted = hides(filter, slot);
        if (isAccepted) {
            isHidden.set(slot);
            states.put(slot, filters.addFilter(filter));
        }
        return isAccepted;
    }

    private boolean hides(Filter filter, int slot) {
        byte[] truck = trucks.readTruck(slot, buffer);
        return filter.hides(area, TruckRecord.getCriteria(truck), Candidate.getBall(truck));
    }

    private void shipCandidate(int slot) {
        removeFilter(slot);
        writeCandidate(slot);
        counters.shippedCount++;
    }

    private void writeCandidate(int slot) {
        states.put(slot, changeCount++);
        changes.addCandidate(slot, trucks.copyTruck(slot));
    }

    private void removeFilter(int slot) {
        if (isHidden.get(slot)) {
            isHidden.clear(slot);
            filters.removeFilter(states.get(slot));
        }
    }

    private interface FeedbackVisitor extends SlotChanges.Visitor {
        @Override
        default void onCandidate(int slot, byte[] truck) {
            throw new IllegalArgumentException("feedback holds a candidate for slot " + slot);
        }
    }
}
