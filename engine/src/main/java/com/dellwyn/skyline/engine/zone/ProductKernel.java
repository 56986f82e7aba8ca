package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.DOUBLES;
import static com.dellwyn.skyline.engine.geometry.Species.LONGS;
import static com.dellwyn.skyline.engine.model.TruckRecord.MAX_FIX_COUNT;
import static com.dellwyn.skyline.engine.zone.DecodedFixes.ROW_SIZE;
import static com.dellwyn.skyline.engine.zone.ProductBlock.PRODUCTS;
import static com.dellwyn.skyline.engine.zone.ProductBlock.WIDTH;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * Multiplies and divides the products of a {@link ProductBlock} by the factors of one rival, in all lanes at once. A product that
 * would underflow becomes an upper bound, which has a negative sign. Mutable and reused.
 */
final class ProductKernel {
    /** The key of no fix, which no rival dominates. */
    static final long NO_KEY = Long.MIN_VALUE;

    /** A fix is <em>live</em> while it adds more than this to the probability. The others add at most 32 times as much. */
    private static final double NEGLIGIBLE_SHARE = 1e-13;

    /** Added to each factor, because 0 could not be divided out. */
    private static final double MIN_FACTOR = 0x1p-60;

    private static final double MIN_PRODUCT = 1e-200;
    private static final int STEP = DOUBLES.length();

    /** By mask and lane, 0 for a lane of the mask, and otherwise a distance beyond every fix. */
    private static final long[] LANE_BIASES = IntStream.range(0, WIDTH << WIDTH)
            .mapToLong(index -> ((index / WIDTH) >>> (index % WIDTH) & 1) != 0 ? 0 : 1L << 62)
            .toArray();

    final DecodedFixes own = new DecodedFixes();

    // By lane, after sumProducts: the bound, and the key of the farthest live fix.
    final double[] sums = new double[WIDTH];
    final long[] liveKeys = new long[WIDTH];

    /** By lane, the key of the farthest fix that counts. */
    final long[] farthestKeys = new long[WIDTH];

    /** After sumProducts, the lanes in which a live fix has only an upper bound. */
    int inexactLanes;

    // By fix and lane. The factors have a row for the unused half of an odd pair.
    private final long[] ownKeys = new long[(MAX_FIX_COUNT + 1) * WIDTH];
    private final long[] rivalKeys = new long[MAX_FIX_COUNT * WIDTH];
    private final double[] factors = new double[(MAX_FIX_COUNT + 1) * WIDTH];
    private final double[] divisors = new double[(MAX_FIX_COUNT + 1) * WIDTH];

    private final long[] nearestKeys = new long[WIDTH];
    private int work;

    /** Must precede the other calls for {@code block}, whose truck is {@link #own}. */
    void loadBlock(ProductBlock block) {
        computeKeys(block, own, ProductBlock.ALL_LANES, ownKeys);
        for (int first = 0; first < WIDTH; first += STEP) {
            LongVector maxKeys = LongVector.fromArray(LONGS, block.keys, ProductBlock.MAX_KEY + first);
            LongVector farthest = LongVector.broadcast(LONGS, NO_KEY);
            for (int rest = own.fixMask, offset = first; rest != 0; rest >>>= 1, offset += WIDTH) {
                LongVector keys = LongVector.fromArray(LONGS, ownKeys, offset);
                keys = keys.blend(NO_KEY, maxKeys.lt(keys));
                keys.intoArray(ownKeys, offset);
                farthest = farthest.max(keys);
            }
            farthest.intoArray(farthestKeys, first);
        }
    }

    /** Sets the products of {@code lanes} to those without rivals. */
    void resetProducts(ProductBlock block, int lanes) {
        for (; lanes != 0; lanes &= lanes - 1) {
            int lane = Integer.numberOfTrailingZeros(lanes);
            for (int rest = own.fixMask, fix = 0; rest != 0; rest >>>= 1, fix++) {
                block.numbers[PRODUCTS + fix * WIDTH + lane] =
                        ownKeys[fix * WIDTH + lane] == NO_KEY ? 0 : own.weights[fix];
            }
        }
    }

