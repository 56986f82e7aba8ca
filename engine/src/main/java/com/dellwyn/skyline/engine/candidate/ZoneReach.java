package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.candidate.SectorFloors.LINE_SIZE;
import static com.dellwyn.skyline.engine.candidate.SectorFloors.SECTOR_COUNT;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The zones that one truck reaches despite a growing list of rivals, and the few of these rivals that exclude the other
 * zones. It holds for every pickup on Earth; docs/dev/local-pruning.md has the proof. Mutable and reused.
 */
final class ZoneReach {
    /** Rounding could reverse the order of two nearer trucks for a pickup at their antipode. */
    private static final float MIN_SEPARATION = (float) (1_000 * Direction.METRE);

    /** Covers the rounding of a line to floats. */
    private static final float RELATIVE_ERROR = 1e-5f;

    /** Makes the square of a sum of radii, each of at most 60 km, a lower bound of twice its versine. */
    private static final float VERSINE_FACTOR = 0.999f;

    /** For a zone that is not known yet, the selected witnesses keep this share of each floor. */
    private static final float KEPT_FLOOR_SHARE = 0.7f;

    private static final float[] ZEROS = new float[SECTOR_COUNT];

    private final StreamSet streams;
    private final float[] floors = new float[SECTOR_COUNT];
    private final float[] selectedLines = new float[LINE_SIZE * WitnessTable.MAX_WITNESS_COUNT];
    private final float[] edges = new float[3 * Area.CORNER_COUNT];

    /** By sector, the floor that the excluded zones need, without those that {@code circleNearness} stands for. */
    private final float[] neededFloors = new float[SECTOR_COUNT];

    /** The floor that the zones beyond the reach need in every sector. */
    private float circleNearness;

    // By stream.
    private long[] reachedMask = {};
    private long[] projectedMask = {};
    private float[] gaps = {};
    private float[] zoneNearnesses = {};

    // By rival.
    private int[] rivalRows = {};
    private int[] uncoveredSectors = {};
    private float[] lines = {};
    private int rivalCount;

    /** How many of the rivals {@code floors} includes. */
    private int appliedCount;

    private Ball region = new Ball(1, 0, 0, 0);
    private Plane plane = Plane.createTangent(new Direction(1, 0, 0));
    private float lowestFloor;
    private float outerGap;
    private float depth;

    /** The sectors in which the truck reaches an outer zone. */
    private int openSectors;

    ZoneReach(StreamSet streams) {
        this.streams = streams;
    }

    /** Returns the lowest gap from {@code ball} among the zones of {@code zoneMask}. A {@link #reset} must precede other calls. */
    float measureLowestGap(Ball ball, long[] zoneMask) {
        return reduceGaps(ball, zoneMask, false);
    }

    /** The same for the distance to the nearest border of any zone. */
    float measureBorderDistance(Ball ball) {
        return reduceGaps(ball, streams.getMask(), true);
    }

    /** Starts without rivals, for a truck anywhere in {@code newRegion} and for the zones of {@code zoneMask}. */
    void reset(Ball newRegion, long[] zoneMask) {
        region = newRegion;
        plane = Plane.createTangent(Direction.normalize(region.x(), region.y(), region.z()));
        measureGaps(region);
        for (int word = 0; word < zoneMask.length; word++) {
            reachedMask[word] = zoneMask[word];
            projectedMask[word] = 0;
        }
        Arrays.fill(floors, 0);
        Arrays.fill(neededFloors, 0);
        circleNearness = 0;
        rivalCount = 0;
        appliedCount = 0;
    }

