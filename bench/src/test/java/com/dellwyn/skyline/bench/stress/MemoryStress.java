package com.dellwyn.skyline.bench.stress;

import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Overloads the heaps of real nodes with valid requests, and kills and starts them meanwhile. No node may exit, the ledger must cover
 * the live heap, no acknowledged update may be lost, and the service must be normal soon after the load. See docs/dev/admission.md.
 */
final class MemoryStress implements AutoCloseable {
    /** What the live heap may exceed the ledger by, as a share of the heap. Zones fail at 90%. */
    private static final double MAX_UNCOUNTED_SHARE = 0.1;

    /** The two sums cannot be read at one instant, so an excess counts only if it lasts for this many measurements. */
    private static final int MEASUREMENT_COUNT = 3;

    private static final Set<String> FORBIDDEN_CODES = Set.of("INTERNAL", "INVALID_ARGUMENT");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(2);
    private static final Duration EXPORT_TIMEOUT = Duration.ofMinutes(3);
    private static final Pattern LEDGER_GAUGE = Pattern.compile("skyline_ledger_bytes\\{.*use=\"(\\w+)\".*} (\\S+)");
    private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total +\\d+ +(\\d+)");

    /** The violated requirements. */
    final List<String> violations = new ArrayList<>();

    /** The measurements, for the log. */
    final List<String> notes = new ArrayList<>();

    private final StressPlan plan;
    private final LocalCluster cluster;
    private final SplittableRandom random;
    private final HttpClient http = StressLoad.createHttpClient();

    MemoryStress(StressPlan plan, Path directory) {
        this.plan = plan;
        random = new SplittableRandom(plan.seed()).split();
        cluster = LocalCluster.create(new LocalCluster.Options(directory, plan.nodeCount(), plan.partitionCount(), 0));
        cluster.getNodes()
                .forEach(node -> cluster.updateSettings(node.id(), settings -> settings.setHeapMb(plan.heapMb())));
    }

    /** Returns the number of requests, updates and queries by their status code. */
    Map<String, Long> runLoad(Duration recoveryTimeout) throws IOException, InterruptedException {
        cluster.startStoppedNodes();
        StressLoad load = new StressLoad(
                plan,
                cluster.getNodes().stream().map(node -> URI.create(node.url())).toList());
        try (load) {
            load.startReaders();
            for (int phase = 0; phase <= plan.killCount(); phase++) {
                if (phase > 0) {
                    restartNodes();
                }
                Thread.sleep(plan.loadDuration().dividedBy(plan.killCount() == 0 ? 1 : 2));
            }
            load.pauseRequests();
            Thread.sleep(SETTLING_DURATION);
            for (NodeProcess node : cluster.getNodes()) {
                compareLedger(node, MEASUREMENT_COUNT);
            }
        }
        load.outcomeCounts.keySet().stream()
                .filter(FORBIDDEN_CODES::contains)
                .forEach(code -> violations.add("a valid request got " + code));
        if (checkNodesRunning()) {
            waitForService(load.acknowledgedTimesMs, recoveryTimeout);
        }
        if (checkNodesRunning()) {
            checkUpdates(load.acknowledgedTimesMs);
        }
        checkLogs();
        return load.outcomeCounts;
    }

    @Override
    public void close() {
        http.shutdownNow();
        cluster.getNodes().forEach(MemoryStress::killNode);
    }

    private static void killNode(NodeProcess node) {
        node.findProcess().ifPresent(process -> {
            process.destroyForcibly();
            process.onExit().join();
        });
    }

    private void restartNodes() {
        checkNodesRunning();
        List<NodeProcess> nodes = random.nextInt(3) == 0
                ? cluster.getNodes()
                : List.of(StressPlan.drawElement(random, cluster.getNodes()));
        nodes.forEach(MemoryStress::killNode);
        nodes.forEach(node -> cluster.spawnNode(node.id()));
    }

    private boolean checkNodesRunning() {
        List<NodeProcess> exited =
                cluster.getNodes().stream().filter(node -> !node.isRunning()).toList();
        exited.forEach(node -> violations.add("node %d has exited".formatted(node.id())));
        return exited.isEmpty();
    }

    private void checkLogs() throws IOException {
        for (NodeProcess node : cluster.getNodes()) {
            try (Stream<String> lines = Files.lines(node.logFile(), StandardCharsets.ISO_8859_1)) {
                lines.filter(line -> line.contains("java.lang.OutOfMemoryError"))
                        .findFirst()
                        .ifPresent(line -> violations.add("node %d has logged: %s".formatted(node.id(), line)));
            }
        }
    }

