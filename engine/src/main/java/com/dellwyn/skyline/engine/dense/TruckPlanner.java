package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.PickupTree.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Selects and proves the cells of one truck at a time. The {@link BoundProver} must have started that truck. */
final class TruckPlanner {
    /** A cell that leaves more queries to pair proofs is divided. */
    private static final int MAX_PAIRS_PER_CELL = 8;

    private final PickupTree tree;
    private final BoundProver bounds;
    private final Proof proof = new Proof();
    private final ProofTable newProofs = new ProofTable(ProofTable.CELL_COLUMN_COUNT);
    private final IntArrayList uncoveredHandles = new IntArrayList();

    long planCount;
    long proofCount;

    TruckPlanner(PickupTree tree, BoundProver bounds) {
        this.tree = tree;
        this.bounds = bounds;
    }

    /** Replaces the cells of {@code truck}, and returns the handles that they do not cover. The list is reused. */
    IntArrayList planCells(DenseTruck truck) {
        planCount++;
        truck.removeCells();
        newProofs.size = 0;
        uncoveredHandles.clear();
        planNodes(truck, tree.roots);
        truck.cellProofs.copyRows(newProofs);
        return uncoveredHandles;
    }

    /** Returns whether the cell of an expired proof has a new one with the same ceiling. */
    boolean tryRenewCell(DenseTruck truck, int row) {
        proofCount++;
        startCell(truck, truck.cells.get(row));
        boolean isProven = bounds.proveBelow(truck.cellProofs.getValue(row, ProofTable.CEILING), proof);
        if (isProven) {
            storeProof(truck, truck.cellProofs, row);
        }
        return isProven;
    }

    private void planNodes(DenseTruck truck, List<Node> nodes) {
        for (Node node : nodes) {
            double ceiling = tryAddCell(truck, node);
            if (ceiling == Double.POSITIVE_INFINITY && !node.children().isEmpty()) {
                planNodes(truck, node.children());
                continue;
            }
            for (int position = node.first(); position < node.end(); position++) {
                if (tree.cutoffs[position] < ceiling) {
                    uncoveredHandles.add(tree.handles[position]);
                }
            }
        }
    }

    /** Adds the cell of {@code node} and returns its ceiling, or returns infinity if it would cover too few queries. */
    private double tryAddCell(DenseTruck truck, Node node) {
        int maxPairCount = node.children().isEmpty()
                ? node.getQueryCount() - 1
                : Math.min(MAX_PAIRS_PER_CELL, node.getQueryCount() / 2);
        if (truck.rivals.size == 0
                || !startCell(truck, node.cell())
                || tree.countBelow(node, bounds.getUnboundedWeight(), maxPairCount) > maxPairCount) {
            return Double.POSITIVE_INFINITY;
        }
        proofCount++;
        float ceiling = Math.nextDown((float) bounds.findCeiling(Math.min(node.minCutoff(), tree.lowCutoff)));
        if (tree.countBelow(node, ceiling, maxPairCount) > maxPairCount || !bounds.finishProof(ceiling, proof)) {
            return Double.POSITIVE_INFINITY;
        }
        int row = newProofs.addRow();
        newProofs.setValue(row, ProofTable.CEILING, ceiling);
        storeProof(truck, newProofs, row);
        truck.cells.add(node.cell());
        node.cell().setCeiling(truck.index, ceiling);
        return ceiling;
    }

    /** Returns false, and starts no bound, if the ball of {@code cell} contains the whole cloud. */
    private boolean startCell(DenseTruck truck, Cell cell) {
        Cloud own = truck.getCloud();
        if (own.measureDistance(cell.x, cell.y, cell.z) + own.radius < cell.radius) {
            return false;
        }
        bounds.startBall(cell.x - own.centreX, cell.y - own.centreY, cell.z - own.centreZ, cell.radius);
        return true;
    }

    private void storeProof(DenseTruck truck, ProofTable table, int row) {
        table.setValue(row, ProofTable.CENTRE, bounds.centreX);
        table.setValue(row, ProofTable.CENTRE + 1, bounds.centreY);
        table.setValue(row, ProofTable.CENTRE + 2, bounds.centreZ);
        truck.storeProof(table, row, proof);
    }
}
