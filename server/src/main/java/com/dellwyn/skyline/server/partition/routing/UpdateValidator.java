package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;

/** Checks the updates of clients and converts them to stored units. Every failure is INVALID_ARGUMENT. */
final class UpdateValidator {
    private static final long MAX_CLOCK_LEAD_MS = Duration.ofMinutes(5).toMillis();
    private static final double MIN_WEIGHT = 1e-12;
    private static final double MAX_WEIGHT = 1e12;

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

    static FieldUpdate validateUpdate(Update update, long nowMs) {
        boolean hasField = update.hasPricePerMile()
                || update.hasRating()
                || update.hasHoursLeft()
                || update.hasEquipment()
                || update.getFixesCount() > 0;
        if (hasField == update.getRemove()) {
            throw Statuses.createInvalidArgument(
                    hasField
                            ? "remove is true, so price_per_mile, rating, hours_left, fixes and equipment must be absent"
                            : "the update is empty, but must have price_per_mile, rating, hours_left, 1 to 32 fixes,"
                                    + " equipment or remove");
        }
        FieldUpdate.Builder stored = FieldUpdate.newBuilder().setRemove(update.getRemove());
        if (update.hasObservedAtMs()) {
            stored.setTimeMs(validateTime(update.getObservedAtMs(), nowMs));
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
            stored.setFixes(encodeFixes(update.getFixesList()));
        }
        return stored.build();
    }

    /** Returns the position of the first fix of {@code update}, which decides a truck's region. */
    static FacePoint getPosition(FieldUpdate update) {
        ByteBuffer fixes = update.getFixes().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return FacePoint.fromE7(fixes.getInt(), fixes.getInt());
    }

    private static long validateTime(long timeMs, long nowMs) {
        if (timeMs < 0 || timeMs > nowMs + MAX_CLOCK_LEAD_MS) {
            throw Statuses.createInvalidArgument(
                    "observed_at_ms is %d, but must be in [0, %d], at most 5 minutes ahead of the server"
                            .formatted(timeMs, nowMs + MAX_CLOCK_LEAD_MS));
        }
        return timeMs;
    }

    private static ByteString encodeFixes(List<Fix> fixes) {
        if (fixes.size() > TruckRecord.MAX_FIX_COUNT) {
            throw Statuses.createInvalidArgument(
                    "fixes has %d entries, but must have 1 to %d".formatted(fixes.size(), TruckRecord.MAX_FIX_COUNT));
        }
        ByteBuffer buffer = ByteBuffer.allocate(fixes.size() * Rows.FIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < fixes.size(); index++) {
            try {
                encodeFix(fixes.get(index), buffer);
            } catch (StatusRuntimeException exception) {
                throw Statuses.createInvalidArgument(
                        "fixes[" + index + "]." + exception.getStatus().getDescription());
            }
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    private static void encodeFix(Fix fix, ByteBuffer buffer) {
        if (!fix.hasLat() || !fix.hasLon()) {
            throw Statuses.createInvalidArgument(
                    fix.hasLat()
                            ? "lon is missing, but must be in [-180, 180]"
                            : "lat is missing, but must be in [-90, 90]");
        }
        buffer.putInt(Quantity.LATITUDE.toStored("lat", fix.getLat()))
                .putInt(Quantity.LONGITUDE.toStored("lon", fix.getLon()))
                .putDouble(
                        fix.hasWeight()
                                ? Quantity.requireInRange("weight", fix.getWeight(), MIN_WEIGHT, MAX_WEIGHT)
                                : 1);
    }
}
