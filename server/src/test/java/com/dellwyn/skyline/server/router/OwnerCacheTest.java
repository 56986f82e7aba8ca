package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OwnerCacheTest {
    private static final int TRUCK_COUNT = 100_000;
    private static final int PARTITION_COUNT = 4_096;

    private final long[] hashes = new SplittableRandom(1).longs(TRUCK_COUNT).toArray();

    @Test
    void growingCacheLosesNoOwner() {
        OwnerCache cache = new OwnerCache(1 << 18);
        putOwners(cache, 0);
        putOwners(cache, 7);

        assertThat(countOwners(cache, 7)).isEqualTo(TRUCK_COUNT);
        assertThat(cache.findOwner(1)).isEqualTo(OwnerCache.UNKNOWN);
    }

    @Test
    void fullCacheStaysAtItsCapacity() {
        OwnerCache cache = new OwnerCache(1 << 14);
        putOwners(cache, 0);

        assertThat(countOwners(cache, 0)).isEqualTo(3 << 12);
    }

    private void putOwners(OwnerCache cache, int shift) {
        IntStream.range(0, TRUCK_COUNT)
                .forEach(index -> cache.putOwner(hashes[index], (index + shift) % PARTITION_COUNT));
    }

    private long countOwners(OwnerCache cache, int shift) {
        return IntStream.range(0, TRUCK_COUNT)
                .filter(index -> cache.findOwner(hashes[index]) == (index + shift) % PARTITION_COUNT)
                .count();
    }
}
