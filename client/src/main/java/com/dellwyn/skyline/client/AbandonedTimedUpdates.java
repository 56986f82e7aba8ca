package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Update;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One writer's updates with a time that have failed, but may still apply. If that time is ahead of the cluster's clock, such an
 * update would undo a later one without a time. It cannot once it has applied, so the writer repeats it first. Thread-safe.
 */
final class AbandonedTimedUpdates {
    /** A valid time is at most this far ahead of the cluster's clock. */
    private static final Duration RETENTION = Duration.ofMinutes(5);

    /** Exceeds the difference between the clocks of two nodes. */
    private static final long CLOCK_TOLERANCE_MS = 10_000;

    /** By truck, the newest update with each set of fields, which supersedes the older ones. */
    private final Cache<String, Map<Set<FieldDescriptor>, Update>> updatesByTruckId =
            CacheBuilder.newBuilder().expireAfterWrite(RETENTION).build();

    synchronized void addUpdate(Update update) {
        Map<Set<FieldDescriptor>, Update> updates = removeTruck(update.getTruckId());
        updates.merge(
                Set.copyOf(update.getAllFields().keySet()),
                update,
                (first, second) -> second.getObservedAtMs() > first.getObservedAtMs() ? second : first);
        updatesByTruckId.put(update.getTruckId(), updates);
    }

    /** Forgets the truck's updates, and returns those whose time may be ahead of {@code clusterTimeMs}. */
    synchronized List<Update> takeFutureUpdates(String truckId, long clusterTimeMs) {
        return removeTruck(truckId).values().stream()
                .filter(update -> update.getObservedAtMs() >= clusterTimeMs - CLOCK_TOLERANCE_MS)
                .toList();
    }

    boolean hasTruck(String truckId) {
        return updatesByTruckId.size() > 0 && updatesByTruckId.getIfPresent(truckId) != null;
    }

    boolean isEmpty() {
        updatesByTruckId.cleanUp();
        return updatesByTruckId.size() == 0;
    }

    private Map<Set<FieldDescriptor>, Update> removeTruck(String truckId) {
        Map<Set<FieldDescriptor>, Update> updates = updatesByTruckId.asMap().remove(truckId);
        return updates == null ? new HashMap<>() : updates;
    }
}
