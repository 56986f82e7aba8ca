package com.dellwyn.skyline.bench.workload;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The parameters of a load. Equal parameters generate equal trucks, updates, queries and moves. All counts and rates
 * that this record returns are those of one shard; shards share the geography and have disjoint ids.
 *
 * @param hotspotSize the number of trucks at the port: of {@link WorkloadKind#HOTSPOT} at scale 1.0, and of {@link
 *     WorkloadKind#OVERLAP} at every scale
 * @param portPickupCount unless 0, the number of queries at every scale, all of them at the port. Each truck then gets
 *     as many updates as at scale 1.0, so a small scale has the whole load of the port.
 */
public record Workload(
        WorkloadKind kind,
        double scale,
        long seed,
        Set<Variant> variants,
        int hotspotSize,
        int portPickupCount,
        int shardIndex,
        int shardCount) {
    public static final int DEFAULT_HOTSPOT_SIZE = 50_000;

    static final List<String> EQUIPMENT_TYPES = List.of("dry_van", "reefer", "flatbed");

    /** The size of a load at scale 1.0. */
    private record FullLoad(int truckCount, int updatesPerSecond, int queryCount) {}

    private static final FullLoad STANDARD_LOAD = new FullLoad(2_000_000, 60_000, 30_000);
    private static final FullLoad REALTIME_LOAD = new FullLoad(5_000_000, 1_000_000, 150_000);
    private static final double DISPATCH_HOLDS_PER_SECOND = 200;
    private static final int QUERIES_PER_CONNECTION = 5;
    private static final double MOVE_INTERVAL_SECONDS = 30;
    private static final int MAX_PORT_PICKUP_COUNT = 1_000_000;
    private static final double MIN_SHARD_SCALE = 1e-4;
    private static final double MAX_SHARD_SCALE = 20;

    public Workload {
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new IllegalArgumentException(
                    "shard is %d/%d, but must be I/N with 0 <= I < N".formatted(shardIndex, shardCount));
        }
        if (!(scale >= MIN_SHARD_SCALE * shardCount && scale <= MAX_SHARD_SCALE * shardCount)) {
            throw new IllegalArgumentException("scale is %s, but must be in [0.0001, 20] per shard".formatted(scale));
        }
        if (hotspotSize < 0) {
            throw new IllegalArgumentException("hotspot size is %d, but must be at least 0".formatted(hotspotSize));
        }
        if (portPickupCount < 0 || portPickupCount > MAX_PORT_PICKUP_COUNT) {
            throw new IllegalArgumentException("port pickup count is %d, but must be in [0, %d]"
                    .formatted(portPickupCount, MAX_PORT_PICKUP_COUNT));
        }
        if (portPickupCount > 0 && kind != WorkloadKind.HOTSPOT && kind != WorkloadKind.OVERLAP) {
            throw new IllegalArgumentException(
                    "port pickup count is %d, but workload %s has no port; use hotspot or overlap"
                            .formatted(portPickupCount, kind));
        }
        variants = Set.copyOf(variants);
    }

    /** Creates a workload with one shard and no variants. */
    public Workload(WorkloadKind kind, double scale, long seed) {
        this(kind, scale, seed, Set.of(), DEFAULT_HOTSPOT_SIZE, 0, 0, 1);
    }

    public Workload withVariants(Variant... newVariants) {
        return new Workload(
                kind, scale, seed, Set.of(newVariants), hotspotSize, portPickupCount, shardIndex, shardCount);
    }

    public Workload withSeed(long newSeed) {
        return new Workload(kind, scale, newSeed, variants, hotspotSize, portPickupCount, shardIndex, shardCount);
    }

    public Profile createProfile() {
        return NamedProfiles.createProfile(this);
    }

    /** Returns the steady rate, without bursts and repricing. */
    public double getUpdatesPerSecond() {
        FullLoad load = getFullLoad();
        double fleetShare = portPickupCount > 0 && kind == WorkloadKind.OVERLAP
                ? (load.truckCount() * scale + hotspotSize) / (load.truckCount() + hotspotSize)
                : scale;
        return load.updatesPerSecond() * fleetShare / shardCount;
    }

    public double getMovesPerSecond() {
        return (portPickupCount > 0 ? portPickupCount : getFullLoad().queryCount() * scale)
                / MOVE_INTERVAL_SECONDS
                / shardCount;
    }

    public double getHoldsPerSecond() {
        return kind == WorkloadKind.DISPATCH ? DISPATCH_HOLDS_PER_SECOND * scale / shardCount : 0;
    }

    public int getQueryCount() {
        return portPickupCount > 0
                ? divideAmongShards(portPickupCount)
                : scaleCount(getFullLoad().queryCount());
    }

    public int getConnectionCount() {
        return Math.ceilDiv(getQueryCount(), QUERIES_PER_CONNECTION);
    }

    /** Returns the number of trucks without those that a port, a variant or dominant trucks add. */
    int getBaseTruckCount() {
        return scaleCount(getFullLoad().truckCount());
    }

    private FullLoad getFullLoad() {
        return kind == WorkloadKind.REALTIME ? REALTIME_LOAD : STANDARD_LOAD;
    }

    boolean hasVariant(Variant variant) {
        return variants.contains(variant);
    }

    int scaleCount(int countAtScaleOne) {
        return (int) Math.ceil(countAtScaleOne * scale / shardCount - 1e-6);
    }

    int divideAmongShards(int totalCount) {
        return Math.ceilDiv(totalCount, shardCount);
    }

    /** Returns a number that no other shard derives from any local index. */
    long toGlobalIndex(int localIndex) {
        return (long) localIndex * shardCount + shardIndex;
    }

    /** Returns a generator that is independent for each seed, shard and {@code streamIndex}. */
    public SplittableRandom createRandom(int streamIndex) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + 1_000L * shardIndex + streamIndex).split();
    }
}
