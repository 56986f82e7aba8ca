package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;

/**
 * Limits the effect of a carrier's future times to the period in which the truck belongs to that carrier. They order its own
 * updates like any times, but do not count as verified, and are lowered when the truck is removed or changes its carrier.
 */
final class CarrierTimes {
    private CarrierTimes() {}

    static boolean isAhead(FieldUpdate update, long nowMs) {
        return update.hasRequiredCarrierId() && update.getTimeMs() > nowMs;
    }

    /** Sets {@link Rows#CARRIER_TIME_FLAG} in {@code next}, a new row after {@code update}, until its times have passed. */
    static void updateFlag(byte[] next, FieldUpdate update, long nowMs) {
        if (isAhead(update, nowMs) || Rows.hasFlag(next, Rows.CARRIER_TIME_FLAG)) {
            Rows.setFlag(next, Rows.CARRIER_TIME_FLAG, Rows.getNewestTimeMs(next) > nowMs);
        }
    }

    /** Returns {@code row} without a carrier's future times if {@code update} then takes the truck from that carrier. */
    static byte[] lowerTimesAtTransfer(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        if (!Rows.hasFlag(row, Rows.CARRIER_TIME_FLAG) || update.hasRequiredCarrierId()) {
            return row;
        }
        byte[] lowered = FutureTimes.lowerUnverifiedTimes(row, nowMs, ageMs);
        Rows.setFlag(lowered, Rows.CARRIER_TIME_FLAG, false);
        byte[] next = UpdateRules.mergeUpdate(lowered, update, nowMs, ageMs);
        return Rows.isTruck(next) && getCarrierId(next).equals(getCarrierId(row)) ? row : lowered;
    }

    private static String getCarrierId(byte[] row) {
        return TruckRecord.getLabels(row).carrierId();
    }
}
