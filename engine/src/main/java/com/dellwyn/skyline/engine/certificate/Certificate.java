package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.Sectors.FLOATS;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/**
 * A reusable view of the certificate of one truck, which is stored as one float array.
 *
 * <p>A certificate lists rivals, each with its {@link Curve}, and has a bound for each of the {@link Sectors}. Its
 * invariant, for every pickup of interest: beyond the bound of its sector, a listed rival is a witness; within the
 * bound, every truck that dominates some fix is listed. The list alone therefore gives the exact probability. A sector
 * is <em>open</em> if it has pickups of interest within its bound, and <em>guarded</em> if it has some beyond.
 */
public final class Certificate {
    private static final int CENTRE = 0;
    private static final int RADIUS = 3;
    private static final int RIVAL_COUNT = 4;
    private static final int HEADER_SIZE = 5;

    /** After the header come the columns a, b, margin and slot, and then this trailer. */
    private static final int OPEN_SECTORS = Sectors.COUNT;

    private static final int GUARDED_SECTORS = Sectors.COUNT + 1;
    private static final int INITIAL_RIVAL_COUNT = Sectors.COUNT + 2;
    private static final int REACH = Sectors.COUNT + 3;
    private static final int INFLUENCE = Sectors.COUNT + 4;
    private static final int TRAILER_SIZE = Sectors.COUNT + 5;
    private static final int COLUMN_COUNT = 4;

    final Frame frame = new Frame();
    private final float[] exits = new float[Sectors.COUNT];
    private final float[] negatedEntries = new float[Sectors.COUNT];
    private float[] data = new float[HEADER_SIZE + TRAILER_SIZE];
    private int capacity;
    private int trailer = HEADER_SIZE;
    private int rivalCount;

    // The tile that was last classified, in the frame's coordinates.
    private float tileX;
    private float tileY;
    private float tileZ;
    private float tileSine;

    void load(float[] newData) {
        data = newData;
        readHeader(data.length);
    }

    /** Copies {@code source} into this view's own array. A view is used either with this method or with load. */
    void loadCopy(float[] source) {
        if (data.length < source.length) {
            data = new float[2 * source.length];
        }
        System.arraycopy(source, 0, data, 0, source.length);
        readHeader(source.length);
    }

    private void readHeader(int size) {
        capacity = (size - HEADER_SIZE - TRAILER_SIZE) / COLUMN_COUNT;
        trailer = size - TRAILER_SIZE;
        rivalCount = (int) data[RIVAL_COUNT];
        frame.centreOn(data[CENTRE], data[CENTRE + 1], data[CENTRE + 2]);
    }

    /** Returns the chord from the truck's centre beyond which the truck is pruned. */
    public float getReach() {
        return data[trailer + REACH];
    }

    /** Returns whether the truck is pruned for every pickup of interest. */
    public boolean isClosed() {
        return getOpenSectors() == 0;
    }

    /** Returns whether the ball of pickups around the unit vector (x, y, z) lies beyond the reach. */
    public boolean isOutOfReach(double x, double y, double z, double tileRadius) {
        double dx = x - frame.centreX;
        double dy = y - frame.centreY;
        double dz = z - frame.centreZ;
        double limit = getReach() + tileRadius;
        return dx * dx + dy * dy + dz * dz > limit * limit;
    }

    /** Returns whether {@code area} may have a pickup within the bounds. */
    public boolean mayReach(Area area) {
        if (!area.mayLieWithin(getReach(), frame.centreX, frame.centreY, frame.centreZ)) {
            return false;
        }
        System.arraycopy(data, trailer, exits, 0, Sectors.COUNT);
        Arrays.fill(negatedEntries, -Float.MAX_VALUE);
        frame.clipTo(area, exits, negatedEntries);
        return Sectors.matchNegativeSum(exits, negatedEntries) != 0;
    }

