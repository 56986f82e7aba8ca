package com.dellwyn.skyline.bench.stress;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The cluster and the load of one run of {@link MemoryStress}.
 *
 * @param truckCount the number of ids that the writers use, which may be more than fit
 * @param isDense whether all trucks and pickups are in one port, where the clouds overlap
 * @param importTimeout how long the writers may run alone, until they have sent every truck once
 * @param killCount how often one node or all nodes are killed and started during the load
 */
record StressPlan(
        long seed,
        int nodeCount,
        int heapMb,
        int partitionCount,
        int truckCount,
        int fixCount,
        boolean isDense,
        int batchSize,
        Set<Load> loads,
        int killCount,
        Duration importTimeout,
        Duration loadDuration) {
    /** What runs beside the writers. */
    enum Load {
        SMALL_QUERIES,
        DETAILED_QUERIES,
        WINDOWS,
        SHARED_FILTERS,
        PRIVATE_FILTERS,
        UNREAD_STREAMS,
        ONE_SHOT_QUERIES,
        HOLDS_AND_LOOKUPS,
        FEEDS_AND_EXPORTS,
        IDLE_CONNECTIONS
    }

    private static final int BASE_MB = 50;

    static StressPlan draw(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int heapMb = drawElement(random, List.of(256, 256, 256, 384, 384, 512, 512, 1024, 2048));
        int fixCount = drawElement(random, List.of(1, 1, 4, 10, 32));
        boolean isDense = random.nextInt(5) == 0;
        double fleetFactor = drawElement(random, List.of(0.2, 0.95, 0.95, 5.0));
        int truckCount = (int) (fleetFactor * computeSupportedTruckCount(heapMb, fixCount));
        return new StressPlan(
                seed,
                drawElement(random, List.of(1, 1, 3)),
                heapMb,
                drawElement(random, List.of(4, 8, 16, 40)),
                isDense ? Math.min(truckCount, 15_000) : truckCount,
                fixCount,
                isDense,
                drawElement(random, List.of(500, 3_000, 10_000)),
                Arrays.stream(Load.values())
                        .filter(_ -> random.nextBoolean())
                        .collect(Collectors.toCollection(TreeSet::new)),
                random.nextInt(3),
                Duration.ofSeconds(random.nextInt(3) == 0 ? 0 : 15),
                Duration.ofSeconds(20));
    }

    static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns whether docs/deployment.md promises queries in all areas for a fleet of {@code fleetSize} trucks. */
    boolean isWithinSizing(int fleetSize) {
        return fleetSize <= computeSupportedTruckCount(heapMb, fixCount);
    }

    private static int computeSupportedTruckCount(int heapMb, int fixCount) {
        return (heapMb - BASE_MB) * 1024 / (fixCount <= 4 ? 3 : 6);
    }
}
