package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Measures what each truck has recently cost to evaluate by its certificate, in the units of
 * {@link Probability#takeWork}. Additions may be concurrent.
 */
final class WorkMeter {
    private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);

    private static final int MAX_ADDITION = 1 << 24;

    private final int maxWork;
    private final int halfLifeBatchCount;
    private int[] workBySlot = {};
    private boolean hasCostlyTrucks;
    private int batchCount;

    /** All counts are halved after each {@code halfLifeBatchCount} batches. */
    WorkMeter(int maxWork, int halfLifeBatchCount) {
        this.maxWork = maxWork;
        this.halfLifeBatchCount = halfLifeBatchCount;
    }

    /** The work of a group is not counted: one evaluation serves all its trucks. */
    void addWork(int owner, int work) {
        if (!TruckOwners.isGroup(owner) && workBySlot[owner] <= maxWork) {
            int addition = Math.min(work, MAX_ADDITION);
            if ((int) INTS.getAndAdd(workBySlot, owner, addition) + addition > maxWork) {
                hasCostlyTrucks = true;
            }
        }
    }

    /** The same for work that recurs about once in a batch, and is ignored if it could never add up to the limit. */
    void addBatchWork(int owner, int work) {
        if (work >= maxWork / (4 * halfLifeBatchCount)) {
            addWork(owner, work);
        }
    }

    boolean hasCostlyTrucks() {
        return hasCostlyTrucks;
    }

    /** Starts a batch, and returns up to {@code maxCount} slots whose work exceeds the limit. Their counts start again. */
    IntArrayList takeCostlySlots(int slotLimit, int maxCount) {
        if (workBySlot.length < slotLimit) {
            workBySlot = Arrays.copyOf(workBySlot, slotLimit + slotLimit / 4);
        }
        IntArrayList slots = new IntArrayList();
        for (int slot = 0; hasCostlyTrucks && slot < workBySlot.length && slots.size() < maxCount; slot++) {
            if (workBySlot[slot] > maxWork) {
                workBySlot[slot] = 0;
                slots.add(slot);
            }
        }
        hasCostlyTrucks = slots.size() == maxCount;
        if (++batchCount % halfLifeBatchCount == 0) {
            for (int slot = 0; slot < workBySlot.length; slot++) {
                workBySlot[slot] >>= 1;
            }
        }
        return slots;
    }
}
