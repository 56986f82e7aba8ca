package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/** The trucks whose criteria or fixes changed in one batch, searchable by criteria and position. Immutable. */
final class ChangeSet {
    /** A truck before and after the batch. Null stands for an absent truck. */
    record Change(
            int slot, @Nullable Cloud before, @Nullable Cloud after, boolean hasSameFixes) {}

    /** Covers the rounding of global coordinates to floats. */
    private static final double MARGIN_CM = Lengths.getMargin(Point.EARTH_RADIUS_CM);

    /** The columns of a block: the best costs of both states, and a ball around both. */
    private static final int X = Criteria.COUNT * MAX_FLOAT_COUNT;

    private static final int Y = X + MAX_FLOAT_COUNT;
    private static final int Z = Y + MAX_FLOAT_COUNT;
    private static final int RADIUS = Z + MAX_FLOAT_COUNT;
    private static final int BLOCK_SIZE = RADIUS + MAX_FLOAT_COUNT;

    final List<Change> changes = new ArrayList<>();
    private final float[] blocks;

    /** Also brings {@code clouds} up to date. */
    ChangeSet(IntList changedSlots, IntFunction<byte @Nullable []> previousTrucks, CloudCache clouds) {
        changedSlots.forEach(slot -> {
            Cloud before = clouds.evictCloud(slot);
            byte[] previous = before == null ? previousTrucks.apply(slot) : null;
            addChange(slot, previous != null ? new Cloud(previous) : before, clouds.findCloud(slot));
        });
        blocks = new float[Math.ceilDiv(changes.size(), MAX_FLOAT_COUNT) * BLOCK_SIZE];
        Arrays.fill(blocks, Float.POSITIVE_INFINITY);
        for (int index = 0; index < changes.size(); index++) {
            writeChange(getOffset(index), changes.get(index));
        }
    }

    /** Adds the indices of the changes that may concern a truck no worse than {@code own} within {@code radius} of it. */
    void collectRivals(Cloud own, double radius, IntArrayList result) {
        float cost0 = (float) Criteria.getCost(own.criteria, 0);
        float cost1 = (float) Criteria.getCost(own.criteria, 1);
        float cost2 = (float) Criteria.getCost(own.criteria, 2);
        for (int first = 0; first < changes.size(); first += FLOATS.length()) {
            int offset = getOffset(first);
            VectorMask<Float> matches = FloatVector.fromArray(FLOATS, blocks, offset)
                    .compare(VectorOperators.LE, cost0)
                    .and(FloatVector.fromArray(FLOATS, blocks, offset + MAX_FLOAT_COUNT)
                            .compare(VectorOperators.LE, cost1))
                    .and(FloatVector.fromArray(FLOATS, blocks, offset + 2 * MAX_FLOAT_COUNT)
                            .compare(VectorOperators.LE, cost2));
            for (long lanes = matches.toLong(); lanes != 0; lanes &= lanes - 1) {
                int lane = Long.numberOfTrailingZeros(lanes);
                int row = offset + lane;
                if (own.measureDistance(blocks[row + X], blocks[row + Y], blocks[row + Z])
                        <= radius + blocks[row + RADIUS]) {
                    result.add(first + lane);
                }
            }
        }
    }

    private void addChange(int slot, @Nullable Cloud before, @Nullable Cloud after) {
        boolean hasSameFixes = before != null && after != null && before.hasSameFixes(after);
        boolean isSame = (before == null || after == null)
                ? before == null && after == null
                : hasSameFixes && before.criteria == after.criteria;
        if (!isSame) {
            changes.add(new Change(slot, before, after, hasSameFixes));
        }
    }

    private void writeChange(int offset, Change change) {
        Cloud first = Objects.requireNonNullElse(change.before, change.after);
        Cloud second = Objects.requireNonNullElse(change.after, first);
        long criteria = Criteria.selectBest(first.criteria, second.criteria);
        for (int index = 0; index < Criteria.COUNT; index++) {
            blocks[offset + index * MAX_FLOAT_COUNT] = (float) Criteria.getCost(criteria, index);
        }
        blocks[offset + X] = (float) first.centreX;
        blocks[offset + Y] = (float) first.centreY;
        blocks[offset + Z] = (float) first.centreZ;
        double secondExtent = first.measureDistance(second.centreX, second.centreY, second.centreZ) + second.radius;
        blocks[offset + RADIUS] = (float) (Math.max(first.radius, secondExtent) + MARGIN_CM);
    }

    private static int getOffset(int index) {
        return index / MAX_FLOAT_COUNT * BLOCK_SIZE + index % MAX_FLOAT_COUNT;
    }
}
