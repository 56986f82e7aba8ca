package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.model.Messages;
import java.util.function.LongConsumer;

/** Converts rows to the messages of the API. */
public final class RowMessages {
    private RowMessages() {}

    /** Returns the truck that has {@code record} and the {@code flags} of {@link Rows}. */
    public static Truck toTruck(byte[] record, int flags) {
        Truck truck = Messages.toTruck(record);
        if (flags == 0) {
            return truck;
        }
        Truck.Builder flagged = truck.toBuilder()
                .setAvailable((flags & Rows.UNAVAILABLE_FLAG) == 0)
                .setExpired((flags & Rows.EXPIRED_FLAG) != 0);
        return ((flags & Rows.HELD_FLAG) == 0 ? flagged : flagged.setHeld(true)).build();
    }

    /** Returns the update that gives an unknown truck all of {@code row} but its version, its ages and its hold. */
    public static Update toUpdate(byte[] row) {
        Truck truck = toTruck(row, Rows.getFlags(row));
        boolean isRemoved = Rows.isRemoved(row);
        long observedAtMs = isRemoved ? Rows.getRemovalTimeMs(row) : Rows.getNewestTimeMs(row);
        Update.Builder update = Update.newBuilder()
                .setTruckId(truck.getTruckId())
                .setRemove(isRemoved)
                .setObservedAtMs(observedAtMs);
        int fieldMask = Rows.getFieldMask(row);
        FieldTimes.Builder times = FieldTimes.newBuilder();
        for (Field field : Field.ALL) {
            if (field.isIn(fieldMask)) {
                LongConsumer timeSetter = copyField(field, truck, update, times);
                if (Rows.getTimeMs(row, field) != observedAtMs) {
                    timeSetter.accept(Rows.getTimeMs(row, field));
                }
            }
        }
        if (truck.getExpired()) {
            update.setExpired(true);
        }
        if (truck.getHeld()) {
            update.setHeld(true);
        }
        if (Rows.getFullUpdateTimeMs(row) != NEVER_MS) {
            times.setFullUpdate(Rows.getFullUpdateTimeMs(row));
        }
        if (Rows.hasFlag(row, Rows.REMOVAL_EXPIRED_FLAG)) {
            times.setExpiredRemoval(Rows.getRemovalTimeMs(row));
        } else if (!isRemoved && Rows.getRemovalTimeMs(row) != NEVER_MS) {
            times.setRemoval(Rows.getRemovalTimeMs(row));
        }
        return update.setFieldTimesMs(times).build();
    }

    /** Copies the value of {@code field}, and returns the setter of its time. */
    private static LongConsumer copyField(Field field, Truck truck, Update.Builder update, FieldTimes.Builder times) {
        return switch (field) {
            case PRICE_PER_MILE -> {
                update.setPricePerMile(truck.getPricePerMile());
                yield times::setPricePerMile;
            }
            case RATING -> {
                update.setRating(truck.getRating());
                yield times::setRating;
            }
            case HOURS_LEFT -> {
                update.setHoursLeft(truck.getHoursLeft());
                yield times::setHoursLeft;
            }
            case FIXES -> {
                update.addAllFixes(truck.getFixesList());
                yield times::setFixes;
            }
            case EQUIPMENT -> {
                update.setEquipment(truck.getEquipment());
                yield times::setEquipment;
            }
            case AVAILABLE -> {
                update.setAvailable(truck.getAvailable());
                yield times::setAvailable;
            }
            case CARRIER_ID -> {
                update.setCarrierId(truck.getCarrierId());
                yield times::setCarrierId;
            }
            case TAGS -> {
                update.setTags(truck.getTags());
                yield times::setTags;
            }
        };
    }
}
