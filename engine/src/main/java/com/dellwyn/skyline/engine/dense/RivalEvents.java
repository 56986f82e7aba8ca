package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.dense.ChangeSet.Change;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch to one unchanged truck: it updates the rival list, and charges each cloud that left or arrived to the
 * headroom of the proofs that depend on it. Mutable and reused.
 */
final class RivalEvents {
    /** Covers the rounding of a sum of weights and of the headroom, and exceeds {@link ProofTable#MIN_HEADROOM}. */
    private static final float MAX_FACTOR = 1 - 1e-5f;

    /** An arrival counts with this share of its weight, which covers the rounding and keeps its factor finite. */
    private static final float MAX_RESTORED_WEIGHT = 0.99f;

    private final IntArrayList matches = new IntArrayList();

    /** By event, the rival's position and the end of its values in {@link #fixes}. */
    private final IntArrayList positions = new IntArrayList();

    private final BitSet isArrival = new BitSet();
    private final IntArrayList fixEnds = new IntArrayList();
    private final List<Cloud> eventClouds = new ArrayList<>();

    /** Per fix x, y and z in the local frame, and the weight. */
    private float[] fixes = {};

    /** The pickups of a truck's pairs in the local frame, as three columns. */
    private float[] pickups = {};

    private final IntArrayList expiredRows = new IntArrayList();

    /** The events so far. */
    long eventCount;

    /** Updates the list of {@code truck}, and returns whether any proof may be affected. */
    boolean collectEvents(DenseTruck truck, ChangeSet changeSet) {
        Cloud own = truck.getCloud();
        eventClouds.clear();
        matches.clear();
        positions.clear();
        fixEnds.clear();
        changeSet.collectRivals(own, truck.watchedRadius, matches);
        for (int match = 0; match < matches.size(); match++) {
            applyChange(truck, own, changeSet.changes.get(matches.getInt(match)));
        }
        eventCount += positions.size();
        return !positions.isEmpty();
    }

    /** Charges the events to {@code cells}, and returns the expired rows. The list is reused. */
    IntArrayList expireCells(ProofTable cells) {
        return expireProofs(cells, cells.data, ProofTable.CENTRE * cells.capacity, cells.capacity);
    }

    /** The same for {@code pairs}. The rows of retired handles do not change. */
    IntArrayList expirePairs(ProofTable pairs, Cloud own, QueryTable queries) {
        int stride = pairs.capacity;
        if (pickups.length < 3 * stride) {
            pickups = new float[4 * stride];
        }
        double[] coordinates = queries.coordinates;
        for (int row = 0; row < pairs.size; row++) {
            int offset = 3 * pairs.getHandle(row);
            pickups[row] = (float) (coordinates[offset] - own.centreX);
            pickups[stride + row] = (float) (coordinates[offset + 1] - own.centreY);
            pickups[2 * stride + row] = (float) (coordinates[offset + 2] - own.centreZ);
        }
        return expireProofs(pairs, pickups, 0, stride);
    }

    /** Applies the events to a loaded {@code product} of the truck, and returns their number. */
    int applyEvents(ExactProduct product) {
        for (int event = 0; event < eventClouds.size(); event++) {
            if (isArrival.get(event)) {
                product.addRivals(eventClouds.get(event), 1);
            } else {
                product.removeRival(eventClouds.get(event));
            }
        }
        return eventClouds.size();
    }

    private void applyChange(DenseTruck truck, Cloud own, Change change) {
        Cloud before = selectIfRival(change.before(), own);
        Cloud after = selectIfRival(change.after(), own);
        if (before != null
                && after != null
                && change.hasSameFixes()
                && (before.criteria == own.criteria) == (after.criteria == own.criteria)) {
            return;
        }
        RivalList list = truck.rivals;
        int position = before != null ? list.findPosition(change.slot()) : -1;
        boolean isNear = after != null && after.mayLieWithin(list.radius, own.centreX, own.centreY, own.centreZ);
        if (before != null) {
            addEvent(truck, before, position >= 0 ? position : ProofTable.UNLISTED_POSITION, false);
        }
        if (position >= 0 && !isNear) {
            list.removeRival(position);
            position = -1;
        } else if (position < 0 && isNear && list.isComplete) {
            position = list.size;
            list.addRival(change.slot());
        }
        if (after != null) {
            // Only exact products see an unlisted arrival.
            addEvent(truck, after, position >= 0 ? position : ProofTable.UNLISTED_PREFIX, true);
        }
    }

