package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.certificate.ReverseLists;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which trucks keep their {@link TruckProducts}, and finds those that a batch concerns. A proof from scratch multiplies
 * all its rivals again when one has changed, where a kept product replaces one factor. So a truck is <em>adopted</em> once its recent
 * {@link SavingEstimates} add up to enough, and is released once those of its products add up to a loss. See
 * journal/kept-products.md. Reads may be concurrent.
 */
final class ProductTable {
    private static final int TYPICAL_LANE_BYTES = 300;

    /** Each batch moves {@link #laneBytes} toward the typical value by one part in this many. */
    private static final int LANE_BYTES_DECAY_DIVISOR = 256;

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final WatchTable watches;
    private final SavingEstimates estimates;
    private final Int2ObjectOpenHashMap<TruckProducts> productsByOwner = new Int2ObjectOpenHashMap<>();

    /** By {@link TruckOwners#convertToIndex} of a rival, the owners that have it in a block. */
    private final ReverseLists reverseLists = new ReverseLists();

    private final BitSet isAdoptedPart = new BitSet();

    /** By slot of a truck that is not adopted, the recent sum of the {@link SavingEstimates}. */
    private int[] savings = {};

    /** The slots whose sums allow an adoption. */
    private final BitSet isCostly = new BitSet();

    private final List<TruckProducts> pendingProducts = new ArrayList<>();
    private final IntArrayList hits = new IntArrayList();
    private final Certificate view = new Certificate();
    private final ChartedCurves scratch = new ChartedCurves();
    private final BitSet reachedQueries = new BitSet();
    private int rivalIndexLimit;
    private int compactChunkCount;
    private long byteCount;

    /** The expected size of a new lane. A release for lack of memory measures it, so that the next batch does not undo that. */
    private long laneBytes = TYPICAL_LANE_BYTES;

