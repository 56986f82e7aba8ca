package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The trucks of one partition that have no witness for one pickup, maintained incrementally. Each other truck remembers
 * one witness, so a change scans the candidates only for the trucks that lost theirs.
 */
final class LocalSkyline {
    private static final int CANDIDATE = -1;
    private static final int ABSENT = -2;

    private final Point pickup;
    private final long[] criteria;
    private final long[] minSquaredChords;
    private final long[] maxSquaredChords;

    /** By slot, the slot of a witness, CANDIDATE or ABSENT. */
    private final int[] witnesses;

    /** By slot, the slots that it became the witness of. Some may have another by now. */
    private final @Nullable IntArrayList[] dependents;

    private final IntArrayList candidates = new IntArrayList();
    private final IntArrayList changedSlots = new IntArrayList();
    private final BitSet isForwarded = new BitSet();
    private final long[] squaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final double[] weights = new double[TruckRecord.MAX_FIX_COUNT];

    LocalSkyline(Point pickup, int slotCount) {
        this.pickup = pickup;
        criteria = new long[slotCount];
        minSquaredChords = new long[slotCount];
        maxSquaredChords = new long[slotCount];
        witnesses = new int[slotCount];
        dependents = new IntArrayList[slotCount];
        Arrays.fill(witnesses, ABSENT);
    }

    IntArrayList getCandidateSlots() {
        return candidates;
    }

    /** Sets the {@link Candidate} in {@code slot}, or removes it if {@code truck} is null. */
    void putTruck(int slot, byte @Nullable [] truck) {
        if (witnesses[slot] == CANDIDATE) {
            candidates.rem(slot);
            changedSlots.add(slot);
        }
        if (truck == null) {
            witnesses[slot] = ABSENT;
        } else {
            measureTruck(slot, truck);
            if (witnesses[slot] < 0 || !isWitness(witnesses[slot], slot)) {
                classifyTruck(slot);
            }
        }
        IntArrayList slots = dependents[slot];
        if (slots != null) {
            slots.removeIf((int dependent) -> {
                if (witnesses[dependent] == slot && (truck == null || !isWitness(slot, dependent))) {
                    classifyTruck(dependent);
                }
                return witnesses[dependent] != slot;
            });
        }
    }

    /** Returns the number of candidates that entered, left or changed since the last call. */
    int drainChangeCount() {
        changedSlots.unstableSort(null);
        int changeCount = 0;
        for (int position = 0; position < changedSlots.size(); position++) {
            int slot = changedSlots.getInt(position);
            if (position == 0 || slot != changedSlots.getInt(position - 1)) {
                changeCount += isForwarded.get(slot) || witnesses[slot] == CANDIDATE ? 1 : 0;
                isForwarded.set(slot, witnesses[slot] == CANDIDATE);
            }
        }
        changedSlots.clear();
        return changeCount;
    }

    private void measureTruck(int slot, byte[] truck) {
        criteria[slot] = TruckRecord.getCriteria(truck);
        minSquaredChords[slot] = Long.MAX_VALUE;
        maxSquaredChords[slot] = 0;
        Candidate.measureFixes(truck, pickup, squaredChords, weights);
        for (int fix = TruckRecord.getFixCount(truck) - 1; fix >= 0; fix--) {
            minSquaredChords[slot] = Math.min(minSquaredChords[slot], squaredChords[fix]);
            maxSquaredChords[slot] = Math.max(maxSquaredChords[slot], squaredChords[fix]);
        }
    }

    private void classifyTruck(int slot) {
        for (int position = 0; position < candidates.size(); position++) {
            if (isWitness(candidates.getInt(position), slot)) {
                setWitness(slot, candidates.getInt(position));
                return;
            }
        }
        candidates.removeIf((int candidate) -> {
            if (!isWitness(slot, candidate)) {
                return false;
            }
            setWitness(candidate, slot);
            changedSlots.add(candidate);
            return true;
        });
        witnesses[slot] = CANDIDATE;
        candidates.add(slot);
        changedSlots.add(slot);
    }

    private void setWitness(int slot, int witness) {
        witnesses[slot] = witness;
        IntArrayList slots = dependents[witness];
        if (slots == null) {
            slots = new IntArrayList();
            dependents[witness] = slots;
        }
        slots.add(slot);
    }

    private boolean isWitness(int witness, int slot) {
        return Criteria.isNoWorse(criteria[witness], criteria[slot])
                && maxSquaredChords[witness] < minSquaredChords[slot];
    }
}
