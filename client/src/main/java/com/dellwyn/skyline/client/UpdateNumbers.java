package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The {@code writer_id}, the update numbers and the send times by which partitions recognize a retry. Thread-safe. */
final class UpdateNumbers {
    private record AbandonedUpdate(long number, long firstSentAtMs) {}

    final AbandonedTimedUpdates abandonedTimedUpdates = new AbandonedTimedUpdates();

    private final long writerId = new SecureRandom().nextLong();
    private final Set<Long> pendingNumbers = new LinkedHashSet<>();

    /** By truck, its last numbered update that failed but may still apply, until a later one is acknowledged. */
    private final Map<String, AbandonedUpdate> abandonedUpdates = new HashMap<>();

    private long nextNumber;

    /** The cluster's clock minus the local monotonic one. */
    private OptionalLong clockOffsetMs = OptionalLong.empty();

    /** Returns {@code update} with the next number, unless it has a time or a number. */
    synchronized Update assignNumber(Update update) {
        if (update.hasObservedAtMs() || update.hasUpdateNumber()) {
            return update;
        }
        pendingNumbers.add(nextNumber);
        return update.toBuilder()
                .setUpdateNumber(nextNumber++)
                .setFirstSentAtMs(0)
                .build();
    }

    /** Returns {@code update}, with the number of its truck's abandoned update if it has a time and so no number. */
    synchronized Update attachAbandonedNumber(Update update) {
        AbandonedUpdate abandoned = update.hasObservedAtMs() ? abandonedUpdates.get(update.getTruckId()) : null;
        return abandoned == null
                ? update
                : update.toBuilder()
                        .setUpdateNumber(abandoned.number())
                        .setFirstSentAtMs(abandoned.firstSentAtMs())
                        .build();
    }

    synchronized void recordAbandoned(Update update) {
        abandonedUpdates.put(
                update.getTruckId(), new AbandonedUpdate(update.getUpdateNumber(), update.getFirstSentAtMs()));
    }

    synchronized boolean hasAbandonedUpdates() {
        return !abandonedUpdates.isEmpty() || !abandonedTimedUpdates.isEmpty();
    }

    /** No update of the truck up to {@code number} can apply any more. */
    synchronized void recordAcknowledged(String truckId, long number) {
        abandonedUpdates.computeIfPresent(truckId, (key, abandoned) -> abandoned.number() > number ? abandoned : null);
    }

    /** Returns the cluster's time, or 0 before a result has reported it. A partition refuses 0, and reports the time. */
    synchronized long estimateClusterTimeMs() {
        return clockOffsetMs.isPresent() ? getMonotonicMs() + clockOffsetMs.getAsLong() : 0;
    }

    synchronized void recordClusterTime(long timeMs) {
        clockOffsetMs = OptionalLong.of(timeMs - getMonotonicMs());
    }

    private static long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    synchronized void releaseNumber(long number) {
        pendingNumbers.remove(number);
    }

    synchronized UpdateRequest.Builder createRequest() {
        return UpdateRequest.newBuilder()
                .setWriterId(writerId)
                .setFirstPendingNumber(
                        pendingNumbers.isEmpty()
                                ? nextNumber
                                : pendingNumbers.iterator().next());
    }
}
