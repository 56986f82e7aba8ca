package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.RowKind;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Enters the {@link TruckOwners} in the zone's fleet. A <em>part</em> is a slot of the fleet, and stands for all fixes of
 * its owner or for one cluster of them. A freed part keeps its owner until the batch ends. Reads may be concurrent.
 */
final class PartTable {
    static final int NONE = -1;

    /** Bounds the memory of a zone in which most clouds have many distant fixes. The clouds beyond it stay whole. */
    private static final int MAX_PARTS_PER_SLOT = 3;

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final CloudSplitter splitter;
    private final IntArrayList ownersByPart = new IntArrayList();
    private final IntArrayList nextParts = new IntArrayList();

    /** By part, a bit for each of its fixes. It is set only for the parts of a split cloud. */
    private final IntArrayList fixMasks = new IntArrayList();

    private final IntArrayList freeParts = new IntArrayList();
    private final IntArrayList vacatedParts = new IntArrayList();
    private final IntArrayList masks = new IntArrayList();
    private final IntArrayList prefetchedParts = new IntArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** By {@link TruckOwners#convertToIndex}, one more than the first part. */
    private int[] firstParts = {};

    PartTable(CertifiedFleet fleet, TruckOwners owners, WorkLimits limits) {
        this.fleet = fleet;
        this.owners = owners;
        splitter = new CloudSplitter(limits.minNeighboursPerPart());
    }

    int getOwner(int part) {
        return ownersByPart.getInt(part);
    }

    void prefetchOwners(Prefetcher prefetcher, IntArrayList parts, int position) {
        prefetcher.prefetchRows(ownersByPart.elements(), 1, parts, position);
    }

    int getFirstPart(int owner) {
        int index = TruckOwners.convertToIndex(owner);
        return index < firstParts.length ? firstParts[index] - 1 : NONE;
    }

    int getNextPart(int part) {
        return nextParts.getInt(part);
    }

    int getFixMask(int part) {
        return fleet.getTrucks().isPart(part) ? fixMasks.getInt(part) : Probability.ALL_FIXES;
    }

    /** Brings the parts of the changed owners up to date. */
    void updateParts() {
        IntArrayList wideOwners = new IntArrayList();
        for (int position = 0; position < owners.changedOwners.size(); position++) {
            if (position % Prefetcher.GROUP_SIZE == 0) {
                prefetchParts(position);
            }
            int owner = owners.changedOwners.getInt(position);
            if (!owners.exists(owner)) {
                removeParts(owner);
                continue;
            }
            byte[] truck = owners.readTruck(owner, false, buffer);
            if (owners.hasOnlyNewCriteria(owner)) {
                for (int part = getFirstPart(owner); part != NONE; part = getNextPart(part)) {
                    fleet.setCriteria(part, TruckRecord.getCriteria(truck));
                }
                continue;
            }
            Ball ball = Candidate.getBall(truck);
            if (CloudSplitter.isWide(ball)) {
                wideOwners.add(owner);
            }
            // The splitter must see a wide cloud among its neighbours' when a zone loads.
            if (!CloudSplitter.isWide(ball) || (!isSplit(owner) && !CloudSplitter.isScattered(ball))) {
                putWhole(owner, truck);
            }
        }
        if (!wideOwners.isEmpty()) {
            TruckIndex index = fleet.getLaggingIndex();
            wideOwners.forEach(owner -> putWide(owner, index));
        }
    }

    /** Ends a batch. */
    void freeVacatedParts() {
        freeParts.addAll(vacatedParts);
        vacatedParts.clear();
    }

    /** Prepares the update of a group of the changed owners, from {@code position} on. */
    private void prefetchParts(int position) {
        prefetchedParts.size(Math.min(Prefetcher.GROUP_SIZE, owners.changedOwners.size() - position));
        for (int index = 0; index < prefetchedParts.size(); index++) {
            prefetchedParts.set(index, getFirstPart(owners.changedOwners.getInt(position + index)));
        }
        owners.trucks.current.prefetch(prefetcher, owners.changedOwners, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
        prefetcher.prefetchRows(nextParts.elements(), 1, prefetchedParts, 0);
        fleet.getTrucks().prefetchRows(prefetcher, prefetchedParts, 0);
    }

    private boolean isSplit(int owner) {
        return getFirstPart(owner) != NONE && getNextPart(getFirstPart(owner)) != NONE;
    }

    private void putWhole(int owner, byte[] truck) {
        if (isSplit(owner)) {
            removeParts(owner);
        }
        boolean isOwnRival = TruckOwners.isGroup(owner) && TruckRecord.getFixCount(truck) > 1;
        fleet.put(
                getFirstPart(owner) != NONE ? getFirstPart(owner) : addPart(owner),
                TruckRecord.getCriteria(truck),
                Candidate.getBall(truck),
                isOwnRival ? RowKind.EQUAL_TRUCKS : RowKind.TRUCK);
    }

    private void putWide(int owner, TruckIndex index) {
        byte[] truck = owners.readTruck(owner, false, buffer);
        splitter.splitCloud(truck, index, masks);
        int partCount = fleet.getTrucks().getTruckCount() - countParts(owner) + masks.size();
        if (masks.size() == 1 || partCount > MAX_PARTS_PER_SLOT * owners.trucks.current.getSlotLimit()) {
            putWhole(owner, truck);
            return;
        }
        if (!isSplit(owner) || countParts(owner) != masks.size()) {
            removeParts(owner);
            masks.forEach(_ -> addPart(owner));
        }
        for (int part = getFirstPart(owner), rank = 0; part != NONE; part = getNextPart(part), rank++) {
            fixMasks.set(part, masks.getInt(rank));
            fleet.put(part, TruckRecord.getCriteria(truck), splitter.encloseFixes(masks.getInt(rank)), RowKind.PART);
        }
    }

    private int countParts(int owner) {
        int count = 0;
        for (int part = getFirstPart(owner); part != NONE; part = getNextPart(part)) {
            count++;
        }
        return count;
    }

    private int addPart(int owner) {
        if (freeParts.isEmpty()) {
            freeParts.add(ownersByPart.size());
            ownersByPart.add(0);
            nextParts.add(NONE);
            fixMasks.add(0);
        }
        int part = freeParts.popInt();
        ownersByPart.set(part, owner);
        nextParts.set(part, getFirstPart(owner));
        setFirstPart(owner, part);
        return part;
    }

    private void removeParts(int owner) {
        for (int part = getFirstPart(owner); part != NONE; part = getNextPart(part)) {
            fleet.remove(part);
            vacatedParts.add(part);
        }
        setFirstPart(owner, NONE);
    }

    private void setFirstPart(int owner, int part) {
        int index = TruckOwners.convertToIndex(owner);
        firstParts = IntArrays.grow(firstParts, index + 1);
        firstParts[index] = part + 1;
    }
}