    /** A histogram of the classes begins with a full collection. A node that is still starting has no metrics. */
    private void compareLedger(NodeProcess node, int attemptCount) throws InterruptedException {
        try {
            long earlierBytes = readLedgerBytes(node);
            Process jcmd = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "jcmd")
                                    .toString(),
                            Long.toString(node.pid()),
                            "GC.class_histogram")
                    .redirectErrorStream(true)
                    .start();
            String histogram = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            Files.writeString(node.logFile().resolveSibling("histogram-%d.txt".formatted(node.id())), histogram);
            Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
            if (!total.find()) {
                throw new IOException("jcmd has printed no histogram: " + histogram);
            }
            long liveMb = Long.parseLong(total.group(1)) >> 20;
            long ledgerMb = Math.max(earlierBytes, readLedgerBytes(node)) >> 20;
            String comparison = "node %d has %d MB live and %d MB in its ledger".formatted(node.id(), liveMb, ledgerMb);
            boolean isExceeded = liveMb > ledgerMb + MAX_UNCOUNTED_SHARE * plan.heapMb();
            (isExceeded && attemptCount == 1 ? violations : notes).add(comparison);
            if (isExceeded && attemptCount > 1) {
                Thread.sleep(SETTLING_DURATION);
                compareLedger(node, attemptCount - 1);
            }
        } catch (IOException e) {
            notes.add("node %d was not measured: %s".formatted(node.id(), e));
        }
    }

    private long readLedgerBytes(NodeProcess node) throws IOException, InterruptedException {
        HttpResponse<String> response = sendGet(node, "/metrics");
        if (response.statusCode() != 200) {
            throw new IOException("/metrics has the status " + response.statusCode());
        }
        return LEDGER_GAUGE
                .matcher(response.body())
                .results()
                .filter(gauge -> !gauge.group(1).equals("reserved"))
                .mapToLong(gauge -> (long) Double.parseDouble(gauge.group(2)))
                .sum();
    }

    private HttpResponse<String> sendGet(NodeProcess node, String path) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create(node.url() + path))
                        .timeout(Duration.ofSeconds(10))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private void waitForService(AtomicLongArray acknowledgedTimesMs, Duration timeout) throws InterruptedException {
        int[] knownTrucks = IntStream.range(0, acknowledgedTimesMs.length())
                .filter(index -> acknowledgedTimesMs.get(index) > 0)
                .toArray();
        if (knownTrucks.length == 0) {
            violations.add("no update was acknowledged");
            return;
        }
        notes.add(knownTrucks.length + " trucks");
        long startNs = System.nanoTime();
        for (NodeProcess node : cluster.getNodes()) {
            for (String fault = findServiceFault(node, knownTrucks);
                    !fault.isEmpty();
                    fault = findServiceFault(node, knownTrucks)) {
                if (System.nanoTime() - startNs > timeout.toNanos()) {
                    violations.add("node %d does not serve after %s: %s".formatted(node.id(), timeout, fault));
                    return;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
        Duration duration = Duration.ofNanos(System.nanoTime() - startNs);
        (duration.compareTo(timeout) > 0 ? violations : notes)
                .add("normal service after %d s".formatted(duration.toSeconds()));
    }

    /** Returns the empty string if the node is ready, applies an update, and answers a query unless the fleet is too large for that. */
    private String findServiceFault(NodeProcess node, int[] knownTrucks) throws InterruptedException {
        try {
            HttpResponse<String> readiness = sendGet(node, "/readyz");
            if (readiness.statusCode() != 200) {
                return readiness.body();
            }
            String truckId = StressRequests.formatTruckId(knownTrucks[0]);
            String result = postJson(
                    node, "/v1/updates", "{\"updates\":[{\"truck_id\":\"%s\",\"rating\":4}]}".formatted(truckId));
            if (!result.contains("\"applied\":true")) {
                return result;
            }
            String answer = postJson(
                    node,
                    "/v1/skyline",
                    "{%s,\"limit\":1}".formatted(new StressRequests(plan).createQueryFields(random)));
            boolean mayRefuse = !plan.isWithinSizing(knownTrucks.length);
            return answer.contains("\"stale\":false") || (mayRefuse && answer.contains("RESOURCE_EXHAUSTED"))
                    ? ""
                    : answer;
        } catch (IOException e) {
            return e.toString();
        }
    }

    private String postJson(NodeProcess node, String path, String body) throws IOException, InterruptedException {
        return http.send(
                        StressLoad.createPost(URI.create(node.url()), path, body), HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private void checkUpdates(AtomicLongArray acknowledgedTimesMs) {
        long[] storedTimesMs = new long[acknowledgedTimesMs.length()];
        List<String> urls = cluster.getNodes().stream().map(NodeProcess::url).toList();
        try (SkylineClient client = new SkylineClient(new ClientOptions(urls).setTimeout(EXPORT_TIMEOUT))) {
            client.exportFleet(page -> Stream.concat(page.getTrucksList().stream(), page.getAbsentTrucksList().stream())
                    .forEach(truck ->
                            storedTimesMs[StressRequests.parseTruckId(truck.getTruckId())] = truck.getObservedAtMs()));
        }
        long lostCount = IntStream.range(0, storedTimesMs.length)
                .filter(index -> storedTimesMs[index] < acknowledgedTimesMs.get(index))
                .count();
        if (lostCount > 0) {
            violations.add(lostCount + " trucks lack their last acknowledged update");
        }
    }

    /** Runs the seeds from the first argument to before the second, and keeps the directories of those that fail. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        int failureCount = 0;
        for (long seed = Long.parseLong(arguments[0]); seed < Long.parseLong(arguments[1]); seed++) {
            StressPlan plan = StressPlan.draw(seed);
            Path directory = Files.createTempDirectory("memory-stress-" + seed + "-");
            MemoryStress stress = new MemoryStress(plan, directory);
            try (stress) {
                stress.notes.add(stress.runLoad(Duration.ofSeconds(30)).toString());
            } catch (RuntimeException e) {
                stress.violations.add(e.toString());
            }
            boolean hasPassed = stress.violations.isEmpty();
            System.out.printf(
                    "%s %s%n    %s%n",
                    hasPassed ? "PASS" : "FAIL " + stress.violations + " in " + directory, plan, stress.notes);
            if (hasPassed) {
                MoreFiles.deleteRecursively(directory);
            } else {
                failureCount++;
            }
        }
        System.exit(Math.min(1, failureCount));
    }
}
