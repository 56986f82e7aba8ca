package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps the proofs of one dense truck at a time valid. Several may work on different trucks at once. */
final class TruckWorker {
    final ResultLog results = new ResultLog();

    /** For {@link #addQueries}: the new handles that no cell of the truck covers. */
    final IntArrayList uncoveredHandles = new IntArrayList();

    private final CloudCache clouds;
    private final QueryTable queries;
    private final RivalSearch search;
    private final RivalEvents events = new RivalEvents();
    private final RivalColumns columns;
    private final BoundProver bounds;
    private final TruckPlanner planner;
    private final PairProver pairProver;
    private final List<DenseTruck> trucksToPlan = new ArrayList<>();
    private final Proof proof = new Proof();
    private final ProofTable newPairs = new ProofTable(ProofTable.PAIR_COLUMN_COUNT);

    /** By handle, the row of the truck's previous pair proof until the plan in progress has handled it, or -1. */
    private int[] previousRows = {};

    private long pairProofCount;
    private long productUpdateCount;

    TruckWorker(RivalSearch search, CloudCache clouds, QueryTable queries, PickupTree tree) {
        this.clouds = clouds;
        this.queries = queries;
        this.search = search;
        columns = new RivalColumns(clouds);
        bounds = new BoundProver(columns);
        planner = new TruckPlanner(tree, bounds);
        pairProver = new PairProver(clouds, search, bounds);
    }

    DenseWork getWork() {
        return new DenseWork(
                events.eventCount,
                planner.planCount,
                planner.proofCount,
                pairProofCount,
                productUpdateCount,
                columns.loadedRivalCount,
                columns.visitedFixCount,
                pairProver.product.factorCount);
    }

    /** Logs the probabilities of {@code truck} that a batch may have changed, each at most once. */
    void applyChanges(DenseTruck truck, ChangeSet changes, boolean isRecordChanged) {
        truck.isPlanned &= !changes.contains(truck.slot);
        boolean hasEvents = truck.isPlanned && events.collectEvents(truck, changes);
        truck.isPlanned &= !truck.rivals.isDegraded();
        if (!truck.isPlanned) {
            trucksToPlan.add(truck);
        } else if (hasEvents || isRecordChanged) {
            if (isRecordChanged) {
                expireDetailedMembers(truck.pairs);
            }
            renewProofs(truck);
        }
    }

    /** Logs the memberships of {@code truck} for {@link #uncoveredHandles}, and nothing for older queries. */
    void addQueries(DenseTruck truck) {
        ProofTable pairs = truck.pairs;
        if (truck.isPlanned && pairs.size + uncoveredHandles.size() > truck.maxPairCount) {
            truck.removeRetiredPairs(queries);
            if (pairs.size + uncoveredHandles.size() > truck.maxPairCount * 7 / 8) {
                trucksToPlan.add(truck);
                return;
            }
        }
        if (!truck.isPlanned) {
            trucksToPlan.add(truck);
            return;
        }
        bounds.startTruck(truck.getCloud(), truck.rivals);
        for (int index = 0; index < uncoveredHandles.size(); index++) {
            int handle = uncoveredHandles.getInt(index);
            if (isWithinLimits(truck, handle)) {
                provePair(truck, pairs, pairs.addPair(handle), false);
            }
        }
    }

    boolean hasPlansDue() {
        return !trucksToPlan.isEmpty();
    }

    /** Must follow the other calls for a batch or for new queries, with current nodes in the {@link PickupTree}. */
    void planTrucks() {
        trucksToPlan.forEach(this::planTruck);
        trucksToPlan.clear();
    }

    /** Logs a probability of 0 for each query that has {@code truck} as a member. */
    void endMemberships(DenseTruck truck) {
        for (int row = 0; row < truck.pairs.size; row++) {
            if (truck.pairs.isMember(row) && queries.contains(truck.pairs.getHandle(row))) {
                results.addResult(truck.pairs.getHandle(row), truck.slot, 0);
            }
        }
    }

