package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The {@code writer_id} and the update numbers of one writer, by which partitions recognize a retry. Thread-safe. */
final class UpdateNumbers {
    private final long writerId = new SecureRandom().nextLong();
    private final SequencedSet<Long> pendingNumbers = new LinkedHashSet<>();
    private long nextNumber;

    /** Returns {@code update} with the next number, unless it has a time or a number. */
    synchronized Update assignNumber(Update update) {
        if (update.hasObservedAtMs() || update.hasUpdateNumber()) {
            return update;
        }
        pendingNumbers.add(nextNumber);
        return update.toBuilder().setUpdateNumber(nextNumber++).build();
    }

    synchronized void releaseNumber(long number) {
        pendingNumbers.remove(number);
    }

    synchronized UpdateRequest.Builder createRequest() {
        return UpdateRequest.newBuilder()
                .setWriterId(writerId)
                .setFirstPendingNumber(pendingNumbers.isEmpty() ? nextNumber : pendingNumbers.getFirst());
    }
}
