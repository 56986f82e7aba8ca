package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import java.util.List;

/**
 * Brings the state of a few dense trucks into the cache, like a {@link Prefetcher}. Each loop follows one more reference,
 * so that the misses of different trucks overlap. Mutable and reused.
 */
final class TruckPrefetcher {
    static final int GROUP_SIZE = 32;

    private static final int FLOATS_PER_LINE = 16;

    /** Keeps the compiler from removing the reads. */
    int sum;

    /** Reads what the screening of each valid truck for its site's new queries needs. */
    void prefetchForQueries(List<DenseTruck> trucks) {
        int total = readObjects(trucks);
        for (int index = 0; index < trucks.size(); index++) {
            DenseTruck truck = trucks.get(index);
            total += readLines(truck.localFixes);
            List<TilePickups> tiles = truck.getSite().newPickups;
            for (int rank = 0; rank < tiles.size(); rank++) {
                total += truck.sums.readTile(tiles.get(rank).tileIndex);
            }
        }
        sum = total;
    }

    /** Reads what the search for each truck's events needs. */
    void prefetchForEvents(List<DenseTruck> trucks) {
        sum = readObjects(trucks);
    }

    private static int readObjects(List<DenseTruck> trucks) {
        int total = 0;
        for (int index = 0; index < trucks.size(); index++) {
            total += trucks.get(index).fixCount;
        }
        for (int index = 0; index < trucks.size(); index++) {
            DenseTruck truck = trucks.get(index);
            total += truck.rivals.size + truck.pairs.size + truck.localFixes.length + (int) truck.sums.countBytes();
            total += truck.isValid ? truck.getCloud().fixCount : 0;
        }
        return total;
    }

    private static int readLines(float[] values) {
        int total = 0;
        for (int index = 0; index < values.length; index += FLOATS_PER_LINE) {
            total += Float.floatToRawIntBits(values[index]);
        }
        return total;
    }
}
