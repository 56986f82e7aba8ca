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
 * The fixes and balls of one truck's listed rivals in its local frame, packed for vector loops. They are loaded in groups
 * when a proof first needs them, since most proofs need few. Mutable and reused.
 */
final class RivalColumns {
    static final int GROUP_SIZE = MAX_FLOAT_COUNT;
    static final int LEVEL_COUNT = 4;

    private final CloudCache clouds;
    private RivalList list = new RivalList();
    private int originX;
    private int originY;
    private int originZ;
    private int loadedGroupCount;

    /** By group, the offset of its first fix. A group is padded to whole vectors with fixes that have no mass. */
    private int[] groupOffsets = {0};

    private float[] xs = {};
    private float[] ys = {};
    private float[] zs = {};
    private float[] masses = {};

    /** Per group four vectors: the balls' x, y, z and radius. */
    private float[] balls = {};

    long loadedRivalCount;
    long visitedFixCount;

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

    /** Adds to each level's sum the masses of the fixes in some groups that are within its squared radius of (x, y, z). */
    void sumMasses(int firstGroup, int endGroup, float x, float y, float z, float[] squaredRadii, float[] sums) {
        while (loadedGroupCount < endGroup) {
            loadGroup();
        }
        visitedFixCount += groupOffsets[endGroup] - groupOffsets[firstGroup];
        sumFixes(groupOffsets[firstGroup], groupOffsets[endGroup], x, y, z, squaredRadii, sums);
    }

    /** Returns the least distance from (x, y, z) within which some rival of the loaded groups has all its fixes. */
    float measureWitnessDistance(int firstGroup, int endGroup, float x, float y, float z) {
        // The bits of floats that are not negative have the same order, and their minimum is much cheaper.
        IntVector nearest = IntVector.broadcast(INTS, Float.floatToRawIntBits(Float.POSITIVE_INFINITY));
        for (int position = firstGroup * GROUP_SIZE; position < endGroup * GROUP_SIZE; position += FLOATS.length()) {
            int offset = 4 * position - 3 * (position & (GROUP_SIZE - 1));
            FloatVector dx = FloatVector.fromArray(FLOATS, balls, offset).sub(x);
            FloatVector dy =
                    FloatVector.fromArray(FLOATS, balls, offset + GROUP_SIZE).sub(y);
            FloatVector dz = FloatVector.fromArray(FLOATS, balls, offset + 2 * GROUP_SIZE)
                    .sub(z);
            nearest = nearest.min(dx.fma(dx, dy.fma(dy, dz.mul(dz)))
                    .sqrt()
                    .add(FloatVector.fromArray(FLOATS, balls, offset + 3 * GROUP_SIZE))
                    .reinterpretAsInts());
        }
        return Float.intBitsToFloat(nearest.reduceLanes(VectorOperators.MIN));
    }

    private void sumFixes(int first, int end, float x, float y, float z, float[] squaredRadii, float[] sums) {
        FloatVector sum0 = FloatVector.zero(FLOATS);
        FloatVector sum1 = sum0;
        FloatVector sum2 = sum0;
        FloatVector sum3 = sum0;
        float limit0 = squaredRadii[0];
        float limit1 = squaredRadii[1];
        float limit2 = squaredRadii[2];
        float limit3 = squaredRadii[3];
        for (int offset = first; offset < end; offset += FLOATS.length()) {
            FloatVector dx = FloatVector.fromArray(FLOATS, xs, offset).sub(x);
            FloatVector dy = FloatVector.fromArray(FLOATS, ys, offset).sub(y);
            FloatVector dz = FloatVector.fromArray(FLOATS, zs, offset).sub(z);
            FloatVector squared = dx.fma(dx, dy.fma(dy, dz.mul(dz)));
            FloatVector mass = FloatVector.fromArray(FLOATS, masses, offset);
            sum0 = sum0.add(mass, squared.lt(limit0));
            sum1 = sum1.add(mass, squared.lt(limit1));
            sum2 = sum2.add(mass, squared.lt(limit2));
            sum3 = sum3.add(mass, squared.lt(limit3));
        }
        sums[0] += sum0.reduceLanes(VectorOperators.ADD);
        sums[1] += sum1.reduceLanes(VectorOperators.ADD);
        sums[2] += sum2.reduceLanes(VectorOperators.ADD);
        sums[3] += sum3.reduceLanes(VectorOperators.ADD);
    }

    private void loadGroup() {
        int group = loadedGroupCount++;
        int offset = groupOffsets[group];
        reserveGroup(offset + GROUP_SIZE * TruckRecord.MAX_FIX_COUNT + MAX_FLOAT_COUNT);
        for (int lane = 0; lane < GROUP_SIZE; lane++) {
            int slot = list.slots[group * GROUP_SIZE + lane];
            int ball = 4 * GROUP_SIZE * group + lane;
            if (slot == RivalList.GAP) {
                balls[ball + 3 * GROUP_SIZE] = Float.POSITIVE_INFINITY;
                continue;
            }
            Cloud rival = clouds.getCloud(slot);
            balls[ball] = (float) (rival.centreX - originX);
            balls[ball + GROUP_SIZE] = (float) (rival.centreY - originY);
            balls[ball + 2 * GROUP_SIZE] = (float) (rival.centreZ - originZ);
            balls[ball + 3 * GROUP_SIZE] = rival.radius;
            copyFixes(rival.columns, rival.fixCount, offset);
            offset += rival.fixCount;
            loadedRivalCount++;
        }
        int end = Math.ceilDiv(offset, MAX_FLOAT_COUNT) * MAX_FLOAT_COUNT;
        Arrays.fill(masses, offset, end, 0);
        groupOffsets[group + 1] = end;
    }

    /** Writes whole vectors. The next rival overwrites the excess. */
    private void copyFixes(int[] columns, int fixCount, int offset) {
        for (int fix = 0; fix < fixCount; fix += INTS.length()) {
            ((FloatVector) IntVector.fromArray(INTS, columns, fix).sub(originX).convert(VectorOperators.I2F, 0))
                    .intoArray(xs, offset + fix);
            ((FloatVector) IntVector.fromArray(INTS, columns, fixCount + fix)
                            .sub(originY)
                            .convert(VectorOperators.I2F, 0))
                    .intoArray(ys, offset + fix);
            ((FloatVector) IntVector.fromArray(INTS, columns, 2 * fixCount + fix)
                            .sub(originZ)
                            .convert(VectorOperators.I2F, 0))
                    .intoArray(zs, offset + fix);
            IntVector.fromArray(INTS, columns, 3 * fixCount + fix)
                    .reinterpretAsFloats()
                    .intoArray(masses, offset + fix);
        }
    }

    private void reserveGroup(int fixLimit) {
        if (xs.length < fixLimit) {
            xs = FloatArrays.grow(xs, fixLimit);
            ys = Arrays.copyOf(ys, xs.length);
            zs = Arrays.copyOf(zs, xs.length);
            masses = Arrays.copyOf(masses, xs.length);
        }
        if (groupOffsets.length <= loadedGroupCount) {
            groupOffsets = IntArrays.grow(groupOffsets, loadedGroupCount + 1);
            balls = Arrays.copyOf(balls, 4 * GROUP_SIZE * groupOffsets.length);
        }
    }
}
