package com.dellwyn.skyline.engine.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.feedback.DistanceScale;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.Inventory;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CandidateStreamTest {
    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    @Test
    void keyedInventorySendsOnlyAChangedTruckEvenIfItsWriterChoseACollision() {
        byte[] held = Candidate.fromRecord(createRecord());
        byte[] changed = held.clone();
        // The second of two words of the id cancels the change of the first.
        int offset = Math.ceilDiv(TruckRecord.ID_OFFSET, Long.BYTES) * Long.BYTES;
        changed[offset]++;
        ByteBuffer.wrap(changed)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(offset + Long.BYTES, hashPrefix(held, offset) - hashPrefix(changed, offset));
        assertThat(sendsTruck(held, changed, Inventory.NO_KEY)).isFalse();

        assertThat(sendsTruck(held, changed, 42)).isTrue();
        assertThat(sendsTruck(held, held, 42)).isFalse();
    }

    private static byte[] createRecord() {
        byte[] record = TruckRecord.allocate(new byte[40], new byte[0], 0, 0, 1);
        TruckRecord.setFix(record, 0, 0, 0, 1);
        return record;
    }

    /** Returns the state of the digest without a key after the word at {@code lastOffset}. */
    private static long hashPrefix(byte[] truck, int lastOffset) {
        long digest = TruckRecord.getByteCount(truck);
        for (int offset = 0; offset <= lastOffset; offset += Long.BYTES) {
            digest = HashCommon.murmurHash3(digest
                    + ByteBuffer.wrap(truck).order(ByteOrder.LITTLE_ENDIAN).getLong(offset));
        }
        return digest;
    }

    private static boolean sendsTruck(byte[] held, byte[] current, long key) {
        var trucks = new TruckStore();
        trucks.put(0, current);
        var inventory = new Inventory(1, key);
        inventory.addEntry(0, Inventory.computeDigest(held, key));
        var stream =
                new CandidateStream(new Area(new Tile(0, -0.01, 0.01, -0.01, 0.01)), trucks, new ShippingCounters());
        stream.writeSnapshot(BitSet.valueOf(new long[] {1}), inventory.encode(), _ -> DistanceScale.UNHIDEABLE_KEY);
        return !Arrays.equals(stream.changes.drain(), new SlotChanges().drain());
    }

    @Test
    void randomInventoryIsRefusedOrWithdrawnWithoutALargeAllocation() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var area = new Area(new Tile(0, -0.01, 0.01, -0.01, 0.01));
        for (int seed = 0; seed < Integer.getInteger("fuzz.seeds", 2_000); seed++) {
            var random = new Random(HashCommon.murmurHash3(seed));
            byte[] inventory = new byte[ENTRY_BYTES * random.nextInt(4) + (random.nextInt(4) == 0 ? 5 : 0)];
            random.nextBytes(inventory);
            var stream = new CandidateStream(area, new TruckStore(), new ShippingCounters());
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

            try {
                stream.writeSnapshot(new BitSet(), inventory, _ -> 0);
            } catch (IllegalArgumentException e) {
                assertThat(e).as("seed %d", seed).hasMessageStartingWith("an inventory has ");
                continue;
            }

            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                    .as("seed %d", seed)
                    .isLessThan(16 << 20);
            var expected = new SlotChanges();
            ByteBuffer entries = ByteBuffer.wrap(inventory).order(ByteOrder.LITTLE_ENDIAN);
            for (int offset = 0; offset < inventory.length; offset += ENTRY_BYTES) {
                expected.addEmpty(entries.getInt(offset));
            }
            assertThat(stream.changes.drain()).as("seed %d", seed).isEqualTo(expected.drain());
        }
    }
}
