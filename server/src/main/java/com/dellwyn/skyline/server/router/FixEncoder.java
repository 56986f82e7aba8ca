package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.StatusRuntimeException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Checks the fixes of an update and encodes them in the layout of {@link TruckRecord}. Every failure is INVALID_ARGUMENT. */
final class FixEncoder {
    private static final double MIN_WEIGHT = 1e-12;
    private static final double MAX_WEIGHT = 1e12;
    private static final double MAX_ACCURACY_METERS = 100_000;
    private static final double EARTH_RADIUS_METERS = 6_371_008.8;

    /**
     * A fix with an accuracy becomes itself and this many points at that distance, with equal weights. Their root mean
     * square distance is 0.93 times the accuracy; that of a normal distribution with 68% inside the accuracy is 0.94.
     */
    private static final int RING_FIX_COUNT = 6;

    private FixEncoder() {}

    /** {@code isRestored} admits a fix at 0,0, because an export must restore whatever is stored. */
    static ByteString encodeFixes(List<Fix> fixes, boolean isRestored) {
        int storedCount = fixes.size();
        for (Fix fix : fixes) {
            storedCount += fix.getAccuracyMeters() > 0 ? RING_FIX_COUNT : 0;
        }
        if (storedCount > TruckRecord.MAX_FIX_COUNT) {
            throw Statuses.createInvalidArgument("fixes has %d entries%s, but must have 1 to %d"
                    .formatted(
                            storedCount,
                            storedCount == fixes.size() ? "" : " with 7 for each that has accuracy_meters",
                            TruckRecord.MAX_FIX_COUNT));
        }
        ByteBuffer buffer = ByteBuffer.allocate(storedCount * Rows.FIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < fixes.size(); index++) {
            try {
                encodeFix(fixes.get(index), isRestored, buffer);
            } catch (StatusRuntimeException exception) {
                throw Statuses.createInvalidArgument(
                        "fixes[" + index + "]." + exception.getStatus().getDescription());
            }
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    private static void encodeFix(Fix fix, boolean isRestored, ByteBuffer buffer) {
        if (!fix.hasLat() || !fix.hasLon()) {
            throw Statuses.createInvalidArgument(
                    fix.hasLat()
                            ? "lon is missing, but must be in [-180, 180]"
                            : "lat is missing, but must be in [-90, 90]");
        }
        int latE7 = Quantity.LATITUDE.toStored("lat", fix.getLat());
        int lonE7 = Quantity.LONGITUDE.toStored("lon", fix.getLon());
        if (latE7 == 0 && lonE7 == 0 && !isRestored) {
            throw Statuses.createInvalidArgument(
                    "lat and lon are 0,0, which a tracker reports without a signal; leave that fix out");
        }
        double weight =
                fix.hasWeight() ? Quantity.requireInRange("weight", fix.getWeight(), MIN_WEIGHT, MAX_WEIGHT) : 1;
        if (Quantity.requireInRange("accuracy_meters", fix.getAccuracyMeters(), 0, MAX_ACCURACY_METERS) == 0) {
            buffer.putInt(latE7).putInt(lonE7).putDouble(weight);
        } else {
            encodeCloud(latE7, lonE7, fix.getAccuracyMeters(), weight, buffer);
        }
    }

    /** StrictMath gives every gateway the same points. */
    private static void encodeCloud(int latE7, int lonE7, double radiusMeters, double weight, ByteBuffer buffer) {
        double pointWeight = Math.max(MIN_WEIGHT, weight / (1 + RING_FIX_COUNT));
        buffer.putInt(latE7).putInt(lonE7).putDouble(pointWeight);
        double sinLat = StrictMath.sin(Math.toRadians(Quantity.LATITUDE.toDecimal(latE7)));
        double cosLat = StrictMath.cos(Math.toRadians(Quantity.LATITUDE.toDecimal(latE7)));
        double sinArc = StrictMath.sin(radiusMeters / EARTH_RADIUS_METERS);
        double cosArc = StrictMath.cos(radiusMeters / EARTH_RADIUS_METERS);
        for (int index = 0; index < RING_FIX_COUNT; index++) {
            double bearing = 2 * Math.PI * index / RING_FIX_COUNT;
            double north = sinArc * StrictMath.cos(bearing);
            // The point as a unit vector, with the fix's meridian in the plane y = 0. This also holds at a pole.
            double x = cosArc * cosLat - north * sinLat;
            double y = sinArc * StrictMath.sin(bearing);
            double z = cosArc * sinLat + north * cosLat;
            double lat = Math.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
            double lon = Quantity.LONGITUDE.toDecimal(lonE7) + Math.toDegrees(StrictMath.atan2(y, x));
            buffer.putInt(Quantity.LATITUDE.toStored("lat", lat))
                    .putInt(Quantity.LONGITUDE.toStored("lon", Math.IEEEremainder(lon, 360)))
                    .putDouble(pointWeight);
        }
    }
}