    /** Classifies the truck for the pickups within the chord {@code tileRadius} of the unit vector (x, y, z). */
    public Verdict classify(double x, double y, double z, float tileRadius) {
        if (rivalCount == 0) {
            return Verdict.CERTAIN;
        }
        projectTile(x, y, z, tileRadius);
        long undecided = 0;
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            FloatVector a = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + first);
            FloatVector b = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + capacity + first);
            FloatVector side = a.mul(tileX).add(b.mul(tileY)).sub(tileZ);
            FloatVector tolerance = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + 2 * capacity + first)
                    .mul(tileSine);
            if (tileRadius > 0) {
                tolerance = tolerance.add(a.mul(a).add(b.mul(b)).add(1).sqrt().mul(tileRadius));
            }
            long listed = maskListed(first);
            if ((side.compare(VectorOperators.GT, tolerance).toLong() & listed) != 0) {
                return Verdict.PRUNED;
            }
            undecided |= side.add(tolerance).compare(VectorOperators.GE, 0).toLong() & listed;
        }
        return undecided == 0 ? Verdict.CERTAIN : Verdict.UNDECIDED;
    }

    /** Adds the slots of the rivals that may dominate a fix for the pickup at the unit vector (x, y, z). */
    public void collectUndecided(double x, double y, double z, IntArrayList slots) {
        projectTile(x, y, z, 0);
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            FloatVector nearest = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + first)
                    .mul(tileX)
                    .add(FloatVector.fromArray(FLOATS, data, HEADER_SIZE + capacity + first)
                            .mul(tileY))
                    .add(FloatVector.fromArray(FLOATS, data, HEADER_SIZE + 2 * capacity + first)
                            .mul(tileSine));
            long mask = nearest.compare(VectorOperators.GE, tileZ).toLong() & maskListed(first);
            for (; mask != 0; mask &= mask - 1) {
                slots.add((int) data[HEADER_SIZE + 3 * capacity + first + Long.numberOfTrailingZeros(mask)]);
            }
        }
    }

    /** Returns whether each of {@code events} leaves its rival a witness, or harmless, throughout the tile. */
    public boolean isUnaffected(Events events, double x, double y, double z, float tileRadius) {
        projectTile(x, y, z, tileRadius);
        return events.areDecidedAlike(tileX, tileY, tileZ, tileSine, tileRadius);
    }

    private void projectTile(double x, double y, double z, float tileRadius) {
        double dx = x - frame.centreX;
        double dy = y - frame.centreY;
        double dz = z - frame.centreZ;
        tileX = (float) frame.projectOnFirstAxis(dx, dy, dz);
        tileY = (float) frame.projectOnSecondAxis(dx, dy, dz);
        tileZ = (float) (1 - (dx * dx + dy * dy + dz * dz) / 2);
        // The constant keeps an overlapping rival undecided at the truck's very centre.
        tileSine = (float) Math.sqrt(tileX * tileX + tileY * tileY) + tileRadius + 1e-12f;
    }

    private long maskListed(int first) {
        return (1L << Math.min(rivalCount - first, FLOATS.length())) - 1;
    }

    /** Starts an empty certificate, in {@code reusable} if its size suits {@code expectedRivalCount}. */
    void reset(float[] reusable, Ball ball, float margin, int expectedRivalCount) {
        int size = computeSize(expectedRivalCount);
        float[] newData = reusable.length >= size && reusable.length <= size + size / 2
                ? reusable
                : new float[size + 2 * COLUMN_COUNT];
        newData[CENTRE] = ball.x();
        newData[CENTRE + 1] = ball.y();
        newData[CENTRE + 2] = ball.z();
        newData[RADIUS] = ball.radius() + margin;
        newData[RIVAL_COUNT] = 0;
        load(newData);
        data[trailer + INITIAL_RIVAL_COUNT] = (float) expectedRivalCount;
    }

    void setBounds(float[] bounds, int openSectors, int guardedSectors, float reach, float influence) {
        System.arraycopy(bounds, 0, data, trailer, Sectors.COUNT);
        data[trailer + OPEN_SECTORS] = (float) openSectors;
        data[trailer + GUARDED_SECTORS] = (float) guardedSectors;
        data[trailer + REACH] = reach;
        data[trailer + INFLUENCE] = influence;
    }

    /** Returns the backing array, which {@link #addRival} may replace. */
    float[] getData() {
        return data;
    }

    /** Returns the chord from the truck's centre within which every listed or listable rival has a point. */
    float getInfluence() {
        return data[trailer + INFLUENCE];
    }

    void fitCurve(Curve curve, Ball rival) {
        curve.fit(frame, rival.x(), rival.y(), rival.z(), rival.radius() + data[RADIUS]);
    }

    /** Returns whether the invariant requires that the rival of {@code curve} be listed. */
    boolean needsRival(Curve curve) {
        return (Sectors.matchSomewhere(curve.a, curve.b, curve.margin, data, trailer) & getOpenSectors()) != 0;
    }

    /** Returns the guarded sectors for which the rival of {@code curve} is a witness beyond the bound. */
    int matchGuarded(Curve curve) {
        return Sectors.matchEverywhere(curve.a, curve.b, -curve.margin, data, trailer) & getGuardedSectors();
    }

    /** Returns whether listed rivals guard all of {@code sectors}. */
    boolean isGuarded(int sectors) {
        int unguarded = sectors;
        for (int offset = HEADER_SIZE; offset < HEADER_SIZE + rivalCount && unguarded != 0; offset++) {
            unguarded &= ~Sectors.matchEverywhere(
                    data[offset], data[offset + capacity], -data[offset + 2 * capacity], data, trailer);
        }
        return unguarded == 0;
    }

    /** Returns whether the list has grown enough that tighter bounds probably exist. */
    boolean isOvergrown() {
        return rivalCount > 1.5f * data[trailer + INITIAL_RIVAL_COUNT] + 4;
    }

    /** Returns the index of {@code slot} in the list, or -1. */
    int findRival(int slot) {
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            long mask = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + 3 * capacity + first)
                            .eq((float) slot)
                            .toLong()
                    & maskListed(first);
            if (mask != 0) {
                return first + Long.numberOfTrailingZeros(mask);
            }
        }
        return -1;
    }

    void addRival(int slot, float a, float b, float margin, float chord) {
        if (rivalCount == capacity) {
            growCapacity();
        }
        int offset = HEADER_SIZE + rivalCount;
        data[offset] = a;
        data[offset + capacity] = b;
        data[offset + 2 * capacity] = margin;
        data[offset + 3 * capacity] = (float) slot;
        data[RIVAL_COUNT] = (float) ++rivalCount;
        data[trailer + INFLUENCE] = Math.max(getInfluence(), chord + Ball.MARGIN);
    }

    void removeRival(int index) {
        data[RIVAL_COUNT] = (float) --rivalCount;
        for (int column = HEADER_SIZE; column < trailer; column += capacity) {
            data[column + index] = data[column + rivalCount];
        }
    }

    private void growCapacity() {
        int newCapacity = capacity + capacity / 4 + 2;
        float[] grown = Arrays.copyOf(data, computeSize(newCapacity));
        for (int column = 1; column < COLUMN_COUNT; column++) {
            System.arraycopy(
                    data, HEADER_SIZE + column * capacity, grown, HEADER_SIZE + column * newCapacity, capacity);
        }
        System.arraycopy(data, trailer, grown, grown.length - TRAILER_SIZE, TRAILER_SIZE);
        load(grown);
    }

    private int getOpenSectors() {
        return (int) data[trailer + OPEN_SECTORS];
    }

    private int getGuardedSectors() {
        return (int) data[trailer + GUARDED_SECTORS];
    }

    private static int computeSize(int capacity) {
        return HEADER_SIZE + COLUMN_COUNT * capacity + TRAILER_SIZE;
    }
}
