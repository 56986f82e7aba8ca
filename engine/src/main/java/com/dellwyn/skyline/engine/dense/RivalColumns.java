package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;
import static com.dellwyn.skyline.engine.geometry.Species.MAX_FLOAT_COUNT;

import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The {@link Sketch}es of one truck's listed rivals as small balls with masses in its local frame, packed for vector loops.
 * Each fix is one ball. One more, around the whole cloud, has the mass of a witness. Rivals are loaded in groups when a
 * proof first needs them, since most proofs need few. Mutable and reused.
 */
final class RivalColumns {
    static final int GROUP_SIZE = 16;
    static final int LEVEL_COUNT = 4;

    private static final float WITNESS_MASS = 30;

    private final CloudCache clouds;
    private RivalList list = new RivalList();
    private int originX;
    private int originY;
    private int originZ;
    private int loadedGroupCount;

    /** By group, the offset of its first ball. A group is padded to whole vectors with balls that have no mass. */
    private int[] groupOffsets = {0};

    private float[] xs = {};
    private float[] ys = {};
    private float[] zs = {};
    private float[] radii = {};
    private float[] masses = {};

    long loadedRivalCount;
    long visitedFixCount;

    /** Keeps the compiler from removing the prefetching reads. */
    int prefetchedSum;

    RivalColumns(CloudCache clouds) {
        this.clouds = clouds;
    }

    /** {@code newList} must not change until the next call. */
    void reset(Cloud own, RivalList newList) {
        list = newList;
        originX = own.centreX;
        originY = own.centreY;
        originZ = own.centreZ;
        loadedGroupCount = 0;
    }

    int getGroupCount() {
        return Math.ceilDiv(list.size, GROUP_SIZE);
    }

    /** Adds to each level's sum the masses of the balls in some groups that are within its limit of (x, y, z). */
    void sumMasses(int firstGroup, int endGroup, float x, float y, float z, float[] limits, float[] sums) {
        while (loadedGroupCount < endGroup) {
            loadGroup();
        }
        visitedFixCount += groupOffsets[endGroup] - groupOffsets[firstGroup];
        sumBalls(groupOffsets[firstGroup], groupOffsets[endGroup], x, y, z, limits, sums);
    }

    private void sumBalls(int first, int end, float x, float y, float z, float[] limits, float[] sums) {
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        float limit0 = limits[0];
        float limit1 = limits[1];
        float limit2 = limits[2];
        float limit3 = limits[3];
        for (int offset = first; offset < end; offset += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, offset).sub(x);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, offset).sub(y);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, offset).sub(z);
            FloatVector distance =
                    dx.fma(dx, dy.fma(dy, dz.mul(dz))).sqrt().add(FloatVector.fromArray(FLOATS, radii, offset));
            FloatVector mass = FloatVector.fromArray(FLOATS, masses, offset);
            sum0 = sum0.add(mass, distance.lt(limit0));
            sum1 = sum1.add(mass, distance.lt(limit1));
            sum2 = sum2.add(mass, distance.lt(limit2));
            sum3 = sum3.add(mass, distance.lt(limit3));
        }
        sums[0] += sum0.reduceLanes(VectorOperators.ADD);
        sums[1] += sum1.reduceLanes(VectorOperators.ADD);
        sums[2] += sum2.reduceLanes(VectorOperators.ADD);
        sums[3] += sum3.reduceLanes(VectorOperators.ADD);
    }

    private void loadGroup() {
        int group = loadedGroupCount++;
        int offset = groupOffsets[group];
        reserveGroup(offset + GROUP_SIZE * (TruckRecord.MAX_FIX_COUNT + 1) + MAX_FLOAT_COUNT);
        int first = group * GROUP_SIZE;
        int end = Math.min(list.size, first + GROUP_SIZE);
        // A loop of its own, so that the cache misses overlap.
        int sum = 0;
        for (int position = first; position < end; position++) {
            if (list.slots[position] != RivalList.GAP) {
                int[] sketch = clouds.getSketch(list.slots[position]);
                sum += sketch[Sketch.HEADER_SIZE + MAX_FLOAT_COUNT - 3];
            }
        }
        prefetchedSum = sum;
        for (int position = first; position < end; position++) {
            if (list.slots[position] != RivalList.GAP) {
                offset = loadRival(clouds.getSketch(list.slots[position]), offset);
            }
        }
        loadedRivalCount += end - first;
        FloatVector.zero(FLOATS).intoArray(masses, offset);
        groupOffsets[group + 1] = Math.ceilDiv(offset, FLOATS.length()) * FLOATS.length();
    }

    /** Returns the end of the rival's balls. It writes whole vectors, and the next rival overwrites the excess. */
    private int loadRival(int[] sketch, int offset) {
        float x = (float) (sketch[Sketch.CENTRE_X] - originX);
        float y = (float) (sketch[Sketch.CENTRE_Y] - originY);
        float z = (float) (sketch[Sketch.CENTRE_Z] - originZ);
        int fixCount = sketch[Sketch.FIX_COUNT];
        for (int fix = 0; fix < fixCount; fix += INTS.length()) {
            decodeFixes(sketch, fix, offset + fix, x, y, z);
        }
        int ball = offset + fixCount;
        xs[ball] = x;
        ys[ball] = y;
        zs[ball] = z;
        radii[ball] = Sketch.getFloat(sketch, Sketch.RADIUS);
        masses[ball] = WITNESS_MASS;
        return ball + 1;
    }

    private void decodeFixes(int[] sketch, int fix, int offset, float x, float y, float z) {
        IntVector codes = IntVector.fromArray(INTS, sketch, Sketch.HEADER_SIZE + fix);
        float step = Sketch.getFloat(sketch, Sketch.STEP);
        ((FloatVector) codes.lanewise(VectorOperators.ASHR, 24).convert(VectorOperators.I2F, 0))
                .fma(step, x)
                .intoArray(xs, offset);
        ((FloatVector) codes.lanewise(VectorOperators.LSHL, 8)
                        .lanewise(VectorOperators.ASHR, 24)
                        .convert(VectorOperators.I2F, 0))
                .fma(step, y)
                .intoArray(ys, offset);
        ((FloatVector) codes.lanewise(VectorOperators.LSHL, 16)
                        .lanewise(VectorOperators.ASHR, 24)
                        .convert(VectorOperators.I2F, 0))
                .fma(step, z)
                .intoArray(zs, offset);
        ((FloatVector) codes.and(0xFF).convert(VectorOperators.I2F, 0))
                .mul(Sketch.getFloat(sketch, Sketch.MASS_STEP))
                .intoArray(masses, offset);
        FloatVector.broadcast(FLOATS, Sketch.getFloat(sketch, Sketch.ERROR)).intoArray(radii, offset);
    }

    private void reserveGroup(int ballLimit) {
        if (xs.length < ballLimit) {
            xs = FloatArrays.grow(xs, ballLimit);
            ys = Arrays.copyOf(ys, xs.length);
            zs = Arrays.copyOf(zs, xs.length);
            radii = Arrays.copyOf(radii, xs.length);
            masses = Arrays.copyOf(masses, xs.length);
        }
        if (groupOffsets.length <= loadedGroupCount) {
            groupOffsets = IntArrays.grow(groupOffsets, loadedGroupCount + 1);
        }
    }
}
