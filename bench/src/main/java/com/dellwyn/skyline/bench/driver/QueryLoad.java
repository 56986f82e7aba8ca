package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.measure.FreshnessTracker;
import com.dellwyn.skyline.bench.measure.LatencyRecorder;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.HeldAnswer;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The standing queries, their connections and their pickup moves. */
final class QueryLoad {
    /** The expected numbers of queries without and with details whose answers are held for verification. */
    private static final int HELD_PLAIN_COUNT = 180;

    private static final int HELD_DETAILS_COUNT = 20;

    /** The expected number of windows, over all shards, whose first trucks are booked. Their answers are held too. */
    private static final int BOOKING_WINDOW_COUNT = 2_000;

    private static final int MAX_PENDING_SUBSCRIPTIONS = 250;
    /** Dispatchers all connect within this time, however many of them still wait for an answer. */
    private static final Duration DISPATCHER_ARRIVAL_DURATION = Duration.ofSeconds(10);

    private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofMinutes(2);

    private final Workload workload;
    private final QueryGenerator generator;
    private final List<Transport.Connection> connections = new ArrayList<>();
    private final List<DrivenQuery> queries = new ArrayList<>();
    private final List<Transport.QueryHandle> handles = new ArrayList<>();
    private final List<HeldAnswer> heldAnswers = new ArrayList<>();
    private final LatencyRecorder initialLatencies = new LatencyRecorder();

    QueryLoad(Workload workload, boolean holdsAnswers, EventLog events) {
        this.workload = workload;
        generator = new QueryGenerator(workload);
        List<Subscribe> subscriptions = generator.getQueries();
        long detailsCount =
                subscriptions.stream().filter(Subscribe::getIncludeDetails).count();
        SplittableRandom random = workload.createRandom(3);
        boolean booksTrucks = workload.getHoldsPerSecond() > 0;
        int heldDetailsCount = booksTrucks
                ? Math.max(HELD_PLAIN_COUNT, BOOKING_WINDOW_COUNT / workload.shardCount())
                : HELD_DETAILS_COUNT;
        for (Subscribe query : subscriptions) {
            boolean isHeld = query.getIncludeDetails()
                    ? random.nextLong(detailsCount) < heldDetailsCount
                    : random.nextLong(subscriptions.size() - detailsCount) < HELD_PLAIN_COUNT;
            HeldAnswer heldAnswer = (holdsAnswers || booksTrucks) && isHeld ? new HeldAnswer(query) : null;
            if (heldAnswer != null) {
                heldAnswers.add(heldAnswer);
            }
            queries.add(new DrivenQuery(queries.size(), heldAnswer, events));
        }
    }

    /** Subscribes every query, with a bounded number outstanding, and returns when each has an answer or has failed. */
    @SuppressWarnings("FutureReturnValueIgnored") // The future of a first answer never completes exceptionally.
    void subscribeQueries(Transport transport) throws InterruptedException {
        Semaphore capacity = new Semaphore(MAX_PENDING_SUBSCRIPTIONS);
        List<Subscribe> subscriptions = generator.getQueries();
        long arrivalStartNanos = System.nanoTime();
        int overdraftCount = 0;
        for (int index = 0; index < queries.size(); index++) {
            if (workload.kind() == WorkloadKind.DISPATCH) {
                long dueNanos = arrivalStartNanos + DISPATCHER_ARRIVAL_DURATION.toNanos() * index / queries.size();
                overdraftCount += capacity.tryAcquire(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS) ? 0 : 1;
            } else {
                acquirePermits(capacity, 1);
            }
            if ((long) index * workload.getConnectionCount() / queries.size() == connections.size()) {
                connections.add(transport.openConnection());
            }
            DrivenQuery query = queries.get(index);
            long startNanos = System.nanoTime();
            query.getFirstAnswer().thenRun(() -> {
                initialLatencies.recordNanos(System.nanoTime() - startNanos);
                capacity.release();
            });
            handles.add(connections.getLast().subscribe(Requests.toRequest(subscriptions.get(index)), query));
        }
        acquirePermits(capacity, MAX_PENDING_SUBSCRIPTIONS + overdraftCount);
    }

    void startMoves(Scheduler scheduler, Timeline timeline) {
        queries.forEach(query -> query.startMeasuring(timeline));
        scheduler.startPoissonStream(
                "moves", workload.getMovesPerSecond(), workload.createRandom(4), scheduledNanos -> {
                    QueryGenerator.IndexedMove next = generator.createNextMove();
                    queries.get(next.queryIndex()).onMove(next.move().getPickup(), scheduledNanos);
                    handles.get(next.queryIndex()).move(next.move().getPickup());
                });
    }

    boolean hasCaughtUp(Timeline timeline) {
        long[] acknowledgedCut = timeline.measured().getFreshness().getAcknowledgedCut();
        return queries.stream()
                .allMatch(query ->
                        query.hasCaughtUp(acknowledgedCut, timeline.measured().getEndNanos()));
    }

    /** Makes the maximum of {@code freshness} cover the queries that receive nothing. */
    void observeCuts(FreshnessTracker freshness) {
        queries.forEach(query -> freshness.observeCut(query.getCut()));
    }

    void stopMeasuring() {
        queries.forEach(DrivenQuery::stopMeasuring);
    }

    LatencyRecorder getInitialLatencies() {
        return initialLatencies;
    }

    List<HeldAnswer> getHeldAnswers() {
        return heldAnswers;
    }

    List<Transport.Connection> getConnections() {
        return connections;
    }

    long getResetCount() {
        return queries.stream().mapToLong(DrivenQuery::getResetCount).sum();
    }

    long getReceivedByteCount() {
        return connections.stream()
                .mapToLong(Transport.Connection::getReceivedByteCount)
                .sum();
    }

    private void acquirePermits(Semaphore capacity, int permitCount) throws InterruptedException {
        if (!capacity.tryAcquire(permitCount, FIRST_ANSWER_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            throw new IllegalStateException("%d of the first %d queries had no answer after %d s"
                    .formatted(
                            queries.stream()
                                    .limit(handles.size())
                                    .filter(query -> !query.getFirstAnswer().isDone())
                                    .count(),
                            handles.size(),
                            FIRST_ANSWER_TIMEOUT.toSeconds()));
        }
    }
}
