package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.model.LabelSamples;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how the selector of each query of a gateway is served, and refuses those that do not fit. Thread-safe.
 *
 * <p>A <em>shared</em> selector has an index in each partition and zones of its own, so its cost follows the trucks that it selects.
 * It counts while a query uses it and for {@link #RETENTION} afterwards, as long as its zones stay loaded. The equipment names of the
 * fleet always fit. A <em>private</em> selector is evaluated for each query in a zone of {@link NearbyTrucks}, which limits those.
 */
final class SelectorQuota {
    static final int MAX_SHARED_COUNT = 64;
    static final Duration RETENTION = Duration.ofSeconds(10);

    /** The shared selectors together select at most this multiple of the fleet, or {@link #MIN_TRUCK_LIMIT} trucks. */
    static final double MAX_FLEET_MULTIPLE = 2;

    static final long MIN_TRUCK_LIMIT = 1_000_000;

    /** Lists of carriers are mostly personal, so they are shared only after this many queries have used them. */
    static final int MAX_PRIVATE_QUERY_COUNT = 200;

    private static final class Usage {
        /** The one copy that all queries refer to. */
        final TruckSelector selector;

        int privateQueryCount;
        int sharedQueryCount;
        /** The selector in the keys of its zones while it is shared. */
        @Nullable
        String sharedKey;

        long releasedNs;

        Usage(TruckSelector selector) {
            this.selector = selector;
        }
    }

    private final Supplier<ClusterLoad> loads;
    private final LongSupplier nanoClock;
    private final long maxByteCount;
    private final Map<TruckSelector, Usage> usages = new HashMap<>();
    private final Map<TruckSelector, Usage> sharedUsages = new HashMap<>();
    private final AtomicLong byteCount = new AtomicLong();

    /** {@code maxByteCount} limits the heap usage of the selectors. */
    SelectorQuota(Supplier<ClusterLoad> loads, LongSupplier nanoClock, long maxByteCount) {
        this.loads = loads;
        this.nanoClock = nanoClock;
        this.maxByteCount = maxByteCount;
    }

    /**
     * Returns {@code definition} with the method of its selector, and counts it until {@link #releaseSelector}. Throws
     * RESOURCE_EXHAUSTED if no method fits.
     */
    QueryDefinition acquireSelector(QueryDefinition definition) {
        return definition.selector().selectsAll() ? definition : admitQuery(definition);
    }

    /** Returns the heap usage of the selectors. Takes no lock. */
    long getByteCount() {
        return byteCount.get();
    }

    /** {@code definition} is a result of {@link #acquireSelector}. */
    void releaseSelector(QueryDefinition definition) {
        if (definition.selector().selectsAll()) {
            return;
        }
        synchronized (this) {
            Usage usage = Objects.requireNonNull(usages.get(definition.selector()));
            if (definition.isPrivate()) {
                usage.privateQueryCount--;
            } else {
                usage.sharedQueryCount--;
                usage.releasedNs = nanoClock.getAsLong();
            }
            removeIfUnused(usage);
        }
    }

    private synchronized QueryDefinition admitQuery(QueryDefinition definition) {
        Usage usage = usages.get(definition.selector());
        if (usage == null || usage.sharedKey == null) {
            expireSharedSelectors();
        }
        if (usage == null) {
            requireMemory(definition.selector());
            usage = new Usage(definition.selector());
        }
        boolean isPrivate = choosePrivate(definition, usage);
        if (usages.putIfAbsent(usage.selector, usage) == null) {
            byteCount.addAndGet(usage.selector.countBytes());
        }
        if (isPrivate) {
            usage.privateQueryCount++;
            return definition.withMethod(usage.selector, NearbyTrucks.SELECTOR);
        }
        usage.sharedQueryCount++;
        if (usage.sharedKey == null) {
            usage.sharedKey = createSharedKey(usage.selector);
            sharedUsages.put(usage.selector, usage);
        }
        return definition.withMethod(usage.selector, usage.sharedKey);
    }

    /** Gateways may differ for a selector near the limit, which then has both kinds of zones. */
    private String createSharedKey(TruckSelector selector) {
        boolean usesZoneMap = TruckSelector.isEquipmentOnly(selector.getText())
                || estimateTruckCount(selector, loads.get()) > FixedZones.MAX_TRUCK_COUNT;
        return usesZoneMap ? selector.getText() : TruckSelector.WHOLE_FACE_PREFIX + selector.getText();
    }

    private boolean choosePrivate(QueryDefinition definition, Usage usage) {
        boolean mayBePrivate = definition.spec().hasMaxDistanceMiles()
                && definition.spec().getMaxDistanceMiles() <= NearbyTrucks.MAX_RADIUS_MILES;
        // A query that moves keeps its method, so that it gets a difference instead of a reset.
        if (mayBePrivate && definition.isPrivate()) {
            return true;
        }
        if (usage.sharedKey != null) {
            return false;
        }
        if (mayBePrivate && usage.selector.hasCarrierList() && usage.privateQueryCount < MAX_PRIVATE_QUERY_COUNT) {
            return true;
        }
        String refusal = findSharingRefusal(usage.selector);
        if (refusal != null && !mayBePrivate) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("%s; set max_distance_miles to at most %d, or use a filter that other queries use"
                            .formatted(refusal, NearbyTrucks.MAX_RADIUS_MILES))
                    .asRuntimeException();
        }
        return refusal != null;
    }

    private @Nullable String findSharingRefusal(TruckSelector selector) {
        ClusterLoad load = loads.get();
        if (isFleetEquipment(selector, load)) {
            return null;
        }
        List<TruckSelector> others = sharedUsages.keySet().stream()
                .filter(other -> !isFleetEquipment(other, load))
                .toList();
        if (others.size() >= MAX_SHARED_COUNT) {
            return "the filter (%s) is new, but queries may use at most %d different filters in %d s"
                    .formatted(selector.formatFields(), MAX_SHARED_COUNT, RETENTION.toSeconds());
        }
        long truckLimit = Math.max(MIN_TRUCK_LIMIT, (long) (MAX_FLEET_MULTIPLE * (double) load.getTruckCount()));
        long truckCount = estimateTruckCount(selector, load);
        long usedCount = others.stream()
                .mapToLong(other -> estimateTruckCount(other, load))
                .sum();
        return usedCount + truckCount <= truckLimit
                ? null
                : String.format(
                        Locale.ROOT,
                        "the filter (%s) is new and selects about %,d trucks, but the filters of the last %d s already select"
                                + " %,d of the %,d that all may select together",
                        selector.formatFields(),
                        truckCount,
                        RETENTION.toSeconds(),
                        usedCount,
                        truckLimit);
    }

    /** Without a sample, no truck is known to have a label, so the selector of a list of excluded carriers selects all. */
    private static long estimateTruckCount(TruckSelector selector, ClusterLoad load) {
        if (load.getSampleLabelsCount() == 0) {
            return selector.matchesTruck(LabelSamples.UNLABELLED.toByteArray()) ? load.getTruckCount() : 0;
        }
        return load.getTruckCount()
                * load.getSampleLabelsList().stream()
                        .map(ByteString::toByteArray)
                        .filter(selector::matchesTruck)
                        .count()
                / load.getSampleLabelsCount();
    }

    private static boolean isFleetEquipment(TruckSelector selector, ClusterLoad load) {
        return load.getEquipmentNamesList().contains(selector.getText());
    }

    private void requireMemory(TruckSelector selector) {
        if (getByteCount() + selector.countBytes() > maxByteCount) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(String.format(
                            Locale.ROOT,
                            "the filter (%s) is new, but this gateway's filters already take %,d of %,d bytes; use shorter lists,"
                                    + " a filter that other queries use, or another gateway",
                            selector.formatFields(),
                            getByteCount(),
                            maxByteCount))
                    .asRuntimeException();
        }
    }

    private void expireSharedSelectors() {
        long nowNs = nanoClock.getAsLong();
        for (Usage usage : List.copyOf(sharedUsages.values())) {
            if (usage.sharedQueryCount == 0 && nowNs - usage.releasedNs > RETENTION.toNanos()) {
                usage.sharedKey = null;
                sharedUsages.remove(usage.selector);
                removeIfUnused(usage);
            }
        }
    }

    private void removeIfUnused(Usage usage) {
        if (usage.sharedKey == null && usage.privateQueryCount == 0) {
            usages.remove(usage.selector);
            byteCount.addAndGet(-usage.selector.countBytes());
        }
    }
}
