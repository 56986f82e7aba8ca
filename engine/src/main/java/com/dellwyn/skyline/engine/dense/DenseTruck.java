package com.dellwyn.skyline.engine.dense;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one dense truck. While it is planned, each query has a pair proof, lies in a cell whose ceiling is at most
 * its cutoff, or excludes the truck by its limits on the criteria.
 */
final class DenseTruck {
    final int slot;

    /** The truck's row in the ceilings of each {@link Cell}. */
    final int index;

    final RivalList rivals = new RivalList();
    final ProofTable pairs = new ProofTable(ProofTable.PAIR_COLUMN_COUNT);
    final ProofTable cellProofs = new ProofTable(ProofTable.CELL_COLUMN_COUNT);

    /** By row of {@link #cellProofs}. */
    final List<Cell> cells = new ArrayList<>();

    /** False if the list and the proofs are invalid. The pairs then only name the queries that hold it as a member. */
    boolean isPlanned;

    boolean isReleased;

    /** With more pairs than this, new cells probably replace many of them. */
    int maxPairCount;

    /** At least the prefix of every proof. */
    int maxPrefix;

    /** Every listed rival, and every fix that a proof depends on, comes within this distance of the local origin. */
    double watchedRadius;

    private @Nullable Cloud cloud;

    DenseTruck(int slot, int index) {
        this.slot = slot;
        this.index = index;
    }

    /** Returns the cloud for which the truck was last planned. */
    Cloud getCloud() {
        return Objects.requireNonNull(cloud);
    }

    /** Starts a plan from scratch. */
    void setCloud(Cloud newCloud) {
        cloud = newCloud;
        maxPrefix = 0;
    }

    void storeProof(ProofTable table, int row, Proof proof) {
        table.setProof(row, proof);
        maxPrefix = Math.max(maxPrefix, proof.prefix);
        if (proof.prefix >= ProofTable.UNLISTED_PREFIX && proof.extent > watchedRadius) {
            watchedRadius = proof.extent;
        }
    }

    void removeCells() {
        cells.forEach(cell -> cell.setCeiling(index, Float.POSITIVE_INFINITY));
        cells.clear();
        cellProofs.size = 0;
    }

    void removeRetiredPairs(QueryTable queries) {
        for (int row = pairs.size - 1; row >= 0; row--) {
            if (!queries.contains(pairs.getHandle(row))) {
                pairs.removeRow(row);
            }
        }
    }
}