    ProductTable(
            CertifiedFleet fleet, TruckOwners owners, PartTable parts, WatchTable watches, SavingEstimates estimates) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.watches = watches;
        this.estimates = estimates;
    }

    boolean isEmpty() {
        return productsByOwner.isEmpty();
    }

    int getTruckCount() {
        return productsByOwner.size();
    }

    long countBytes() {
        return byteCount + (long) Integer.BYTES * (rivalIndexLimit + savings.length);
    }

    boolean isAdopted(int part) {
        return isAdoptedPart.get(part);
    }

    /** Returns the words of the bit set of the adopted parts. */
    long[] maskAdoptedParts() {
        return isAdoptedPart.toLongArray();
    }

    @Nullable
    TruckProducts findProducts(int owner) {
        return isEmpty() ? null : productsByOwner.get(owner);
    }

    /** Returns whether the next change of {@code rival} reaches {@code owner}. */
    boolean hasReverseEntry(int rival, int owner) {
        IntArrayList entries = new IntArrayList();
        if (TruckOwners.convertToIndex(rival) < rivalIndexLimit) {
            reverseLists.collectSlots(TruckOwners.convertToIndex(rival), entries);
        }
        return entries.contains(owner);
    }

    /** Records what kept products would have saved the truck in {@code slot}. */
    void addSaving(int slot, int saving) {
        savings = IntArrays.grow(savings, slot + 1);
        savings[slot] = Math.clamp((long) savings[slot] + saving, estimates.getMinSum(), -estimates.getMinSum());
        if (isCostly.get(slot) != (savings[slot] >= estimates.getAdoptionSum())) {
            isCostly.flip(slot);
        }
    }

    void addBytes(long addedBytes) {
        byteCount += addedBytes;
    }

    void addReverseEntry(int rival, int owner) {
        int index = TruckOwners.convertToIndex(rival);
        if (index >= rivalIndexLimit) {
            rivalIndexLimit = index + 1;
            reverseLists.reserveSlots(rivalIndexLimit);
        }
        reverseLists.addSlot(index, owner);
    }

    /** Records that {@code rival} has changed near a disc that {@code owner} watches, or in one of its blocks. */
    void addChangedRival(int owner, int rival) {
        TruckProducts products = findProducts(owner);
        if (products != null) {
            products.changedRivals.add(rival);
            markPending(products);
        }
    }

    /** Records that the certificate of {@code part} was built again, which ends its watch. */
    void endWatch(int part) {
        TruckProducts products = isAdopted(part) ? findProducts(parts.getOwner(part)) : null;
        if (products != null) {
            products.hasLostWatch = true;
            markPending(products);
            stopWatching(products);
        }
    }

    /** After the fleet's batch, adopts and releases trucks, and adds to {@code dirty} what that and the changed rivals require. */
    void planBatch(TileTree tree, long maxBytes, DirtyPairs dirty) {
        for (int position = 0; position < owners.changedOwners.size(); position++) {
            applyChangedOwner(owners.changedOwners.getInt(position));
        }
        for (TruckProducts products : pendingProducts) {
            if (!isEligible(products.owner) || parts.getFirstPart(products.owner) != products.part) {
                // Its new certificate has made the pairs dirty that need a proof.
                releaseTruck(products, dirty);
            } else if (products.savings < 0) {
                returnToProofs(products, tree, dirty);
            } else {
                dirty.addOwner(products.owner);
            }
        }
        pendingProducts.clear();
        laneBytes -= Math.ceilDiv(laneBytes - TYPICAL_LANE_BYTES, LANE_BYTES_DECAY_DIVISOR);
        if (byteCount < maxBytes) {
            adoptCostlyTrucks(maxBytes - byteCount, tree, dirty);
        } else if (byteCount > maxBytes + maxBytes / 2) {
            releaseTrucks(maxBytes, tree, dirty);
        }
    }

    /** Call it between batches. Lists of rivals that never change would otherwise grow with each rebuild of a truck. */
    void compactReverseLists() {
        if (reverseLists.getUsedChunkCount() <= 2 * compactChunkCount + rivalIndexLimit / 4) {
            return;
        }
        reverseLists.clear();
        for (TruckProducts products : productsByOwner.values()) {
            hits.clear();
            for (ProductBlock block : products.blocks) {
                for (int index = 0; index < block.rivalCount; index++) {
                    hits.add(block.getRival(index));
                }
            }
            hits.intStream().distinct().forEach(rival -> addReverseEntry(rival, products.owner));
        }
        compactChunkCount = reverseLists.getUsedChunkCount();
    }

    private void applyChangedOwner(int owner) {
        TruckProducts products = findProducts(owner);
        if (products != null) {
            products.isOutdated = true;
            markPending(products);
        }
        int index = TruckOwners.convertToIndex(owner);
        if (index < rivalIndexLimit) {
            hits.clear();
            reverseLists.collectSlots(index, hits);
            reverseLists.clearList(index);
            for (int position = 0; position < hits.size(); position++) {
                addChangedRival(hits.getInt(position), owner);
            }
        }
    }

    private void markPending(TruckProducts products) {
        if (!products.isPending) {
            products.isPending = true;
            pendingProducts.add(products);
        }
    }

    /** Returns whether {@code slot} is a single truck with one part, whose certificate is partial. */
    private boolean isEligible(int slot) {
        int part = parts.getFirstPart(slot);
        return part != PartTable.NONE && !fleet.getTrucks().isPart(part) && !fleet.isSufficient(part);
    }

    /** Those that need proofs anyway go first. */
    private void adoptCostlyTrucks(long freeBytes, TileTree tree, DirtyPairs dirty) {
        long freeLaneCount = freeBytes / laneBytes;
        for (int position = 0, end = dirty.getRangeCount(); position < end && freeLaneCount > 0; position++) {
            int owner = dirty.getOwner(position);
            if (!TruckOwners.isGroup(owner) && isCostly.get(owner)) {
                freeLaneCount -= adoptIfEligible(owner, freeLaneCount, tree, dirty);
            }
        }
        long reservedCount = Math.max(0, freeLaneCount - fleet.getSizeLimits().maxEarlyLaneCount());
        for (int slot = isCostly.nextSetBit(0);
                slot >= 0 && freeLaneCount > reservedCount;
                slot = isCostly.nextSetBit(slot)) {
            freeLaneCount -= adoptIfEligible(slot, freeLaneCount, tree, dirty);
        }
    }

    /** Returns about the number of new lanes, which is 0 for a truck that needs more than {@code freeLaneCount}. */
    private int adoptIfEligible(int slot, long freeLaneCount, TileTree tree, DirtyPairs dirty) {
        isCostly.clear(slot);
        savings[slot] = estimates.getMinSum();
        if (!isEligible(slot) || findReachedQueries(parts.getFirstPart(slot), tree) > freeLaneCount) {
            return 0;
        }
        TruckProducts products = new TruckProducts(slot, parts.getFirstPart(slot));
        watches.removePart(products.part);
        productsByOwner.put(slot, products);
        isAdoptedPart.set(products.part);
        markReachedPairs(slot, dirty);
        products.savings = estimates.getInitialSum(reachedQueries.cardinality());
        return ProductBlock.WIDTH + reachedQueries.cardinality();
    }

    private void releaseTrucks(long maxBytes, TileTree tree, DirtyPairs dirty) {
        long laneCount = productsByOwner.values().stream()
                .mapToLong(TruckProducts::getLaneCount)
                .sum();
        laneBytes = Math.max(laneBytes, byteCount / Math.max(ProductBlock.WIDTH, laneCount));
        for (TruckProducts products : List.copyOf(productsByOwner.values())) {
            if (byteCount > maxBytes) {
                returnToProofs(products, tree, dirty);
            }
        }
    }

    private void returnToProofs(TruckProducts products, TileTree tree, DirtyPairs dirty) {
        releaseTruck(products, dirty);
        var _ = findReachedQueries(products.part, tree);
        markReachedPairs(products.owner, dirty);
    }

    /** The members become dirty, because only the products know of this batch's arrivals, and one of those may be a witness. */
    private void releaseTruck(TruckProducts products, DirtyPairs dirty) {
        products.visitTrackingGroups(group ->
                group.queries.forEach(query -> dirty.addPairs(products.owner, query.treeIndex, query.treeIndex + 1)));
        productsByOwner.remove(products.owner);
        isAdoptedPart.clear(products.part);
        byteCount -= products.countedBytes;
        stopWatching(products);
    }

    private void stopWatching(TruckProducts products) {
        if (fleet.isWatching(products.part)) {
            fleet.stopWatching(products.part);
        }
    }

    /** Sets {@link #reachedQueries} to those for which {@code part} lists no witness, and returns their number. */
    private int findReachedQueries(int part, TileTree tree) {
        fleet.getCertificates().view(part, view);
        reachedQueries.clear();
        tree.markReachedQueries(view, scratch, false, reachedQueries);
        view.releaseView();
        return reachedQueries.cardinality();
    }

    private void markReachedPairs(int owner, DirtyPairs dirty) {
        dirty.addOwner(owner);
        reachedQueries.stream().forEach(index -> dirty.addPairs(owner, index, index + 1));
    }
}
