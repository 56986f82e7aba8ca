package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The dense trucks of a zone by slot and by index, and the order in which to visit them. */
final class DenseFleet {
    private static final int BITS_PER_COST = 10;

    /** Every third bit of a 30-bit number. */
    private static final int COST_BITS = 0x0924_9249;

    /** The indices of all trucks. Neighbours have similar criteria, so they find their rivals' clouds in the cache. */
    final IntArrayList order = new IntArrayList();

    private final Int2ObjectOpenHashMap<DenseTruck> trucksBySlot = new Int2ObjectOpenHashMap<>();
    private final ObjectArrayList<@Nullable DenseTruck> trucksByIndex = new ObjectArrayList<>();
    private final IntArrayList freeIndices = new IntArrayList();
    private final List<DenseTruck> releasedTrucks = new ArrayList<>();

    /** The trucks that were added or changed since the last sort. */
    private int unsortedCount;

    int getIndexLimit() {
        return trucksByIndex.size();
    }

    DenseTruck getTruck(int index) {
        return Objects.requireNonNull(trucksByIndex.get(index));
    }

    void addTruck(int slot) {
        DenseTruck truck = trucksBySlot.get(slot);
        if (truck == null) {
            truck = new DenseTruck(slot, freeIndices.isEmpty() ? trucksByIndex.size() : freeIndices.popInt());
            trucksByIndex.size(Math.max(trucksByIndex.size(), truck.index + 1));
            putTruck(truck);
            order.add(truck.index);
            unsortedCount++;
        }
        truck.isReleased = false;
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
                truck.removeCells();
                trucksByIndex.set(truck.index, null);
                freeIndices.add(truck.index);
            }
        }
        if (!releasedTrucks.isEmpty()) {
            order.removeIf(index -> trucksByIndex.get(index) == null);
            releasedTrucks.clear();
        }
    }

    /** Frees the lists and proofs of all trucks. */
    void resetTrucks() {
        order.forEach(index -> putTruck(new DenseTruck(getTruck(index).slot, index)));
    }

    /** Counts a changed slot toward the next sort. */
    void markChanged(int slot) {
        unsortedCount += trucksBySlot.containsKey(slot) ? 1 : 0;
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
            criteria[position] = clouds.getCloud(getTruck(order.getInt(position)).slot).criteria;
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
            keys.add(code << Integer.SIZE | order.getInt(position));
        }
        keys.unstableSort(null);
        order.clear();
        keys.forEach(key -> order.add((int) key));
    }

    private void putTruck(DenseTruck truck) {
        trucksBySlot.put(truck.slot, truck);
        trucksByIndex.set(truck.index, truck);
    }
}
