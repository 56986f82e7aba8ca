package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.certificate.Sectors.FLOATS;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of the certificate of one truck, which is stored as one float array.
 *
 * <p>A certificate lists rivals, each with its {@link Curve}, and has a bound for each of the {@link Sectors}. Its
 * invariant, for every pickup of interest: beyond the bound of its sector, a listed rival is a witness; within the
 * bound, every truck that dominates some fix is listed. The list alone therefore gives the exact probability. A sector
 * is <em>open</em> if it has pickups of interest within its bound, and <em>guarded</em> if it has some beyond.
 */
public final class Certificate {
    /** Stands for no certificate. It has an element so that prefetching needs no test. */
    static final float[] ABSENT = {0};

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
    private static final int COSTS = Sectors.COUNT + 5;
    private static final int TRAILER_SIZE = COSTS + Criteria.COUNT;
    private static final int COLUMN_COUNT = 4;

    final Frame frame = new Frame();
    private final TileBlock tiles = new TileBlock();
    private final float[] exits = new float[Sectors.COUNT];
    private final float[] negatedEntries = new float[Sectors.COUNT];
    private float[] data = new float[HEADER_SIZE + TRAILER_SIZE];
    private int capacity;
    private int trailer = HEADER_SIZE;
    private int rivalCount;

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

    /** Writes the x, y and z of the truck's centre, and its reach. */
    public void writeReach(float[] target, int offset) {
        System.arraycopy(data, CENTRE, target, offset, 3);
        target[offset + 3] = getReach();
    }

    /** Returns whether the truck is pruned for every pickup of interest. */
    public boolean isClosed() {
        return getOpenSectors() == 0;
    }

    /** A cheap necessary condition for {@link #mayReach}. */
    public boolean mayLieWithinReach(Area area) {
        return area.mayLieWithin(getReach(), frame.centreX, frame.centreY, frame.centreZ);
    }

    /** Returns whether {@code area} may have a pickup within the bounds. */
    public boolean mayReach(Area area) {
        if (!mayLieWithinReach(area)) {
            return false;
        }
        System.arraycopy(data, trailer, exits, 0, Sectors.COUNT);
        Arrays.fill(negatedEntries, -Float.MAX_VALUE);
        frame.clipTo(area, exits, negatedEntries);
        return Sectors.matchNegativeSum(exits, negatedEntries) != 0;
    }

