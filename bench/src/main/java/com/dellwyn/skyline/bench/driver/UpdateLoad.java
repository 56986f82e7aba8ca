package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.FleetHistory;
import com.dellwyn.skyline.bench.workload.Delivery;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the initial fleet and then the update stream. */
final class UpdateLoad {
    /** At this many updates without a result the stream blocks, which shows as driver lag. */
    private static final int MAX_PENDING_UPDATES = 100_000;

    private final FleetGenerator generator;
    private final RateSteps rates;
    private final Transport transport;
    private final @Nullable FleetHistory history;
    private final EventLog events;
    private final Semaphore capacity = new Semaphore(MAX_PENDING_UPDATES);
    private volatile long lastScheduledNanos = Long.MIN_VALUE;

    UpdateLoad(
            FleetGenerator generator,
            RateSteps rates,
            Transport transport,
            @Nullable FleetHistory history,
            EventLog events) {
        this.generator = generator;
        this.rates = rates;
        this.transport = transport;
        this.history = history;
        this.events = events;
    }

    int getTruckCount() {
        return generator.getTruckCount();
    }

    /** Creates every truck as fast as the cluster accepts them. */
    void loadFleet() {
        for (int i = 0; i < generator.getTruckCount() && events.getCount(Figure.UPDATES_FAILED) == 0; i++) {
            submitUpdate(generator.createFullUpdate(i), history, _ -> {});
        }
        awaitResults();
        if (events.getCount(Figure.UPDATES_FAILED) > 0) {
            throw new IllegalStateException(
                    "%d updates of the initial fleet failed".formatted(events.getCount(Figure.UPDATES_FAILED)));
        }
    }

    void startStream(Scheduler scheduler, Timeline timeline) {
        long startEpochMs = System.currentTimeMillis()
                + TimeUnit.NANOSECONDS.toMillis(timeline.getLoadStartNanos() - System.nanoTime());
        scheduler.startStream("updates", this::getNextUpdateSeconds, scheduledNanos -> {
            lastScheduledNanos = scheduledNanos;
            Measurement window = timeline.selectWindow(scheduledNanos);
            EndToEndTracker.PendingUpdate pending = window.onUpdateScheduled(scheduledNanos);
            Delivery delivery = generator.createNextDelivery(
                    workloadMs -> startEpochMs + Math.round(1e3 * rates.toLoadSeconds(workloadMs / 1e3)));
            // The oracle does not get an obsolete update, so a server that applies one gives wrong answers.
            submitUpdate(delivery.update(), delivery.isObsolete() ? null : history, result -> {
                timeline.recordLatency(Latency.ACK, scheduledNanos);
                if (!result.hasError()) {
                    timeline.selectWindow(System.nanoTime())
                            .onAcknowledgement(result.getPartition(), result.getSequence());
                    if (pending != null) {
                        window.getEndToEnd().onAcknowledgement(pending, result.getPartition(), result.getSequence());
                    }
                }
            });
        });
    }

    boolean hasSentUpdatesBefore(long nanos) {
        return lastScheduledNanos >= nanos;
    }

    /** After the stream has ended, counts the updates of the measured window that were never sent, with their age. */
    void recordUnsentUpdates(Timeline timeline) {
        while (true) {
            long scheduledNanos = timeline.getLoadStartNanos() + (long) (getNextUpdateSeconds() * 1e9);
            if (scheduledNanos >= timeline.measured().getEndNanos()) {
                return;
            }
            generator.createNextUpdate();
            timeline.selectWindow(scheduledNanos).onUpdateScheduled(scheduledNanos);
            timeline.recordLatency(Latency.DRIVER_LAG, scheduledNanos);
            timeline.recordLatency(Latency.ACK, scheduledNanos);
        }
    }

    void awaitResults() {
        capacity.acquireUninterruptibly(MAX_PENDING_UPDATES);
        capacity.release(MAX_PENDING_UPDATES);
    }

    private double getNextUpdateSeconds() {
        return rates.toLoadSeconds(generator.getNextUpdateSeconds());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The transport's future never completes exceptionally.
    private void submitUpdate(Update update, @Nullable FleetHistory recipient, Consumer<UpdateResult> resultConsumer) {
        capacity.acquireUninterruptibly();
        var recordedResult = new CompletableFuture<UpdateResult>();
        if (recipient != null) {
            recipient.onUpdateSubmitted(update, recordedResult);
        }
        transport.submitUpdate(update).thenAccept(result -> {
            try {
                resultConsumer.accept(result);
                if (result.hasError()) {
                    events.recordEvent(
                            Figure.UPDATES_FAILED,
                            () -> "update of truck %s failed with %s: %s"
                                    .formatted(
                                            update.getTruckId(),
                                            result.getError().getCode(),
                                            result.getError().getMessage()));
                }
            } finally {
                recordedResult.complete(result);
                capacity.release();
            }
        });
    }
}
