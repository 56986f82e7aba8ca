package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;

/**
 * Vector operations on one nearness for each of the 32 equal sectors around a truck. A pickup at the angle {@code t} from
 * the truck has the <em>nearness</em> cot(t). In the direction {@code e}, a rival is a witness for the pickups whose
 * nearness is below its <em>line</em> {@code (a, b) . e - offset}. The <em>floor</em> of a line in a sector is its lower value on
 * the sector's two rays. A floor of 0 proves nothing. See docs/dev/local-pruning.md.
 */
final class SectorFloors {
    static final int SECTOR_COUNT = Integer.SIZE;
    static final int LINE_SIZE = 3;

    /** A linear function's maximum in a sector exceeds that on its rays by at most this share. */
    private static final float BULGE = 0.005f;

    /** Stands for the pickups that are 90 degrees or more away, which any positive floor excludes. */
    private static final float MIN_NEARNESS = 1e-6f;

    private static final float[] COSINES = new float[SECTOR_COUNT + 1];
    private static final float[] SINES = new float[SECTOR_COUNT + 1];

    static {
        for (int ray = 0; ray <= SECTOR_COUNT; ray++) {
            double angle = 2 * Math.PI * ray / SECTOR_COUNT;
            COSINES[ray] = (float) StrictMath.cos(angle);
            SINES[ray] = (float) StrictMath.sin(angle);
        }
    }

    private SectorFloors() {}

    /** Raises {@code floors} to those of the lines [first, end). Each line is three elements of {@code lines}: a, b and the offset. */
    static void raiseFloors(float[] floors, float[] lines, int first, int end) {
        for (int sector = 0; sector < SECTOR_COUNT; sector += FLOATS.length()) {
            FloatVector firstCosines = FloatVector.fromArray(FLOATS, COSINES, sector);
            FloatVector firstSines = FloatVector.fromArray(FLOATS, SINES, sector);
            FloatVector secondCosines = FloatVector.fromArray(FLOATS, COSINES, sector + 1);
            FloatVector secondSines = FloatVector.fromArray(FLOATS, SINES, sector + 1);
            FloatVector highest = FloatVector.fromArray(FLOATS, floors, sector);
            for (int line = LINE_SIZE * first; line < LINE_SIZE * end; line += LINE_SIZE) {
                FloatVector firstRay = firstCosines.mul(lines[line]).add(firstSines.mul(lines[line + 1]));
                FloatVector secondRay = secondCosines.mul(lines[line]).add(secondSines.mul(lines[line + 1]));
                FloatVector floor =
                        firstRay.blend(secondRay, secondRay.lt(firstRay)).sub(lines[line + 2]);
                highest = highest.blend(floor, highest.lt(floor));
            }
            highest.intoArray(floors, sector);
        }
    }

    /** Writes for each of the first {@code lineCount} lines a bit for each sector in which its floor is below {@code values}. */
    static void matchLowerLines(float[] lines, int lineCount, float[] values, int[] sectorsByLine) {
        Arrays.fill(sectorsByLine, 0, lineCount, 0);
        for (int sector = 0; sector < SECTOR_COUNT; sector += FLOATS.length()) {
            FloatVector firstCosines = FloatVector.fromArray(FLOATS, COSINES, sector);
            FloatVector firstSines = FloatVector.fromArray(FLOATS, SINES, sector);
            FloatVector secondCosines = FloatVector.fromArray(FLOATS, COSINES, sector + 1);
            FloatVector secondSines = FloatVector.fromArray(FLOATS, SINES, sector + 1);
            FloatVector value = FloatVector.fromArray(FLOATS, values, sector);
            for (int index = 0, line = 0; index < lineCount; index++, line += LINE_SIZE) {
                FloatVector firstRay = firstCosines.mul(lines[line]).add(firstSines.mul(lines[line + 1]));
                FloatVector secondRay = secondCosines.mul(lines[line]).add(secondSines.mul(lines[line + 1]));
                sectorsByLine[index] |= (int) firstRay.blend(secondRay, secondRay.lt(firstRay))
                                .sub(lines[line + 2])
                                .lt(value)
                                .toLong()
                        << sector;
            }
        }
    }

