package com.dellwyn.skyline.server.partition.state;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Rows and their ownership numbers by truck id. A row takes the lowest free slot and keeps it until it is removed, also
 * through snapshots. So replicas agree on slots, and a zone's filters still fit after a change of leader.
 *
 * <p>For one thread. It writes under the monitor, so that other threads can read through a {@link RowView}.
 */
public final class RowTable {
    public static final int NO_SLOT = -1;

    private static final int INITIAL_CAPACITY = 64;

    private final BitSet usedSlots = new BitSet();
    private final RowStore rows = new RowStore();

    /** Weak, so that a view whose caller has timed out is released without a call of close. */
    private final List<WeakReference<RowView>> views = new ArrayList<>();

    private volatile boolean isDiscarded;
    private int[] ownershipNumbers = new int[INITIAL_CAPACITY];
    private int slotCount;
    private int rowCount;
    /** No free slot is lower. */
    private int minFreeSlot;

    private int truckCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Linear probing. A bucket is 0, or the id's hash above slot + 1, so a probe reads no row but the matching one. */
    private long[] buckets = new long[INITIAL_CAPACITY];

    /** Returns the slot of {@code id}, or {@link #NO_SLOT}. */
    public int findSlot(ByteString id) {
        return (int) buckets[findBucket(id, (int) TruckIds.computeHash(id))] - 1;
    }

    /**
     * Loads the rows that {@code hashes} probably name into the CPU cache. A lookup is three dependent cache misses;
     * here each loop issues one of them for all ids, so that they overlap. See journal/partition-rows.md.
     */
    void prefetchRows(int[] hashes) {
        int mask = buckets.length - 1;
        int sum = 0;
        for (int hash : hashes) {
            sum += (int) buckets[hash & mask];
        }
        int[] slots = new int[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            int bucket = hashes[index] & mask;
            while (buckets[bucket] != 0 && (int) (buckets[bucket] >>> 32) != hashes[index]) {
                bucket = (bucket + 1) & mask;
            }
            slots[index] = (int) buckets[bucket] - 1;
        }
        prefetchSum += sum + rows.prefetchRows(slots);
    }

    /** Returns a copy of the row in {@code slot}, which must not be free. */
    public byte[] getRow(int slot) {
        return requireNonNull(rows.copyRow(slot));
    }

    public int getOwnershipNumber(int slot) {
        return ownershipNumbers[slot];
    }

    /** Returns an upper bound on the slots in use. */
    public int getSlotCount() {
        return slotCount;
    }

