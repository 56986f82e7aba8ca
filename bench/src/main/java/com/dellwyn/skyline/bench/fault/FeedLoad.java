package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Export;
import com.dellwyn.skyline.bench.history.History.Write;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Follows every partition's change feed during the run, and reads it again at the end. */
final class FeedLoad {
    /** The promised retention of 10 minutes, less the time that the second read may take. */
    private static final Duration REREAD_AGE = Duration.ofMinutes(8);

    private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(60);

    private final History history;
    private final Feed feed;
    private final Violations violations;
    private final Gateways gateways;
    private final AtomicInteger callCount = new AtomicInteger();
    private final List<Cursor> cursors;

    FeedLoad(History history, Feed feed, Violations violations, Gateways gateways) {
        this.history = history;
        this.feed = feed;
        this.violations = violations;
        this.gateways = gateways;
        cursors = IntStream.range(0, history.getPartitionCount())
                .mapToObj(partition -> new Cursor(partition, 0))
                .toList();
    }

    void startStreams(LoadTasks tasks) {
        for (Cursor cursor : cursors) {
            Semaphore idle = new Semaphore(1);
            tasks.repeatTask(1, () -> {
                if (idle.tryAcquire()) {
                    tasks.startCall(() -> {
                        cursor.readPages();
                        idle.release();
                    });
                }
            });
        }
    }

    /** Reads each feed past every sequence in the history, and then once more over the retention period. */
    void readFinalFeeds() {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cursors.forEach(cursor -> executor.execute(() -> {
                long lastSequence = findLastSequence(cursor.partition);
                cursor.readThrough(lastSequence);
                new Cursor(cursor.partition, findRetainedSequence(cursor.partition)).readThrough(lastSequence);
            }));
        }
    }

    private long findLastSequence(int partition) {
        LongStream acknowledged = history.writes.stream()
                .filter(write -> write.isAcknowledged() && write.partition() == partition)
                .mapToLong(Write::sequence);
        Stream<long[]> cuts = Stream.concat(
                history.exports.stream().map(Export::cut),
                history.queries.stream()
                        .filter(query -> !query.frames().isEmpty())
                        .map(query -> query.frames().getLast().cut()));
        return LongStream.concat(acknowledged, cuts.mapToLong(cut -> cut[partition]))
                .max()
                .orElse(0);
    }

    /** Returns a sequence after which every change is younger than {@link #REREAD_AGE}. */
    private long findRetainedSequence(int partition) {
        long oldestNs = history.getTimeNs() - REREAD_AGE.toNanos();
        return oldestNs <= 0
                ? 0
                : history.writes.stream()
                        .filter(write ->
                                write.isApplied() && write.partition() == partition && write.sentNs() > oldestNs)
                        .mapToLong(Write::sequence)
                        .min()
                        .orElse(0);
    }

    private final class Cursor {
        private final int partition;
        private long after;
        private String lastError = "none";

        Cursor(int partition, long after) {
            this.partition = partition;
            this.after = after;
        }

        void readThrough(long sequence) {
            if (!Waits.waitUntil(() -> readPages() && after >= sequence, FINAL_TIMEOUT)) {
                violations.addViolation(
                        Promise.API_RULES,
                        history.getTimeNs(),
                        "the feed of partition %d ends at sequence %d; expected %d. The last error is %s"
                                .formatted(partition, after, sequence, lastError));
            }
        }

        /** Returns false after an error. */
        boolean readPages() {
            try {
                ChangesResponse page;
                do {
                    page = gateways.createStub(callCount.incrementAndGet())
                            .getChanges(ChangesRequest.newBuilder()
                                    .setPartition(partition)
                                    .setAfter(after)
                                    .build());
                    feed.addPage(history.getTimeNs(), partition, after, page);
                    after = Math.max(after, page.getThrough());
                } while (page.getChangesCount() >= 100);
                return true;
            } catch (StatusRuntimeException e) {
                lastError = String.valueOf(e.getMessage());
                if (e.getStatus().getCode() == Status.Code.OUT_OF_RANGE) {
                    violations.addViolation(
                            Promise.API_RULES,
                            history.getTimeNs(),
                            "the feed of partition %d after sequence %d is within retention, but failed with %s"
                                    .formatted(partition, after, lastError));
                }
                return false;
            }
        }
    }
}
