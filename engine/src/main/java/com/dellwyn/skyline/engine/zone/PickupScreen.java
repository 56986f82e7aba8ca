package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.FLOATS;
import static com.dellwyn.skyline.engine.zone.FixColumns.RELATIVE_ERROR;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Species;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;

/**
 * Bounds the probability of one owner from above by its listed rivals, for one vector of pickups at a time. Among overlapping
 * clouds that excludes most pairs, and decodes each rival once for all of them. Mutable and reused.
 *
 * <p>The <em>key</em> of a fix f for a pickup q is {@code |f|^2 - 2 f.q}, which orders fixes like their distances. The keys
 * of rivals are rounded up and the owner's down, so a fix counts as dominated only if it is.
 */
final class PickupScreen {
    private static final int WIDTH = FLOATS.length();
    private static final int MAX_RIVAL_COUNT = 128;

    /** Covers the rounding of MAX_RIVAL_COUNT factors of 32 weights each. */
    private static final float CUTOFF_FACTOR = 0.999f;

    /** Added to each product, because subnormal numbers are slow. */
    private static final float MIN_SURVIVAL = 1e-12f;

    private final TruckOwners owners;
    private final PartTable parts;
    private final TruckTable rows;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** The fixes of the part, and then those of each decoded rival. */
    private final FixColumns fixes = new FixColumns();

    private final int[] rivalStarts = new int[MAX_RIVAL_COUNT + 1];
    private final IntArrayList splitRivals = new IntArrayList();
    private int decodedCount;

    // One vector per fix.
    private final float[] ownKeys = new float[TruckRecord.MAX_FIX_COUNT * WIDTH];
    private final float[] rivalKeys = new float[TruckRecord.MAX_FIX_COUNT * WIDTH];
    private final float[] survivals = new float[TruckRecord.MAX_FIX_COUNT * WIDTH];

    // By query.
    private int queryCount;
    private float[] pickupXs = {};
    private float[] pickupYs = {};
    private float[] pickupZs = {};

    /** The cutoff minus the bounds of the parts so far. */
    private float[] headrooms = {};

    PickupScreen(TruckOwners owners, PartTable parts, TruckTable rows) {
        this.owners = owners;
        this.parts = parts;
        this.rows = rows;
    }

    /** Starts the bounds of {@code truck} for {@code queries}. {@link #addPart} must follow for each of its parts. */
    void reset(byte[] truck, List<Query> queries) {
        Point origin = Candidate.getPoint(truck, 0);
        fixes.reset(origin);
        queryCount = queries.size();
        if (headrooms.length < queryCount + WIDTH) {
            headrooms = FloatArrays.grow(headrooms, queryCount + WIDTH);
            pickupXs = new float[headrooms.length];
            pickupYs = new float[headrooms.length];
            pickupZs = new float[headrooms.length];
        }
        for (int index = 0; index < queryCount; index++) {
            Query query = queries.get(index);
            Point pickup = query.parameters.pickup();
            pickupXs[index] = (float) (pickup.x() - origin.x());
            pickupYs[index] = (float) (pickup.y() - origin.y());
            pickupZs[index] = (float) (pickup.z() - origin.z());
            headrooms[index] = CUTOFF_FACTOR * (float) query.cutoff;
        }
    }

    void addPart(int part, byte[] truck, Certificate certificate) {
        fixes.reset(fixes.origin);
        fixes.addFixes(truck, parts.getFixMask(part));
        int fixCount = fixes.count;
        rivalStarts[0] = fixCount;
        decodedCount = 0;
        splitRivals.clear();
        int rivalCount = Math.min(MAX_RIVAL_COUNT, certificate.getRivalCount());
        for (int firstQuery = 0; firstQuery < queryCount; firstQuery += WIDTH) {
            computeKeys(0, fixCount, firstQuery, -RELATIVE_ERROR, ownKeys);
            for (int fix = 0; fix < fixCount; fix++) {
                Arrays.fill(survivals, fix * WIDTH, (fix + 1) * WIDTH, fixes.weights[fix]);
            }
            long undecided = Species.maskLanes(queryCount - firstQuery);
            for (int rival = 0; rival < rivalCount && undecided != 0; rival++) {
                if (rival == decodedCount) {
                    decodeRival(certificate.getRivalSlot(rival), parts.getOwner(part));
                }
                if (rivalStarts[rival] < rivalStarts[rival + 1]) {
                    computeKeys(rivalStarts[rival], rivalStarts[rival + 1], firstQuery, RELATIVE_ERROR, rivalKeys);
                    undecided &= ~applyRival(rivalStarts[rival], rivalStarts[rival + 1], firstQuery);
                }
            }
            subtractBounds(firstQuery);
        }
    }

