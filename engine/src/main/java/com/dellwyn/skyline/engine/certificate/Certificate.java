package com.dellwyn.skyline.engine.certificate;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.geometry.Species.maskLanes;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.storage.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * A reusable copy or a read-only view of the certificate of one truck, which is one block of floats. An instance is only
 * ever used as one of the two.
 *
 * <p>A certificate lists rivals, each with its {@link Curve}, and has a bound for each of the {@link Sectors}. Its
 * invariant, for every pickup of interest: beyond the bound of its sector, a listed rival is a witness; within the
 * bound, every truck that dominates some fix is listed. The list alone therefore gives the exact probability. A sector
 * is <em>open</em> if it has pickups of interest within its bound, and <em>guarded</em> if it has some beyond.
 *
 * <p>A <em>partial</em> certificate keeps only the first half of the invariant. Its list gives an upper bound of the
 * probability, and the zone extends it with as many rivals as its queries need. A rival is marked as a <em>proof</em> once such a bound
 * depends on it, by the sign of its slot.
 */
public final class Certificate {
    private static final int CENTRE = 0;
    private static final int RADIUS = 3;
    private static final int RIVAL_COUNT = 4;
    private static final int HEADER_SIZE = 5;

    /** After the header come the columns a, b, margin and slot, and then this trailer, which starts with the packed bounds. */
    private static final int OPEN_SECTORS = Sectors.COUNT;

    private static final int GUARDED_SECTORS = Sectors.COUNT + 1;
    /** What the last search found: the number of rivals, or the mean reach of a partial certificate. */
    private static final int BASELINE = Sectors.COUNT + 2;

    private static final int REACH = Sectors.COUNT + 3;
    private static final int INFLUENCE = Sectors.COUNT + 4;
    private static final int CRITERIA = Sectors.COUNT + 8;
    private static final int FLAGS = CRITERIA + 2;
    static final int TRAILER_SIZE = FLAGS + 1;

    private static final int PARTIAL_FLAG = 1;
    private static final int PART_FLAG = 2;
    private static final int CROWDED_FLAG = 4;

    /** The bits above the flags have {@link #getMaxPickupCount}. */
    private static final int FLAG_BITS = 3;
    /** Ranks a proof before rivals that seem slightly better, whose positions in their bands range from -1 to 1. */
    private static final float PROOF_BONUS = 0.4f;

    private static final int COLUMN_COUNT = 4;
    private static final int CAPACITY_STEP = BlockStore.UNIT / COLUMN_COUNT;

    private static final float[] NO_DATA = {};

    final Frame frame = new Frame();
    private final float[] scores = new float[FLOATS.length()];
    private float[] data = new float[HEADER_SIZE + TRAILER_SIZE];

    /** The offset of the block in data, which is 0 in a copy. */
    private int start;

    private int capacity;
    private int trailer = HEADER_SIZE;
    private int rivalCount;

    void load(float[] source, int offset, int size) {
        resize(size);
        System.arraycopy(source, offset, data, 0, size);
        readHeader();
    }

    @SuppressWarnings("ReferenceEquality") // A store of a reference costs a write barrier.
    void view(float[] source, int offset, int size) {
        if (data != source) {
            data = source;
        }
        start = offset;
        capacity = computeCapacity(size);
        trailer = offset + size - TRAILER_SIZE;
        readHeader();
    }

    /** Ends a view, which would otherwise retain the store's array after the store has replaced it. */
    public void releaseView() {
        data = NO_DATA;
    }

    private void readHeader() {
        rivalCount = (int) data[start + RIVAL_COUNT];
        frame.centreOn(data[start + CENTRE], data[start + CENTRE + 1], data[start + CENTRE + 2]);
    }

    public int getRivalCount() {
        return rivalCount;
    }

    /** Returns the chord from the truck's centre beyond which the truck is pruned. */
    public float getReach() {
        return data[trailer + REACH];
    }

    /** Returns the chord from the truck's centre beyond which it is pruned in sector {@code 2 * pair} and the next. */
    float getSectorPairReach(int pair) {
        return Sectors.convertToChord(
                Float.intBitsToFloat(Math.min(getFloorBits(2 * pair), getFloorBits(2 * pair + 1))));
    }

    /** See {@link Sectors#computeMeanReach}. */
    float computeMeanReach() {
        float[] floors = new float[Sectors.COUNT];
        for (int sector = 0; sector < Sectors.COUNT; sector++) {
            floors[sector] = Float.intBitsToFloat(getFloorBits(sector));
        }
        return Sectors.computeMeanReach(floors, Sectors.ALL);
    }

