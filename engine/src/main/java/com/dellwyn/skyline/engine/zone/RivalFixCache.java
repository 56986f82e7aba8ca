package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import jdk.incubator.vector.FloatVector;
import org.jspecify.annotations.Nullable;

/**
 * The fixes of all rivals of one truck in one region. The index knows only the balls around clouds, so among wide clouds a search
 * reads hundreds of trucks for each that has a fix in its disc. The truck's searches at other pickups scan these columns instead.
 */
final class RivalFixCache {
    private static final float REGION_GROWTH = 2;

    private final TruckOwners owners;
    private final PartTable parts;
    private final int minReadCount;
    private final int maxRivalCount;
    private final Frontier frontier = new Frontier();
    private final FixColumns fixes = new FixColumns();
    private final IntArrayList partsByFix = new IntArrayList();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final float[] squaredChords = new float[Species.MAX_FLOAT_COUNT];
    private long criteria;
    private @Nullable Ball region;

    /** The trucks that searches have read since the last load, and the count at which a load is considered. */
    private long readCount;

    private long nextReadCount;

    RivalFixCache(TruckOwners owners, PartTable parts, int minReadCount, int maxRivalCount) {
        this.owners = owners;
        this.parts = parts;
        this.minReadCount = minReadCount;
        this.maxRivalCount = maxRivalCount;
    }

    /** Must precede each change of the trucks. */
    void clear() {
        region = null;
        readCount = 0;
        nextReadCount = minReadCount;
    }

    /** Counts the trucks that a search of the index has read after {@link #tryCover} returned false. */
    void addReads(int count) {
        readCount += count;
    }

    /**
     * Returns whether the cache has each fix in {@code disc} of the trucks no worse than {@code newCriteria}. It loads them once
     * searches have read as many trucks as that takes, so a load at most doubles their cost.
     */
    boolean tryCover(TruckIndex index, long newCriteria, Point pickup, Ball disc) {
        if (newCriteria != criteria) {
            clear();
            criteria = newCriteria;
        }
        if (region != null && region.computeChord(disc) + disc.radius() + Ball.MARGIN <= region.radius()) {
            return true;
        }
        if (readCount < nextReadCount) {
            return false;
        }
        float radius = REGION_GROWTH * (disc.radius() + Ball.MARGIN);
        Ball newRegion = disc.withRadius(
                region == null ? radius : Math.max(radius, region.computeChord(disc) + region.radius()));
        int rivalCount =
                index.searchDominators(frontier, criteria, index.getPlane().enclose(newRegion), false);
        if (rivalCount > Math.min(readCount, maxRivalCount)) {
            nextReadCount = Math.max(rivalCount, readCount + readCount / 2);
            return false;
        }
        clear();
        region = newRegion;
        fixes.reset(pickup);
        partsByFix.clear();
        index.visitDominators(frontier, criteria, this::addRival);
        return true;
    }

    /**
     * Sets {@code result} to a key for each fix within {@code squaredChord} of {@code pickup}, and for some just beyond. A key has the
     * float bits of the squared chord above the part.
     */
    void collectFixes(Point pickup, long squaredChord, LongArrayList result) {
        float x = (float) (pickup.x() - fixes.origin.x());
        float y = (float) (pickup.y() - fixes.origin.y());
        float z = (float) (pickup.z() - fixes.origin.z());
        float chord = (float) Math.sqrt((double) squaredChord);
        float limit = chord + 1 + FixColumns.RELATIVE_ERROR * (chord + Math.abs(x) + Math.abs(y) + Math.abs(z));
        result.clear();
        for (int first = 0; first < fixes.count; first += FLOATS.length()) {
            long lanes = matchWithin(first, x, y, z, limit * limit) & Species.maskLanes(fixes.count - first);
            for (; lanes != 0; lanes &= lanes - 1) {
                int lane = Long.numberOfTrailingZeros(lanes);
                result.add((long) Float.floatToRawIntBits(squaredChords[lane]) << Integer.SIZE
                        | partsByFix.getInt(first + lane));
            }
        }
    }

    private long matchWithin(int first, float x, float y, float z, float squaredLimit) {
        FloatVector dx = FloatVector.fromArray(FLOATS, fixes.xs, first).sub(x);
        FloatVector dy = FloatVector.fromArray(FLOATS, fixes.ys, first).sub(y);
        FloatVector dz = FloatVector.fromArray(FLOATS, fixes.zs, first).sub(z);
        FloatVector squaredChord = dx.mul(dx).add(dy.mul(dy)).add(dz.mul(dz));
        squaredChord.intoArray(squaredChords, 0);
        return squaredChord.lt(squaredLimit).toLong();
    }

    private boolean addRival(int part) {
        fixes.addFixes(owners.readTruck(parts.getOwner(part), false, buffer), parts.getFixMask(part));
        while (partsByFix.size() < fixes.count) {
            partsByFix.add(part);
        }
        return true;
    }
}
