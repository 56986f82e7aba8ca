package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.zone.ProductBlock.COMPLETE_KEY;
import static com.dellwyn.skyline.engine.zone.ProductBlock.CUTOFF;
import static com.dellwyn.skyline.engine.zone.ProductBlock.VALUE;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Restores the invariants of one truck's {@link TruckProducts} at a time. Several may work on different trucks at once: each holds
 * back its writes to shared structures until {@link #flush}.
 */
final class ProductUpdater {

    /** Bounds the error of a value after the default number of operations between restarts. */
    private static final double MAX_DRIFT = 4e-12;

    /** A lane stays complete down to this share of its cutoff, which spares it a search when it rises again. */
    private static final double MIN_COMPLETE_SHARE = 0.3;

    /** What an update costs besides its factors, in the units of {@link Probability#takeWork}. */
    private static final int WORK_PER_UPDATE = 400;

    private static final int RETAINED_SET_SIZE = 64;

    /** Receives the probability of the updated truck for a query, or 0 if it is no member. */
    interface ValueConsumer {
        void acceptValue(Query query, double value);
    }

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final WorkMeter meter;
    private final SavingEstimates estimates;
    private final ProductKernel kernel = new ProductKernel();
    private final ProductExtender extender;
    private final Certificate view = new Certificate();
    private final DecodedFixes before = new DecodedFixes();
    private final DecodedFixes after = new DecodedFixes();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final byte[] rivalBuffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final List<Query> lanelessQueries = new ArrayList<>();
    private final List<ProductBlock> requestedBlocks = new ArrayList<>();

    /** Some of the owners whose reverse lists have the truck. */
    private final IntOpenHashSet listingRivals = new IntOpenHashSet();

    // The writes that are held back. The first has pairs of a rival and an owner.
    private final IntArrayList reversePairs = new IntArrayList();
    private long addedBytes;

    // The update in progress.
    private TruckProducts products = new TruckProducts(0, 0);
    private long criteria;
    private boolean isTruckDecoded;
    private boolean isBlockLoaded;

    /** The owner whose trucks {@code before} and {@code after} hold, and whether it is a rival now. */
    private int decodedBefore;

    private int decodedAfter;
    private boolean isRivalAfter;

    ProductUpdater(
            CertifiedFleet fleet, TruckOwners owners, PartTable parts, WorkMeter meter, SavingEstimates estimates) {
        this.estimates = estimates;
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.meter = meter;
        extender = new ProductExtender(fleet, owners, parts, kernel);
    }

    /**
     * Ends a batch for one truck, and passes on at least the values that have changed, each once. {@code dirtyQueries} are those that
     * may have lost their witnesses or, if the products are outdated, all that have or had none.
     */
    void applyChanges(TruckProducts target, List<Query> dirtyQueries, ValueConsumer consumer) {
        startUpdate(target, dirtyQueries);
        lanelessQueries.forEach(query -> consumer.acceptValue(query, 0));
        IntArrayList changedRivals = products.changedRivals;
        sortDistinct(changedRivals);
        if (products.isOutdated || products.hasLostWatch) {
            products.regions.clear();
        }
        for (int position = 0; position < changedRivals.size() && !products.regions.isEmpty(); position++) {
            extender.addToRegions(products, changedRivals.getInt(position));
        }
        boolean resends = products.isOutdated || owners.trucks.isChanged(products.owner);
        for (ProductBlock block : products.blocks) {
            isBlockLoaded = false;
            boolean needsSearch = block.requestedLanes != 0 || (products.hasLostWatch && block.completeLanes != 0);
            boolean isChanged = false;
            block.completeLanes = products.hasLostWatch ? 0 : block.completeLanes;
            for (int position = 0; position < changedRivals.size(); position++) {
                isChanged |= applyChange(block, changedRivals.getInt(position));
            }
            if (isChanged || needsSearch) {
                products.savings += estimates.estimateForUpdate(isChanged ? block.rivalCount : 0);
                reportValues(block, settleLanes(block), resends, consumer);
            }
        }
        for (int index = products.blocks.size() - 1; index >= 0; index--) {
            if (products.blocks.get(index).usedLanes == 0) {
                products.removeEmptyBlock(index);
            }
        }
        endUpdate();
    }

    /** Between batches, passes on the positive values for new or moved {@code queries}. No other value changes. */
    void addQueries(TruckProducts target, List<Query> queries, ValueConsumer consumer) {
        startUpdate(target, queries);
        for (ProductBlock block : requestedBlocks) {
            int requestedLanes = block.requestedLanes;
            isBlockLoaded = false;
            int prunedLanes = settleLanes(block);
            for (int rest = requestedLanes & ~prunedLanes; rest != 0; rest &= rest - 1) {
                int lane = Integer.numberOfTrailingZeros(rest);
                // Below the cutoff a lane may ignore arrivals, so it must not keep the value of a lower cutoff.
                if (block.numbers[VALUE + lane] < block.numbers[CUTOFF + lane]) {
                    block.numbers[VALUE + lane] = computeValue(block, lane);
                }
            }
            products.savings -= Integer.bitCount(requestedLanes) * estimates.getLaneCost();
            removeLanes(block, prunedLanes);
        }
        for (Query query : queries) {
            double value = query.selectValue(criteria, products.getValue(query.getGroup()));
            if (value > 0) {
                consumer.acceptValue(query, value);
            }
        }
        endUpdate();
    }

    /** Call it when no worker runs. */
    void flush(ProductTable table) {
        for (int position = 0; position < reversePairs.size(); position += 2) {
            table.addReverseEntry(reversePairs.getInt(position), reversePairs.getInt(position + 1));
        }
        extender.flushWatches();
        table.addBytes(addedBytes);
        reversePairs.clear();
        reversePairs.trim(ZoneTrucks.MAX_RETAINED_COUNT);
        addedBytes = 0;
    }

    private void startUpdate(TruckProducts target, List<Query> queries) {
        products = target;
        criteria = fleet.getTrucks().getCriteria(products.part);
        isTruckDecoded = false;
        decodedBefore = products.owner;
        decodedAfter = products.owner;
        isRivalAfter = false;
        if (products.isOutdated) {
            discardBlocks();
        }
        lanelessQueries.clear();
        for (Query query : queries) {
            QueryGroup group = query.getGroup();
            ProductBlock block = products.findBlock(group);
            if (block == null && Criteria.isNoWorse(criteria, query.parameters.worstCriteria()) && !isPruned(group)) {
                block = products.addLane(group);
                requestLane(block, group);
            } else if (block == null) {
                lanelessQueries.add(query);
            } else if (group.cutoff != block.numbers[CUTOFF + block.findLane(group)]) {
                requestLane(block, group);
            }
        }
        lanelessQueries.removeIf(query -> products.findBlock(query.getGroup()) != null);
    }

    private void requestLane(ProductBlock block, QueryGroup group) {
        if (block.requestedLanes == 0) {
            requestedBlocks.add(block);
        }
        int lane = block.findLane(group);
        block.requestedLanes |= 1 << lane;
        block.numbers[CUTOFF + lane] = group.cutoff;
    }

    /** The rivals of the old products and of the certificate are likely to serve the new products. */
    private void discardBlocks() {
        for (ProductBlock block : products.blocks) {
            for (int index = 0; index < block.rivalCount; index++) {
                int rival = block.getRival(index);
                int part = listingRivals.add(rival) ? parts.getFirstPart(rival) : PartTable.NONE;
                if (part != PartTable.NONE
                        && Criteria.isNoWorse(fleet.getTrucks().getCriteria(part), criteria)) {
                    extender.addLikelyRival(rival, block.getRivalBall(index));
                }
            }
        }
        // A changed rival has emptied its reverse list.
        products.changedRivals.forEach(listingRivals::remove);
        products.changedRivals.clear();
        products.clearBlocks(TruckRecord.getFixCount(owners.readTruck(products.owner, false, buffer)));
        fleet.getCertificates().view(products.part, view);
        for (int index = 0; index < view.getRivalCount(); index++) {
            int part = view.getRivalSlot(index);
            extender.addLikelyRival(parts.getOwner(part), fleet.getTrucks().getBall(part));
        }
        view.releaseView();
    }

    private void endUpdate() {
        extender.clearLikelyRivals();
        if (!listingRivals.isEmpty()) {
            listingRivals.clear();
            listingRivals.trim(RETAINED_SET_SIZE);
        }
        requestedBlocks.clear();
        products.changedRivals.clear();
        products.changedRivals.trim(RETAINED_SET_SIZE);
        products.savings = Math.clamp(products.savings, -1, estimates.getMaxSum(products.getLaneCount()));
        products.isOutdated = false;
        products.hasLostWatch = false;
        products.isPending = false;
        long byteCount = products.countBytes();
        addedBytes += byteCount - products.countedBytes;
        products.countedBytes = byteCount;
        meter.addWork(products.owner, WORK_PER_UPDATE + kernel.takeWork());
    }

    /** Returns false if this update has already seen to the entry. */
    private boolean addReverseEntry(int rival) {
        if (!listingRivals.add(rival)) {
            return false;
        }
        reversePairs.add(rival);
        reversePairs.add(products.owner);
        return true;
    }

    /** Returns whether the change of {@code rival} concerns {@code block}. */
    private boolean applyChange(ProductBlock block, int rival) {
        int index = block.findRival(rival);
        if (index < 0) {
            return block.completeLanes != 0 && tryAddArrival(block, rival);
        }
        // The power of a group's factor may have underflowed.
        block.needsRestart |= TruckOwners.isGroup(rival);
        if (block.needsRestart) {
            addReverseEntry(rival);
            return true;
        }
        if (decodedBefore != rival) {
            decodedBefore = rival;
            before.loadRival(owners.readTruck(rival, true, rivalBuffer), criteria);
        }
        loadBlock(block);
        int lanes = block.getRivalLanes(index);
        kernel.loadRival(block, before, lanes);
        kernel.computeDivisors(before);
        if (tryLoadCurrent(block, rival)
                && (kernel.matchDominated(kernel.farthestKeys, 0) & (lanes | block.completeLanes)) != 0) {
            block.markApplied(index, after.ball);
            kernel.replaceFactors(block, after);
            addReverseEntry(rival);
        } else {
            kernel.divideProducts(block);
            block.removeRival(index);
        }
        return true;
    }

    private boolean tryAddArrival(ProductBlock block, int rival) {
        if (!tryLoadCurrent(block, rival)
                || (kernel.matchDominated(block.keys, COMPLETE_KEY) & block.completeLanes) == 0) {
            return false;
        }
        block.addRival(rival, after.ball);
        addReverseEntry(rival);
        if (!block.needsRestart) {
            loadBlock(block);
            kernel.multiplyProducts(block, after, owners.getTruckCount(rival, false));
        }
        return true;
    }

    /** Loads the current truck of {@code rival} into the kernel, unless it is absent or no rival. */
    private boolean tryLoadCurrent(ProductBlock block, int rival) {
        if (decodedAfter != rival) {
            decodedAfter = rival;
            byte[] current = owners.exists(rival) ? owners.readTruck(rival, false, rivalBuffer) : null;
            isRivalAfter = false;
            if (current != null
                    && rival != products.owner
                    && Criteria.isNoWorse(TruckRecord.getCriteria(current), criteria)) {
                isRivalAfter = true;
                after.loadRival(current, criteria);
            }
        }
        if (isRivalAfter) {
            kernel.loadRival(block, after, block.usedLanes);
        }
        return isRivalAfter;
    }

    private void loadBlock(ProductBlock block) {
        if (!isBlockLoaded) {
            isBlockLoaded = true;
            if (!isTruckDecoded) {
                isTruckDecoded = true;
                kernel.own.loadTruck(owners.readTruck(products.owner, false, buffer), 0);
            }
            kernel.loadBlock(block);
            kernel.resetProducts(block, block.newLanes);
            block.newLanes = 0;
        }
    }

    /** Restores the block's invariant, except in the returned lanes, which must be removed. The kernel then has the sums. */
    private int settleLanes(ProductBlock block) {
        loadBlock(block);
        block.needsRestart |= block.operationCount > fleet.getSizeLimits().maxOperationCount() + block.rivalCount;
        int highLanes = block.needsRestart ? 0 : kernel.sumProducts(block, 1);
        if (block.needsRestart || (highLanes & kernel.inexactLanes) != 0) {
            restartProducts(block);
            highLanes = kernel.sumProducts(block, 1);
        }
        int openLanes = 0;
        int prunedLanes = 0;
        for (int rest = highLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            if ((block.completeLanes & 1 << lane) == 0 || kernel.liveKeys[lane] > block.keys[COMPLETE_KEY + lane]) {
                QueryGroup group = block.getGroup(lane);
                boolean isNeeded = !group.isEmpty() && ((block.requestedLanes & 1 << lane) != 0 || !isPruned(group));
                openLanes |= isNeeded ? 1 << lane : 0;
                prunedLanes |= isNeeded ? 0 : 1 << lane;
            }
        }
        block.requestedLanes = 0;
        if (openLanes != 0) {
            extendBlock(block, openLanes);
        }
        for (int rest = block.completeLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            if (kernel.sums[lane] < MIN_COMPLETE_SHARE * block.numbers[CUTOFF + lane]) {
                block.completeLanes &= ~(1 << lane);
            }
        }
        return prunedLanes;
    }

    private void extendBlock(ProductBlock block, int openLanes) {
        int previousRivalCount = block.rivalCount;
        extender.searchCount = 0;
        int completedLanes = extender.extendBlock(products, block, openLanes);
        products.savings += estimates.estimateForSearches(Integer.bitCount(completedLanes), extender.searchCount);
        for (int index = previousRivalCount; index < block.rivalCount; index++) {
            if (addReverseEntry(block.getRival(index))) {
                extender.addLikelyRival(block.getRival(index), block.getRivalBall(index));
            }
        }
    }

    private void restartProducts(ProductBlock block) {
        kernel.resetProducts(block, block.usedLanes);
        block.operationCount = 0;
        for (int index = block.rivalCount - 1; index >= 0; index--) {
            int rival = block.getRival(index);
            if (tryLoadCurrent(block, rival)) {
                block.markApplied(index, after.ball);
                kernel.multiplyProducts(block, after, owners.getTruckCount(rival, false));
            } else {
                block.removeRival(index);
            }
        }
        block.needsRestart = false;
    }

    private void reportValues(ProductBlock block, int prunedLanes, boolean resends, ValueConsumer consumer) {
        for (int rest = block.usedLanes; rest != 0; rest &= rest - 1) {
            int lane = Integer.numberOfTrailingZeros(rest);
            double value = (prunedLanes & 1 << lane) != 0 ? 0 : computeValue(block, lane);
            if (resends || Math.abs(value - block.numbers[VALUE + lane]) > MAX_DRIFT) {
                block.numbers[VALUE + lane] = value;
                for (Query query : block.getGroup(lane).queries) {
                    consumer.acceptValue(query, query.selectValue(criteria, value));
                }
            }
        }
        removeLanes(block, prunedLanes);
    }

    private void removeLanes(ProductBlock block, int lanes) {
        for (int rest = lanes; rest != 0; rest &= rest - 1) {
            products.removeLane(block, Integer.numberOfTrailingZeros(rest));
        }
    }

    private double computeValue(ProductBlock block, int lane) {
        double sum = kernel.sums[lane];
        return sum < block.numbers[CUTOFF + lane] ? 0 : sum > 1 - MAX_DRIFT ? 1 : sum;
    }

    private boolean isPruned(QueryGroup group) {
        return Verdict.fromOrdinal(fleet.getCertificates().classify(products.part, group.direction)) == Verdict.PRUNED;
    }

    private static void sortDistinct(IntArrayList values) {
        if (values.size() > 1) {
            values.unstableSort(null);
            int count = 1;
            for (int position = 1; position < values.size(); position++) {
                values.set(count, values.getInt(position));
                count += values.getInt(position) != values.getInt(count - 1) ? 1 : 0;
            }
            values.size(count);
        }
    }
}
