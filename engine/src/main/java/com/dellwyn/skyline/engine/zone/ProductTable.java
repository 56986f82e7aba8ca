package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.ChartedCurves;
import com.dellwyn.skyline.engine.certificate.ReverseLists;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which trucks keep their {@link TruckProducts}, and finds those that a batch concerns. A proof from scratch multiplies
 * all its rivals again when one has changed, where a kept product replaces one factor. So a truck is <em>adopted</em> at the first
 * batch that concerns it after a long proof, and is released when it changes while its products have few factors. See
 * journal/kept-products.md. Reads may be concurrent.
 */
final class ProductTable {
    private static final int TYPICAL_LANE_BYTES = 300;

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final WatchTable watches;
    private final int minRivalCount;
    private final Int2ObjectOpenHashMap<TruckProducts> productsByOwner = new Int2ObjectOpenHashMap<>();

    /** By {@link TruckOwners#convertToIndex} of a rival, the owners that have it in a block. */
    private final ReverseLists reverseLists = new ReverseLists();

    private final BitSet isAdoptedPart = new BitSet();

    /** By slot, the trucks whose last proofs were long. */
    private final BitSet isCostly = new BitSet();

    private final List<TruckProducts> pendingProducts = new ArrayList<>();
    private final IntArrayList hits = new IntArrayList();
    private final Certificate view = new Certificate();
    private final ChartedCurves scratch = new ChartedCurves();
    private final BitSet reachedQueries = new BitSet();
    private int rivalIndexLimit;
    private int compactChunkCount;
    private long byteCount;

    ProductTable(CertifiedFleet fleet, TruckOwners owners, PartTable parts, WatchTable watches, WorkLimits limits) {
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        this.watches = watches;
        minRivalCount = limits.minKeptFactorCount() * 2 / 3;
    }

    boolean isEmpty() {
        return productsByOwner.isEmpty();
    }

    int getTruckCount() {
        return productsByOwner.size();
    }

    long countBytes() {
        return byteCount + (long) Integer.BYTES * rivalIndexLimit;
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

    void markCostly(int slot) {
        isCostly.set(slot);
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
            if (isEligible(products.owner)
                    && parts.getFirstPart(products.owner) == products.part
                    && (!products.isOutdated || products.hasRivals(minRivalCount))) {
                dirty.addOwner(products.owner);
            } else {
                // Its new certificate has made all pairs dirty.
                releaseTruck(products);
            }
        }
        pendingProducts.clear();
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

    private void adoptCostlyTrucks(long freeBytes, TileTree tree, DirtyPairs dirty) {
        for (int position = 0, end = dirty.getRangeCount(); position < end && freeBytes > 0; position++) {
            int owner = dirty.getOwner(position);
            if (TruckOwners.isGroup(owner) || !isCostly.get(owner)) {
                continue;
            }
            isCostly.clear(owner);
            if (isEligible(owner)) {
                int part = parts.getFirstPart(owner);
                watches.removePart(part);
                productsByOwner.put(owner, new TruckProducts(owner, part));
                isAdoptedPart.set(part);
                markReachedPairs(owner, part, tree, dirty);
                freeBytes -= (long) TYPICAL_LANE_BYTES * (ProductBlock.WIDTH + reachedQueries.cardinality());
            }
        }
    }

    private void releaseTrucks(long maxBytes, TileTree tree, DirtyPairs dirty) {
        for (TruckProducts products : List.copyOf(productsByOwner.values())) {
            if (byteCount > maxBytes) {
                releaseTruck(products);
                markReachedPairs(products.owner, products.part, tree, dirty);
            }
        }
    }

    private void releaseTruck(TruckProducts products) {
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

    private void markReachedPairs(int owner, int part, TileTree tree, DirtyPairs dirty) {
        fleet.getCertificates().view(part, view);
        reachedQueries.clear();
        tree.markReachedQueries(view, scratch, false, reachedQueries);
        view.releaseView();
        dirty.addOwner(owner);
        reachedQueries.stream().forEach(index -> dirty.addPairs(owner, index, index + 1));
    }
}