    /** Selects the rival of the next operations. Outside {@code lanes} it is harmless. */
    void loadRival(ProductBlock block, DecodedFixes rival, int lanes) {
        computeKeys(block, rival, lanes, rivalKeys);
    }

    /** Returns the lanes in which the loaded rival dominates a fix at the key that the column at {@code offset} of {@code keys} has. */
    int matchDominated(long[] keys, int offset) {
        long harmlessLanes = 0;
        for (int first = 0; first < WIDTH; first += STEP) {
            harmlessLanes |= LongVector.fromArray(LONGS, keys, offset + first)
                            .lt(LongVector.fromArray(LONGS, nearestKeys, first))
                            .toLong()
                    << first;
        }
        return ~(int) harmlessLanes & ProductBlock.ALL_LANES;
    }

    /** Multiplies by the factors of {@code count} trucks that equal the loaded {@code rival}. */
    void multiplyProducts(ProductBlock block, DecodedFixes rival, int count) {
        sumHarmlessWeights(rival, factors);
        if (count > 1 && rival.fixMask != 1) {
            raiseFactors(rival, count);
        }
        applyFactors(block);
    }

    /** Keeps the factors of the loaded {@code rival} for the next {@link #divideProducts} or {@link #replaceFactors}. */
    void computeDivisors(DecodedFixes rival) {
        sumHarmlessWeights(rival, divisors);
    }

    void divideProducts(ProductBlock block) {
        block.operationCount++;
        for (int offset = 0, end = countProducts(); offset < end; offset += STEP) {
            DoubleVector.fromArray(DOUBLES, block.numbers, PRODUCTS + offset)
                    .div(DoubleVector.fromArray(DOUBLES, divisors, offset))
                    .intoArray(block.numbers, PRODUCTS + offset);
        }
    }

    /** Divides, and multiplies by the factors of the loaded {@code rival}. A product whose two factors are equal keeps its bits. */
    void replaceFactors(ProductBlock block, DecodedFixes rival) {
        sumHarmlessWeights(rival, factors);
        for (int offset = 0, end = countProducts(); offset < end; offset += STEP) {
            DoubleVector.fromArray(DOUBLES, factors, offset)
                    .div(DoubleVector.fromArray(DOUBLES, divisors, offset))
                    .intoArray(factors, offset);
        }
        applyFactors(block);
    }

    /** Returns the lanes whose bounds reach {@code cutoffShare} of their cutoffs. */
    int sumProducts(ProductBlock block, double cutoffShare) {
        long lowLanes = 0;
        inexactLanes = 0;
        for (int first = 0; first < WIDTH; first += STEP) {
            DoubleVector sum = DoubleVector.zero(DOUBLES);
            LongVector live = LongVector.broadcast(LONGS, NO_KEY);
            long inexact = 0;
            for (int rest = own.fixMask, offset = first; rest != 0; rest >>>= 1, offset += WIDTH) {
                DoubleVector products = DoubleVector.fromArray(DOUBLES, block.numbers, PRODUCTS + offset);
                sum = sum.add(products.abs());
                inexact |= products.lt(-NEGLIGIBLE_SHARE).toLong();
                live = live.max(LongVector.fromArray(LONGS, ownKeys, offset)
                        .blend(NO_KEY, products.abs().lt(NEGLIGIBLE_SHARE).cast(LONGS)));
            }
            sum.intoArray(sums, first);
            live.intoArray(liveKeys, first);
            inexactLanes |= (int) inexact << first;
            lowLanes |= sum.lt(DoubleVector.fromArray(DOUBLES, block.numbers, ProductBlock.CUTOFF + first)
                                    .mul(cutoffShare))
                            .toLong()
                    << first;
        }
        return ~(int) lowLanes & block.usedLanes;
    }

