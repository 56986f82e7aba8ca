package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.HistoryChecker;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.TruckHistory;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.server.gateway.GatewayRole;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.launch.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One run: a recorded load, faults with a healthy period after each, and the check of the history. */
public final class FaultRun {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /** After every node is ready, the time for reconnects before the cluster counts as healthy. */
    private static final long SETTLE_MS = 2_000;

    private static final long HEALTHY_MS = 4_000;
    private static final int MAX_SAVED_TRUCK_COUNT = 20;

    /**
     * The faults repeat in the order of {@code kinds} until {@code duration} has passed, and each runs at least once.
     * A fault lasts up to {@code maxFaultExtension} longer while a partition with a majority has applied no update.
     * An upgrade starts the build in {@code upgradeClassPath}.
     */
    public record Settings(
            Workload workload,
            List<FaultKind> kinds,
            Duration warmup,
            Duration duration,
            Duration maxFaultExtension,
            String upgradeClassPath) {}

    private final Settings settings;
    private final Endpoints endpoints;
    private final RecordedLoad load;
    private final History history;
    private final Consumer<String> logger;
    private final List<Fault> faults = new ArrayList<>();
    private long loadEndNs;

    private FaultRun(Settings settings, Endpoints endpoints, RecordedLoad load, Consumer<String> logger) {
        this.settings = settings;
        this.endpoints = endpoints;
        this.load = load;
        this.history = load.history;
        this.logger = logger;
    }

    /** Starts the nodes of a new {@code localCluster}, injects the faults, and kills the nodes. */
    public static FaultReport injectFaults(Settings settings, LocalCluster localCluster, Consumer<String> logger)
            throws IOException {
        try (var cluster = new FaultyCluster(localCluster, settings.kinds())) {
            var endpoints = new Endpoints(cluster.startGateways(), null, null);
            try (var load = new RecordedLoad(endpoints, settings.workload())) {
                var run = new FaultRun(settings, endpoints, load, logger);
                long startNs = run.startLoad();
                run.repeatFaults(cluster, startNs);
                run.finishLoad();
                cluster.killNodes(cluster.getNodeIds());
                return run.checkHistory(startNs);
            }
        }
    }

    /** Records and checks a running cluster, in which someone else injects faults and heals them. */
    public static FaultReport observeFaults(Settings settings, Endpoints endpoints, Consumer<String> logger)
            throws IOException {
        try (var load = new RecordedLoad(endpoints, settings.workload())) {
            var run = new FaultRun(settings, endpoints, load, logger);
            long startNs = run.startLoad();
            // Any gateway may be paused or cut off from its clients at any time.
            load.startGatewayPause();
            Waits.sleepMs(settings.duration().toMillis());
            load.endGatewayPause();
            run.waitForFreshQueries();
            run.finishLoad();
            return run.checkHistory(startNs);
        }
    }

    private long startLoad() {
        logEvent("loading the fleet");
        load.startLoad();
        waitForFreshQueries();
        Waits.sleepMs(settings.warmup().toMillis());
        logEvent("the warm-up has ended");
        return history.getTimeNs();
    }

    private void repeatFaults(FaultyCluster cluster, long startNs) throws IOException {
        SplittableRandom random = settings.workload().createRandom(104);
        List<FaultKind> kinds = settings.kinds();
        while (faults.size() < kinds.size()
                || history.getTimeNs() - startNs < settings.duration().toNanos()) {
            FaultKind kind = kinds.get(faults.size() % kinds.size());
            logEvent("injecting " + kind);
            Fault fault = new FaultInjection(
                            cluster,
                            load,
                            random.split(),
                            settings,
                            () -> waitForNodes(cluster, history.getTimeNs(), _ -> false))
                    .injectFault(kind);
            faults.add(fault);
            if (kind == FaultKind.SLOW_CLIENT) {
                history.healthyIntervals.add(fault.interval());
            }
            boolean resetsConnections = random.nextBoolean();
            logEvent("healing: " + fault.description());
            cluster.healFaults(resetsConnections);
            load.endGatewayPause();
            long healedNs = history.getTimeNs();
            // Readiness waits for fresh queries, so it cannot be the only start of the period that checks them.
            if (!waitForNodes(
                    cluster,
                    healedNs,
                    reason -> reason.contains(QueryService.NOT_FRESH_REASON)
                            || reason.contains(GatewayRole.LOADING_ZONES_REASON))) {
                return;
            }
            logEvent("every node has rejoined");
            long rejoinedNs = history.getTimeNs() + Duration.ofMillis(SETTLE_MS).toNanos();
            if (!waitForNodes(cluster, healedNs, _ -> false)) {
                return;
            }
            logEvent("every node is ready");
            Waits.sleepMs(SETTLE_MS);
            long healthyNs = history.getTimeNs();
            Waits.sleepMs(HEALTHY_MS);
            boolean isFresh = waitForFreshQueries();
            history.healthyIntervals.add(new Interval(healthyNs, history.getTimeNs()));
            history.rejoinedIntervals.add(new Interval(rejoinedNs, history.getTimeNs()));
            if (!isFresh) {
                return;
            }
        }
    }

