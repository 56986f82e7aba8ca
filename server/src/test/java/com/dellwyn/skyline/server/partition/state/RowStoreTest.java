package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowStoreTest {
    private static final int SLOT_COUNT = 3_000;
    private static final int MAX_ROW_BYTES = TruckRecord.ID_OFFSET
            + TruckIds.MAX_BYTE_COUNT
            + Rows.MAX_EQUIPMENT_BYTES
            + 2
            + TruckLabels.MAX_CARRIER_BYTES
            + TruckLabels.MAX_TAG_COUNT * (1 + TruckLabels.MAX_TAG_BYTES)
            + 4
            + RowExtensions.MAX_BYTE_COUNT
            + TruckRecord.MAX_FIX_COUNT * Rows.FIX_BYTES
            + Rows.TRAILER_BYTES;

    @Test
    void storeAndItsCopyMatchAMapWhileRowsChangeSize() {
        Random random = new Random(1);
        RowStore store = new RowStore();
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int round = 0; round < 20; round++) {
            RowStore copy = store.copyStore();
            Map<Integer, byte[]> expectedInCopy = Map.copyOf(expected);
            // Each round moves most rows to a few sizes, which fills and empties whole pages.
            int maxLength = round == 0 ? MAX_ROW_BYTES : random.nextInt(40, MAX_ROW_BYTES);
            for (int step = 0; step < 3 * SLOT_COUNT; step++) {
                int slot = random.nextInt(SLOT_COUNT);
                if (random.nextInt(5) == 0) {
                    store.removeRow(slot);
                    expected.remove(slot);
                } else {
                    byte[] row = new byte[maxLength - random.nextInt(20)];
                    random.nextBytes(row);
                    store.putRow(slot, row);
                    expected.put(slot, row);
                }
            }
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                assertThat(store.copyRow(slot)).isEqualTo(expected.get(slot));
                assertThat(copy.copyRow(slot)).isEqualTo(expectedInCopy.get(slot));
            }
        }
    }
}
