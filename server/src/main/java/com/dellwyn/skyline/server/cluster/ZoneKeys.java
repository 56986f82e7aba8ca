package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.proto.TileBounds;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Locale;

/** Conversions between zone keys and tiles. */
public final class ZoneKeys {
    private ZoneKeys() {}

    public static ZoneKey create(Tile tile, String equipment, int shard) {
        return ZoneKey.newBuilder()
                .setTile(TileBounds.newBuilder()
                        .setFace(tile.face())
                        .setMinU(tile.minU())
                        .setMaxU(tile.maxU())
                        .setMinV(tile.minV())
                        .setMaxV(tile.maxV()))
                .setEquipment(equipment)
                .setShard(shard)
                .build();
    }

    public static Tile getTile(ZoneKey zone) {
        TileBounds tile = zone.getTile();
        return new Tile(tile.getFace(), tile.getMinU(), tile.getMaxU(), tile.getMinV(), tile.getMaxV());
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
}
