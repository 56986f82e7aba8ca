package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.dense.DenseQuery.Request;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Keeps the pairs of one dense truck at a time valid. Several may work on different trucks at once. */
final class TruckWorker {

    final ResultLog results = new ResultLog();

    final TruckPrefetcher prefetcher = new TruckPrefetcher();

    private final CloudCache clouds;
    private final QueryTable queries;
    private final RivalSearch search;
    private final RivalEvents events = new RivalEvents();
    private final RingScreen screen = new RingScreen();
    private final PairProver prover;
    private final int maxEventCount;
    private final IntArrayList screenedHandles = new IntArrayList();
    private final IntArrayList formerMemberships = new IntArrayList();

    /** By handle. All elements are false between calls. */
    private boolean[] isMarked = {};

    private long rebuildCount;
    private long newPairCount;
    private long pairUpdateCount;

    TruckWorker(
            RivalSearch search, CloudCache clouds, QueryTable queries, int minStoredFactorCount, int maxEventCount) {
        this.maxEventCount = maxEventCount;
        this.clouds = clouds;
        this.queries = queries;
        this.search = search;
        prover = new PairProver(clouds, search, minStoredFactorCount);
    }

    DenseWork getWork() {
        return new DenseWork(
                events.eventCount,
                rebuildCount,
                newPairCount,
                pairUpdateCount,
                prover.searchCount,
                prover.product.factorCount);
    }

    /** Logs the probabilities of {@code truck} that a batch may have changed, each at most once. */
    void applyChanges(DenseTruck truck, ChangeSet changes, boolean isRecordChanged) {
        if (!truck.isValid || truck.rivals.isDegraded() || truck.eventCount > maxEventCount) {
            rebuildTruck(truck);
            return;
        }
        if (!truck.sums.coversTiles(truck.getSite().tiles)) {
            truck.sums.clear();
        }
        if (events.collectEvents(truck, changes) || isRecordChanged) {
            updatePairs(truck, isRecordChanged);
        }
    }

    /** Logs the memberships of {@code truck} for the new queries, and nothing for older ones. */
    void addQueries(DenseTruck truck) {
        if (!truck.isValid) {
            rebuildTruck(truck);
            return;
        }
        screenQueries(truck, truck.getSite().newPickups);
        if (!screenedHandles.isEmpty()) {
            prover.startTruck(truck);
        }
        for (int index = 0; index < screenedHandles.size(); index++) {
            addPair(truck, screenedHandles.getInt(index));
        }
    }

    private void rebuildTruck(DenseTruck truck) {
        truck.isValid = queries.getQueryCount() > 0;
        if (!truck.isValid) {
            return;
        }
        rebuildCount++;
        formerMemberships.clear();
        truck.visitMemberships(queries, formerMemberships::add);
        markHandles(formerMemberships);
        truck.setCloud(clouds.getCloud(truck.slot));
        search.listRivals(truck);
        prover.startTruck(truck);
        screenQueries(truck, truck.getSite().allPickups);
        for (int index = 0; index < screenedHandles.size(); index++) {
            int handle = screenedHandles.getInt(index);
            isMarked[handle] &= addPair(truck, handle) == 0;
        }
        for (int index = 0; index < formerMemberships.size(); index++) {
            if (unmarkHandle(formerMemberships.getInt(index))) {
                results.addResult(formerMemberships.getInt(index), truck.slot, 0);
            }
        }
        truck.pairs.trimArrays(truck.fixCount);
    }

    private void screenQueries(DenseTruck truck, List<TilePickups> pickups) {
        truck.sums.extendSums(truck.getSite().tiles, truck.rivals, clouds);
        screen.screenQueries(truck, pickups, screenedHandles);
    }

    /** A pair that the sums now exclude stays until an event affects it. */
    private void updatePairs(DenseTruck truck, boolean isRecordChanged) {
        PairTable pairs = truck.pairs;
        screenQueries(truck, events.hasNewBounds ? truck.getSite().allPickups : List.of());
        markHandles(screenedHandles);
        prover.startTruck(truck);
        for (int row = pairs.size - 1; row >= 0; row--) {
            int handle = pairs.getHandle(row);
            boolean isExcluded = !unmarkHandle(handle) && events.hasNewBounds;
            if (!queries.contains(handle)) {
                pairs.removePair(row);
                continue;
            }
            int x = queries.getCoordinate(handle, 0);
            int y = queries.getCoordinate(handle, 1);
            int z = queries.getCoordinate(handle, 2);
            // Queries with details get a member again whenever its record changes, even if only in a time.
            if (events.selectPair(truck, row, x, y, z)
                    || (isRecordChanged
                            && pairs.isMember(row)
                            && queries.getRequest(handle).includesDetails())) {
                updatePair(truck, row, queries.getRequest(handle), isExcluded);
            }
        }
        for (int index = 0; index < screenedHandles.size(); index++) {
            if (unmarkHandle(screenedHandles.getInt(index))) {
                addPair(truck, screenedHandles.getInt(index));
            }
        }
    }

    private void updatePair(DenseTruck truck, int row, Request request, boolean isExcluded) {
        int handle = truck.pairs.getHandle(row);
        boolean wasMember = truck.pairs.isMember(row);
        double probability = 0;
        if (isExcluded) {
            truck.pairs.removePair(row);
        } else {
            pairUpdateCount++;
            probability = prover.updatePair(truck, row, request, events);
        }
        if (wasMember || probability > 0) {
            results.addResult(handle, truck.slot, probability);
        }
    }

    /** Returns the probability of a member, or else 0. */
    private double addPair(DenseTruck truck, int handle) {
        Request request = queries.getRequest(handle);
        if (!Criteria.isNoWorse(truck.getCloud().criteria, request.worstCriteria())
                || truck.witnesses.tryFindWitness(truck.getCloud(), request.pickup(), truck.rivals, clouds)) {
            return 0;
        }
        newPairCount++;
        double probability = prover.computePair(truck, truck.pairs.addPair(handle), request);
        if (probability > 0) {
            results.addResult(handle, truck.slot, probability);
        }
        return probability;
    }

    private void markHandles(IntArrayList handles) {
        if (isMarked.length < queries.getHandleLimit()) {
            isMarked = BooleanArrays.grow(isMarked, queries.getHandleLimit());
        }
        for (int index = 0; index < handles.size(); index++) {
            isMarked[handles.getInt(index)] = true;
        }
    }

    /** Returns whether {@code handle} was marked. */
    private boolean unmarkHandle(int handle) {
        boolean wasMarked = isMarked[handle];
        isMarked[handle] = false;
        return wasMarked;
    }
}
