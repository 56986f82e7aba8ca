package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Applies the rivals that a sufficient certificate lists to all pickups of a block, and reads each of them once. Mutable and reused. */
final class BlockEvaluator {
    final PickupBlock pickups = new PickupBlock();
    final BlockProbability probability = new BlockProbability(pickups);

    private final TruckOwners owners;
    private final PartTable parts;
    private final TileBlock tiles = new TileBlock();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    private final FactorList rivals;

    /** The lanes whose products are not below their cutoffs. */
    private int openLanes;

    BlockEvaluator(TruckOwners owners, PartTable parts) {
        this.owners = owners;
        this.parts = parts;
        rivals = new FactorList(owners);
    }

    /**
     * Sets the {@code lanes} of {@code result} to the probability of {@code owner} before or after the current batch. A value below its
     * lane's cutoff is only an upper bound.
     */
    void evaluateLanes(int owner, boolean isPrevious, Certificate certificate, int lanes, double[] result) {
        int unprunedLanes = applyFirstRivals(owner, isPrevious, certificate, certificate.getRivalCount(), lanes);
        readValues(lanes, unprunedLanes, result);
    }

    /**
     * The same for both sides of {@code changes}, whose truck is unchanged. The common rivals are applied once, so the last bit of a
     * value may differ from that of {@link #evaluateLanes}.
     */
    void compareLanes(int owner, RivalChanges changes, int lanes, double[] resultBefore, double[] resultAfter) {
        int unprunedLanes = applyFirstRivals(owner, false, changes.getAfter(), changes.getCommonCount(), lanes);
        int commonOpenLanes = openLanes;
        if (commonOpenLanes == 0) {
            readValues(lanes, 0, resultBefore);
            readValues(lanes, 0, resultAfter);
            return;
        }
        probability.saveProducts();
        readValues(
                lanes,
                applyRivals(owner, true, changes.getBefore(), changes.departedIndices, unprunedLanes),
                resultBefore);
        probability.restoreProducts();
        openLanes = commonOpenLanes;
        readValues(
                lanes,
                applyRivals(owner, false, changes.getAfter(), changes.arrivedIndices, unprunedLanes),
                resultAfter);
    }

    /** Starts the products with the first {@code count} listed rivals, and returns those of {@code lanes} for which none is a witness. */
    private int applyFirstRivals(int owner, boolean isPrevious, Certificate certificate, int count, int lanes) {
        pickups.fillColumns();
        int unprunedLanes = lanes & certificate.projectTiles(tiles, pickups.tiles, 0);
        rivals.clear();
        if (TruckOwners.isGroup(owner)) {
            rivals.addRival(owner, lanes);
        }
        for (int index = 0; index < count && unprunedLanes != 0; index++) {
            unprunedLanes = selectRival(certificate, index, unprunedLanes);
        }
        openLanes = unprunedLanes == 0
                ? 0
                : probability.reset(
                        owners.readTruck(owner, isPrevious, buffer), Probability.ALL_FIXES, unprunedLanes, 1);
        applySelectedRivals(owner, isPrevious);
        return unprunedLanes;
    }

    /** Continues the products with the rivals at {@code indices} of the list, and returns the same. */
    private int applyRivals(int owner, boolean isPrevious, Certificate certificate, IntArrayList indices, int lanes) {
        int unprunedLanes = lanes;
        rivals.clear();
        for (int position = 0; position < indices.size(); position++) {
            unprunedLanes = selectRival(certificate, indices.getInt(position), unprunedLanes);
        }
        openLanes &= unprunedLanes;
        applySelectedRivals(owner, isPrevious);
        return unprunedLanes;
    }

    /** Adds a listed rival to {@link #rivals} if it is undecided, and returns those of {@code lanes} for which it is no witness. */
    private int selectRival(Certificate certificate, int index, int lanes) {
        int verdicts = certificate.classifyRival(tiles, index);
        int undecidedLanes = lanes & ~verdicts & ~verdicts >>> TileBlock.WIDTH;
        if (undecidedLanes != 0) {
            rivals.addRival(parts.getOwner(certificate.getRivalSlot(index)), undecidedLanes);
        }
        return lanes & ~verdicts;
    }

    private void applySelectedRivals(int owner, boolean isPrevious) {
        if (openLanes != 0) {
            rivals.sortRivals(isPrevious);
        }
        for (int position = 0; position < rivals.size() && openLanes != 0; ) {
            int rival = rivals.getRival(position);
            int undecidedLanes = 0;
            for (; position < rivals.size() && rivals.getRival(position) == rival; position++) {
                undecidedLanes |= rivals.getLanes(position) & openLanes;
            }
            int count = undecidedLanes == 0 ? 0 : owners.getTruckCount(rival, isPrevious) - (rival == owner ? 1 : 0);
            if (count > 0) {
                openLanes &= ~probability.addRivals(owners.readTruck(rival, isPrevious, buffer), count, undecidedLanes);
            }
        }
    }

    private void readValues(int lanes, int unprunedLanes, double[] result) {
        for (int rest = lanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            result[lane] = (unprunedLanes & 1 << lane) != 0 ? probability.getValue(lane) : 0;
        }
    }
}
