package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.RunResult;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.overload.Overload;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.AcknowledgedHistory;
import com.dellwyn.skyline.bench.verify.FeedHistory;
import com.dellwyn.skyline.bench.verify.FleetHistory;
import com.dellwyn.skyline.bench.verify.Verifier;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.SkylineClient;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One driver's run against a cluster: {@link #prepareLoad}, then {@link #measureLoad}. Shard 0 also reads the servers' metrics,
 * and verifies answers unless a {@link VerifierRun} does.
 */
public final class BenchRun implements AutoCloseable {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final RunSettings settings;
    private final Workload workload;
    private final Transport transport;
    private final Consumer<String> log;
    private final SkylineClient client;
    private final ClusterMonitor monitor;
    private final EventLog events;
    private final int partitionCount;
    private final @Nullable FleetHistory history;
    private final UpdateLoad updates;
    private final QueryLoad queries;
    private final Map<Figure, Double> figures = new EnumMap<>(Figure.class);

    /** The caller closes {@code transport} after this run. */
    public BenchRun(RunSettings settings, Endpoints endpoints, Transport transport, Consumer<String> log) {
        this.settings = settings;
        this.workload = settings.workload();
        this.transport = transport;
        this.log = log;
        client = new SkylineClient(endpoints.createClientOptions());
        StatusResponse status = client.getStatus();
        partitionCount = status.getPartitionsCount();
        if (!settings.verifiesAnswers()) {
            history = null;
        } else if (settings.verifiesFromFeed() || workload.shardCount() > 1 || ClusterMonitor.countTrucks(status) > 0) {
            history = new FeedHistory(List.of(client));
        } else {
            history = new AcknowledgedHistory(partitionCount);
        }
        monitor = new ClusterMonitor(endpoints);
        events = new EventLog(log);
        updates = new UpdateLoad(new FleetGenerator(workload), settings.rates(), transport, history, events);
        queries = new QueryLoad(workload, history != null, events);
    }

    /** Loads the fleet and subscribes the queries, and after each waits until the zone map is stable. */
    public void prepareLoad() throws InterruptedException {
        log.accept("loading %d trucks".formatted(updates.getTruckCount()));
        long startNanos = System.nanoTime();
        updates.loadFleet();
        endPhase("loaded the fleet", Figure.FLEET_LOAD_SECONDS, startNanos);

        CompletableFuture<Void> fleetInitialization = CompletableFuture.runAsync(
                this::initializeHistory,
                Thread.ofPlatform().name("bench-history").daemon()::start);
        log.accept("subscribing %d queries on %d connections"
                .formatted(workload.getQueryCount(), workload.getConnectionCount()));
        startNanos = System.nanoTime();
        queries.subscribeQueries(transport);
        endPhase("subscribed", Figure.INITIAL_SUBSCRIBE_SECONDS, startNanos);
        fleetInitialization.join();
    }

    /**
     * Runs the warm-up and the measured window, from {@code startTime} or at once if that is null.
     * An {@code overload} lasts for the measured window.
     */
    public RunResult measureLoad(@Nullable Instant startTime, @Nullable Overload overload) throws InterruptedException {
        Verifier verifier = history == null ? null : new Verifier(history, queries.getHeldAnswers(), log);
        Timeline timeline = createTimeline(startTime);
        var newQueries = new NewQueryLoad(workload, timeline, events);
        var holds = new HoldLoad(client, timeline, events);
        var sampler = new ProgressSampler(
                timeline, settings.progressInterval(), workload.shardIndex() == 0 ? monitor : null, queries, log);
        try (Scheduler scheduler = new Scheduler(timeline)) {
            queries.startMoves(scheduler, timeline);
            updates.startStream(scheduler, timeline);
            holds.startHolds(scheduler, workload, queries.getHeldAnswers());
            newQueries.startSubscriptions(scheduler, queries.getConnections());
            newQueries.startOneShots(
                    scheduler,
                    transport,
                    settings.oneShotsPerSecond(),
                    verifier == null ? _ -> {} : verifier::offerOneShot);
            if (verifier != null) {
                scheduler.startLoop("verifier", () -> {
                    verifier.verifyNextAnswer();
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                });
            }
            sampler.sampleWindow("warm-up", timeline.warmup());
            if (overload != null) {
                overload.start();
            }
            figures.putAll(sampler.sampleWindow("measure", timeline.measured()));
            if (overload != null) {
                figures.putAll(overload.stop());
            }
            waitUntilDrained(
                    () -> updates.hasSentUpdatesBefore(timeline.measured().getEndNanos())
                            && queries.hasCaughtUp(timeline)
                            && newQueries.hasCaughtUp()
                            && timeline.measured().getEndToEnd().hasCaughtUp());
            figures.put(
                    Figure.DRAIN_SECONDS,
                    (System.nanoTime() - timeline.measured().getEndNanos()) / 1e9);
            timeline.warmup().getEndToEnd().stop();
            timeline.measured().getEndToEnd().stop();
            queries.stopMeasuring();
            newQueries.stopMeasuring();
        }
        newQueries.stopMeasuring();
        updates.recordUnsentUpdates(timeline);
        updates.awaitResults();
        holds.awaitResults();
        if (verifier != null) {
            verifier.getCounts().forEach((figure, count) -> figures.put(figure, count.doubleValue()));
        }
        return createResult(timeline);
    }

