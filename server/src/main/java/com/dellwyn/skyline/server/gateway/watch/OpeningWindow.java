package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the first answers that one zone owes on one stream. Each is a whole answer, so unpaced openings would delay
 * every delta behind them. The limit is per zone, so a zone that is still loading blocks no other.
 */
final class OpeningWindow {
    private static final long SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final List<Priority> PRIORITIES = List.of(Priority.values());

    /** Most urgent first. An opening is admitted while fewer than its priority's limit are outstanding. */
    enum Priority {
        /** A move to another zone, or a one-shot query. */
        INTERACTIVE(32),
        /** A new query, or one that lost its coordinator. */
        BULK(16),
        /** A query that another coordinator still serves. */
        RELOCATION(2);

        private final int outstandingLimit;

        Priority(int outstandingLimit) {
            this.outstandingLimit = outstandingLimit;
        }
    }

    final ZoneKey zone;

    /** The admission time of each unanswered opening, oldest first. */
    private final SequencedMap<Opening, Long> outstanding = new LinkedHashMap<>();

    private final List<SequencedSet<Opening>> queues = Arrays.stream(Priority.values())
            .<SequencedSet<Opening>>map(_ -> new LinkedHashSet<>())
            .toList();
    private int openingCount;

    OpeningWindow(ZoneKey zone) {
        this.zone = zone;
    }

    void add(Opening opening, Priority priority) {
        queues.get(PRIORITIES.indexOf(priority)).add(opening);
        openingCount++;
    }

    /** Returns the next opening to send and counts it as outstanding, or returns null if none may be sent now. */
    @Nullable
    Opening admitNext(long nowNanos) {
        for (int index = 0; index < queues.size(); index++) {
            if (!queues.get(index).isEmpty() && outstanding.size() < PRIORITIES.get(index).outstandingLimit) {
                Opening opening = queues.get(index).removeFirst();
                outstanding.put(opening, nowNanos);
                return opening;
            }
        }
        return null;
    }

    void onAnswered(Opening opening) {
        outstanding.remove(opening);
    }

    void remove(Opening opening) {
        outstanding.remove(opening);
        queues.forEach(queue -> queue.remove(opening));
        openingCount--;
    }

    /** Frees at most one slot, so that openings whose min_cut the zone cannot reach do not block it for ever. */
    boolean expireOldestSlot(long nowNanos) {
        if (outstanding.isEmpty() || nowNanos - outstanding.firstEntry().getValue() < SLOT_TIMEOUT_NANOS) {
            return false;
        }
        outstanding.pollFirstEntry();
        return true;
    }

    boolean isEmpty() {
        return openingCount == 0;
    }
}