    /** Returns the number of rows that are neither tombstones nor pointers. */
    public int getTruckCount() {
        return truckCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getByteCount() {
        return rows.getByteCount()
                + (long) Integer.BYTES * ownershipNumbers.length
                + (long) Long.BYTES * buckets.length;
    }

    /** Returns the free slots below the highest one in use. */
    BitSet findFreeSlots() {
        BitSet freeSlots = (BitSet) usedSlots.clone();
        freeSlots.flip(0, usedSlots.length());
        return freeSlots;
    }

    /** Returns the slot of {@code truck} if its row has the same ownership number, or else {@link #NO_SLOT}. */
    int findSlotAtOwnershipNumber(Ownership truck) {
        int slot = findSlot(truck.getTruckId());
        return slot != NO_SLOT && ownershipNumbers[slot] == truck.getOwnershipNumber() ? slot : NO_SLOT;
    }

    /** Copies up to {@code maxCount} slots from {@code firstSlot}, for use on another thread. */
    public RowRange copyRange(int firstSlot, int maxCount) {
        int start = Math.min(firstSlot, slotCount);
        int end = start + Math.min(maxCount, slotCount - start);
        byte[] @Nullable [] copies = new byte[end - start][];
        Arrays.setAll(copies, index -> rows.copyRow(start + index));
        return new RowRange(index -> copies[index], Arrays.copyOfRange(ownershipNumbers, start, end));
    }

    /** Copies all slots, for use on another thread. */
    public RowRange copyAll() {
        return new RowRange(rows.copyStore()::copyRow, Arrays.copyOf(ownershipNumbers, slotCount));
    }

    /** Returns a view of all slots, for use on any thread. It copies no row that stays unchanged. */
    public synchronized RowView openView() {
        views.removeIf(reference -> getOpenView(reference) == null);
        RowView view = new RowView(this);
        views.add(new WeakReference<>(view));
        return view;
    }

    /** Records that only views still use this table. Called from any thread. */
    public void markDiscarded() {
        isDiscarded = true;
    }

    boolean isDiscarded() {
        return isDiscarded;
    }

    RowView.SavedRow copySlot(int slot) {
        return new RowView.SavedRow(rows.copyRow(slot), ownershipNumbers[slot]);
    }

    /** Returns a systematic sample of about {@code sampleCount} trucks, in which every truck is equally likely. */
    public List<byte[]> sampleTrucks(int sampleCount, RandomGenerator random) {
        double stride = Math.max(1, (double) truckCount / sampleCount);
        List<byte[]> sample = new ArrayList<>();
        for (double position = random.nextDouble(stride); position < slotCount; position += stride) {
            if (rows.isTruck((int) position)) {
                sample.add(getRow((int) position));
            }
        }
        return sample;
    }

    void forEachRow(Consumer<byte[]> consumer) {
        usedSlots.stream().forEach(slot -> consumer.accept(getRow(slot)));
    }

    /** Passes a copy of each row to {@code modification}, and stores it. */
    public void modifyRows(Consumer<byte[]> modification) {
        usedSlots.stream().forEach(slot -> {
            byte[] row = getRow(slot);
            modification.accept(row);
            replaceRow(slot, row);
        });
    }

    synchronized void replaceRow(int slot, byte[] row) {
        saveRowInViews(slot);
        truckCount += (Rows.isTruck(row) ? 1 : 0) - (rows.isTruck(slot) ? 1 : 0);
        rows.putRow(slot, row);
    }

    /** Inserts or replaces the row of {@code id}, and returns its slot. */
    int putRow(ByteString id, byte[] row, int ownershipNumber) {
        minFreeSlot = usedSlots.nextClearBit(minFreeSlot);
        return putRow(id, row, ownershipNumber, minFreeSlot);
    }

    /** The same, but a new row takes {@code freeSlot}. */
    synchronized int putRow(ByteString id, byte[] row, int ownershipNumber, int freeSlot) {
        if (getRowCount() >= buckets.length / 4 * 3) {
            growBuckets();
        }
        int hash = (int) TruckIds.computeHash(id);
        int bucket = findBucket(id, hash);
        if (buckets[bucket] == 0) {
            occupySlot(freeSlot);
            buckets[bucket] = (long) hash << 32 | (freeSlot + 1);
        }
        int slot = (int) buckets[bucket] - 1;
        replaceRow(slot, row);
        ownershipNumbers[slot] = ownershipNumber;
        return slot;
    }

    synchronized void removeRow(ByteString id) {
        int vacant = findBucket(id, (int) TruckIds.computeHash(id));
        if (buckets[vacant] == 0) {
            return;
        }
        int slot = (int) buckets[vacant] - 1;
        saveRowInViews(slot);
        truckCount -= rows.isTruck(slot) ? 1 : 0;
        rows.removeRow(slot);
        usedSlots.clear(slot);
        rowCount--;
        minFreeSlot = Math.min(minFreeSlot, slot);
        // Backward-shift deletion keeps every probe sequence free of empty buckets.
        int mask = buckets.length - 1;
        for (int next = (vacant + 1) & mask; buckets[next] != 0; next = (next + 1) & mask) {
            int probeLength = (next - (int) (buckets[next] >>> 32)) & mask;
            if (probeLength >= ((next - vacant) & mask)) {
                buckets[vacant] = buckets[next];
                vacant = next;
            }
        }
        buckets[vacant] = 0;
    }

    /** Must precede every change of {@code slot}. */
    private void saveRowInViews(int slot) {
        RowView.SavedRow saved = null;
        for (int index = views.size() - 1; index >= 0; index--) {
            RowView view = getOpenView(views.get(index));
            if (view == null) {
                views.remove(index);
            } else if (view.sharesSlot(slot)) {
                saved = saved == null ? copySlot(slot) : saved;
                view.saveRow(slot, saved);
            }
        }
    }

    private static @Nullable RowView getOpenView(WeakReference<RowView> reference) {
        RowView view = reference.get();
        return view == null || view.isClosed() ? null : view;
    }

    /** Returns the bucket of {@code id}, or the empty bucket that ends its probe sequence. */
    private int findBucket(ByteString id, int hash) {
        int mask = buckets.length - 1;
        for (int bucket = hash & mask; ; bucket = (bucket + 1) & mask) {
            long entry = buckets[bucket];
            if (entry == 0 || ((int) (entry >>> 32) == hash && rows.hasId((int) entry - 1, id))) {
                return bucket;
            }
        }
    }

    private void occupySlot(int slot) {
        usedSlots.set(slot);
        rowCount++;
        slotCount = Math.max(slotCount, slot + 1);
        if (slot >= ownershipNumbers.length) {
            ownershipNumbers = Arrays.copyOf(ownershipNumbers, slot + slot / 2);
        }
    }

    private void growBuckets() {
        long[] previous = buckets;
        buckets = new long[previous.length * 2];
        int mask = buckets.length - 1;
        for (long entry : previous) {
            if (entry != 0) {
                int bucket = (int) (entry >>> 32) & mask;
                while (buckets[bucket] != 0) {
                    bucket = (bucket + 1) & mask;
                }
                buckets[bucket] = entry;
            }
        }
    }
}
