package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The dense trucks of a zone by slot, and the order in which to visit them. */
final class DenseFleet {
    private static final int BITS_PER_COST = 10;

    /** Every third bit of a 30-bit number. */
    private static final int COST_BITS = 0x0924_9249;

    /** All trucks. Neighbours have similar criteria, so they find their rivals' clouds in the cache. */
    final List<DenseTruck> order = new ArrayList<>();

    private final Int2ObjectOpenHashMap<DenseTruck> trucksBySlot = new Int2ObjectOpenHashMap<>();
    private final List<DenseTruck> releasedTrucks = new ArrayList<>();

    /** The slots that were added or changed since the last call of {@link #drainChangedTrucks}. */
    private final IntArrayList changedSlots = new IntArrayList();

    /** The trucks that were added or changed since the last sort. */
    private int unsortedCount;

    void addTruck(int slot) {
        DenseTruck truck = trucksBySlot.get(slot);
        if (truck == null) {
            order.add(createTruck(slot));
        } else {
            truck.isReleased = false;
        }
    }

    /** The truck stays until {@link #removeReleasedTrucks}, and keeps its state if it is added again before. */
    void releaseTruck(int slot) {
        DenseTruck truck = trucksBySlot.get(slot);
        if (truck != null) {
            truck.isReleased = true;
            releasedTrucks.add(truck);
        }
    }

    void removeReleasedTrucks(Consumer<DenseTruck> onRemoved) {
        for (DenseTruck truck : releasedTrucks) {
            if (truck.isReleased && trucksBySlot.remove(truck.slot) != null) {
                onRemoved.accept(truck);
            }
        }
        if (!releasedTrucks.isEmpty()) {
            order.removeIf(truck -> truck.isReleased);
            releasedTrucks.clear();
        }
    }

    /** Frees the lists, sums and pairs of all trucks. */
    void resetTrucks() {
        changedSlots.clear();
        order.replaceAll(truck -> createTruck(truck.slot));
    }

    /** Invalidates the truck in {@code slot}, if it is dense. */
    void markChanged(int slot) {
        DenseTruck truck = trucksBySlot.get(slot);
        if (truck != null) {
            truck.isValid = false;
            changedSlots.add(slot);
        }
    }

    /** Visits the trucks that were added or changed since the last call. */
    void drainChangedTrucks(Consumer<DenseTruck> visitor) {
        unsortedCount += changedSlots.size();
        changedSlots
                .intStream()
                .mapToObj(trucksBySlot::get)
                .filter(Objects::nonNull)
                .forEach(visitor);
        changedSlots.clear();
    }

    /** Sorts {@link #order} along a Z-order curve of the criteria, if many trucks are new or changed. */
    void sortIfDegraded(CloudCache clouds) {
        if (4 * unsortedCount <= order.size()) {
            return;
        }
        unsortedCount = 0;
        long[] criteria = new long[order.size()];
        long best = Criteria.WORST;
        long worst = 0;
        for (int position = 0; position < criteria.length; position++) {
            criteria[position] = clouds.getCloud(order.get(position).slot).criteria;
            best = Criteria.selectBest(best, criteria[position]);
            worst = Criteria.selectWorst(worst, criteria[position]);
        }
        LongArrayList keys = new LongArrayList(criteria.length);
        for (int position = 0; position < criteria.length; position++) {
            long code = 0;
            for (int axis = 0; axis < Criteria.COUNT; axis++) {
                int min = Criteria.getCost(best, axis);
                int rank = ((Criteria.getCost(criteria[position], axis) - min) << BITS_PER_COST)
                        / (Criteria.getCost(worst, axis) - min + 1);
                code |= Integer.expand(rank, COST_BITS << axis);
            }
            keys.add(code << Integer.SIZE | position);
        }
        keys.unstableSort(null);
        List<DenseTruck> unsorted = List.copyOf(order);
        order.clear();
        keys.forEach(key -> order.add(unsorted.get((int) key)));
    }

    private DenseTruck createTruck(int slot) {
        DenseTruck truck = new DenseTruck(slot);
        trucksBySlot.put(slot, truck);
        changedSlots.add(slot);
        return truck;
    }
}
