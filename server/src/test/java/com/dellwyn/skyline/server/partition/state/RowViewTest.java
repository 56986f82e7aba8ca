package com.dellwyn.skyline.server.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RowViewTest {
    private final Random random = new Random(1);
    private final RowTable table = new RowTable();

    @Test
    void viewsMatchCopiesWhileAnotherThreadInsertsResizesAndRemovesRows() {
        Map<RowView, RowRange> copies = new LinkedHashMap<>();
        for (int round = 0; round < 20; round++) {
            copies.put(table.openView(), table.copyAll());
            CompletableFuture<Void> writer = CompletableFuture.runAsync(this::changeRows);
            copies.forEach(RowViewTest::assertEqualRows);
            writer.join();
        }
        copies.forEach(RowViewTest::assertEqualRows);
    }

    @Test
    void viewRetainsTheWholeTableOnceThatIsDiscarded() {
        changeRows();
        RowView view = table.openView();
        assertThat(view.getRetainedBytes()).isZero();

        table.markDiscarded();

        assertThat(view.getRetainedBytes()).isEqualTo(table.getByteCount());
    }

    private void changeRows() {
        for (int step = 0; step < 2_000; step++) {
            ByteString id = ByteString.copyFromUtf8("T" + random.nextInt(2_000));
            if (random.nextInt(3) == 0) {
                table.removeRow(id);
            } else {
                byte[] row = Rows.createEmptyRow(id, random.nextLong());
                table.putRow(id, Arrays.copyOf(row, row.length + random.nextInt(30)), random.nextInt());
            }
        }
    }

    private static void assertEqualRows(RowView view, RowRange expected) {
        RowRange rows = view.getRows();
        assertThat(rows.getSlotCount()).isEqualTo(expected.getSlotCount());
        for (int slot = 0; slot < rows.getSlotCount(); slot++) {
            assertThat(rows.getRow(slot)).isEqualTo(expected.getRow(slot));
            assertThat(rows.getOwnershipNumber(slot)).isEqualTo(expected.getOwnershipNumber(slot));
        }
    }
}
