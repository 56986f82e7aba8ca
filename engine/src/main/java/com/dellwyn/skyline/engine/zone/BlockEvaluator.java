package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.model.Candidate;

/** Applies the rivals that a sufficient certificate lists to all pickups of a block, and reads each of them once. Mutable and reused. */
final class BlockEvaluator {
    final PickupBlock pickups = new PickupBlock();
    final BlockProbability probability = new BlockProbability(pickups);

    private final TruckOwners owners;
    private final PartTable parts;
    private final TileBlock tiles = new TileBlock();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    private final FactorList rivals;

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
        pickups.fillColumns();
        int unprunedLanes = selectRivals(owner, certificate, lanes);
        int openLanes = unprunedLanes == 0
                ? 0
                : probability.reset(
                        owners.readTruck(owner, isPrevious, buffer), Probability.ALL_FIXES, unprunedLanes, 1);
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
        for (int rest = lanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            result[lane] = (unprunedLanes & 1 << lane) != 0 ? probability.getValue(lane) : 0;
        }
    }

    /** Fills {@link #rivals}, and returns those of {@code lanes} for which the certificate lists no witness. */
    private int selectRivals(int owner, Certificate certificate, int lanes) {
        int unprunedLanes = lanes & certificate.projectTiles(tiles, pickups.tiles, 0);
        rivals.clear();
        if (TruckOwners.isGroup(owner)) {
            rivals.addRival(owner, lanes);
        }
        for (int index = 0; index < certificate.getRivalCount() && unprunedLanes != 0; index++) {
            int verdicts = certificate.classifyRival(tiles, index);
            unprunedLanes &= ~verdicts;
            int undecidedLanes = unprunedLanes & ~verdicts >>> TileBlock.WIDTH;
            if (undecidedLanes != 0) {
                rivals.addRival(parts.getOwner(certificate.getRivalSlot(index)), undecidedLanes);
            }
        }
        return unprunedLanes;
    }
}
