package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The update rules for one truck, written for clarity. */
final class ModelTruck {
    private final Map<String, Object> values = new HashMap<>();
    private final Map<String, Long> times = new HashMap<>();
    private long removalTimeMs = -1;

    Outcome applyUpdate(FieldUpdate update, long nowMs) {
        long newestMs = times.values().stream().reduce(removalTimeMs, Math::max);
        long timeMs = update.hasTimeMs() ? update.getTimeMs() : Math.max(nowMs, newestMs + 1);
        if (timeMs <= removalTimeMs || (update.getRemove() && timeMs < newestMs)) {
            return Outcome.SUPERSEDED;
        }
        if (update.getRemove()) {
            values.clear();
            times.clear();
            removalTimeMs = timeMs;
            return Outcome.APPLIED;
        }
        Map<String, Object> fields = new HashMap<>();
        update.getAllFields().forEach((field, value) -> fields.put(field.getName(), value));
        fields.remove("time_ms");
        if (values.isEmpty() && !fields.keySet().containsAll(List.of("price", "rating", "hours", "fixes"))) {
            return Outcome.NOT_FOUND;
        }
        fields.keySet().removeIf(field -> times.getOrDefault(field, -1L) >= timeMs);
        values.putAll(fields);
        fields.keySet().forEach(field -> times.put(field, timeMs));
        return fields.isEmpty() ? Outcome.SUPERSEDED : Outcome.APPLIED;
    }

    boolean exists() {
        return !values.isEmpty();
    }

    void forgetTombstone() {
        removalTimeMs = -1;
    }

    void assertMatches(byte[] row) {
        long criteria = TruckRecord.getCriteria(row);
        int fixOffset = TruckRecord.getFixOffset(row, 0);
        Map<String, Object> expected = new HashMap<>(values);
        expected.putIfAbsent("equipment", ByteString.EMPTY);
        assertThat(Map.<String, Object>of(
                        "price", Criteria.getPrice(criteria),
                        "rating", Criteria.getRating(criteria),
                        "hours", Criteria.getHours(criteria),
                        "fixes", ByteString.copyFrom(row, fixOffset, TruckRecord.getByteCount(row) - fixOffset),
                        "equipment", ByteString.copyFromUtf8(TruckRecord.getEquipment(row))))
                .isEqualTo(expected);
        assertThat(TruckRecord.getFixTimeMs(row)).isEqualTo(times.get("fixes"));
    }
}