    private static @Nullable Cloud selectIfRival(@Nullable Cloud cloud, Cloud own) {
        return cloud != null && Criteria.isNoWorse(cloud.criteria, own.criteria) ? cloud : null;
    }

    private void addEvent(DenseTruck truck, Cloud rival, int position, boolean arrives) {
        Cloud own = truck.getCloud();
        if (position >= truck.maxPrefix) {
            return;
        }
        int offset = fixEnds.isEmpty() ? 0 : fixEnds.topInt();
        if (fixes.length < offset + 4 * rival.fixCount) {
            fixes = FloatArrays.grow(fixes, offset + 4 * rival.fixCount);
        }
        for (int fix = 0; fix < rival.fixCount; fix++, offset += 4) {
            fixes[offset] = (float) (rival.getX(fix) - own.centreX);
            fixes[offset + 1] = (float) (rival.getY(fix) - own.centreY);
            fixes[offset + 2] = (float) (rival.getZ(fix) - own.centreZ);
            fixes[offset + 3] = (float) rival.getWeight(fix);
        }
        isArrival.set(positions.size(), arrives);
        eventClouds.add(rival);
        positions.add(position);
        fixEnds.add(offset);
    }

    /** {@code centres} has the columns x, y and z of the proofs' centres from {@code offset} on, {@code stride} apart. */
    private IntArrayList expireProofs(ProofTable table, float[] centres, int offset, int stride) {
        expiredRows.clear();
        for (int first = 0; first < table.size; first += FLOATS.length()) {
            long lanes = chargeEvents(table, first, centres, offset + first, stride);
            for (lanes &= Species.maskLanes(table.size - first); lanes != 0; lanes &= lanes - 1) {
                expiredRows.add(first + Long.numberOfTrailingZeros(lanes));
            }
        }
        return expiredRows;
    }

    /** Updates one vector of rows, and returns the expired lanes. */
    private long chargeEvents(ProofTable table, int first, float[] centres, int offset, int stride) {
        float[] data = table.data;
        FloatVector x = FloatVector.fromArray(FLOATS, centres, offset);
        FloatVector y = FloatVector.fromArray(FLOATS, centres, offset + stride);
        FloatVector z = FloatVector.fromArray(FLOATS, centres, offset + 2 * stride);
        FloatVector prefix = FloatVector.fromArray(FLOATS, data, ProofTable.PREFIX * table.capacity + first);
        FloatVector headroom = FloatVector.fromArray(FLOATS, data, ProofTable.HEADROOM * table.capacity + first);
        for (int event = 0; event < positions.size(); event++) {
            VectorMask<Float> dependents = prefix.compare(VectorOperators.GT, (float) positions.getInt(event));
            if (!dependents.anyTrue()) {
                continue;
            }
            boolean arrives = isArrival.get(event);
            int column = arrives ? ProofTable.SQUARED_CORE : ProofTable.SQUARED_REACH;
            FloatVector limit = FloatVector.fromArray(FLOATS, data, column * table.capacity + first);
            FloatVector weight = FloatVector.zero(FLOATS);
            for (int fix = event == 0 ? 0 : fixEnds.getInt(event - 1), end = fixEnds.getInt(event);
                    fix < end;
                    fix += 4) {
                FloatVector dx = x.sub(fixes[fix]);
                FloatVector dy = y.sub(fixes[fix + 1]);
                FloatVector dz = z.sub(fixes[fix + 2]);
                weight = weight.add(
                        fixes[fix + 3], dx.fma(dx, dy.fma(dy, dz.mul(dz))).lt(limit));
            }
            // Without a branch, so that the vectors stay in registers: 1 - weight for a departure, its inverse for an
            // arrival.
            FloatVector factor = weight.neg().add(MAX_FACTOR);
            factor = factor.blend(0f, factor.lt(0f))
                    .blend(
                            FloatVector.broadcast(FLOATS, 1f)
                                    .div(weight.mul(-MAX_RESTORED_WEIGHT).add(1)),
                            prefix.lt(arrives ? ProofTable.PRODUCT_PREFIX : 0));
            headroom = headroom.mul(factor, dependents.and(weight.compare(VectorOperators.GT, 0f)));
            headroom = headroom.blend(Proof.MAX_HEADROOM, headroom.compare(VectorOperators.GT, Proof.MAX_HEADROOM));
        }
        headroom.intoArray(data, ProofTable.HEADROOM * table.capacity + first);
        return headroom.compare(VectorOperators.LE, 1f).toLong();
    }
}
