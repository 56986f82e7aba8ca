package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Limits the equipment names in queries, since each makes partitions and coordinators keep another index. A name counts
 * while a query uses it and for {@link #RETENTION} afterwards, as long as its zones stay loaded. Thread-safe.
 */
final class EquipmentQuota {
    static final int MAX_NAME_COUNT = 64;
    static final Duration RETENTION = Duration.ofMinutes(10);

    private static final class Usage {
        int queryCount;
        long releasedNanos;
    }

    private final LongSupplier nanoClock;
    private final Map<String, Usage> usageByName = new HashMap<>();

    EquipmentQuota(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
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
        if (usageByName.size() >= MAX_NAME_COUNT) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("equipment is \"%s\", but queries may use at most %d different names in %d minutes"
                            .formatted(equipment, MAX_NAME_COUNT, RETENTION.toMinutes()))
                    .asRuntimeException();
        }
    }
}