    private void renewProofs(DenseTruck truck) {
        bounds.startTruck(truck.getCloud(), truck.rivals);
        ProofTable pairs = truck.pairs;
        IntArrayList rows = events.expirePairs(pairs, truck.getCloud(), queries);
        for (int index = 0; index < rows.size(); index++) {
            int row = rows.getInt(index);
            double[] stored = pairs.getProduct(row);
            if (stored == null) {
                provePair(truck, pairs, row, pairs.isMember(row));
            } else {
                productUpdateCount++;
                Request request = queries.getRequest(pairs.getHandle(row));
                double probability = pairProver.updatePair(truck, request, stored, events, proof);
                storePair(truck, pairs, row, pairs.isMember(row), probability);
            }
        }
        rows = events.expireCells(truck.cellProofs);
        for (int index = 0; index < rows.size(); index++) {
            if (!planner.tryRenewCell(truck, rows.getInt(index))) {
                trucksToPlan.add(truck);
                return;
            }
        }
    }

    /** Queries with details get a member again whenever its record changes, even if only in a time. */
    private void expireDetailedMembers(ProofTable pairs) {
        for (int row = 0; row < pairs.size; row++) {
            int handle = pairs.getHandle(row);
            if (pairs.isMember(row)
                    && queries.contains(handle)
                    && queries.getRequest(handle).includesDetails()) {
                pairs.setValue(row, ProofTable.HEADROOM, 0);
            }
        }
    }

    /** Selects new cells for all queries. A planned truck keeps its list, and the pair proofs that it still needs. */
    private void planTruck(DenseTruck truck) {
        if (queries.getQueryCount() == 0) {
            truck.isPlanned = false;
            truck.removeCells();
            return;
        }
        if (!truck.isPlanned) {
            truck.setCloud(clouds.getCloud(truck.slot));
            search.listRivals(truck);
        }
        bounds.startTruck(truck.getCloud(), truck.rivals);
        replacePairs(truck, planner.planCells(truck));
        truck.isPlanned = true;
        // The slot varies the limit, so that a growing set of queries does not plan all trucks again at once.
        truck.maxPairCount = (truck.pairs.size + truck.cells.size() + 16) * (12 + truck.slot % 8) / 8;
    }

    private void replacePairs(DenseTruck truck, IntArrayList handles) {
        ProofTable pairs = truck.pairs;
        if (previousRows.length < queries.getHandleLimit()) {
            previousRows = new int[2 * queries.getHandleLimit()];
            Arrays.fill(previousRows, -1);
        }
        for (int row = 0; row < pairs.size; row++) {
            previousRows[pairs.getHandle(row)] = row;
        }
        newPairs.size = 0;
        for (int index = 0; index < handles.size(); index++) {
            int handle = handles.getInt(index);
            if (isWithinLimits(truck, handle)) {
                int previousRow = previousRows[handle];
                previousRows[handle] = -1;
                if (previousRow >= 0 && truck.isPlanned) {
                    newPairs.copyRow(newPairs.addRow(), pairs, previousRow);
                } else {
                    provePair(
                            truck, newPairs, newPairs.addPair(handle), previousRow >= 0 && pairs.isMember(previousRow));
                }
            }
        }
        for (int row = 0; row < pairs.size; row++) {
            int handle = pairs.getHandle(row);
            if (previousRows[handle] >= 0 && pairs.isMember(row) && queries.contains(handle)) {
                results.addResult(handle, truck.slot, 0);
            }
            previousRows[handle] = -1;
        }
        pairs.copyRows(newPairs);
    }

    private boolean isWithinLimits(DenseTruck truck, int handle) {
        return Criteria.isNoWorse(
                truck.getCloud().criteria, queries.getRequest(handle).worstCriteria());
    }

    private void provePair(DenseTruck truck, ProofTable pairs, int row, boolean wasMember) {
        pairProofCount++;
        Request request = queries.getRequest(pairs.getHandle(row));
        // The memberships of a truck that has itself changed say little about the new ones.
        storePair(
                truck,
                pairs,
                row,
                wasMember,
                pairProver.provePair(truck, request, wasMember && truck.isPlanned, proof));
    }

    private void storePair(DenseTruck truck, ProofTable pairs, int row, boolean wasMember, double probability) {
        truck.storeProof(pairs, row, proof);
        if (wasMember || probability > 0) {
            results.addResult(pairs.getHandle(row), truck.slot, probability);
        }
    }
}