    /**
     * Writes to {@code target} an upper bound of the nearness of a convex area in each sector, or 0 where the area has no
     * point. Each of the {@code edgeCount} triples of {@code edges} is the half space {@code h * nearness + (a, b) . e >= 0} as
     * a, b and h, scaled so that h is 1 or -1.
     */
    static void computeAreaNearness(float[] edges, int edgeCount, float[] target, int targetOffset) {
        for (int sector = 0; sector < SECTOR_COUNT; sector += FLOATS.length()) {
            FloatVector entry = FloatVector.broadcast(FLOATS, Float.MAX_VALUE);
            FloatVector exit = FloatVector.broadcast(FLOATS, -Float.MAX_VALUE);
            for (int edge = 0; edge < 3 * edgeCount; edge += 3) {
                FloatVector first = FloatVector.fromArray(FLOATS, COSINES, sector)
                        .mul(edges[edge])
                        .add(FloatVector.fromArray(FLOATS, SINES, sector).mul(edges[edge + 1]));
                FloatVector second = FloatVector.fromArray(FLOATS, COSINES, sector + 1)
                        .mul(edges[edge])
                        .add(FloatVector.fromArray(FLOATS, SINES, sector + 1).mul(edges[edge + 1]));
                FloatVector highest = first.blend(second, first.lt(second));
                highest = highest.add(highest.abs().mul(BULGE));
                if (edges[edge + 2] < 0) {
                    entry = entry.blend(highest, highest.lt(entry));
                } else {
                    exit = exit.blend(highest.neg(), exit.lt(highest.neg()));
                }
            }
            entry.blend(MIN_NEARNESS, entry.lt(MIN_NEARNESS))
                    .blend(0, entry.lt(exit))
                    .intoArray(target, targetOffset + sector);
        }
    }

    /** Raises each of {@code values} to the same sector's value in {@code source}. */
    static void raiseValues(float[] values, float[] source, int sourceOffset) {
        for (int sector = 0; sector < SECTOR_COUNT; sector += FLOATS.length()) {
            FloatVector value = FloatVector.fromArray(FLOATS, values, sector);
            FloatVector other = FloatVector.fromArray(FLOATS, source, sourceOffset + sector);
            value.blend(other, value.lt(other)).intoArray(values, sector);
        }
    }

    /** Returns a bit for each sector in which {@code left} is below {@code right}. */
    static int matchLower(float[] left, int leftOffset, float[] right, int rightOffset) {
        long sectors = 0;
        for (int sector = 0; sector < SECTOR_COUNT; sector += FLOATS.length()) {
            sectors |= FloatVector.fromArray(FLOATS, left, leftOffset + sector)
                            .lt(FloatVector.fromArray(FLOATS, right, rightOffset + sector))
                            .toLong()
                    << sector;
        }
        return (int) sectors;
    }

    /** Returns the mean of {@code (a, b) . e} over the first rays {@code e} of {@code sectors}. */
    static float averageDirections(int sectors, float a, float b) {
        float sum = 0;
        for (int rest = sectors; rest != 0; rest &= rest - 1) {
            sum += a * COSINES[Integer.numberOfTrailingZeros(rest)] + b * SINES[Integer.numberOfTrailingZeros(rest)];
        }
        return sum / Math.max(1, Integer.bitCount(sectors));
    }

    /** None of {@code values} may be negative, because they are compared as integers. */
    static float findMinimum(float[] values) {
        int lowestBits = Integer.MAX_VALUE;
        for (int sector = 0; sector < SECTOR_COUNT; sector++) {
            lowestBits = Math.min(lowestBits, Float.floatToRawIntBits(values[sector]));
        }
        return Float.intBitsToFloat(lowestBits);
    }
}
