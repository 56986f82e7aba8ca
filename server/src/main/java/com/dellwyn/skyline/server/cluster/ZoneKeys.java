package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Conversions between zone keys and tiles. */
public final class ZoneKeys {
    private static final int MAX_UNABBREVIATED_BYTES = 160;
    private static final String DIGEST_PREFIX = " #";

    private ZoneKeys() {}

    public static ZoneKey create(Tile tile, String selector, int shard) {
        return ZoneKey.newBuilder()
                .setTile(Messages.toBounds(tile))
                .setSelector(selector)
                .setShard(shard)
                .build();
    }

    public static Tile getTile(ZoneKey zone) {
        return Messages.toTile(zone.getTile());
    }

    /** Returns whether the tiles share more than an edge. */
    public static boolean overlaps(Tile tile, Tile other) {
        return tile.face() == other.face()
                && other.minU() < tile.maxU()
                && tile.minU() < other.maxU()
                && other.minV() < tile.maxV()
                && tile.minV() < other.maxV();
    }

    /** Returns a name such as {@code 0:-0.5200..0.0312,-0.2700..0.2700/reefer#1}: face, u, v, selector and shard. */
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
                zone.getSelector().isEmpty() ? "" : "/" + abbreviateSelector(zone.getSelector()),
                zone.getShard() == 0 ? "" : "#" + zone.getShard());
    }

    /** Returns {@code selector}, or a digest that identifies it if it is too long for a token, a load report or a log line. */
    public static String abbreviateSelector(String selector) {
        if (selector.startsWith(TruckSelector.WHOLE_FACE_PREFIX)) {
            return TruckSelector.WHOLE_FACE_PREFIX
                    + abbreviateSelector(selector.substring(TruckSelector.WHOLE_FACE_PREFIX.length()));
        }
        byte[] bytes = selector.getBytes(StandardCharsets.UTF_8);
        return bytes.length <= MAX_UNABBREVIATED_BYTES
                ? selector
                : DIGEST_PREFIX + Hashing.sha256().hashBytes(bytes);
    }
}