    /** See {@link Probability#takeWork}. */
    int takeWork() {
        int result = work;
        work = 0;
        return result;
    }

    private int countProducts() {
        return Integer.bitCount(own.fixMask) * WIDTH;
    }

    private void computeKeys(ProductBlock block, DecodedFixes fixes, int lanes, long[] result) {
        long[] rows = fixes.rows;
        for (int first = 0; first < WIDTH; first += STEP) {
            LongVector xs = LongVector.fromArray(LONGS, block.keys, ProductBlock.X + first);
            LongVector ys = LongVector.fromArray(LONGS, block.keys, ProductBlock.Y + first);
            LongVector zs = LongVector.fromArray(LONGS, block.keys, ProductBlock.Z + first);
            LongVector biases = LongVector.fromArray(LONGS, LANE_BIASES, lanes * WIDTH + first);
            LongVector nearest = LongVector.broadcast(LONGS, Long.MAX_VALUE);
            for (int rest = fixes.fixMask, fix = 0; rest != 0; rest >>>= 1, fix++) {
                LongVector keys = xs.mul(rows[ROW_SIZE * fix])
                        .add(ys.mul(rows[ROW_SIZE * fix + 1]))
                        .add(zs.mul(rows[ROW_SIZE * fix + 2]).add(biases.add(rows[ROW_SIZE * fix + 3])));
                keys.intoArray(result, fix * WIDTH + first);
                nearest = nearest.min(keys);
            }
            nearest.intoArray(nearestKeys, first);
        }
    }

    /** Takes two own fixes at a time, which share the reads of the rival's. */
    private void sumHarmlessWeights(DecodedFixes rival, double[] result) {
        double[] weights = rival.weights;
        for (int first = 0; first < WIDTH; first += STEP) {
            for (int rest = own.fixMask, offset = first; rest != 0; rest >>>= 2, offset += 2 * WIDTH) {
                LongVector evenKeys = LongVector.fromArray(LONGS, ownKeys, offset);
                LongVector oddKeys = LongVector.fromArray(LONGS, ownKeys, offset + WIDTH);
                DoubleVector evenSum = DoubleVector.broadcast(DOUBLES, MIN_FACTOR);
                DoubleVector oddSum = evenSum;
                for (int others = rival.fixMask, fix = 0; others != 0; others >>>= 1, fix++) {
                    LongVector keys = LongVector.fromArray(LONGS, rivalKeys, fix * WIDTH + first);
                    DoubleVector weight = DoubleVector.broadcast(DOUBLES, weights[fix]);
                    evenSum = evenSum.add(weight, evenKeys.lt(keys).cast(DOUBLES));
                    oddSum = oddSum.add(weight, oddKeys.lt(keys).cast(DOUBLES));
                }
                evenSum.intoArray(result, offset);
                oddSum.intoArray(result, offset + WIDTH);
            }
        }
        work += Integer.bitCount(rival.fixMask) * (2 + Integer.bitCount(own.fixMask) / 2) + 8;
    }

    /** The sum of all weights may miss 1 by a rounding error, which the power would magnify. */
    private void raiseFactors(DecodedFixes rival, int exponent) {
        double totalWeight = MIN_FACTOR;
        for (int fix = 0; fix < Integer.bitCount(rival.fixMask); fix++) {
            totalWeight += rival.weights[fix];
        }
        for (int offset = 0; offset < countProducts(); offset++) {
            factors[offset] = Probability.raiseToPower(factors[offset] / totalWeight, exponent);
        }
    }

    private void applyFactors(ProductBlock block) {
        block.operationCount++;
        for (int offset = 0, end = countProducts(); offset < end; offset += STEP) {
            DoubleVector products = DoubleVector.fromArray(DOUBLES, block.numbers, PRODUCTS + offset)
                    .mul(DoubleVector.fromArray(DOUBLES, factors, offset));
            products.blend(-MIN_PRODUCT, products.abs().lt(MIN_PRODUCT)).intoArray(block.numbers, PRODUCTS + offset);
        }
    }
}
