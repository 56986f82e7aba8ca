package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Limits the equipment names in queries that the fleet is not known to have, since each makes partitions and coordinators
 * keep another index. Such a name counts while a query uses it and for {@link #RETENTION} afterwards, as long as its
 * empty zones stay loaded. It never displaces a name of the fleet. Thread-safe.
 */
final class SelectorQuota {
    static final int MAX_NAME_COUNT = 64;
    static final Duration RETENTION = Duration.ofSeconds(10);

    private static final class Usage {
        int queryCount;
        long releasedNanos;
    }

    private final Predicate<String> isFleetEquipment;
    private final LongSupplier nanoClock;
    private final Map<String, Usage> usageByName = new HashMap<>();

    /** {@code isFleetEquipment} must accept a bounded number of names. */
    SelectorQuota(Predicate<String> isFleetEquipment, LongSupplier nanoClock) {
        this.isFleetEquipment = isFleetEquipment;
        this.nanoClock = nanoClock;
    }

    QueryDefinition acquireSelector(QueryDefinition definition) {
        acquireName(definition.getZoneSelector());
        return definition;
    }

    void releaseSelector(QueryDefinition definition) {
        releaseName(definition.getZoneSelector());
    }

    /** Counts a query until {@link #releaseName}, or throws RESOURCE_EXHAUSTED if the name is one too many. */
    void acquireName(String equipment) {
        if (!equipment.isEmpty()) {
            synchronized (this) {
                if (!usageByName.containsKey(equipment)) {
                    requireCapacity(equipment);
                }
                usageByName.computeIfAbsent(equipment, _ -> new Usage()).queryCount++;
            }
        }
    }

    void releaseName(String equipment) {
        if (!equipment.isEmpty()) {
            synchronized (this) {
                Usage usage = Objects.requireNonNull(usageByName.get(equipment));
                usage.queryCount--;
                usage.releasedNanos = nanoClock.getAsLong();
            }
        }
    }

    private void requireCapacity(String equipment) {
        long nowNanos = nanoClock.getAsLong();
        usageByName
                .values()
                .removeIf(usage -> usage.queryCount == 0 && nowNanos - usage.releasedNanos > RETENTION.toNanos());
        if (!isFleetEquipment.test(equipment)
                && usageByName.keySet().stream()
                                .filter(isFleetEquipment.negate())
                                .count()
                        >= MAX_NAME_COUNT) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "equipment is \"%s\", which few or no trucks have, and queries may use at most %d such names in %d s"
                                    .formatted(equipment, MAX_NAME_COUNT, RETENTION.toSeconds()))
                    .asRuntimeException();
        }
    }
}
