package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.TagList;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The update rules for one truck, written for clarity: it keeps every update, and derives the truck from them. */
final class ModelTruck {
    private static final List<String> REQUIRED_FIELDS = List.of("price", "rating", "hours", "fixes");

    private record Value(Object content, long timeMs) {}

    private final List<FieldUpdate> updates = new ArrayList<>();
    private Value expiredFixes;

    /** The newest time of a removed truck whose tombstone has expired. */
    private long expiredRemovalMs = -1;

    Outcome applyUpdate(FieldUpdate update, long nowMs) {
        if (update.hasTimeMs() && update.getTimeMs() <= expiredRemovalMs) {
            return Outcome.SUPERSEDED;
        }
        long newestMs = findNewestTimeMs();
        List<Object> before = describeState();
        updates.add(
                update.hasTimeMs()
                        ? update
                        : update.toBuilder()
                                .setTimeMs(Math.max(nowMs, newestMs + 1))
                                .build());
        return describeState().equals(before) ? Outcome.SUPERSEDED : Outcome.APPLIED;
    }

    void markExpired() {
        expiredFixes = findValues().get("fixes");
    }

    boolean exists() {
        long removalTimeMs = findRemovalTimeMs();
        return removalTimeMs < 0
                ? findValues().keySet().containsAll(REQUIRED_FIELDS)
                : updates.stream()
                        .anyMatch(update -> update.getTimeMs() > removalTimeMs
                                && listFields(update).keySet().containsAll(REQUIRED_FIELDS));
    }

    boolean wasRemoved() {
        return findRemovalTimeMs() >= 0 || expiredRemovalMs >= 0;
    }

    /** Only format 6 keeps the time of a freed removal. */
    void forgetTombstone(boolean keepsRemoval) {
        assertThat(exists()).isFalse();
        if (!keepsRemoval) {
            expiredRemovalMs = -1;
        } else if (findRemovalTimeMs() >= 0) {
            expiredRemovalMs = findNewestTimeMs();
        }
        updates.clear();
        expiredFixes = null;
    }

    private long findNewestTimeMs() {
        return updates.stream().mapToLong(FieldUpdate::getTimeMs).max().orElse(expiredRemovalMs);
    }

    void assertMatches(byte[] row) {
        assertThat(Rows.isTruck(row)).isEqualTo(exists());
        if (!exists()) {
            return;
        }
        long criteria = TruckRecord.getCriteria(row);
        int fixOffset = TruckRecord.getFixOffset(row, 0);
        Map<String, Value> values = findValues();
        Map<String, Object> expected = new HashMap<>(Map.of(
                "equipment",
                ByteString.EMPTY,
                "available",
                true,
                "carrier_id",
                "",
                "tags",
                TagList.getDefaultInstance()));
        values.forEach((field, value) -> expected.put(field, value.content()));
        assertThat(Map.<String, Object>of(
                        "price", Criteria.getPrice(criteria),
                        "rating", Criteria.getRating(criteria),
                        "hours", Criteria.getHours(criteria),
                        "fixes", ByteString.copyFrom(row, fixOffset, TruckRecord.getByteCount(row) - fixOffset),
                        "equipment", ByteString.copyFromUtf8(TruckRecord.getEquipment(row)),
                        "carrier_id", TruckRecord.getLabels(row).carrierId(),
                        "tags",
                                TagList.newBuilder()
                                        .addAllNames(TruckRecord.getLabels(row).tags())
                                        .build(),
                        "available", (Rows.getFlags(row) & Rows.UNAVAILABLE_FLAG) == 0))
                .isEqualTo(expected);
        assertThat(TruckRecord.getFixTimeMs(row)).isEqualTo(values.get("fixes").timeMs());
        assertThat((Rows.getFlags(row) & Rows.EXPIRED_FLAG) != 0)
                .isEqualTo(values.get("fixes").equals(expiredFixes));
    }

    /** An update is applied if it changes this. */
    private List<Object> describeState() {
        return List.of(findValues(), exists() ? "exists" : findRemovalTimeMs());
    }

    private long findRemovalTimeMs() {
        return updates.stream()
                .filter(FieldUpdate::getRemove)
                .mapToLong(FieldUpdate::getTimeMs)
                .max()
                .orElse(-1);
    }

    private Map<String, Value> findValues() {
        long removalTimeMs = findRemovalTimeMs();
        Map<String, Value> values = new HashMap<>();
        for (FieldUpdate update : updates) {
            if (update.getTimeMs() > removalTimeMs) {
                listFields(update)
                        .forEach((field, content) -> values.merge(
                                field,
                                new Value(content, update.getTimeMs()),
                                (stored, next) -> next.timeMs() > stored.timeMs() ? next : stored));
            }
        }
        return values;
    }

    private static Map<String, Object> listFields(FieldUpdate update) {
        Map<String, Object> fields = new HashMap<>();
        update.getAllFields().forEach((field, value) -> fields.put(field.getName(), value));
        fields.remove("time_ms");
        return fields;
    }
}
