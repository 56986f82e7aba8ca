package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/**
 * Bounds the share of one part's fixes in its owner's probability at one pickup: first by the listed rivals, and then, for
 * a partial certificate, by those in the index, until the bound is low enough or exact. Mutable and reused.
 */
final class PartProver implements TruckIndex.GroupVisitor {
    /** The rivals that the searches added to copies of certificates, which the stored certificates still lack. */
    final IntArrayList addedRivals = new IntArrayList();

    private final CertifiedFleet fleet;
    private final TruckTable rows;
    private final TruckOwners owners;
    private final PartTable parts;
    private final int maxProofCount;
    private final Probability probability = new Probability();
    private final Frontier frontier = new Frontier();
    private final IntArrayList undecidedRivals = new IntArrayList();

    /** The owners of several parts whose factors the bound has. */
    private final IntOpenHashSet splitOwners = new IntOpenHashSet();

    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final long[] sortKeys = new long[TruckIndex.MAX_GROUP_SIZE];

    // The proof in progress.
    private Certificate certificate = new Certificate();
    private int owner;
    private long criteria;
    private Point pickupPoint = new Point(0, 0, 0);
    private double bound;
    private double target;
    private Ball liveDisc = new Ball(0, 0, 0, 0);
    private long liveSquaredChord;
    private long unlistedSquaredChord;

    PartProver(CertifiedFleet fleet, TruckOwners owners, PartTable parts, int maxProofCount) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.maxProofCount = maxProofCount;
        rows = fleet.getTrucks();
    }

    /** Starts a proof with a copy of the certificate of {@code part}. Returns its bound, which is final once below {@code newTarget}. */
    double applyListedRivals(
            int part, Certificate copy, byte[] truck, QueryParameters parameters, Direction pickup, double newTarget) {
        undecidedRivals.clear();
        if (copy.classify(pickup, undecidedRivals) == Verdict.PRUNED) {
            return 0;
        }
        certificate = copy;
        owner = parts.getOwner(part);
        criteria = TruckRecord.getCriteria(truck);
        pickupPoint = parameters.pickup();
        if (!splitOwners.isEmpty()) {
            splitOwners.clear();
            splitOwners.trim(maxProofCount);
        }
        probability.reset(truck, parts.getFixMask(part), parameters.pickup(), parameters.maxSquaredChord());
        if (TruckOwners.isGroup(owner)) {
            probability.addRivals(truck, owners.getTruckCount(owner, false) - 1);
        }
        bound = probability.getValue();
        for (int position = 0; position < undecidedRivals.size() && bound > 0 && bound >= newTarget; position++) {
            int rival = undecidedRivals.getInt(position);
            int rivalOwner = parts.getOwner(rival);
            if (tryClaimOwner(rival, rivalOwner)) {
                applyRival(rivalOwner, owners.readTruck(rivalOwner, false, buffer));
            }
        }
        return bound;
    }

    /**
     * Continues a proof whose bound is positive and not below {@code newTarget} with the unlisted rivals, and adds those that
     * lower it to the copy while that has room. Returns a bound below {@code newTarget}, or else the exact share.
     */
    double applyUnlistedRivals(QueryParameters parameters, double newTarget) {
        target = newTarget;
        unlistedSquaredChord = WatchTable.NONE;
        liveSquaredChord = probability.measureLiveFixes();
        if (liveSquaredChord >= 0) {
            liveDisc = parameters.encloseChord(liveSquaredChord);
            TruckIndex index = fleet.getIndex();
            index.searchDominators(frontier, criteria, index.getPlane().enclose(liveDisc), false);
            index.visitDominatorGroups(frontier, criteria, this);
        }
        return bound;
    }

    /** Returns the disc that holds a fix of each rival that the last search applied but could not list. */
    long getUnlistedSquaredChord() {
        return unlistedSquaredChord;
    }

    /** Returns the disc in which any other rival would lower the exact share of the last search. */
    long getLiveSquaredChord() {
        return liveSquaredChord;
    }

    /** Tries the nearest rivals of each group first, since a few of those make the shortest proof. */
    @Override
    public boolean visitDominators(int[] slots, int count) {
        float liveChord = (float) (Math.sqrt((double) liveSquaredChord) / Point.EARTH_RADIUS_CM) + Ball.MARGIN;
        int nearCount = 0;
        for (int position = 0; position < count; position++) {
            Ball ball = rows.getBall(slots[position]);
            float chord = liveDisc.computeChord(ball);
            if (chord - ball.radius() <= liveChord) {
                sortKeys[nearCount++] = (long) Float.floatToRawIntBits(chord) << Integer.SIZE | slots[position];
            }
        }
        Arrays.sort(sortKeys, 0, nearCount);
        for (int position = 0; position < nearCount && bound >= target && liveSquaredChord >= 0; position++) {
            int rival = (int) sortKeys[position];
            if (!certificate.listsRival(rival)) {
                applyUnlistedRival(rival);
            }
        }
        return bound >= target && liveSquaredChord >= 0;
    }

    private void applyUnlistedRival(int rival) {
        int rivalOwner = parts.getOwner(rival);
        if (!tryClaimOwner(rival, rivalOwner)) {
            return;
        }
        byte[] truck = owners.readTruck(rivalOwner, false, buffer);
        if (!Probability.dominatesAt(truck, pickupPoint, liveSquaredChord, criteria)) {
            return;
        }
        applyRival(rivalOwner, truck);
        long previousSquaredChord = liveSquaredChord;
        liveSquaredChord = probability.measureLiveFixes();

        if (certificate.getRivalCount() < maxProofCount) {
            certificate.addRival(fleet.getIndex(), rival);
            addedRivals.add(rival);
        } else {
            unlistedSquaredChord = Math.max(unlistedSquaredChord, previousSquaredChord);
        }
    }

    /** Returns false if the proof has considered the owner of {@code rival} already. */
    private boolean tryClaimOwner(int rival, int rivalOwner) {
        return rivalOwner != owner && (!rows.isPart(rival) || splitOwners.add(rivalOwner));
    }

    private void applyRival(int rivalOwner, byte[] truck) {
        probability.addRivals(truck, owners.getTruckCount(rivalOwner, false));
        bound = probability.getValue();
    }
}
