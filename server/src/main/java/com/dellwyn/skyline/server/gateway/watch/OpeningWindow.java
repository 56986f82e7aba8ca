package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the first answers that one zone owes on one stream. Each is a whole answer, so unpaced openings would delay
 * every delta behind them. The limit is per zone, so a zone that is still loading blocks no other. It
 * rises for small answers, because a round trip can take a whole tick of a busy zone. See journal/failover.md.
 */
final class OpeningWindow {
    private static final long SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final List<Priority> PRIORITIES = List.of(Priority.values());

    /** The limits of the priorities are for answers of this size or more. */
    private static final int LARGE_ANSWER_BYTES = 256 << 10;

    private static final int MAX_LIMIT_FACTOR = 16;

    /** The limit of {@link #hasSpareCapacity}. */
    private static final int SPARE_LIMIT = 2;

    /** Most urgent first. An opening is admitted while fewer than its priority's limit are outstanding. */
    enum Priority {
        /** A move to another zone, or a one-shot query. */
        INTERACTIVE(32),
        /** A new query, or one that changes its evaluator. */
        BULK(16);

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

    /** A moving average, or 0 before the first answer. */
    private long answerByteCount;

    OpeningWindow(ZoneKey zone) {
        this.zone = zone;
    }

    /** Counts an opening until {@link #remove}. */
    void add() {
        openingCount++;
    }

    /** Makes a counted opening wait for {@link #admitNext}. */
    void enqueue(Opening opening, Priority priority) {
        queues.get(PRIORITIES.indexOf(priority)).add(opening);
    }

    /** Until the first answer shows their size, admits as many openings as small answers allow. */
    void assumeSmallAnswers() {
        answerByteCount = Math.max(1, answerByteCount);
    }

    /** Returns whether a promotion that nothing forces would be answered soon. Its client gets no changes meanwhile. */
    boolean hasSpareCapacity() {
        return outstanding.size() + queues.stream().mapToInt(Set::size).sum() < SPARE_LIMIT * computeLimitFactor();
    }

    /** Returns the next opening to send and counts it as outstanding, or returns null if none may be sent now. */
    @Nullable
    Opening admitNext(long nowNanos) {
        int factor = computeLimitFactor();
        for (int index = 0; index < queues.size(); index++) {
            if (!queues.get(index).isEmpty() && outstanding.size() < factor * PRIORITIES.get(index).outstandingLimit) {
                Opening opening = queues.get(index).removeFirst();
                outstanding.put(opening, nowNanos);
                return opening;
            }
        }
        return null;
    }

    void onAnswered(Opening opening, int byteCount) {
        answerByteCount = 1 + (answerByteCount == 0 ? byteCount : (7 * answerByteCount + byteCount) / 8);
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

    private int computeLimitFactor() {
        return answerByteCount == 0 ? 1 : Math.clamp(LARGE_ANSWER_BYTES / answerByteCount, 1, MAX_LIMIT_FACTOR);
    }
}
