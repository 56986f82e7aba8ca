package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.TileBounds;

/** Converts between the engine's values and protobuf messages. */
public final class Messages {
    private Messages() {}

    public static Truck toTruck(byte[] record) {
        long criteria = TruckRecord.getCriteria(record);
        Truck.Builder truck = Truck.newBuilder()
                .setTruckId(TruckRecord.getId(record))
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
        return (equipment.isEmpty() ? truck : truck.setEquipment(equipment)).build();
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
