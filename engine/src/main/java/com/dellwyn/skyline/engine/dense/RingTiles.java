package com.dellwyn.skyline.engine.dense;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.INTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The tiles of a {@link Site}, each with concentric <em>rings</em>. Tiles are only added, and only while no worker runs.
 *
 * <p>A rival's <em>term</em> for a ring is at most {@code -TERM_SCALE * log2} of its weight outside that ring. If the ring
 * lies nearer to a pickup than some fix does, the sum of the rivals' terms therefore bounds that fix's survival.
 */
final class RingTiles {
    static final int RING_COUNT = 16;
    static final int TERM_SCALE = 64;

    /** One int has a ring's terms for this many consecutive tiles, a <em>group</em>. */
    static final int TILES_PER_GROUP = Integer.BYTES;

    /** Adding this to a float in [0, 2^22) leaves the nearest integer in the low bits. */
    static final float ROUNDING_BIAS = 0x1.8p23f;

    /** Replacing the arrays of all trucks gives the collector tens of MB to copy, so they grow by this many groups. */
    private static final int GROUPS_PER_GROWTH = 4;

    /** Includes a margin for the rounding of floats. */
    private static final float TERMS_PER_NAT = (float) (0.9999 * TERM_SCALE / Math.log(2));

    /** Ring i has the radius {@code innerRadius + i * ringWidth}, except that ring 0 is empty. Lengths are centimetres. */
    static final class RingTile {
        final double x;
        final double y;
        final double z;
        final double innerRadius;
        final double ringWidth;
        private final float[] squaredRadii = new float[RING_COUNT];

        RingTile(double x, double y, double z, double innerRadius, double ringWidth) {
            this.x = x;
            this.y = y;
            this.z = z;
            this.innerRadius = innerRadius;
            this.ringWidth = ringWidth;
            for (int ring = 1; ring < RING_COUNT; ring++) {
                double radius = innerRadius + ring * ringWidth;
                squaredRadii[ring] = (float) (radius * radius);
            }
        }

        double measureDistance(double otherX, double otherY, double otherZ) {
            return Lengths.computeLength(otherX - x, otherY - y, otherZ - z);
        }
    }

    /** A cloud's terms for the first {@code tileCount} tiles, by group and ring. Its successor may share and extend {@code values}. */
    @SuppressWarnings("ArrayRecordComponent") // Terms are never compared.
    record Terms(RingTiles tiles, int tileCount, int[] values) {}

    private final List<RingTile> tiles = new ArrayList<>();

    int getTileCount() {
        return tiles.size();
    }

    int getGroupCount() {
        return Math.ceilDiv(tiles.size(), TILES_PER_GROUP);
    }

    int getGroupCapacity() {
        return Math.ceilDiv(getGroupCount(), GROUPS_PER_GROWTH) * GROUPS_PER_GROWTH;
    }

    RingTile getTile(int index) {
        return tiles.get(index);
    }

    void addTile(RingTile tile) {
        tiles.add(tile);
    }

    /** Returns the terms of {@code cloud} for all tiles. The array may omit trailing groups without a term, or have spare ones. */
    int[] getTerms(Cloud cloud) {
        Terms terms = cloud.terms;
        if (terms != null && equals(terms.tiles) && terms.tileCount == tiles.size()) {
            return terms.values;
        }
        synchronized (cloud) {
            terms = cloud.terms;
            terms = extendTerms(cloud, terms != null && equals(terms.tiles) ? terms : new Terms(this, 0, new int[0]));
            cloud.terms = terms;
            return terms.values;
        }
    }

    /** No other thread reads the array meanwhile, because all need the new tiles. */
    private Terms extendTerms(Cloud cloud, Terms known) {
        int[] values = known.values;
        for (int index = known.tileCount; index < tiles.size(); index++) {
            RingTile tile = tiles.get(index);
            if (cloud.mayLieWithin(tile.innerRadius + RING_COUNT * tile.ringWidth, tile.x, tile.y, tile.z)) {
                if (values.length <= index / TILES_PER_GROUP * RING_COUNT) {
                    values = Arrays.copyOf(values, getGroupCapacity() * RING_COUNT);
                }
                for (int ring = 0; ring < RING_COUNT; ring += FLOATS.length()) {
                    writeTerms(cloud, index, ring, values);
                }
            }
        }
        return new Terms(this, tiles.size(), values);
    }

    private void writeTerms(Cloud cloud, int tileIndex, int firstRing, int[] values) {
        RingTile tile = tiles.get(tileIndex);
        FloatVector squaredRadii = FloatVector.fromArray(FLOATS, tile.squaredRadii, firstRing);
        FloatVector inside = FloatVector.zero(FLOATS);
        for (int fix = 0; fix < cloud.fixCount; fix++) {
            float squaredDistance = (float) Lengths.computeSquaredLength(
                    cloud.getX(fix) - tile.x, cloud.getY(fix) - tile.y, cloud.getZ(fix) - tile.z);
            inside =
                    inside.add((float) cloud.getWeight(fix), squaredRadii.compare(VectorOperators.GT, squaredDistance));
        }
        // -ln(1 - w) = 2 * (t + t^3 / 3 + ...) with t = w / (2 - w). These two summands stay below 256 terms.
        FloatVector ratio = inside.div(inside.neg().add(2));
        FloatVector terms = ratio.mul(ratio).mul(2f / 3).add(2).mul(ratio).mul(TERMS_PER_NAT);
        int offset = tileIndex / TILES_PER_GROUP * RING_COUNT + firstRing;
        terms.sub(0.5f)
                .add(ROUNDING_BIAS)
                .reinterpretAsInts()
                .and(0xFF)
                .lanewise(VectorOperators.LSHL, tileIndex % TILES_PER_GROUP * Byte.SIZE)
                .or(IntVector.fromArray(INTS, values, offset))
                .intoArray(values, offset);
    }
}