    /**
     * Classifies the truck for the pickup at the unit vector (x, y, z). Unless the truck is pruned, adds to a non-null
     * {@code undecidedSlots} the rivals that may dominate a fix.
     */
    public Verdict classify(double x, double y, double z, @Nullable IntArrayList undecidedSlots) {
        float dx = (float) (x - frame.centreX);
        float dy = (float) (y - frame.centreY);
        float dz = (float) (z - frame.centreZ);
        float pickupX = frame.firstX * dx + frame.firstY * dy + frame.firstZ * dz;
        float pickupY = frame.firstY * dx + frame.secondY * dy + frame.secondZ * dz;
        float pickupZ = 1 - (dx * dx + dy * dy + dz * dz) / 2;
        // The constant keeps an overlapping rival undecided at the truck's very centre.
        float sine = (float) Math.sqrt(pickupX * pickupX + pickupY * pickupY) + 1e-12f;
        long anyUndecided = 0;
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            FloatVector side = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + first)
                    .mul(pickupX)
                    .add(FloatVector.fromArray(FLOATS, data, HEADER_SIZE + capacity + first)
                            .mul(pickupY))
                    .sub(pickupZ);
            FloatVector tolerance = FloatVector.fromArray(FLOATS, data, HEADER_SIZE + 2 * capacity + first)
                    .mul(sine);
            if ((side.compare(VectorOperators.GT, tolerance).toLong() & maskListed(first)) != 0) {
                return Verdict.PRUNED;
            }
            long undecided = side.compare(VectorOperators.GE, tolerance.neg()).toLong() & maskListed(first);
            anyUndecided |= undecided;
            for (; undecidedSlots != null && undecided != 0; undecided &= undecided - 1) {
                undecidedSlots.add(
                        (int) data[HEADER_SIZE + 3 * capacity + first + Long.numberOfTrailingZeros(undecided)]);
            }
        }
        return anyUndecided != 0 ? Verdict.UNDECIDED : Verdict.CERTAIN;
    }

    /** Loads a {@link TileBlock} for the next three methods, and returns its tiles that may be within the reach. */
    public int projectTiles(float[] blocks, int offset) {
        return tiles.project(frame, getReach(), blocks, offset);
    }

    /** Returns the tiles in which {@code events} of this truck may change its probability. */
    public int matchAffectedTiles(Events events) {
        return events.matchAffected(tiles);
    }

    /** Returns the tiles for which {@code events} of this truck may change its verdict. */
    public int matchReclassifiedTiles(Events events) {
        return events.matchReclassified(tiles);
    }

    /** Returns the tiles where the truck is pruned, and shifted by the block's width those where it is certain. */
    public int classifyTiles(int neededTiles) {
        int witnessed = 0;
        int harmless = -1;
        for (int offset = HEADER_SIZE; offset < HEADER_SIZE + rivalCount && (neededTiles & ~witnessed) != 0; offset++) {
            int decided = tiles.decideCurve(data[offset], data[offset + capacity], data[offset + 2 * capacity]);
            witnessed |= decided;
            harmless &= decided;
        }
        return (witnessed & TileBlock.ALL) | (harmless & ~TileBlock.ALL);
    }

    /** Reads one of the needed tiles from the result of {@link #classifyTiles}. */
    public static Verdict getVerdict(int verdicts, int lane) {
        if ((verdicts & 1 << lane) != 0) {
            return Verdict.PRUNED;
        }
        return (verdicts & 1 << (TileBlock.WIDTH + lane)) != 0 ? Verdict.CERTAIN : Verdict.UNDECIDED;
    }

    private long maskListed(int first) {
        return (1L << Math.min(rivalCount - first, FLOATS.length())) - 1;
    }

    /** Starts an empty certificate, in {@code reusable} if its size suits {@code expectedRivalCount}. */
    void reset(float[] reusable, long criteria, Ball ball, float margin, int expectedRivalCount) {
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
        for (int index = 0; index < Criteria.COUNT; index++) {
            data[trailer + COSTS + index] = (float) Criteria.getCost(criteria, index);
        }
    }

    void setBounds(float[] bounds, int openSectors, int guardedSectors, float reach, float influence) {
        System.arraycopy(bounds, 0, data, trailer, Sectors.COUNT);
        data[trailer + OPEN_SECTORS] = (float) openSectors;
        data[trailer + GUARDED_SECTORS] = (float) guardedSectors;
        data[trailer + REACH] = reach;
        data[trailer + INFLUENCE] = influence;
    }

    long getCriteria() {
        return Criteria.packCosts(
                (int) data[trailer + COSTS], (int) data[trailer + COSTS + 1], (int) data[trailer + COSTS + 2]);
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

    /** The first half of the invariant, for assertions. */
    boolean hasAllWitnesses() {
        return isGuarded(getGuardedSectors());
    }

    /** Returns whether the list has grown enough that tighter bounds probably exist. */
    boolean isOvergrown() {
        return rivalCount > 1.5f * data[trailer + INITIAL_RIVAL_COUNT] + 4;
    }

    void forEachRival(IntConsumer slots) {
        for (int index = 0; index < rivalCount; index++) {
            slots.accept((int) data[HEADER_SIZE + 3 * capacity + index]);
        }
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

    /** Removes the rival at {@code index} of the list, and leaves its coefficients in {@code removed}. */
    void removeRival(int index, Curve removed) {
        removed.a = data[HEADER_SIZE + index];
        removed.b = data[HEADER_SIZE + capacity + index];
        removed.margin = data[HEADER_SIZE + 2 * capacity + index];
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
