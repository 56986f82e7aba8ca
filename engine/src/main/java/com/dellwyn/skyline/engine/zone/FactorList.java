package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The rivals of one product, each with the lanes in which it counts. They are sorted by their criteria and fixes, so that the
 * rounding depends neither on slots nor on a certificate's history. Mutable and reused.
 */
final class FactorList {
    private final TruckOwners owners;
    private final IntArrayList rivals = new IntArrayList();
    private final IntArrayList laneMasks = new IntArrayList();

    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** Each has a rival's hash above its index in {@code rivals}. */
    private final LongArrayList keys = new LongArrayList();

    FactorList(TruckOwners owners) {
        this.owners = owners;
    }

    void clear() {
        rivals.clear();
        laneMasks.clear();
    }

    int size() {
        return rivals.size();
    }

    void addRival(int owner, int lanes) {
        rivals.add(owner);
        laneMasks.add(lanes);
    }

    /**
     * Applies the rivals to {@code probability}, which has the fixes of {@code owner}. Returns its value, which is only an upper bound if
     * it is below {@code cutoff}.
     */
    double applyRivals(Probability probability, int owner, boolean isPublished, double cutoff) {
        sortRivals(isPublished);
        double value = probability.getValue();
        for (int position = 0; position < size() && value >= cutoff; position++) {
            int rival = getRival(position);
            if (position == 0 || rival != getRival(position - 1)) {
                int count = owners.getTruckCount(rival, isPublished) - (rival == owner ? 1 : 0);
                probability.addRivals(owners.readTruck(rival, isPublished, buffer), count);
                value = probability.getValue();
            }
        }
        return value;
    }

    /** Must precede the getters. The entries of one owner become adjacent. */
    void sortRivals(boolean isPublished) {
        keys.clear();
        if (size() == 1) {
            keys.add(0);
            return;
        }
        for (int index = 0; index < size(); index++) {
            keys.add((long) owners.getHash(rivals.getInt(index), isPublished) << Integer.SIZE | index);
        }
        Arrays.sort(keys.elements(), 0, size());
        for (int position = 1; position < size(); position++) {
            if ((keys.getLong(position) ^ keys.getLong(position - 1)) >> Integer.SIZE == 0
                    && getRival(position) != getRival(position - 1)) {
                keys.unstableSort((long left, long right) -> compareKeys(left, right, isPublished));
                return;
            }
        }
    }

    int getRival(int position) {
        return rivals.getInt((int) keys.getLong(position));
    }

    int getLanes(int position) {
        return laneMasks.getInt((int) keys.getLong(position));
    }

    private int compareKeys(long left, long right, boolean isPublished) {
        if (left >> Integer.SIZE != right >> Integer.SIZE) {
            return Long.compare(left, right);
        }
        int leftRival = rivals.getInt((int) left);
        int rightRival = rivals.getInt((int) right);
        int order = Candidate.compareCriteriaAndFixes(
                owners.readTruck(leftRival, isPublished, new byte[Candidate.MAX_BYTE_COUNT]),
                owners.readTruck(rightRival, isPublished, new byte[Candidate.MAX_BYTE_COUNT]));
        return order != 0 ? order : Integer.compare(leftRival, rightRival);
    }
}
