package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.TileBounds;

/** Converts between the engine's values and protobuf messages. */
public final class Messages {
    private Messages() {}

    /** Returns an available truck: the engine sees no others. */
    public static Truck toTruck(byte[] record) {
        long criteria = TruckRecord.getCriteria(record);
        Truck.Builder truck = Truck.newBuilder()
                .setTruckId(TruckRecord.getId(record))
                .setAvailable(true)
                .setPricePerMile(Quantity.PRICE.toDecimal(Criteria.getPrice(criteria)))
                .setRating(Quantity.RATING.toDecimal(Criteria.getRating(criteria)))
                .setHoursLeft(Quantity.HOURS.toDecimal(Criteria.getHours(criteria)));
        for (int index = 0; index < TruckRecord.getFixCount(record); index++) {
            truck.addFixes(Fix.newBuilder()
                    .setLat(Quantity.LATITUDE.toDecimal(TruckRecord.getLatE7(record, index)))
                    .setLon(Quantity.LONGITUDE.toDecimal(TruckRecord.getLonE7(record, index)))
                    .setWeight(TruckRecord.getWeight(record, index)));
        }
        String equipment = TruckRecord.getEquipment(record);
        addLabels(record, truck);
        return (equipment.isEmpty() ? truck : truck.setEquipment(equipment)).build();
    }

    /** Sets the carrier and the tags of {@code record}, if it has any. */
    public static void addLabels(byte[] record, Truck.Builder truck) {
        TruckLabels labels = TruckRecord.getLabels(record);
        if (!labels.carrierId().isEmpty()) {
            truck.setCarrierId(labels.carrierId());
        }
        if (!labels.tags().isEmpty()) {
            truck.getTagsBuilder().addAllNames(labels.tags());
        }
    }

    /** Reverses {@link #toTruck}. The time of the fixes, which the message lacks, is 0. */
    public static byte[] toRecord(Truck truck) {
        long criteria = Criteria.pack(
                Quantity.PRICE.toStored("price_per_mile", truck.getPricePerMile()),
                Quantity.RATING.toStored("rating", truck.getRating()),
                Quantity.HOURS.toStored("hours_left", truck.getHoursLeft()));
        byte[] record = TruckRecord.allocate(
                truck.getTruckIdBytes().toByteArray(),
                truck.getEquipmentBytes().toByteArray(),
                new TruckLabels(truck.getCarrierId(), truck.getTags().getNamesList()).encode(),
                criteria,
                0,
                truck.getFixesCount(),
                0);
        for (int index = 0; index < truck.getFixesCount(); index++) {
            Fix fix = truck.getFixes(index);
            TruckRecord.setFix(
                    record,
                    index,
                    Quantity.LATITUDE.toStored("lat", fix.getLat()),
                    Quantity.LONGITUDE.toStored("lon", fix.getLon()),
                    fix.hasWeight() ? fix.getWeight() : 1);
        }
        return record;
    }

    public static Tile toTile(TileBounds bounds) {
        return new Tile(bounds.getFace(), bounds.getMinU(), bounds.getMaxU(), bounds.getMinV(), bounds.getMaxV());
    }

    public static TileBounds toBounds(Tile tile) {
        return TileBounds.newBuilder()
                .setFace(tile.face())
                .setMinU(tile.minU())
                .setMaxU(tile.maxU())
                .setMinV(tile.minV())
                .setMaxV(tile.maxV())
                .build();
    }
}
