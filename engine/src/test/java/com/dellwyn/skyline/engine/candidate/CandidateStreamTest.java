package com.dellwyn.skyline.engine.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CandidateStreamTest {
    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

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
                stream.writeSnapshot(new BitSet(), inventory, new long[0], _ -> 0);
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
