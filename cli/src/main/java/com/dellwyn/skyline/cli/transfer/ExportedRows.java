package com.dellwyn.skyline.cli.transfer;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Keeps the rows of an exported truck together. An update replaces all fixes, so one that has only some of those rows would
 * delete the others.
 */
final class ExportedRows {
    private final Map<RowGroup.Key, RowGroup> groupsByKey;
    private final BiConsumer<RowGroup, BadValueException> rejecter;

    ExportedRows(Map<RowGroup.Key, RowGroup> groupsByKey, BiConsumer<RowGroup, BadValueException> rejecter) {
        this.groupsByKey = groupsByKey;
        this.rejecter = rejecter;
    }

    /** Moves a truck's unedited rows into the group of its edited ones, and rejects each group that still lacks a row. */
    void reassembleTrucks(List<RowGroup> groups) {
        Set<RowGroup> mergedGroups = Collections.newSetFromMap(new IdentityHashMap<>());
        for (RowGroup group : groups) {
            if (group.isEdited() && group.fixRowCount > 0) {
                long exportTimeMs = Objects.requireNonNull(group.origin).timeMs();
                RowGroup unedited = groupsByKey.get(new RowGroup.Key(group.key.truckId(), exportTimeMs));
                if (unedited != null && tryMerge(group, unedited)) {
                    mergedGroups.add(unedited);
                }
            }
        }
        groups.removeIf(mergedGroups::contains);
        for (RowGroup group : groups) {
            if (group.origin != null && group.fixRowCount > 0 && group.fixRowCount < group.origin.fixCount()) {
                rejecter.accept(
                        group,
                        new BadValueException(
                                ("the truck was exported with %d fixes, but this update has %d: keep all of"
                                                + " its rows, or empty field_times_ms to delete the other fixes")
                                        .formatted(group.origin.fixCount(), group.fixRowCount)));
            }
        }
    }

    /** Returns whether {@code unedited} is part of the update of {@code edited}. */
    private boolean tryMerge(RowGroup edited, RowGroup unedited) {
        int fixCount = Objects.requireNonNull(edited.origin).fixCount();
        if (fixCount == ExportOrigin.UNKNOWN_FIX_COUNT) {
            rejecter.accept(
                    edited,
                    new BadValueException(
                            "line %d may be another fix of this update: give all rows of the truck the same observed_at"
                                    .formatted(unedited.lineNumber)));
            return true;
        }
        if (edited.fixRowCount + unedited.fixRowCount != fixCount) {
            return false;
        }
        try {
            edited.rejected |= unedited.rejected;
            edited.addFixesOf(unedited);
        } catch (BadValueException e) {
            rejecter.accept(edited, e);
        }
        return true;
    }
}
