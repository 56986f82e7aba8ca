package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.AnswerSample;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Queries that start during the load: subscriptions that end at their first answer, and one-shot queries. */
final class NewQueryLoad {
    private static final double SUBSCRIPTIONS_PER_SECOND = 20;

    private record Operation(Latency latency, String queryId, long scheduledNanos) {}

    private final Workload workload;
    private final QueryGenerator generator;
    private final Timeline timeline;
    private final EventLog events;
    private final Set<Operation> pendingOperations = ConcurrentHashMap.newKeySet();

    NewQueryLoad(Workload workload, Timeline timeline, EventLog events) {
        this.workload = workload;
        this.generator = new QueryGenerator(workload);
        this.timeline = timeline;
        this.events = events;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The future of a first answer never completes exceptionally.
    void startSubscriptions(Scheduler scheduler, List<Transport.Connection> connections) {
        SplittableRandom random = workload.createRandom(5);
        double ratePerSecond = SUBSCRIPTIONS_PER_SECOND / workload.shardCount();
        scheduler.startPoissonStream("subscriptions", ratePerSecond, random, scheduledNanos -> {
            Subscribe query = createQuery();
            Operation operation = beginOperation(Latency.SUBSCRIBE, query, scheduledNanos);
            DrivenQuery listener = new DrivenQuery(-1, null, events);
            listener.getFirstAnswer().thenRun(() -> endOperation(operation));
            Transport.QueryHandle handle =
                    connections.get(random.nextInt(connections.size())).subscribe(Requests.toRequest(query), listener);
            listener.getFirstAnswer().thenRun(handle::unsubscribe);
        });
    }

    void startOneShots(Scheduler scheduler, Transport transport, double rate, Consumer<AnswerSample> sampleConsumer) {
        scheduler.startPoissonStream("one-shots", rate, workload.createRandom(6), scheduledNanos -> {
            Subscribe query = createQuery();
            Operation operation = beginOperation(Latency.ONE_SHOT, query, scheduledNanos);
            Thread.startVirtualThread(() -> {
                try {
                    SkylineResponse response = transport.querySkyline(Requests.toRequest(query));
                    endOperation(operation);
                    sampleConsumer.accept(new AnswerSample(
                            query, 0, response.getCutList(), response.getTrucksList(), response.getTotalCount()));
                } catch (RuntimeException e) {
                    if (endOperation(operation)) {
                        events.recordEvent(Figure.QUERIES_FAILED, () -> "one-shot query failed: " + e);
                    }
                }
            });
        });
    }

    boolean hasCaughtUp() {
        return pendingOperations.stream()
                .noneMatch(operation -> timeline.measured().containsTime(operation.scheduledNanos()));
    }

    /** Records the outstanding operations with their current age. */
    void stopMeasuring() {
        pendingOperations.forEach(this::endOperation);
    }

    private synchronized Subscribe createQuery() {
        return generator.createQuery();
    }

    private Operation beginOperation(Latency latency, Subscribe query, long scheduledNanos) {
        var operation = new Operation(latency, query.getQueryId(), scheduledNanos);
        pendingOperations.add(operation);
        return operation;
    }

    /** Returns false if the operation had ended before. */
    private boolean endOperation(Operation operation) {
        boolean wasPending = pendingOperations.remove(operation);
        if (wasPending) {
            timeline.recordLatency(operation.latency(), operation.scheduledNanos());
        }
        return wasPending;
    }
}
