package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.measure.EndToEndTracker;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Lateness;
import com.dellwyn.skyline.bench.measure.Measurement;
import com.dellwyn.skyline.bench.measure.RunResult;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.bench.verify.AnswerSample;
import com.dellwyn.skyline.bench.verify.FeedHistory;
import com.dellwyn.skyline.bench.verify.Verifier;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.SkylineClient;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A process that only verifies answers, beside the drivers of a large run. It holds standing queries of its own, samples
 * their answers evenly over the measured window, and compares them with the oracle afterwards. So the number of verified
 * answers does not depend on the fleet's size, and reading the feeds does not disturb the measurement.
 */
public final class VerifierRun implements AutoCloseable {
    static final int SAMPLE_COUNT = 60;

    private static final int QUERY_COUNT = 200;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** In a longer run the verification starts during the window, before the feeds drop their oldest changes. */
    private static final Duration MAX_VERIFICATION_DELAY = Duration.ofMinutes(4);

    /** How long after the window a sample may be taken, if no answer has advanced in time. */
    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(10);

    private final RunSettings settings;
    private final Workload querySlice;
    private final Transport transport;
    private final Consumer<String> log;
    private final List<SkylineClient> clients;
    private final EventLog events;
    private final QueryLoad queries;
    private final FeedHistory history;
    private final Verifier verifier;
    /** The samples in the order of their cuts, and then an empty element. */
    private final BlockingQueue<Optional<AnswerSample>> samples = new LinkedBlockingQueue<>();

    /** The caller closes {@code transport} after this run. */
    public VerifierRun(RunSettings settings, Endpoints endpoints, Transport transport, Consumer<String> log) {
        this.settings = settings;
        this.transport = transport;
        this.log = log;
        querySlice = sliceQueries(settings.workload());
        clients = endpoints.urls().stream()
                .map(url -> new Endpoints(List.of(url), endpoints.caCertificate(), endpoints.token()))
                .map(endpoint -> new SkylineClient(endpoint.createClientOptions()))
                .toList();
        events = new EventLog(log);
        queries = new QueryLoad(querySlice, true, events);
        history = new FeedHistory(clients);
        verifier = new Verifier(history, queries.getHeldAnswers(), log);
    }

    /** Subscribes the queries and exports the fleet. What the drivers write later comes from the feeds. */
    public void prepareQueries() throws InterruptedException {
        queries.subscribeQueries(transport);
        long startNanos = System.nanoTime();
        history.initializeFleet();
        log.accept("exported the fleet in %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
    }

    /** Samples the measured window of the load that starts at {@code startTime}, and verifies every sample. */
    public RunResult verifyAnswers(@Nullable Instant startTime) throws InterruptedException {
        Timeline timeline = settings.createTimeline(startTime, querySlice, history.getCut().length);
        long[] exportCut = history.getCut();
        // The threads mostly wait for feed pages.
        try (var pool = new ForkJoinPool(4 * Runtime.getRuntime().availableProcessors())) {
            Thread.ofPlatform().name("bench-sampler").daemon().start(() -> sampleAnswers(timeline, exportCut));
            long verificationNanos = Math.min(
                    timeline.measured().getEndNanos() + EndToEndTracker.LATE_NANOS,
                    timeline.getLoadStartNanos() + MAX_VERIFICATION_DELAY.toNanos());
            TimeUnit.NANOSECONDS.sleep(verificationNanos - System.nanoTime());
            for (Optional<AnswerSample> next = samples.take(); next.isPresent(); next = samples.take()) {
                AnswerSample sample = next.get();
                pool.submit(() -> verifier.verifySample(sample)).join();
                long verifiedCount = verifier.getCounts().getOrDefault(Figure.ANSWERS_VERIFIED, 0L);
                if (verifiedCount % 10 == 1) {
                    log.accept("verified %d of %d answers".formatted(verifiedCount, SAMPLE_COUNT));
                }
            }
        }
        Map<Figure, Double> figures = new EnumMap<>(Figure.class);
        verifier.getCounts().forEach((figure, count) -> figures.put(figure, count.doubleValue()));
        events.addCountsTo(figures);
        return new RunResult(
                RunResult.FORMAT_VERSION,
                settings.createParameters(),
                Set.of(RunResult.VERIFIER_INDEX),
                figures,
                Map.of(),
                new Lateness(Map.of(), Map.of()));
    }

    @Override
    public void close() {
        events.close();
        clients.forEach(SkylineClient::close);
    }

    /** Returns a shard of {@code workload} with about {@link #QUERY_COUNT} queries, if it has as many. */
    private static Workload sliceQueries(Workload workload) {
        long shardCount = (long) workload.getQueryCount() * workload.shardCount() / QUERY_COUNT;
        return new Workload(
                workload.kind(),
                workload.scale(),
                workload.seed(),
                workload.variants(),
                workload.hotspotSize(),
                workload.portPickupCount(),
                0,
                Math.clamp(shardCount, 1, Math.max(1, (int) (1_000 * workload.scale()))));
    }

    private void sampleAnswers(Timeline timeline, long[] exportCut) {
        Measurement window = timeline.measured();
        try (Scheduler scheduler = new Scheduler(timeline)) {
            queries.startMoves(scheduler, timeline);
            new NewQueryLoad(querySlice, timeline, events)
                    .startOneShots(scheduler, transport, settings.oneShotsPerSecond(), verifier::offerOneShot);
            long intervalNanos = settings.duration().toNanos() / SAMPLE_COUNT;
            long[] minCut = exportCut;
            int count = 0;
            while (count < SAMPLE_COUNT && System.nanoTime() < window.getEndNanos() + SAMPLE_TIMEOUT.toNanos()) {
                Optional<AnswerSample> sample = System.nanoTime() < window.getStartNanos() + count * intervalNanos
                        ? Optional.empty()
                        : verifier.selectSample(minCut);
                if (sample.isPresent()) {
                    samples.add(sample);
                    minCut = Cuts.toArray(sample.get().cut());
                    count++;
                } else {
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
            }
        } finally {
            samples.add(Optional.empty());
        }
    }
}