    /** Adds a truck that is anywhere in {@code rival} and whose criteria are no worse. {@link #excludeZones} must follow. */
    void addRival(int row, Ball rival) {
        float dx = rival.x() - region.x();
        float dy = rival.y() - region.y();
        float dz = rival.z() - region.z();
        float squaredChord = dx * dx + dy * dy + dz * dz;
        float radiusSum = rival.radius() + region.radius() + Ball.MARGIN;
        if (squaredChord < (radiusSum + MIN_SEPARATION) * (radiusSum + MIN_SEPARATION)) {
            return;
        }
        if (rivalCount == rivalRows.length) {
            rivalRows = IntArrays.grow(rivalRows, rivalCount + 1);
            uncoveredSectors = new int[rivalRows.length];
            lines = Arrays.copyOf(lines, LINE_SIZE * rivalRows.length);
        }
        float scale = 2 / (squaredChord - VERSINE_FACTOR * radiusSum * radiusSum);
        lines[LINE_SIZE * rivalCount] = scale * plane.projectOnU(dx, dy, dz);
        lines[LINE_SIZE * rivalCount + 1] = scale * plane.projectOnV(dx, dy, dz);
        lines[LINE_SIZE * rivalCount + 2] = scale * (radiusSum + RELATIVE_ERROR * (float) Math.sqrt(squaredChord));
        rivalRows[rivalCount++] = row;
    }

    /** Removes the zones in which a rival is a witness for every pickup. The getters are valid afterwards. */
    void excludeZones() {
        SectorFloors.raiseFloors(floors, lines, appliedCount, rivalCount);
        appliedCount = rivalCount;
        lowestFloor = SectorFloors.findMinimum(floors);
        float lowestExcludedGap = Float.MAX_VALUE;
        outerGap = Float.MAX_VALUE;
        depth = 0;
        openSectors = 0;
        for (int word = 0; word < reachedMask.length; word++) {
            for (long bits = reachedMask[word]; bits != 0; bits &= bits - 1) {
                int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                float gap = gaps[index];
                if (gap <= 0) {
                    depth = Math.max(depth, -gap);
                } else if (gap * lowestFloor > 1 + RELATIVE_ERROR) {
                    lowestExcludedGap = gap < lowestExcludedGap ? gap : lowestExcludedGap;
                    reachedMask[word] &= ~(1L << index);
                } else if (tryExcludeBySectors(index)) {
                    reachedMask[word] &= ~(1L << index);
                } else {
                    outerGap = gap < outerGap ? gap : outerGap;
                }
            }
        }
        if (lowestExcludedGap < Float.MAX_VALUE) {
            circleNearness = Math.max(circleNearness, 1 / lowestExcludedGap);
        }
    }

    /** Returns the mask of the reached zones, which the caller must not modify. */
    long[] getReachedMask() {
        return reachedMask;
    }

    /** Returns the number of added rivals that are far enough from the truck to be witnesses. */
    int getRivalCount() {
        return rivalCount;
    }

    /** Returns the angle beyond which every pickup has a witness, which may be infinite. */
    float getRadius() {
        return (1 + RELATIVE_ERROR) / lowestFloor;
    }

    /** Returns the distance to the border of a zone that contains the truck, or 0 if none does. */
    float getDepth() {
        return depth;
    }

    /** Returns whether the truck reaches an <em>outer</em> zone, which is one that does not contain it. */
    boolean reachesOuterZone() {
        return outerGap < Float.MAX_VALUE;
    }

    /** Returns the gap of the nearest reached outer zone. */
    float getOuterGap() {
        return outerGap;
    }

    /** Returns the mean of the directions in which the truck reaches outer zones, projected on {@code axis}. */
    float projectOpenSectors(Direction axis) {
        return SectorFloors.averageDirections(
                openSectors,
                plane.projectOnU(axis.x(), axis.y(), axis.z()),
                plane.projectOnV(axis.x(), axis.y(), axis.z()));
    }

    /** Returns whether a zone that contains the truck has the index {@code streamIndex}. */
    boolean isInZone(int streamIndex) {
        return gaps[streamIndex] <= 0;
    }

