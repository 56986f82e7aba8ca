package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.Inventory;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each truck of a zone one slot, however many partitions ship a copy of it, and collects the changes since the
 * published cut. An <em>origin</em> names a copy by its partition and its slot there. During a handoff two origins hold a
 * truck, and at a closed cut their copies are equal, so either may stand for it.
 */
final class CandidateStore {
    private static final long NO_ORIGIN = -1;

    /** The key that stands for {@code probe} in {@code slotsById}, whose other keys are slots plus one. */
    private static final int PROBE_KEY = -1;

    private static final int MAX_RETAINED_COUNT = 1 << 12;

    /** A truck's header and padding, and its entry in {@code changedTrucks}. */
    private static final long BYTES_PER_CHANGE = 64;

    /** Observes each change of a slot's truck, which is null if it has none. */
    interface Listener {
        void onTruckChanged(int slot, byte @Nullable [] truck);
    }

    private final TruckStore publishedTrucks;
    private final Listener listener;
    private final Int2IntOpenCustomHashMap slotsById = new Int2IntOpenCustomHashMap(new IdStrategy());
    private final Int2ObjectOpenHashMap<Long2ObjectMap<byte[]>> extraCopies = new Int2ObjectOpenHashMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final IntArrayList idHashes = new IntArrayList();
    private final LongArrayList digests = new LongArrayList();
    private final LongArrayList origins = new LongArrayList();
    private final BitSet isPublished = new BitSet();
    private final Prefetcher prefetcher = new Prefetcher();
    private final BitSet isChanged = new BitSet();

    /** The last copy of each changed slot. A slot without an origin keeps its id until the cut is published. */
    private Int2ObjectLinkedOpenHashMap<byte[]> changedTrucks = new Int2ObjectLinkedOpenHashMap<>();

    private long digestKey = Inventory.NO_KEY;
    private long changedBytes;
    private byte[] probe = {};
    private int probeHash;

    /** The caller applies each result of {@link #drainChanges} to {@code publishedTrucks} before the next change. */
    CandidateStore(TruckStore publishedTrucks, Listener listener) {
        this.publishedTrucks = publishedTrucks;
        this.listener = listener;
        slotsById.defaultReturnValue(-1);
    }

    static long packOrigin(int partition, int partitionSlot) {
        return (long) partition << 32 | partitionSlot;
    }

    long getDigestKey() {
        return digestKey;
    }

    /** The store must be empty. */
    void setDigestKey(long key) {
        digestKey = key;
    }

    int getSlotLimit() {
        return origins.size();
    }

    int getTruckCount() {
        return slotsById.size();
    }

    /** Returns the heap usage of the trucks that have changed since the published cut. */
    long countChangedBytes() {
        return changedBytes + BYTES_PER_CHANGE * changedTrucks.size();
    }

    /** Returns the slots that hold a truck. */
    IntStream streamSlots() {
        return IntStream.range(0, origins.size()).filter(slot -> origins.getLong(slot) != NO_ORIGIN);
    }

    /** Returns the truck in {@code slot}. The result may be {@code buffer}. */
    byte[] readTruck(int slot, byte[] buffer) {
        return isChanged.get(slot) ? changedTrucks.get(slot) : publishedTrucks.readTruck(slot, buffer);
    }

    /** Returns the digest of the copy of {@code origin}, without reading the published trucks. */
    long getDigest(int slot, long origin) {
        return origins.getLong(slot) == origin
                ? digests.getLong(slot)
                : Inventory.computeDigest(extraCopies.get(slot).get(origin), digestKey);
    }

    /** Adds the copy of an origin that holds none, and returns the truck's slot. */
    int addCopy(long origin, byte[] truck) {
        probe = truck;
        probeHash = hashId(truck);
        int slot = slotsById.get(PROBE_KEY);
        if (slot < 0) {
            slot = freeSlots.isEmpty() ? appendSlot() : freeSlots.popInt();
            indexSlot(slot, probeHash);
        }
        if (origins.getLong(slot) == NO_ORIGIN) {
            origins.set(slot, origin);
        }
        replaceCopy(slot, origin, truck);
        return slot;
    }