    /** Returns {@link Sectors#unpackFloorBits}, or the bits of a huge floor if the sector is not open. */
    private int getFloorBits(int sector) {
        int openMask = -(getOpenSectors() >>> sector & 1);
        return (Sectors.unpackFloorBits(data[trailer + sector]) & openMask)
                | (Float.floatToRawIntBits(Float.MAX_VALUE) & ~openMask);
    }

    /** Returns whether the truck is pruned for every pickup of interest. */
    public boolean isClosed() {
        return getOpenSectors() == 0;
    }

    public boolean isPartial() {
        return ((int) data[trailer + FLAGS] & PARTIAL_FLAG) != 0;
    }

    /** Returns whether the list has every rival that can matter, so that a new one must be added to it. */
    boolean isComplete() {
        return !isClosed() && !isPartial();
    }

    /** Returns whether the certificate is partial because a complete one would exceed the {@link WorkLimits}. */
    public boolean isCrowded() {
        return ((int) data[trailer + FLAGS] & CROWDED_FLAG) != 0;
    }

    /** Returns whether the centre of {@code ball} is within the certified cloud. */
    boolean isNear(Ball ball) {
        return ball.computeChord(frame.centreX, frame.centreY, frame.centreZ) < data[start + RADIUS];
    }

    /** Returns whether the list alone gives the probability of a whole truck. */
    public boolean isSufficient() {
        return data[trailer + FLAGS] == 0;
    }

    /** Unless the truck is pruned for {@code pickup}, adds to {@code undecidedSlots} the rivals that may dominate a fix. */
    public Verdict classify(Direction pickup, IntArrayList undecidedSlots) {
        return Verdict.fromOrdinal(classify(data, start, getSize(), pickup, undecidedSlots));
    }

    /** The same for the certificate of {@code size} floats at {@code offset}. Returns the ordinal, without a branch on it. */
    static int classify(float[] data, int offset, int size, Direction pickup, @Nullable IntArrayList undecidedSlots) {
        Frame frame = new Frame();
        frame.centreOn(data[offset + CENTRE], data[offset + CENTRE + 1], data[offset + CENTRE + 2]);
        float dx = (float) (pickup.x() - frame.centreX);
        float dy = (float) (pickup.y() - frame.centreY);
        float dz = (float) (pickup.z() - frame.centreZ);
        float pickupX = frame.projectOnFirstAxis(dx, dy, dz);
        float pickupY = frame.projectOnSecondAxis(dx, dy, dz);
        float pickupZ = 1 - (dx * dx + dy * dy + dz * dz) / 2;
        // The constant keeps an overlapping rival undecided at the truck's very centre.
        float sine = (float) Math.sqrt(pickupX * pickupX + pickupY * pickupY) + 1e-12f;
        int capacity = computeCapacity(size);
        long anyWitness = 0;
        long anyUndecided = 0;
        int first = offset + HEADER_SIZE;
        for (int count = (int) data[offset + RIVAL_COUNT]; count > 0; count -= FLOATS.length()) {
            FloatVector side = FloatVector.fromArray(FLOATS, data, first)
                    .mul(pickupX)
                    .add(FloatVector.fromArray(FLOATS, data, first + capacity).mul(pickupY))
                    .sub(pickupZ);
            FloatVector margin = FloatVector.fromArray(FLOATS, data, first + 2 * capacity);
            FloatVector tolerance = margin.abs().mul(sine);
            anyWitness |= tolerance
                            .lt(side)
                            .and(margin.compare(VectorOperators.GT, 0))
                            .toLong()
                    & maskLanes(count);
            long undecided = side.compare(VectorOperators.GE, tolerance.neg()).toLong() & maskLanes(count);
            anyUndecided |= undecided;
            for (; undecidedSlots != null && undecided != 0; undecided &= undecided - 1) {
                undecidedSlots.add((int) Math.abs(data[first + 3 * capacity + Long.numberOfTrailingZeros(undecided)]));
            }
            first += FLOATS.length();
        }
        // Each witness counts as undecided too.
        return Long.signum(anyWitness) + Long.signum(anyUndecided);
    }

