package com.dellwyn.skyline.server.gateway.watch;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import java.time.Duration;

/**
 * Limits the equipment names in queries, since each makes partitions and coordinators keep another index. Thread-safe.
 */
final class EquipmentQuota {
    static final int MAX_NAME_COUNT = 64;
    static final Duration WINDOW = Duration.ofMinutes(10);

    private final Cache<String, Boolean> recentNames;

    EquipmentQuota(Ticker ticker) {
        recentNames = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterAccess(WINDOW)
                .build();
    }

    /** Returns {@code definition}, or throws RESOURCE_EXHAUSTED if its equipment is one name too many. */
    QueryDefinition admitQuery(QueryDefinition definition) {
        if (!definition.equipment().isEmpty()) {
            admitName(definition.equipment());
        }
        return definition;
    }

    synchronized void admitName(String equipment) {
        recentNames.cleanUp();
        if (recentNames.getIfPresent(equipment) == null && recentNames.size() >= MAX_NAME_COUNT) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("equipment is \"%s\", but queries may use at most %d different names in %d minutes"
                            .formatted(equipment, MAX_NAME_COUNT, WINDOW.toMinutes()))
                    .asRuntimeException();
        }
        recentNames.put(equipment, true);
    }
}