    /** Prepares changes of at most {@link Prefetcher#GROUP_SIZE} {@code slots}, of which it skips negative ones. */
    void prefetchSlots(IntArrayList slots) {
        publishedTrucks.prefetch(prefetcher, slots, 0, TruckRecord.ID_OFFSET + 1);
        prefetcher.prefetchRows(origins.elements(), 1, slots, 0);
        prefetcher.prefetchRows(digests.elements(), 1, slots, 0);
    }

    boolean holdsId(int slot, byte[] truck) {
        return isChanged.get(slot)
                ? TruckRecord.hasSameId(changedTrucks.get(slot), truck)
                : publishedTrucks.holdsId(slot, truck);
    }

    void replaceCopy(int slot, long origin, byte[] truck) {
        if (origins.getLong(slot) == origin) {
            markChanged(slot, truck);
            digests.set(slot, Inventory.computeDigest(truck, digestKey));
            listener.onTruckChanged(slot, truck);
        } else {
            extraCopies.computeIfAbsent(slot, _ -> new Long2ObjectArrayMap<>()).put(origin, truck);
        }
    }

    void removeCopy(int slot, long origin) {
        Long2ObjectMap<byte[]> extras = extraCopies.get(slot);
        if (extras == null) {
            origins.set(slot, NO_ORIGIN);
            if (!isChanged.get(slot)) {
                markChanged(slot, publishedTrucks.copyId(slot));
            }
            listener.onTruckChanged(slot, null);
            return;
        }
        if (origins.getLong(slot) == origin) {
            long nextOrigin = extras.keySet().iterator().nextLong();
            origins.set(slot, nextOrigin);
            replaceCopy(slot, nextOrigin, extras.remove(nextOrigin));
        } else {
            extras.remove(origin);
        }
        if (extras.isEmpty()) {
            extraCopies.remove(slot);
        }
    }

    /** Returns the net changes, which lead to {@code cut}, and frees the slots of the removed trucks. */
    CutChanges drainChanges(long[] cut) {
        int[] slots = new int[changedTrucks.size()];
        byte[] @Nullable [] trucks = new byte[slots.length][];
        int count = 0;
        for (var iterator = changedTrucks.int2ObjectEntrySet().fastIterator(); iterator.hasNext(); ) {
            var change = iterator.next();
            int slot = change.getIntKey();
            long origin = origins.getLong(slot);
            isChanged.clear(slot);
            if (origin == NO_ORIGIN) {
                slotsById.remove(slot + 1);
                freeSlots.add(slot);
            }
            if (isPublished.get(slot) || origin != NO_ORIGIN) {
                isPublished.set(slot, origin != NO_ORIGIN);
                slots[count] = slot;
                trucks[count++] = origin == NO_ORIGIN ? null : change.getValue();
            }
        }
        changedBytes = 0;
        // A new map is young like its values, so the collector need not track its references.
        changedTrucks = new Int2ObjectLinkedOpenHashMap<>(Math.min(slots.length, MAX_RETAINED_COUNT));
        return new CutChanges(cut, Arrays.copyOf(slots, count), Arrays.copyOf(trucks, count));
    }

    private void markChanged(int slot, byte[] truck) {
        isChanged.set(slot);
        byte[] previous = changedTrucks.put(slot, truck);
        changedBytes += truck.length - (previous == null ? 0 : previous.length);
    }

    private int appendSlot() {
        idHashes.add(0);
        digests.add(0);
        origins.add(NO_ORIGIN);
        return origins.size() - 1;
    }

    private void indexSlot(int slot, int idHash) {
        idHashes.set(slot, idHash);
        slotsById.put(slot + 1, slot);
    }

    private static int hashId(byte[] truck) {
        long hash = 0;
        for (int index = 0; index < TruckRecord.getIdLength(truck); index++) {
            hash = hash * 257 + truck[TruckRecord.ID_OFFSET + index];
        }
        return (int) HashCommon.murmurHash3(hash);
    }

    private final class IdStrategy implements IntHash.Strategy {
        @Override
        public int hashCode(int key) {
            return key == PROBE_KEY ? probeHash : idHashes.getInt(key - 1);
        }

        @Override
        public boolean equals(int left, int right) {
            if (left == PROBE_KEY && right > 0) {
                return idHashes.getInt(right - 1) == probeHash && holdsId(right - 1, probe);
            }
            return left == right;
        }
    }
}
