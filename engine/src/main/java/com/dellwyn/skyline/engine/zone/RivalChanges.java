package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.index.TruckTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The difference between the lists of two certificates, of which the second came from the first by events alone. Mutable and reused. */
final class RivalChanges {
    /** The indices of the changed rivals in the first list, and those in the second. */
    final IntArrayList departedIndices = new IntArrayList();

    final IntArrayList arrivedIndices = new IntArrayList();

    /** The common rivals that have another index in the second list. */
    private final IntArrayList movedSlots = new IntArrayList();

    private final TruckTable rows;
    private @Nullable Certificate before;
    private @Nullable Certificate after;
    private int commonCount;

    RivalChanges(TruckTable rows) {
        this.rows = rows;
    }

    /**
     * Compares two lists, of which the second begins with {@code newCommonCount} unchanged rivals. Returns false if a changed rival is a
     * part, because another part of its truck may be among those.
     */
    boolean tryCompare(Certificate first, Certificate second, int newCommonCount) {
        before = first;
        after = second;
        commonCount = newCommonCount;
        departedIndices.clear();
        arrivedIndices.clear();
        movedSlots.clear();
        boolean hasPart = false;
        for (int index = 0; index < first.getRivalCount(); index++) {
            int slot = first.getRivalSlot(index);
            if (index < commonCount && slot == second.getRivalSlot(index)) {
                continue;
            }
            if (index < commonCount) {
                movedSlots.add(second.getRivalSlot(index));
            }
            // A removal moves a rival only to a lower index.
            if (!movedSlots.contains(slot)) {
                departedIndices.add(index);
                hasPart |= rows.isPart(slot);
            }
        }
        for (int index = commonCount; index < second.getRivalCount(); index++) {
            arrivedIndices.add(index);
            hasPart |= rows.isPart(second.getRivalSlot(index));
        }
        return !hasPart;
    }

    Certificate getBefore() {
        return Objects.requireNonNull(before);
    }

    Certificate getAfter() {
        return Objects.requireNonNull(after);
    }

    int getCommonCount() {
        return commonCount;
    }
}
