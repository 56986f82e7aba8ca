package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names what the zone evaluates. An <em>owner</em> is the slot of a single truck, or the negative number of a group of
 * trucks with equal criteria, fixes and weights. All trucks of a group have the same probability, so their number adds no
 * work but their output. Reads may be concurrent.
 */
final class TruckOwners {
    /**
     * The trucks of {@code owner} that have the same change in a batch.
     *
     * @param trucks the slot of one truck, or a group that stands for several until the batch ends
     */
    record Cohort(int trucks, int owner) {}

    private static final int NONE = Integer.MIN_VALUE;

    private static final class Group {
        /** The record of any truck that has been in the group. */
        final byte[] truck;

        final IntOpenHashSet slots = new IntOpenHashSet();
        final int hash;
        int publishedCount;

        /** Whether the group only names the trucks of a {@link Cohort}. */
        boolean isCohort;

        Group(byte[] truck) {
            this.truck = truck;
            hash = Candidate.hashCriteriaAndFixes(truck);
        }
    }

    // The results of regroupTrucks, which are valid until publishOwners.
    /** The owners that appeared, changed or vanished. An owner may occur twice. */
    final IntArrayList changedOwners = new IntArrayList();

    /** The trucks whose records changed only in what no probability depends on. */
    final IntArrayList relabelledSlots = new IntArrayList();

    /** The trucks that left each group, and those that joined it. */
    final List<Cohort> departures = new ArrayList<>();

    final List<Cohort> arrivals = new ArrayList<>();

    final ZoneTrucks trucks;
    private final List<@Nullable Group> groups = new ArrayList<>();
    private final IntArrayList freeGroupOwners = new IntArrayList();
    private final IntOpenHashSet changedGroupOwners = new IntOpenHashSet();
    private final Int2ObjectOpenHashMap<IntArrayList> departedSlots = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<IntArrayList> arrivedSlots = new Int2ObjectOpenHashMap<>();
    private final Int2IntOpenHashMap groupOwnersBySlot = new Int2IntOpenHashMap();

    /** After a collision the newer owner has the entry, and an equal of the older one merely starts another group. */
    private final Int2IntOpenHashMap ownersByHash = new Int2IntOpenHashMap();

    /** By slot, the current and then the published hash. */
    private int[] hashes = {};

    private final Prefetcher prefetcher = new Prefetcher();

    /** Keeps the compiler from removing the prefetching reads. */
    int prefetchedSum;

    private final BitSet hasArrived = new BitSet();
    private final BitSet hasOnlyNewCriteria = new BitSet();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final byte[] otherBuffer = new byte[Candidate.MAX_BYTE_COUNT];

    TruckOwners(ZoneTrucks trucks) {
        this.trucks = trucks;
        ownersByHash.defaultReturnValue(NONE);
    }

    static boolean isGroup(int owner) {
        return owner < 0;
    }

    /** Maps owners one to one to small numbers that are not negative. */
    static int convertToIndex(int owner) {
        return owner << 1 ^ owner >> 31;
    }

    static int convertFromIndex(int index) {
        return index >>> 1 ^ -(index & 1);
    }

    int getOwner(int slot) {
        return groupOwnersBySlot.getOrDefault(slot, slot);
    }

    /** Returns the number of trucks that {@code owner} stands for, now or at the published cut, where it must exist. */
    int getTruckCount(int owner, boolean isPublished) {
        if (!isGroup(owner)) {
            return 1;
        }
        return isPublished
                ? getGroup(owner).publishedCount
                : getGroup(owner).slots.size();
    }

    boolean exists(int owner) {
        return isGroup(owner)
                ? !getGroup(owner).slots.isEmpty()
                : trucks.current.contains(owner) && getOwner(owner) == owner;
    }

    /** Returns whether {@code owner} is a single truck of which this batch changed the criteria, but not the fixes. */
    boolean hasOnlyNewCriteria(int owner) {
        return !isGroup(owner) && hasOnlyNewCriteria.get(owner);
    }

    /** Returns a record with the criteria and fixes of {@code owner}, or null if it had none then. It may be {@code target}. */
    byte @Nullable [] findTruck(int owner, boolean isPublished, byte[] target) {
        return isGroup(owner) || trucks.contains(owner, isPublished) ? readTruck(owner, isPublished, target) : null;
    }

