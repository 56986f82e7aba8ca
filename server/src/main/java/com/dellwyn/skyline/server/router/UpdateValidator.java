package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.EndedHold;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.TruckHold;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PackedFixes;
import com.dellwyn.skyline.server.partition.state.RowExtensions;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.SourcePositions;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;

/** Checks the updates of clients and converts them to stored units. Every failure is INVALID_ARGUMENT. */
public final class UpdateValidator {
    /** The years 2001 to 2286 in seconds, and some weeks of 1970 in milliseconds. */
    private static final Range<Long> EPOCH_SECONDS = Range.closedOpen(1_000_000_000L, 10_000_000_000L);

    private static final long MAX_UPDATE_NUMBER = 1L << 53;

    private static final Map<Field, FieldDescriptor> TIME_DESCRIPTORS =
            Maps.toMap(Field.ALL, field -> FieldTimes.getDescriptor().findFieldByName(field.apiName));

    private UpdateValidator() {}

    /** Returns the error of each invalid update of {@code request}, by its index. */
    public static Map<Integer, Status> findInvalidUpdates(UpdateRequest request) {
        Map<Integer, Status> errorsByIndex = new HashMap<>();
        for (int index = 0; index < request.getUpdatesCount(); index++) {
            try {
                var _ = validateId(request.getUpdates(index).getTruckId());
                var _ = validateUpdate(request, index);
            } catch (StatusRuntimeException exception) {
                errorsByIndex.put(index, exception.getStatus());
            }
        }
        return errorsByIndex;
    }

    /** Returns the update at {@code index}, with packed fixes, and with its id if it has an {@code update_number}. */
    static FieldUpdate validateUpdate(UpdateRequest request, int index) {
        Update update = request.getUpdates(index);
        FieldUpdate.Builder stored = convertUpdate(update);
        if (update.getFixesCount() > 0) {
            stored.setPackedFixes(PackedFixes.packFixes(stored.getFixes())).clearFixes();
        }
        return (update.hasUpdateNumber() ? stored.setId(validateUpdateId(request, update)) : stored).build();
    }

    static ByteString validateId(String truckId) {
        return validateName("truck_id", truckId, TruckIds.MAX_BYTE_COUNT);
    }

    public static ByteString validateName(String field, String name, int maxByteCount) {
        ByteString bytes = ByteString.copyFromUtf8(name);
        if (bytes.isEmpty() || bytes.size() > maxByteCount) {
            throw Statuses.createInvalidArgument(
                    "%s has %d bytes of UTF-8, but must have 1 to %d".formatted(field, bytes.size(), maxByteCount));
        }
        // The encoder replaces an unpaired surrogate with '?', which would merge distinct names.
        if (!bytes.toStringUtf8().equals(name)) {
            throw Statuses.createInvalidArgument(field + " has an unpaired surrogate, but must be valid UTF-8");
        }
        return bytes;
    }

    public static FieldUpdate validateUpdate(Update update) {
        return convertUpdate(update).build();
    }