    /** Makes {@link #selectWitnesses} keep the radius near its current value, unless that is below {@code targetRadius}. */
    void keepRadius(float targetRadius) {
        for (int sector = 0; sector < SECTOR_COUNT; sector++) {
            neededFloors[sector] = Math.max(
                    neededFloors[sector],
                    floors[sector] * targetRadius > 1 + RELATIVE_ERROR
                            ? 1 / targetRadius
                            : KEPT_FLOOR_SHARE * floors[sector]);
        }
    }

    /**
     * Fills {@code rows} from {@code offset} on with few rivals that exclude the same zones as all, and pads them with
     * {@link WitnessTable#NONE} to {@link WitnessTable#MAX_WITNESS_COUNT}. If that many are too few, it returns false. Afterwards
     * {@link #getRadius} is that of the selected rivals.
     */
    boolean selectWitnesses(int[] rows, int offset) {
        Arrays.fill(floors, circleNearness);
        SectorFloors.raiseValues(neededFloors, floors, 0);
        int missingSectors = SectorFloors.matchLower(ZEROS, 0, neededFloors, 0);
        SectorFloors.matchLowerLines(lines, rivalCount, neededFloors, uncoveredSectors);
        int count = 0;
        while (missingSectors != 0 && count < WitnessTable.MAX_WITNESS_COUNT) {
            int rival = findWidestRival(missingSectors);
            missingSectors &= uncoveredSectors[rival];
            System.arraycopy(lines, LINE_SIZE * rival, selectedLines, LINE_SIZE * count, LINE_SIZE);
            rows[offset + count++] = rivalRows[rival];
        }
        Arrays.fill(rows, offset + count, offset + WitnessTable.MAX_WITNESS_COUNT, WitnessTable.NONE);
        Arrays.fill(floors, 0);
        SectorFloors.raiseFloors(floors, selectedLines, 0, count);
        lowestFloor = SectorFloors.findMinimum(floors);
        return missingSectors == 0;
    }

    /** Returns the rival that covers the most of {@code sectors}. The first of equal ones wins, so a witness is rarely replaced. */
    private int findWidestRival(int sectors) {
        int lowestScore = Integer.MAX_VALUE;
        for (int rival = 0; rival < rivalCount; rival++) {
            lowestScore = Math.min(
                    lowestScore, Integer.bitCount(uncoveredSectors[rival] & sectors) << Character.SIZE | rival);
        }
        return (char) lowestScore;
    }

    private void measureGaps(Ball ball) {
        if (reachedMask.length != streams.getWordCount()) {
            reachedMask = new long[streams.getWordCount()];
            projectedMask = new long[reachedMask.length];
            gaps = new float[reachedMask.length * Long.SIZE];
        }
        streams.measureGaps(ball, gaps);
    }

    private float reduceGaps(Ball ball, long[] zoneMask, boolean isAbsolute) {
        measureGaps(ball);
        float lowest = Float.MAX_VALUE;
        for (int word = 0; word < zoneMask.length; word++) {
            for (long bits = zoneMask[word]; bits != 0; bits &= bits - 1) {
                float gap = gaps[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
                gap = isAbsolute ? Math.abs(gap) : gap;
                lowest = gap < lowest ? gap : lowest;
            }
        }
        return lowest;
    }

    private boolean tryExcludeBySectors(int index) {
        int offset = index * SECTOR_COUNT;
        if ((projectedMask[index / Long.SIZE] >>> index & 1) == 0) {
            if (rivalCount == 0) {
                openSectors = -1;
                return false;
            }
            projectedMask[index / Long.SIZE] |= 1L << index;
            zoneNearnesses = FloatArrays.grow(zoneNearnesses, offset + SECTOR_COUNT);
            SectorFloors.computeAreaNearness(edges, streams.projectEdges(index, plane, edges), zoneNearnesses, offset);
        }
        int reachedSectors = SectorFloors.matchLower(floors, 0, zoneNearnesses, offset);
        if (reachedSectors != 0) {
            openSectors |= reachedSectors;
            return false;
        }
        SectorFloors.raiseValues(neededFloors, zoneNearnesses, offset);
        return true;
    }
}