    /** The same for an owner that is known to exist. */
    byte[] readTruck(int owner, boolean isPublished, byte[] target) {
        return isGroup(owner) ? getGroup(owner).truck : trucks.readTruck(owner, isPublished, target);
    }

    /** Prepares {@link #readTruck} and {@link #getHash} for a group of {@code selectedOwners}, from {@code position} on. */
    void prefetchTrucks(Prefetcher callerPrefetcher, IntArrayList selectedOwners, int position) {
        callerPrefetcher.prefetchRows(hashes, 2, selectedOwners, position);
        trucks.current.prefetch(callerPrefetcher, selectedOwners, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
    }

    /** Returns {@link Candidate#hashCriteriaAndFixes} of the result of {@link #readTruck}. */
    int getHash(int owner, boolean isPublished) {
        return isGroup(owner) ? getGroup(owner).hash : hashes[2 * owner + (isPublished ? 1 : 0)];
    }

    /** Returns the trucks of a group. With {@code isPublished}, only those that were in it at the published cut too. */
    int[] listSlots(int groupOwner, boolean isPublished) {
        Group group = getGroup(groupOwner);
        return group.slots
                .intStream()
                .filter(slot -> !isPublished || group.isCohort || !hasArrived.get(slot))
                .toArray();
    }

    /** Visits up to {@code maxCount} current trucks of {@code owner}, and returns the number of all. */
    int visitSlots(int owner, int maxCount, IntConsumer visitor) {
        if (!isGroup(owner)) {
            visitor.accept(owner);
            return 1;
        }
        IntIterator slots = getGroup(owner).slots.iterator();
        for (int count = 0; count < maxCount && slots.hasNext(); count++) {
            visitor.accept(slots.nextInt());
        }
        return getGroup(owner).slots.size();
    }

    /** Assigns the changed trucks to owners. */
    void regroupTrucks() {
        hashes = IntArrays.ensureCapacity(hashes, 2 * trucks.current.getSlotLimit());
        // All leave before any joins, so that each owner in ownersByHash is up to date.
        IntArrayList unassignedSlots = new IntArrayList();
        for (int position = 0; position < trucks.changedSlots.size(); position++) {
            if (position % Prefetcher.GROUP_SIZE == 0) {
                prefetchTrucks(prefetcher, trucks.changedSlots, position);
                prefetchEntries(trucks.changedSlots, position, true);
            }
            int slot = trucks.changedSlots.getInt(position);
            if (tryLeaveOwner(slot) && trucks.current.contains(slot)) {
                hashes[2 * slot] = Candidate.hashCriteriaAndFixes(trucks.readTruck(slot, false, buffer));
                unassignedSlots.add(slot);
            }
        }
        for (int position = 0; position < unassignedSlots.size(); position++) {
            if (position % Prefetcher.GROUP_SIZE == 0) {
                prefetcher.prefetchRows(hashes, 2, unassignedSlots, position);
                prefetchEntries(unassignedSlots, position, false);
            }
            assignOwner(unassignedSlots.getInt(position));
        }
        changedGroupOwners.forEach(owner -> {
            Group group = getGroup(owner);
            boolean dependsOnCount =
                    TruckRecord.getFixCount(group.truck) > 1 && group.slots.size() != group.publishedCount;
            if (dependsOnCount || group.publishedCount == 0 || group.slots.isEmpty()) {
                changedOwners.add(owner);
            }
        });
        createCohorts(departedSlots, departures);
        createCohorts(arrivedSlots, arrivals);
    }

    /** Makes the current owners the published ones. */
    void publishOwners() {
        changedGroupOwners.forEach(owner -> {
            Group group = getGroup(owner);
            group.publishedCount = group.slots.size();
            if (group.slots.isEmpty()) {
                ownersByHash.remove(group.hash, owner);
                freeGroup(owner);
            }
        });
        Stream.concat(departures.stream(), arrivals.stream())
                .mapToInt(Cohort::trucks)
                .filter(TruckOwners::isGroup)
                .forEach(this::freeGroup);
        trucks.changedSlots.forEach(slot -> hashes[2 * slot + 1] = hashes[2 * slot]);
        changedGroupOwners.clear();
        changedOwners.clear();
        changedOwners.trim(ZoneTrucks.MAX_RETAINED_COUNT);
        relabelledSlots.clear();
        departures.clear();
        arrivals.clear();
        hasArrived.clear();
        hasOnlyNewCriteria.clear();
    }

    /** Reads the entries of {@code ownersByHash} for a group of {@code slots} in a loop that is short enough for their cache misses to overlap. */
    private void prefetchEntries(IntArrayList slots, int position, boolean isPublished) {
        int sum = 0;
        for (int index = position; index < Math.min(slots.size(), position + Prefetcher.GROUP_SIZE); index++) {
            sum += ownersByHash.get(getHash(slots.getInt(index), isPublished));
        }
        prefetchedSum = sum;
    }

    /** Returns false if the truck keeps its owner, because its criteria and fixes are the same. */
    private boolean tryLeaveOwner(int slot) {
        byte[] before = findTruck(slot, true, otherBuffer);
        if (before == null) {
            return true;
        }
        byte[] after = findTruck(slot, false, buffer);
        if (after != null && isEqual(before, after)) {
            if (trucks.isChanged(slot)) {
                relabelledSlots.add(slot);
            }
            return false;
        }
        int owner = getOwner(slot);
        if (isGroup(owner)) {
            groupOwnersBySlot.remove(slot);
            getGroup(owner).slots.remove(slot);
            changedGroupOwners.add(owner);
            departedSlots.computeIfAbsent(owner, _ -> new IntArrayList()).add(slot);
        } else {
            ownersByHash.remove(getHash(slot, true), slot);
            hasOnlyNewCriteria.set(slot, after != null && Candidate.hasSameFixes(before, after));
            if (after == null) {
                changedOwners.add(slot);
            }
        }
        return true;
    }

    private void assignOwner(int slot) {
        int hash = getHash(slot, false);
        int owner = ownersByHash.put(hash, slot);
        changedOwners.add(slot);
        if (owner == NONE || !isEqual(readTruck(owner, false, otherBuffer), readTruck(slot, false, buffer))) {
            return;
        }
        if (!isGroup(owner)) {
            int firstSlot = owner;
            owner = createGroup(trucks.current.copyTruck(slot));
            joinGroup(firstSlot, owner);
            changedOwners.add(firstSlot);
        }
        joinGroup(slot, owner);
        ownersByHash.put(hash, owner);
    }

    private int createGroup(byte[] truck) {
        if (freeGroupOwners.isEmpty()) {
            freeGroupOwners.add(~groups.size());
            groups.add(null);
        }
        int owner = freeGroupOwners.popInt();
        groups.set(~owner, new Group(truck));
        return owner;
    }

    private void freeGroup(int owner) {
        groups.set(~owner, null);
        freeGroupOwners.add(owner);
    }

    private void createCohorts(Int2ObjectOpenHashMap<IntArrayList> slotsByOwner, List<Cohort> cohorts) {
        Int2ObjectMaps.fastForEach(slotsByOwner, entry -> {
            int cohortTrucks = entry.getValue().getInt(0);
            if (entry.getValue().size() > 1) {
                cohortTrucks = createGroup(getGroup(entry.getIntKey()).truck);
                getGroup(cohortTrucks).slots.addAll(entry.getValue());
                getGroup(cohortTrucks).isCohort = true;
            }
            cohorts.add(new Cohort(cohortTrucks, entry.getIntKey()));
        });
        slotsByOwner.clear();
        slotsByOwner.trim(ZoneTrucks.MAX_RETAINED_COUNT);
    }

    private void joinGroup(int slot, int owner) {
        getGroup(owner).slots.add(slot);
        groupOwnersBySlot.put(slot, owner);
        changedGroupOwners.add(owner);
        hasArrived.set(slot);
        arrivedSlots.computeIfAbsent(owner, _ -> new IntArrayList()).add(slot);
    }

    private Group getGroup(int owner) {
        return Objects.requireNonNull(groups.get(~owner));
    }

    private static boolean isEqual(byte[] left, byte[] right) {
        return TruckRecord.getCriteria(left) == TruckRecord.getCriteria(right) && Candidate.hasSameFixes(left, right);
    }
}
