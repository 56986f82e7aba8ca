package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Locale;

/** Conversions between zone keys and tiles, and the area in which most zones lie. */
public final class ZoneKeys {
    public static final Tile CONTINENTAL_US = new Tile(0, -0.52, 0.52, -0.27, 0.27);

    private ZoneKeys() {}

    public static ZoneKey create(Tile tile, String equipment, int shard) {
        return ZoneKey.newBuilder()
                .setTile(Messages.toBounds(tile))
                .setEquipment(equipment)
                .setShard(shard)
                .build();
    }

    public static Tile getTile(ZoneKey zone) {
        return Messages.toTile(zone.getTile());
    }

    public static boolean isInUs(Tile tile) {
        return contains(CONTINENTAL_US, tile);
    }

    /** Returns whether {@code tile} has the US zones and more. */
    public static boolean enclosesUs(Tile tile) {
        return contains(tile, CONTINENTAL_US) && !isInUs(tile);
    }

    /** Returns whether the trucks of {@code zone} are enough to answer the queries of {@code other}. */
    public static boolean covers(ZoneKey zone, ZoneKey other) {
        return zone.getEquipment().equals(other.getEquipment()) && contains(getTile(zone), getTile(other));
    }

    /** Returns a name such as {@code 0:-0.5200..0.0312,-0.2700..0.2700/reefer#1}: face, u, v, equipment and shard. */
    public static String formatName(ZoneKey zone) {
        Tile tile = getTile(zone);
        return String.format(
                Locale.ROOT,
                "%d:%.4f..%.4f,%.4f..%.4f%s%s",
                tile.face(),
                tile.minU(),
                tile.maxU(),
                tile.minV(),
                tile.maxV(),
                zone.getEquipment().isEmpty() ? "" : "/" + zone.getEquipment(),
                zone.getShard() == 0 ? "" : "#" + zone.getShard());
    }

    private static boolean contains(Tile outer, Tile inner) {
        return inner.face() == outer.face()
                && inner.minU() >= outer.minU()
                && inner.maxU() <= outer.maxU()
                && inner.minV() >= outer.minV()
                && inner.maxV() <= outer.maxV();
    }
}