    @Override
    public void close() {
        events.close();
        monitor.close();
        client.close();
    }

    private void initializeHistory() {
        if (history != null) {
            long startNanos = System.nanoTime();
            history.initializeFleet();
            log.accept("initialized the oracle's fleet in %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
        }
    }

    private void endPhase(String description, Figure figure, long startNanos) throws InterruptedException {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        figures.put(figure, seconds);
        log.accept("%s in %.1f s; waiting for a stable zone map".formatted(description, seconds));
        if (!monitor.awaitStableZones()) {
            log.accept("the zone map is still changing, or trucks are still changing partition; continuing");
        }
    }

    private Timeline createTimeline(@Nullable Instant startTime) {
        Timeline timeline = settings.createTimeline(startTime, workload, partitionCount);
        Instant loadStart = Instant.now().plusNanos(timeline.getLoadStartNanos() - System.nanoTime());
        figures.put(
                Figure.START_DELAY_SECONDS,
                startTime == null ? 0 : Duration.between(startTime, loadStart).toMillis() / 1e3);
        return timeline;
    }

    private void waitUntilDrained(BooleanSupplier isDrained) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        while (!isDrained.getAsBoolean()) {
            if (System.nanoTime() > deadlineNanos) {
                log.accept("operations are outstanding %d s after the window; their latencies are lower bounds"
                        .formatted(DRAIN_TIMEOUT.toSeconds()));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private RunResult createResult(Timeline timeline) {
        Measurement window = timeline.measured();
        EndToEndTracker.Result endToEnd = window.getEndToEnd().finish();
        figures.put(Figure.END_TO_END_MAX_MS, endToEnd.maxNanos() / 1e6);
        figures.put(
                Figure.WARMUP_END_TO_END_MAX_MS,
                timeline.warmup().getEndToEnd().finish().maxNanos() / 1e6);
        events.addCountsTo(figures);
        figures.put(Figure.TRUCK_COUNT, (double) updates.getTruckCount());
        figures.put(Figure.QUERY_COUNT, (double) workload.getQueryCount());
        figures.put(Figure.CONNECTION_COUNT, (double) queries.getConnections().size());
        figures.put(Figure.UPDATES_SCHEDULED, (double) window.getScheduledCount());
        figures.put(Figure.UPDATES_ACKNOWLEDGED, (double) window.getAcknowledgedCount());
        figures.put(Figure.FRESHNESS_MAX_MS, window.getFreshness().getMaxNanos() / 1e6);
        Map<Latency, byte[]> histograms = new EnumMap<>(Latency.class);
        for (Latency latency : Latency.values()) {
            histograms.put(
                    latency,
                    RunResult.encodeHistogram(window.getRecorder(latency).getTotal()));
        }
        histograms.put(
                Latency.INITIAL_SUBSCRIBE,
                RunResult.encodeHistogram(queries.getInitialLatencies().getTotal()));
        return new RunResult(
                RunResult.FORMAT_VERSION,
                settings.createParameters(),
                Set.of(workload.shardIndex()),
                figures,
                histograms,
                endToEnd.lateness());
    }
}
