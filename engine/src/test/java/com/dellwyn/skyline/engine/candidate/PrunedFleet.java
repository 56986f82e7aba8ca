package com.dellwyn.skyline.engine.candidate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One partition, and what each of its zones holds. */
final class PrunedFleet implements CandidateSource.Sink<Tile> {
    final CandidateSource<Tile> source = new CandidateSource<>(0, new byte[0][], Map.of(), this);
    final Map<Integer, byte[]> records = new HashMap<>();
    final Map<Tile, Map<Integer, byte[]>> shippedTrucks = new LinkedHashMap<>();

    /** A zone without an entry has no filters. */
    final Map<Tile, FilterSet> filters = new HashMap<>();

    private long sequence;

    /** {@code positions} are pairs of a latitude and a longitude in degrees. */
    static byte[] createRecord(int slot, long criteria, double... positions) {
        byte[] record =
                TruckRecord.allocate(("T" + slot).getBytes(UTF_8), new byte[0], criteria, 0, positions.length / 2);
        for (int fix = 0; fix < positions.length / 2; fix++) {
            TruckRecord.setFix(record, fix, toLatE7(positions[2 * fix]), toLonE7(positions[2 * fix + 1]), 1);
        }
        return record;
    }

    /** Returns a tile that extends {@code halfWidth} from a position, in units of its cube face. */
    static Tile createTile(double lat, double lon, double halfWidth, double halfHeight) {
        FacePoint centre = FacePoint.fromE7(toLatE7(lat), toLonE7(lon));
        return new Tile(
                centre.face(),
                Math.max(-1, centre.u() - halfWidth),
                Math.min(1, centre.u() + halfWidth),
                Math.max(-1, centre.v() - halfHeight),
                Math.min(1, centre.v() + halfHeight));
    }

    void putRecord(int slot, byte @Nullable [] record) {
        records.compute(slot, (_, _) -> record);
        source.applyEntry(++sequence, new int[] {slot}, new byte[][] {record}, Map.of());
    }

    /** The zone has its snapshot after two calls of {@link CandidateSource#sealBatches}. */
    void subscribeZone(Tile tile) {
        if (shippedTrucks.putIfAbsent(tile, new HashMap<>()) == null) {
            source.subscribe(tile, tile, "", () -> filters.getOrDefault(tile, FilterSet.EMPTY));
        }
    }

    void unsubscribeZone(Tile tile) {
        shippedTrucks.remove(tile);
        source.unsubscribe(tile);
    }

    /** Seals batches until each zone is up to date. */
    void sealBatches() {
        source.sealBatches();
        shippedTrucks.keySet().forEach(tile -> source.applyInventory(tile, new byte[0]));
        source.sealBatches();
    }

    @Override
    public void onBatch(
            Tile tile,
            CandidateBatch.Kind kind,
            long batchSequence,
            long generation,
            Map<Integer, Long> dependencies,
            byte[] changes) {
        if (kind != CandidateBatch.Kind.ANNOUNCEMENT) {
            SlotChanges.decode(changes, new SlotChanges.Visitor() {
                @Override
                public void onCandidate(int slot, byte[] truck) {
                    shippedTrucks.get(tile).put(slot, truck);
                }

                @Override
                public void onEmpty(int slot) {
                    shippedTrucks.get(tile).remove(slot);
                }
            });
        }
    }

    @Override
    public void onSealed() {}

    private static int toLatE7(double lat) {
        return (int) Math.rint(1e7 * Math.clamp(lat, -90, 90));
    }

    private static int toLonE7(double lon) {
        return (int) Math.rint(1e7 * Math.IEEEremainder(lon, 360));
    }
}
