package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Checks the updates of clients and converts them to stored units. Every failure is INVALID_ARGUMENT. */
public final class UpdateValidator {
    private static final long MAX_CLOCK_LEAD_MS = Duration.ofMinutes(5).toMillis();

    private static final Map<Field, FieldDescriptor> TIME_DESCRIPTORS =
            Maps.toMap(Field.ALL, field -> FieldTimes.getDescriptor().findFieldByName(field.apiName));

    private UpdateValidator() {}

    static ByteString validateId(String truckId) {
        ByteString id = ByteString.copyFromUtf8(truckId);
        if (id.isEmpty() || id.size() > TruckIds.MAX_BYTE_COUNT) {
            throw Statuses.createInvalidArgument("truck_id has %d bytes of UTF-8, but must have 1 to %d"
                    .formatted(id.size(), TruckIds.MAX_BYTE_COUNT));
        }
        // The encoder replaces an unpaired surrogate with '?', which would merge distinct ids.
        if (!id.toStringUtf8().equals(truckId)) {
            throw Statuses.createInvalidArgument("truck_id has an unpaired surrogate, but must be valid UTF-8");
        }
        return id;
    }

    public static FieldUpdate validateUpdate(Update update, long nowMs) {
        boolean hasField = update.hasPricePerMile()
                || update.hasRating()
                || update.hasHoursLeft()
                || update.hasEquipment()
                || update.hasAvailable()
                || update.getFixesCount() > 0;
        if (!hasField && !update.getRemove()) {
            throw Statuses.createInvalidArgument(
                    "the update is empty, but must have price_per_mile, rating, hours_left,"
                            + " 1 to 32 fixes, equipment, available or remove");
        }
        if (hasField && update.getRemove() && !update.hasFieldTimesMs()) {
            throw Statuses.createInvalidArgument(
                    "remove is true, so price_per_mile, rating, hours_left, fixes, equipment and available must be absent");
        }
        if (update.getExpired() && update.getFixesCount() == 0) {
            throw Statuses.createInvalidArgument("expired is true, so the update must have the fixes that are expired");
        }

        FieldUpdate.Builder stored = FieldUpdate.newBuilder().setRemove(update.getRemove());
        if (update.hasObservedAtMs()) {
            stored.setTimeMs(validateTime("observed_at_ms", update.getObservedAtMs(), nowMs));
        }
        if (update.hasPricePerMile()) {
            stored.setPrice(Quantity.PRICE.toStored("price_per_mile", update.getPricePerMile()));
        }
        if (update.hasRating()) {
            stored.setRating(Quantity.RATING.toStored("rating", update.getRating()));
        }
        if (update.hasHoursLeft()) {
            stored.setHours(Quantity.HOURS.toStored("hours_left", update.getHoursLeft()));
        }
        if (update.hasEquipment()) {
            stored.setEquipment(ByteString.copyFromUtf8(Equipment.normalize(update.getEquipment())));
        }
        if (update.getFixesCount() > 0) {
            stored.setFixes(FixEncoder.encodeFixes(update.getFixesList(), update.hasFieldTimesMs()))
                    .setExpired(update.getExpired());
        }
        if (update.hasAvailable()) {
            stored.setAvailable(update.getAvailable());
        }
        if (update.hasFieldTimesMs()) {
            stored.setTimes(validateFieldTimes(update, UpdateRules.getFieldMask(stored.build()), nowMs));
        }
        return stored.build();
    }

    /** Returns the position of the first fix of {@code update}, which decides a truck's region. */
    static FacePoint getPosition(FieldUpdate update) {
        ByteBuffer fixes = update.getFixes().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return FacePoint.fromE7(fixes.getInt(), fixes.getInt());
    }

    private static long validateTime(String name, long timeMs, long nowMs) {
        if (timeMs < 0 || timeMs > nowMs + MAX_CLOCK_LEAD_MS) {
            throw Statuses.createInvalidArgument(
                    "%s is %d, but must be in [0, %d], at most 5 minutes ahead of the server"
                            .formatted(name, timeMs, nowMs + MAX_CLOCK_LEAD_MS));
        }
        return timeMs;
    }

    private static UpdateTimes validateFieldTimes(Update update, int fieldMask, long nowMs) {
        FieldTimes times = update.getFieldTimesMs();
        if (!update.hasObservedAtMs()) {
            throw Statuses.createInvalidArgument("observed_at_ms is missing, but field_times_ms requires it");
        }
        if (times.hasRemoval() && update.getRemove()) {
            throw Statuses.createInvalidArgument("remove is true, so field_times_ms.removal must be absent");
        }
        long fullUpdateMs = times.hasFullUpdate()
                ? validateTime("field_times_ms.full_update", times.getFullUpdate(), nowMs)
                : Rows.NEVER_MS;
        UpdateTimes.Builder stored = UpdateTimes.newBuilder()
                .setFullUpdateMs(fullUpdateMs)
                .setRemovalMs(
                        times.hasRemoval()
                                ? validateTime("field_times_ms.removal", times.getRemoval(), nowMs)
                                : Rows.NEVER_MS);
        for (Field field : Field.ALL) {
            FieldDescriptor descriptor = Objects.requireNonNull(TIME_DESCRIPTORS.get(field));
            long timeMs = update.getObservedAtMs();
            if (times.hasField(descriptor)) {
                String name = "field_times_ms." + field.apiName;
                if (!field.isIn(fieldMask)) {
                    throw Statuses.createInvalidArgument(name + " is set, so the update must have " + field.apiName);
                }
                timeMs = validateTime(name, (Long) times.getField(descriptor), nowMs);
            }
            if (times.hasFullUpdate()
                    && field.isIn(Field.REQUIRED_MASK)
                    && (!field.isIn(fieldMask) || timeMs < fullUpdateMs)) {
                throw Statuses.createInvalidArgument(
                        "field_times_ms.full_update is %d, so the update must have %s with at least that time"
                                .formatted(fullUpdateMs, field.apiName));
            }
            stored.addFieldMs(timeMs);
        }
        return stored.build();
    }
}
