package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.TileBlock;
import com.dellwyn.skyline.engine.model.Candidate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * Bounds the share of one part at all pickups of a block, with as few of its listed rivals as it can. The first undecided pickup
 * chooses the next rival, which is then applied to all. Mutable and reused.
 */
final class BlockProver {
    final PickupBlock pickups = new PickupBlock();
    final BlockProbability probability = new BlockProbability(pickups);

    private final SavingEstimates.ProofWork work;
    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final TileBlock tiles = new TileBlock();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final LongArrayList rankedRivals = new LongArrayList();

    /** By index of the list. */
    private final BitSet isApplied = new BitSet();

    /** The applied owners of which the list may have several parts. */
    private final IntArrayList splitOwners = new IntArrayList();

    BlockProver(CertifiedFleet fleet, TruckOwners owners, PartTable parts, SavingEstimates.ProofWork work) {
        this.work = work;
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
    }

    /**
     * Sets the {@code lanes} of {@code result} to the share that the rivals listed in {@code copy} leave {@code part} of {@code truck}. A
     * value below {@code cutoffShare} of its lane's cutoff is only an upper bound.
     */
    void boundLanes(int part, byte[] truck, Certificate copy, int lanes, double cutoffShare, double[] result) {
        pickups.fillColumns();
        int unprunedLanes = lanes & copy.projectTiles(tiles, pickups.tiles, 0);
        unprunedLanes &= ~copy.classifyTiles(tiles, copy.getRivalCount(), unprunedLanes);
        if (unprunedLanes != 0) {
            applyRivals(
                    part, truck, copy, probability.reset(truck, parts.getFixMask(part), unprunedLanes, cutoffShare));
        }
        for (int rest = lanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            result[lane] = (unprunedLanes & 1 << lane) != 0 ? probability.getValue(lane) : 0;
        }
    }

    private void applyRivals(int part, byte[] truck, Certificate copy, int lanes) {
        int owner = parts.getOwner(part);
        int equalCount = owners.getTruckCount(owner, false) - 1;
        int openLanes = equalCount == 0 ? lanes : lanes & ~probability.addRivals(truck, equalCount, lanes);
        isApplied.clear();
        splitOwners.clear();
        long appliedMask = 0;
        for (int appliedCount = 0; openLanes != 0 && appliedCount < copy.getRivalCount(); ) {
            int lane = Integer.numberOfTrailingZeros(openLanes);
            // The lane is not pruned. If this other rounding finds a witness, that is among the ranked rivals.
            var _ = copy.rankRivals(pickups.queries[lane].getDirection(), appliedMask, rankedRivals);
            for (int rank = 0; rank < rankedRivals.size() && (openLanes & 1 << lane) != 0; rank++) {
                int listIndex = Certificate.getListIndex(rankedRivals.getLong(rank));
                if (isApplied.get(listIndex)) {
                    continue;
                }
                isApplied.set(listIndex);
                appliedMask |= listIndex < Long.SIZE ? 1L << listIndex : 0;
                appliedCount++;
                fleet.getCertificates().markProof(part, copy, listIndex);
                int rival = copy.getRivalSlot(listIndex);
                int rivalOwner = parts.getOwner(rival);
                if (rivalOwner != owner && tryAddOwner(rival, rivalOwner)) {
                    work.factorCount++;
                    byte[] rivalTruck = owners.readTruck(rivalOwner, false, buffer);
                    openLanes &= ~probability.addRivals(rivalTruck, owners.getTruckCount(rivalOwner, false), openLanes);
                }
            }
            openLanes &= ~(1 << lane);
        }
    }

    /** Returns false if another part of {@code rivalOwner} has been applied. */
    private boolean tryAddOwner(int rival, int rivalOwner) {
        return !fleet.getTrucks().isPart(rival) || (!splitOwners.contains(rivalOwner) && splitOwners.add(rivalOwner));
    }
}
