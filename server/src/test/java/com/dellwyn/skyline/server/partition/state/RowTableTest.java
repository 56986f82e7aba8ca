package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowTableTest {
    @Test
    void randomInsertionsAndRemovalsMatchAMap() {
        Random random = new Random(1);
        RowTable table = new RowTable();
        Map<ByteString, Integer> expectedOwnershipNumbers = new HashMap<>();
        for (int step = 0; step < 200_000; step++) {
            ByteString id = ByteString.copyFromUtf8("T" + random.nextInt(1 + step / 100));
            int slot = table.findSlot(id);
            assertThat(slot == RowTable.NO_SLOT ? null : (Integer) table.getOwnershipNumber(slot))
                    .isEqualTo(expectedOwnershipNumbers.get(id));
            if (random.nextInt(3) == 0) {
                table.removeRow(id);
                expectedOwnershipNumbers.remove(id);
            } else {
                int lowestFreeSlot = table.findFreeSlots().isEmpty()
                        ? table.getRowCount()
                        : table.findFreeSlots().nextSetBit(0);
                assertThat(table.putRow(id, Rows.createPointer(id, 0, 0), step))
                        .isEqualTo(slot == RowTable.NO_SLOT ? lowestFreeSlot : slot);
                expectedOwnershipNumbers.put(id, step);
            }
        }
        assertThat(table.getRowCount()).isEqualTo(expectedOwnershipNumbers.size());
        assertThat(table.getSlotCount()).isLessThanOrEqualTo(2_000);
    }
}