    /** Returns whether the owner is certainly no member of the query with {@code index}. */
    boolean isExcluded(int index) {
        return headrooms[index] > 0;
    }

    /** The owner itself, and a split rival after its first part, get no fixes. */
    private void decodeRival(int rival, int owner) {
        int rivalOwner = parts.getOwner(rival);
        if (rivalOwner != owner && !splitRivals.contains(rivalOwner)) {
            fixes.addFixes(owners.readTruck(rivalOwner, false, buffer), Probability.ALL_FIXES);
            if (rows.isPart(rival)) {
                splitRivals.add(rivalOwner);
            }
        }
        rivalStarts[++decodedCount] = fixes.count;
    }

    private void computeKeys(int from, int to, int firstQuery, float error, float[] keys) {
        FloatVector pickupX =
                FloatVector.fromArray(FLOATS, pickupXs, firstQuery).mul(-2);
        FloatVector pickupY =
                FloatVector.fromArray(FLOATS, pickupYs, firstQuery).mul(-2);
        FloatVector pickupZ =
                FloatVector.fromArray(FLOATS, pickupZs, firstQuery).mul(-2);
        FloatVector pickupError =
                pickupX.abs().add(pickupY.abs()).add(pickupZ.abs()).mul(error);
        for (int fix = from; fix < to; fix++) {
            float x = fixes.xs[fix];
            float y = fixes.ys[fix];
            float z = fixes.zs[fix];
            pickupX.mul(x)
                    .add(pickupY.mul(y))
                    .add(pickupZ.mul(z))
                    .add(pickupError.mul(Math.abs(x) + Math.abs(y) + Math.abs(z)))
                    .add((x * x + y * y + z * z) * (1 + error))
                    .intoArray(keys, (fix - from) * WIDTH);
        }
    }

    /** Multiplies the survivals by the harmless weights of the fixes in [from, to), and returns the excluded lanes. */
    private long applyRival(int from, int to, int firstQuery) {
        FloatVector bound = FloatVector.zero(FLOATS);
        for (int offset = 0; offset < rivalStarts[0] * WIDTH; offset += WIDTH) {
            FloatVector ownKey = FloatVector.fromArray(FLOATS, ownKeys, offset);
            FloatVector factor = FloatVector.zero(FLOATS);
            for (int fix = from; fix < to; fix++) {
                FloatVector rivalKey = FloatVector.fromArray(FLOATS, rivalKeys, (fix - from) * WIDTH);
                factor = factor.add(
                        FloatVector.broadcast(FLOATS, fixes.weights[fix]).blend(0f, rivalKey.lt(ownKey)));
            }
            FloatVector survival =
                    FloatVector.fromArray(FLOATS, survivals, offset).mul(factor).add(MIN_SURVIVAL);
            survival.intoArray(survivals, offset);
            bound = bound.add(survival);
        }
        return bound.lt(FloatVector.fromArray(FLOATS, headrooms, firstQuery)).toLong();
    }

    private void subtractBounds(int firstQuery) {
        FloatVector headroom = FloatVector.fromArray(FLOATS, headrooms, firstQuery);
        for (int offset = 0; offset < rivalStarts[0] * WIDTH; offset += WIDTH) {
            headroom = headroom.sub(FloatVector.fromArray(FLOATS, survivals, offset));
        }
        headroom.intoArray(headrooms, firstQuery);
    }
}
