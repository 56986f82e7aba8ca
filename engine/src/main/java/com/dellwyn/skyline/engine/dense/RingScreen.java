package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.dense.RingTiles.RING_COUNT;
import static com.dellwyn.skyline.engine.dense.RingTiles.ROUNDING_BIAS;
import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;

import com.dellwyn.skyline.engine.geometry.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Finds the queries for which a truck's {@link RingSums} do not prove that it is below the cutoff: first for all pickups of
 * a tile at once, then for a vector of pickups at a time. Mutable and reused.
 */
final class RingScreen {
    /** Up to this many pickups of a tile are bounded one by one, with the fixes in the lanes. */
    private static final int MAX_SINGLE_PICKUP_COUNT = 3;

    private static final int BIAS_BITS = Float.floatToRawIntBits(ROUNDING_BIAS);

    private final int[] ringBounds = new int[RING_COUNT];

    /** Returns the columns x, y, z and weight of the fixes, relative to {@code origin}. The last is padded with zeros. */
    static float[] convertFixes(Cloud cloud, Point origin) {
        int count = cloud.fixCount;
        float[] fixes = new float[3 * count + Math.ceilDiv(count, FLOATS.length()) * FLOATS.length()];
        for (int fix = 0; fix < count; fix++) {
            fixes[fix] = (float) (cloud.getX(fix) - origin.x());
            fixes[count + fix] = (float) (cloud.getY(fix) - origin.y());
            fixes[2 * count + fix] = (float) (cloud.getZ(fix) - origin.z());
            fixes[3 * count + fix] = (float) cloud.getWeight(fix);
        }
        return fixes;
    }

    /** Sets {@code handles} to those of {@code tiles} that may have {@code truck} as a member. */
    void screenQueries(DenseTruck truck, List<TilePickups> tiles, IntArrayList handles) {
        handles.clear();
        for (int index = 0; index < tiles.size(); index++) {
            TilePickups tile = tiles.get(index);
            truck.sums.computeBounds(tile.tileIndex, ringBounds);
            if (tile.handles.length <= MAX_SINGLE_PICKUP_COUNT) {
                screenSinglePickups(truck, tile, handles);
                continue;
            }
            float bound = boundProbability(
                    truck, tile.centreX, tile.centreY, tile.centreZ, tile.ringsPerCm, tile.centreShift);
            for (int first = 0; first < tile.handles.length && tile.cutoffs[first] <= bound; first += FLOATS.length()) {
                for (long lanes = screenVector(truck, tile, first); lanes != 0; lanes &= lanes - 1) {
                    handles.add(tile.handles[first + Long.numberOfTrailingZeros(lanes)]);
                }
            }
        }
    }

    private void screenSinglePickups(DenseTruck truck, TilePickups tile, IntArrayList handles) {
        for (int lane = 0; lane < tile.handles.length; lane++) {
            if (boundProbability(truck, tile.xs[lane], tile.ys[lane], tile.zs[lane], tile.ringsPerCm, tile.shifts[lane])
                    >= tile.cutoffs[lane]) {
                handles.add(tile.handles[lane]);
            }
        }
    }

    private float boundProbability(DenseTruck truck, float x, float y, float z, float ringsPerCm, float shift) {
        float[] fixes = truck.localFixes;
        int count = truck.fixCount;
        FloatVector bounds = FloatVector.zero(FLOATS);
        for (int fix = 0; fix < count; fix += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, fixes, fix).sub(x);
            FloatVector dy = FloatVector.fromArray(FLOATS, fixes, count + fix).sub(y);
            FloatVector dz =
                    FloatVector.fromArray(FLOATS, fixes, 2 * count + fix).sub(z);
            IntVector rings = dx.mul(dx)
                    .add(dy.mul(dy))
                    .add(dz.mul(dz))
                    .sqrt()
                    .mul(ringsPerCm)
                    .sub(shift)
                    .add(ROUNDING_BIAS)
                    .reinterpretAsInts()
                    .max(BIAS_BITS)
                    .sub(BIAS_BITS)
                    .min(RING_COUNT - 1);
            // Both kernels spell this look-up out: a vector that passes through a call may be allocated on the heap.
            IntVector survivals = rings.selectFrom(IntVector.fromArray(INTS, ringBounds, 0));
            for (int ring = INTS.length(); ring < RING_COUNT; ring += INTS.length()) {
                survivals = survivals.blend(
                        rings.selectFrom(IntVector.fromArray(INTS, ringBounds, ring)),
                        rings.compare(VectorOperators.GE, ring));
            }
            bounds = survivals
                    .reinterpretAsFloats()
                    .mul(FloatVector.fromArray(FLOATS, fixes, 3 * count + fix))
                    .add(bounds);
        }
        // Rounds each lane up to a multiple of 2^-23. Unlike that of floats, a sum of integers does not depend on the
        // order.
        int sum = bounds.add(1)
                .reinterpretAsInts()
                .sub(Float.floatToRawIntBits(1) - 1)
                .reduceLanes(VectorOperators.ADD);
        return (float) sum * 0x1p-23f;
    }

    private long screenVector(DenseTruck truck, TilePickups tile, int first) {
        float[] fixes = truck.localFixes;
        int count = truck.fixCount;
        FloatVector xs = FloatVector.fromArray(FLOATS, tile.xs, first);
        FloatVector ys = FloatVector.fromArray(FLOATS, tile.ys, first);
        FloatVector zs = FloatVector.fromArray(FLOATS, tile.zs, first);
        FloatVector shifts = FloatVector.fromArray(FLOATS, tile.shifts, first);
        FloatVector ringsPerCm = FloatVector.broadcast(FLOATS, tile.ringsPerCm);
        FloatVector bounds = FloatVector.zero(FLOATS);
        for (int fix = 0; fix < count; fix++) {
            FloatVector dx = xs.sub(fixes[fix]);
            FloatVector dy = ys.sub(fixes[count + fix]);
            FloatVector dz = zs.sub(fixes[2 * count + fix]);
            IntVector rings = dx.mul(dx)
                    .add(dy.mul(dy))
                    .add(dz.mul(dz))
                    .sqrt()
                    .mul(ringsPerCm)
                    .sub(shifts)
                    .add(ROUNDING_BIAS)
                    .reinterpretAsInts()
                    .max(BIAS_BITS)
                    .sub(BIAS_BITS)
                    .min(RING_COUNT - 1);
            IntVector survivals = rings.selectFrom(IntVector.fromArray(INTS, ringBounds, 0));
            for (int ring = INTS.length(); ring < RING_COUNT; ring += INTS.length()) {
                survivals = survivals.blend(
                        rings.selectFrom(IntVector.fromArray(INTS, ringBounds, ring)),
                        rings.compare(VectorOperators.GE, ring));
            }
            bounds = bounds.add(survivals.reinterpretAsFloats().mul(fixes[3 * count + fix]));
        }
        return bounds.compare(VectorOperators.GE, FloatVector.fromArray(FLOATS, tile.cutoffs, first))
                .toLong();
    }
}