    /**
     * Sets {@code keys} to the rivals that may dominate a fix for {@code pickup}, without the bits of {@code skippedMask} among the first 64. Those that
     * probably dominate most come first; see {@link #getListIndex}. Returns false if one is a witness.
     */
    public boolean rankRivals(Direction pickup, long skippedMask, LongArrayList keys) {
        float dx = (float) (pickup.x() - frame.centreX);
        float dy = (float) (pickup.y() - frame.centreY);
        float dz = (float) (pickup.z() - frame.centreZ);
        float pickupX = frame.projectOnFirstAxis(dx, dy, dz);
        float pickupY = frame.projectOnSecondAxis(dx, dy, dz);
        float pickupZ = 1 - (dx * dx + dy * dy + dz * dz) / 2;
        float sine = (float) Math.sqrt(pickupX * pickupX + pickupY * pickupY) + 1e-12f;
        keys.clear();
        boolean hasWitness = false;
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            int offset = start + HEADER_SIZE + first;
            FloatVector side = FloatVector.fromArray(FLOATS, data, offset)
                    .mul(pickupX)
                    .add(FloatVector.fromArray(FLOATS, data, offset + capacity).mul(pickupY))
                    .sub(pickupZ);
            FloatVector margin = FloatVector.fromArray(FLOATS, data, offset + 2 * capacity);
            FloatVector tolerance = margin.abs().mul(sine);
            long lanes = maskLanes(rivalCount - first) & ~(first < Long.SIZE ? skippedMask >>> first : 0);
            hasWitness |= (tolerance
                                    .lt(side)
                                    .and(margin.compare(VectorOperators.GT, 0))
                                    .toLong()
                            & lanes)
                    != 0;
            side.div(tolerance).intoArray(scores, 0);
            for (lanes &= side.compare(VectorOperators.GE, tolerance.neg()).toLong(); lanes != 0; lanes &= lanes - 1) {
                int lane = Long.numberOfTrailingZeros(lanes);
                float cost = 2 - scores[lane] - (isProof(first + lane) ? PROOF_BONUS : 0);
                keys.add((long) Float.floatToRawIntBits(cost) << Integer.SIZE | (first + lane));
            }
        }
        Arrays.sort(keys.elements(), 0, keys.size());
        return !hasWitness;
    }

    /** Returns the index in the list for a key of {@link #rankRivals}. */
    public static int getListIndex(long key) {
        return (int) key;
    }

    /** Loads {@code tiles} from a block of {@code blocks}, and returns those that may be within the reach. */
    public int projectTiles(TileBlock tiles, float[] blocks, int offset) {
        return tiles.project(frame, getReach(), blocks, offset);
    }

    void chartCurves(ChartedCurves target) {
        target.chartCurves(data, start + HEADER_SIZE, capacity, rivalCount);
    }

    /** Returns the verdicts of the first {@code count} rivals for the projected {@code tiles}. Those of {@code lanes} are valid. */
    public int classifyTiles(TileBlock tiles, int count, int lanes) {
        return tiles.decideCurves(data, start + HEADER_SIZE, capacity, count, lanes);
    }

    /** Starts an empty certificate, which is complete until {@link #markPartial}. */
    void reset(long criteria, Ball ball, boolean isPart, float margin, int expectedRivalCount) {
        resize(computeSize(expectedRivalCount + 1));
        data[CENTRE] = ball.x();
        data[CENTRE + 1] = ball.y();
        data[CENTRE + 2] = ball.z();
        data[RADIUS] = ball.radius() + margin;
        data[RIVAL_COUNT] = 0;
        rivalCount = 0;
        frame.centreOn(ball.x(), ball.y(), ball.z());
        data[trailer + BASELINE] = (float) expectedRivalCount;
        data[trailer + CRITERIA] = Float.intBitsToFloat((int) criteria);
        data[trailer + CRITERIA + 1] = Float.intBitsToFloat((int) (criteria >>> Integer.SIZE));
        data[trailer + FLAGS] = isPart ? PART_FLAG : 0;
    }

    void markPartial(boolean isCrowded, float searchedReach, int maxPickupCount) {
        data[trailer + FLAGS] += (float) (PARTIAL_FLAG | (isCrowded ? CROWDED_FLAG : 0) | maxPickupCount << FLAG_BITS);
        data[trailer + BASELINE] = searchedReach;
    }

    /** Returns the number of pickups within the bounds of a partial certificate up to which a complete one would cost more. */
    int getMaxPickupCount() {
        return (int) data[trailer + FLAGS] >> FLAG_BITS;
    }

    /** Returns the mean reach that a partial certificate had after its last search of the index. */
    float getSearchedReach() {
        return data[trailer + BASELINE];
    }

    void setBounds(float[] bounds, int openSectors, int guardedSectors, float reach, Box influence) {
        Sectors.packBounds(bounds, data, trailer);
        data[trailer + OPEN_SECTORS] = Float.intBitsToFloat(openSectors);
        data[trailer + GUARDED_SECTORS] = Float.intBitsToFloat(guardedSectors);
        data[trailer + REACH] = reach;
        setInfluence(influence);
    }

    long getCriteria() {
        return Integer.toUnsignedLong(Float.floatToRawIntBits(data[trailer + CRITERIA]))
                | (long) Float.floatToRawIntBits(data[trailer + CRITERIA + 1]) << Integer.SIZE;
    }

    /** Returns the backing array, which the next change may replace. */
    float[] getData() {
        return data;
    }

    int getSize() {
        return trailer + TRAILER_SIZE - start;
    }

    /** Returns a box, in the plane of the index, that meets the cloud of every listed or listable rival. */
    Box getInfluence() {
        int box = trailer + INFLUENCE;
        return new Box(data[box], data[box + 1], data[box + 2], data[box + 3]);
    }

    boolean hasSameInfluence(Certificate other) {
        int box = trailer + INFLUENCE;
        int otherBox = other.trailer + INFLUENCE;
        return data[box] == other.data[otherBox]
                && data[box + 1] == other.data[otherBox + 1]
                && data[box + 2] == other.data[otherBox + 2]
                && data[box + 3] == other.data[otherBox + 3];
    }

    void fitCurve(Curve curve, TruckTable trucks, int rivalSlot) {
        Ball rival = trucks.getBall(rivalSlot);
        boolean isPart = trucks.isPart(rivalSlot);
        // In a partial list one part stands for its whole truck, which can matter at any pickup.
        float radius = isPart && isPartial() ? Sectors.UNBOUNDED : rival.radius() + data[start + RADIUS];
        curve.fit(frame, rival.x(), rival.y(), rival.z(), radius);
        curve.margin = isPart ? -curve.margin : curve.margin;
    }

    /** Adds the truck in {@code rivalSlot} of {@code index}, which it does not list, as a proof to a copy of a partial certificate. */
    public void addRival(TruckIndex index, int rivalSlot) {
        Curve curve = new Curve();
        fitCurve(curve, index.getTrucks(), rivalSlot);
        addRival(
                rivalSlot,
                curve.a,
                curve.b,
                curve.margin,
                index.getPlane(),
                index.getTrucks().getBall(rivalSlot));
        markProof(rivalCount - 1);
    }

    public boolean listsRival(int slot) {
        return findRival(slot) >= 0;
    }

    /** Appends the slots of the last {@code maxCount} rivals, which are the proofs of a partial certificate if it has enough. */
    public void collectRivals(int maxCount, IntArrayList result) {
        for (int index = Math.max(0, rivalCount - maxCount); index < rivalCount; index++) {
            result.add(getRivalSlot(index));
        }
    }

    boolean listsProof(int slot) {
        int index = findRival(slot);
        return index >= 0 && isProof(index);
    }

    /** Removes the listed rivals from {@code slots[0, count)}, and returns the new count. */
    int removeListed(int[] slots, int count) {
        int keptCount = 0;
        for (int position = 0; position < count; position++) {
            slots[keptCount] = slots[position];
            keptCount += findRival(slots[position]) >>> 31;
        }
        return keptCount;
    }

    /** Returns {@link Sectors#compareCurve} for the sectors with pickups of interest. */
    long compareCurve(Curve curve) {
        return Sectors.compareCurve(curve.a, curve.b, curve.margin, data, trailer)
                & (Integer.toUnsignedLong(getGuardedSectors())
                        | (long) (getGuardedSectors() | getOpenSectors()) << Integer.SIZE);
    }

    /** Returns whether the invariant requires that a rival with this result of {@link #compareCurve} be listed. */
    boolean needsRival(long comparison) {
        return ((int) (comparison >>> Integer.SIZE) & getOpenSectors()) != 0;
    }

    /** Returns whether listed rivals guard all of {@code sectors}. */
    boolean isGuarded(int sectors) {
        return sectors == 0
                || Sectors.matchAnyEverywhere(data, start + HEADER_SIZE, capacity, rivalCount, sectors, data, trailer)
                        == sectors;
    }

    /** Returns those of {@code sectors} in which one listed rival is a witness for every pickup beyond the packed {@code limits}. */
    int matchCovered(int sectors, float[] limits) {
        return Sectors.matchAnyEverywhere(data, start + HEADER_SIZE, capacity, rivalCount, sectors, limits, 0);
    }

    /** The first half of the invariant, for assertions. */
    boolean hasAllWitnesses() {
        return isGuarded(getGuardedSectors());
    }

    /** Returns whether the list has grown enough that tighter bounds probably exist. */
    boolean isOvergrown() {
        return !isPartial() && rivalCount > 1.5f * data[trailer + BASELINE] + 4;
    }

    public int getRivalSlot(int index) {
        return (int) Math.abs(data[start + locateSlot(index)]);
    }

    boolean isProof(int index) {
        return Float.floatToRawIntBits(data[start + locateSlot(index)]) < 0;
    }

    void markProof(int index) {
        markProof(data, start, getSize(), index);
    }

    /** The same for the certificate of {@code size} floats at {@code offset}, unless its list is too short. */
    static void markProof(float[] data, int offset, int size, int index) {
        if (index < (int) data[offset + RIVAL_COUNT]) {
            int position = offset + HEADER_SIZE + 3 * computeCapacity(size) + index;
            data[position] = -Math.abs(data[position]);
        }
    }

    private int locateSlot(int index) {
        return HEADER_SIZE + 3 * capacity + index;
    }

    /** Returns the index of {@code slot} in the list, or -1. */
    int findRival(int slot) {
        for (int first = 0; first < rivalCount; first += FLOATS.length()) {
            long mask = FloatVector.fromArray(FLOATS, data, start + HEADER_SIZE + 3 * capacity + first)
                            .abs()
                            .eq((float) slot)
                            .toLong()
                    & maskLanes(rivalCount - first);
            if (mask != 0) {
                return first + Long.numberOfTrailingZeros(mask);
            }
        }
        return -1;
    }

    void addRival(int slot, float a, float b, float margin, Plane plane, Ball rival) {
        if (rivalCount == capacity) {
            growCapacity();
        }
        int offset = HEADER_SIZE + rivalCount;
        data[offset] = a;
        data[offset + capacity] = b;
        data[offset + 2 * capacity] = margin;
        data[offset + 3 * capacity] = (float) slot;
        data[RIVAL_COUNT] = (float) ++rivalCount;
        float u = plane.projectOnU(rival.x(), rival.y(), rival.z());
        float v = plane.projectOnV(rival.x(), rival.y(), rival.z());
        int box = trailer + INFLUENCE;
        data[box] = Math.min(data[box], u);
        data[box + 1] = Math.max(data[box + 1], u);
        data[box + 2] = Math.min(data[box + 2], v);
        data[box + 3] = Math.max(data[box + 3], v);
    }

    void readCurve(int index, Curve result) {
        result.a = data[start + HEADER_SIZE + index];
        result.b = data[start + HEADER_SIZE + capacity + index];
        result.margin = data[start + HEADER_SIZE + 2 * capacity + index];
    }

    void removeRival(int index) {
        data[RIVAL_COUNT] = (float) --rivalCount;
        for (int column = HEADER_SIZE; column < trailer; column += capacity) {
            data[column + index] = data[column + rivalCount];
        }
    }

    private void growCapacity() {
        int oldCapacity = capacity;
        int oldTrailer = trailer;
        resize(computeSize(capacity + capacity / 8 + 1));
        System.arraycopy(data, oldTrailer, data, trailer, TRAILER_SIZE);
        for (int column = COLUMN_COUNT - 1; column > 0; column--) {
            System.arraycopy(
                    data, HEADER_SIZE + column * oldCapacity, data, HEADER_SIZE + column * capacity, oldCapacity);
        }
    }

    private void resize(int size) {
        if (data.length < size) {
            data = Arrays.copyOf(data, 2 * size);
        }
        capacity = computeCapacity(size);
        trailer = size - TRAILER_SIZE;
    }

    private void setInfluence(Box box) {
        data[trailer + INFLUENCE] = box.minU();
        data[trailer + INFLUENCE + 1] = box.maxU();
        data[trailer + INFLUENCE + 2] = box.minV();
        data[trailer + INFLUENCE + 3] = box.maxV();
    }

    private int getOpenSectors() {
        return Float.floatToRawIntBits(data[trailer + OPEN_SECTORS]);
    }

    private int getGuardedSectors() {
        return Float.floatToRawIntBits(data[trailer + GUARDED_SECTORS]);
    }

    private static int computeCapacity(int size) {
        return (size - HEADER_SIZE - TRAILER_SIZE) / COLUMN_COUNT;
    }

    private static int computeSize(int minCapacity) {
        return HEADER_SIZE + COLUMN_COUNT * Math.ceilDiv(minCapacity, CAPACITY_STEP) * CAPACITY_STEP + TRAILER_SIZE;
    }
}