    /** Waits until each gateway is ready, or names a reason for which {@code isTolerated} holds. */
    private boolean waitForNodes(FaultyCluster cluster, long healedNs, Predicate<String> isTolerated) {
        try (HttpClient http = endpoints.createHttpClient()) {
            BooleanSupplier isReady = () -> {
                for (int nodeId : cluster.collectCrashedNodeIds()) {
                    addRecoveryFailure("node %d ended by itself".formatted(nodeId));
                    cluster.startNode(nodeId);
                }
                return endpoints.urls().stream()
                        .allMatch(url -> probeReadiness(http, url).stream().allMatch(isTolerated));
            };
            if (Waits.waitUntil(isReady, RECOVERY_TIMEOUT.minusNanos(history.getTimeNs() - healedNs))) {
                return true;
            }
            addRecoveryFailure("%s were not ready after %d s"
                    .formatted(
                            endpoints.urls().stream()
                                    .flatMap(url ->
                                            probeReadiness(http, url).stream().map(reason -> url + ": " + reason))
                                    .toList(),
                            RECOVERY_TIMEOUT.toSeconds()));
            return false;
        }
    }

    /** Returns the reason if the gateway is not ready. */
    private Optional<String> probeReadiness(HttpClient http, String url) {
        return http.sendAsync(
                        endpoints
                                .createHttpRequest(url, "/readyz", PROBE_TIMEOUT)
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> response == null
                        ? Optional.of(String.valueOf(failure))
                        : Optional.of(response.body()).filter(_ -> response.statusCode() != 200))
                .join();
    }

    private boolean waitForFreshQueries() {
        long startNs = history.getTimeNs();
        if (Waits.waitUntil(() -> load.watches.findQueriesStaleSince(startNs).isEmpty(), RECOVERY_TIMEOUT)) {
            return true;
        }
        List<String> names = load.watches.findQueriesStaleSince(startNs);
        addRecoveryFailure("%d queries, such as %s, got no fresh frame in %d s"
                .formatted(names.size(), names.stream().limit(5).toList(), RECOVERY_TIMEOUT.toSeconds()));
        return false;
    }

    private void finishLoad() {
        loadEndNs = history.getTimeNs();
        logEvent("reading the final state");
        load.finishLoad();
    }

    private FaultReport checkHistory(long startNs) throws IOException {
        logEvent("checking the history");
        var checker = new HistoryChecker(history, load.feed, load.violations);
        CompletableFuture<List<TruckHistory>> failedTrucks = CompletableFuture.supplyAsync(checker::checkHistory);
        var report = new FaultReport(history, load.violations, checker);
        report.addRun(new Interval(startNs, loadEndNs));
        if (faults.isEmpty()) {
            report.addObservedOutages(startNs);
            report.addPeriods(new Interval(startNs, loadEndNs));
        }
        for (int index = 0; index < faults.size(); index++) {
            report.addFault(
                    faults.get(index),
                    index + 1 < faults.size() ? faults.get(index + 1).interval().startNs() : loadEndNs);
        }
        saveTrucks(failedTrucks.join());
        return report;
    }

    /** The files outlive the run, also if the cluster's directory does not. */
    private void saveTrucks(List<TruckHistory> trucks) throws IOException {
        if (trucks.isEmpty()) {
            return;
        }
        Path directory = Files.createTempDirectory("skyline-violations-");
        for (int index = 0; index < Math.min(trucks.size(), MAX_SAVED_TRUCK_COUNT); index++) {
            Path file = directory.resolve("truck-%d.json".formatted(index));
            trucks.get(index).writeFile(file);
            logEvent("saved the history of truck %s; replay it with: skyline bench check-truck %s"
                    .formatted(trucks.get(index).truckId(), file));
        }
    }

    private void addRecoveryFailure(String description) {
        logEvent(description);
        load.violations.addViolation(Promise.RECOVERY, history.getTimeNs(), description);
    }

    private void logEvent(String message) {
        logger.accept("%s (%s) %s"
                .formatted(
                        Instant.ofEpochMilli(System.currentTimeMillis()),
                        History.formatSeconds(history.getTimeNs()),
                        message));
    }
}