    private static FieldUpdate.Builder convertUpdate(Update update) {
        boolean hasField = update.hasPricePerMile()
                || update.hasRating()
                || update.hasHoursLeft()
                || update.hasEquipment()
                || update.hasAvailable()
                || update.hasCarrierId()
                || update.hasTags()
                || update.getFixesCount() > 0;
        if (!hasField && !update.getRemove()) {
            throw Statuses.createInvalidArgument(
                    "the update is empty, but must have price_per_mile, rating, hours_left,"
                            + " 1 to 32 fixes, equipment, available, carrier_id, tags or remove");
        }
        if (hasField && update.getRemove() && !update.hasFieldTimesMs()) {
            throw Statuses.createInvalidArgument(
                    "remove is true, so price_per_mile, rating, hours_left, fixes, equipment, available, carrier_id and tags must be absent");
        }
        if (update.hasFirstSentAtMs() && !update.hasUpdateNumber()) {
            throw Statuses.createInvalidArgument("update_number is missing, but first_sent_at_ms requires it");
        }
        if (update.getMustBeNewest() && !update.hasObservedAtMs()) {
            throw Statuses.createInvalidArgument("observed_at_ms is missing, but must_be_newest requires it");
        }
        if (update.getExpired() && update.getFixesCount() == 0) {
            throw Statuses.createInvalidArgument("expired is true, so the update must have the fixes that are expired");
        }

        FieldUpdate.Builder stored =
                FieldUpdate.newBuilder().setRemove(update.getRemove()).setMustBeNewest(update.getMustBeNewest());
        if (update.hasObservedAtMs()) {
            // An exported update may have a time in seconds or a fix at 0,0, which early releases accepted.
            stored.setTimeMs(
                    update.hasFieldTimesMs()
                            ? validateExportedTime("observed_at_ms", update.getObservedAtMs())
                            : validateTime(update.getObservedAtMs()));
        }
        if (update.hasSourcePosition()) {
            if (!update.hasObservedAtMs()) {
                throw Statuses.createInvalidArgument("observed_at_ms is missing, but source_position requires it");
            }
            stored.setSourcePosition(update.getSourcePosition());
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
        if (!update.getCarrierId().isEmpty()) {
            var _ = validateName("carrier_id", update.getCarrierId(), TruckLabels.MAX_CARRIER_BYTES);
        }
        if (update.hasCarrierId()) {
            stored.setCarrierId(update.getCarrierId());
        }
        if (update.hasTags()) {
            stored.getTagsBuilder()
                    .addAllNames(
                            Equipment.normalizeTags("tags", update.getTags().getNamesList()));
        }
        if (update.hasFieldTimesMs()) {
            stored.setTimes(validateFieldTimes(update, UpdateRules.getFieldMask(stored.build())));
        }
        return stored;
    }

    /** Returns {@code row} as an update. The caller adds the {@code restore_id} and the time of the backup. */
    public static FieldUpdate validateRow(TruckRow row) {
        Update update = row.getUpdate();
        var _ = validateId(update.getTruckId());
        if (!update.hasObservedAtMs() || !update.hasFieldTimesMs() || update.hasUpdateNumber()) {
            throw Statuses.createInvalidArgument(
                    "a restored row must have observed_at_ms and field_times_ms, and no update_number");
        }
        if (!row.getUnknownFields().isEmpty() || !update.getUnknownFields().isEmpty()) {
            throw Statuses.createInvalidArgument("a restored row has fields that the cluster's version does not know");
        }
        RestoredRow.Builder restored = RestoredRow.newBuilder()
                .setVersion(validateRange("version", row.getVersion(), 0, Formats.MAX_RESTORED_VERSION))
                .setPositionAgeMs(validateExportedTime("position_age_ms", row.getPositionAgeMs()));
        if (row.hasAssignedAfterMs()) {
            restored.setAssignedAfterMs(
                    validateRange("assigned_after_ms", row.getAssignedAfterMs(), Rows.NEVER_MS, Rows.MAX_TIME_MS));
        }
        try {
            SourcePositions.checkPositions(row.getSourcePositions().getEntriesList());
        } catch (IllegalArgumentException exception) {
            throw Statuses.createInvalidArgument(String.valueOf(exception.getMessage()));
        }
        restored.addAllPositions(row.getSourcePositions().getEntriesList());
        if (row.hasHold()) {
            TruckHold hold = row.getHold();
            restored.getHoldBuilder()
                    .setHoldId(validateName("hold.hold_id", hold.getHoldId(), RowExtensions.MAX_HOLD_ID_BYTES))
                    .setSubject(validateName("hold.subject", hold.getSubject(), RowExtensions.MAX_SUBJECT_BYTES));
            if (hold.hasRemainingMs()) {
                restored.getHoldBuilder().setTtlMs(validateExportedTime("hold.remaining_ms", hold.getRemainingMs()));
            }
        }
        row.getEndedHoldsList().forEach(ended -> addEndedHold(ended, restored.getEndedHoldsBuilder()));
        return validateUpdate(update).toBuilder().setRestored(restored).build();
    }

    private static void addEndedHold(EndedHold ended, EndedHoldIds.Builder ids) {
        long remainingMs = validateRange("ended_holds.remaining_ms", ended.getRemainingMs(), 0, Rows.MAX_TIME_MS);
        if (!ended.hasIdHash()) {
            ids.setOverflowRemainingMs(remainingMs);
        } else if (ended.getIdHash().length() == 16 && ended.getIdHash().chars().allMatch(HexFormat::isHexDigit)) {
            ids.addIdHashes(HexFormat.fromHexDigitsToLong(ended.getIdHash())).addRemainingMs(remainingMs);
        } else {
            throw Statuses.createInvalidArgument(
                    "ended_holds.id_hash is \"%s\", but must be 16 hexadecimal digits".formatted(ended.getIdHash()));
        }
    }

    /** Returns the id of {@code update}, which has an {@code update_number}. */
    static UpdateId validateUpdateId(UpdateRequest request, Update update) {
        if (!request.hasWriterId()) {
            throw Statuses.createInvalidArgument(
                    "writer_id is missing from the request, but update_number requires it");
        }
        if (!update.hasFirstSentAtMs()) {
            throw Statuses.createInvalidArgument(
                    "first_sent_at_ms is missing, but update_number requires it; send 0 to learn the cluster's time");
        }
        long firstPendingNumber =
                validateRange("first_pending_number", request.getFirstPendingNumber(), 0, MAX_UPDATE_NUMBER);
        // With a time, the number is that of an earlier update, which is no longer pending.
        long minNumber = update.hasObservedAtMs() ? 0 : firstPendingNumber;
        UpdateId.Builder id = UpdateId.newBuilder()
                .setWriterId(request.getWriterId())
                .setNumber(validateRange("update_number", update.getUpdateNumber(), minNumber, MAX_UPDATE_NUMBER))
                .setFirstPendingNumber(firstPendingNumber);
        // The partition checks the time, so that it can return a valid one.
        return id.setFirstSentAtMs(update.getFirstSentAtMs()).build();
    }

    /** Returns the position of the first fix of {@code update}, which decides a truck's region. */
    static FacePoint getPosition(FieldUpdate update) {
        // Both forms start with it.
        ByteString encoded = update.getFixes().isEmpty() ? update.getPackedFixes() : update.getFixes();
        ByteBuffer fixes = encoded.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return FacePoint.fromE7(fixes.getInt(), fixes.getInt());
    }

    /** The partition compares the time with its clock. */
    private static long validateTime(long timeMs) {
        if (EPOCH_SECONDS.contains(timeMs)) {
            throw Statuses.createInvalidArgument(
                    "observed_at_ms is %d, which looks like epoch seconds; multiply it by 1000".formatted(timeMs));
        }
        if (timeMs < 0 || timeMs > Rows.MAX_TIME_MS) {
            throw Statuses.createInvalidArgument(
                    "observed_at_ms is %d, but must be a Unix time in milliseconds, at most 5 minutes ahead of the server"
                            .formatted(timeMs));
        }
        return timeMs;
    }

    private static long validateExportedTime(String name, long timeMs) {
        return validateRange(name, timeMs, 0, Rows.MAX_TIME_MS);
    }

    @CanIgnoreReturnValue
    public static long validateRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw Statuses.createInvalidArgument(
                    "%s is %d, but must be in [%d, %d]".formatted(name, value, minimum, maximum));
        }
        return value;
    }

    private static UpdateTimes validateFieldTimes(Update update, int fieldMask) {
        FieldTimes times = update.getFieldTimesMs();
        if (!update.hasObservedAtMs()) {
            throw Statuses.createInvalidArgument("observed_at_ms is missing, but field_times_ms requires it");
        }
        if (times.hasRemoval() && update.getRemove()) {
            throw Statuses.createInvalidArgument("remove is true, so field_times_ms.removal must be absent");
        }
        if (times.hasExpiredRemoval() && times.hasRemoval()) {
            throw Statuses.createInvalidArgument(
                    "field_times_ms.expired_removal is set, so field_times_ms.removal must be absent");
        }
        if (times.hasExpiredRemoval() && update.getRemove() && times.getExpiredRemoval() != update.getObservedAtMs()) {
            throw Statuses.createInvalidArgument(
                    "field_times_ms.expired_removal is %d, but with remove it must equal observed_at_ms, which is %d"
                            .formatted(times.getExpiredRemoval(), update.getObservedAtMs()));
        }
        long fullUpdateMs = times.hasFullUpdate()
                ? validateExportedTime("field_times_ms.full_update", times.getFullUpdate())
                : Rows.NEVER_MS;
        UpdateTimes.Builder stored = UpdateTimes.newBuilder()
                .setFullUpdateMs(fullUpdateMs)
                .setRemovalMs(
                        times.hasRemoval()
                                ? validateExportedTime("field_times_ms.removal", times.getRemoval())
                                : Rows.NEVER_MS);
        if (times.hasExpiredRemoval()) {
            stored.setRemovalExpired(true)
                    .setRemovalMs(validateExportedTime("field_times_ms.expired_removal", times.getExpiredRemoval()));
        }
        for (Field field : Field.ALL) {
            FieldDescriptor descriptor = Objects.requireNonNull(TIME_DESCRIPTORS.get(field));
            long timeMs = update.getObservedAtMs();
            if (times.hasField(descriptor)) {
                String name = "field_times_ms." + field.apiName;
                if (!field.isIn(fieldMask)) {
                    throw Statuses.createInvalidArgument(name + " is set, so the update must have " + field.apiName);
                }
                timeMs = validateExportedTime(name, (Long) times.getField(descriptor));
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
