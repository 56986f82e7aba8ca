package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.OwnedCluster;
import com.dellwyn.skyline.bench.workload.FleetGenerator;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.dellwyn.skyline.cli.output.Screen;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.UpdateWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Start a temporary cluster, stream a synthetic fleet into it, show a live answer.")
final class DemoCommand implements Callable<Integer> {
    private static final int NODE_COUNT = 3;
    private static final int PARTITION_COUNT = 8;
    private static final double FULL_SCALE_TRUCK_COUNT = 2_000_000;
    private static final int MIN_TRUCK_COUNT = 200;
    private static final double THRESHOLD = 0.3;
    private static final int MAX_ROW_COUNT = 15;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration TICK = Duration.ofMillis(20);
    /** A cold cluster's cost is per request. With one per tick, two cores are saturated and the answer lags by seconds. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(200);

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            converter = Seconds.class,
            description = "Stop this long after the first answer. Default: run until Ctrl-C.")
    Duration duration = Seconds.UNLIMITED;

    @Option(names = "--trucks", paramLabel = "COUNT", description = "The fleet's size. Default: ${DEFAULT-VALUE}.")
    int truckCount = 20_000;

    @Option(names = "--seed", paramLabel = "N", description = "The fleet's random seed. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The console's port. Default: a free port.")
    int basePort;

    private final AtomicLong acknowledgedCount = new AtomicLong();

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
        if (truckCount < MIN_TRUCK_COUNT || truckCount > FULL_SCALE_TRUCK_COUNT) {
            throw new IllegalArgumentException("--trucks is %d; expected %d to %.0f"
                    .formatted(truckCount, MIN_TRUCK_COUNT, FULL_SCALE_TRUCK_COUNT));
        }
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Starting %d nodes with %d partitions, 3 replicas each...%n", NODE_COUNT, PARTITION_COUNT);
        try (var cluster = new OwnedCluster(null, NODE_COUNT, PARTITION_COUNT, basePort)) {
            try {
                runDemo(cluster.startNodes(), out);
            } catch (RuntimeException e) {
                // After Ctrl-C, the shutdown hook stops the nodes while this thread still uses them.
                if (!cluster.isClosed()) {
                    throw e;
                }
            }
        }
        out.println("Stopped the cluster and deleted its data.");
        return ExitCode.OK;
    }

    private void runDemo(List<String> urls, PrintWriter out) throws InterruptedException, TimeoutException {
        var workload = new Workload(WorkloadKind.ANTICORRELATED, truckCount / FULL_SCALE_TRUCK_COUNT, seed);
        var fleet = new FleetGenerator(workload);
        Pickup pickup = new QueryGenerator(workload.withVariants(Variant.DOCK))
                .createQuery()
                .getPickup();
        try (var client = new SkylineClient(
                new ClientOptions(urls).setTimeout(START_TIMEOUT).setBatchInterval(BATCH_INTERVAL))) {
            out.printf("Loading %,d trucks...%n", fleet.getTruckCount());
            SkylineRequest query = SkylineRequest.newBuilder()
                    .setPickup(pickup)
                    .setThreshold(THRESHOLD)
                    .setIncludeDetails(true)
                    .addAllMinCut(loadFleet(client, fleet))
                    .build();
            out.printf("Console: %s%n", urls.getFirst());
            out.printf(
                    "Its filters can use the tags %s, and the carriers %s.%n%n",
                    String.join(", ", DemoTrucks.TAGS), String.join(", ", DemoTrucks.CARRIERS));
            out.printf(
                    "The nearest trucks that no other beats, for a pickup at %.4f, %.4f (threshold %s):%n",
                    pickup.getLat(), pickup.getLon(), THRESHOLD);
            var live = new LiveAnswer(_ -> {});
            StandingQuery standingQuery = client.openWatcher().subscribe(query, live);
            live.awaitFirstAnswer(standingQuery, START_TIMEOUT);
            // The writer is not flushed: its pending updates are discarded with the cluster.
            streamUpdates(fleet, client.openWriter(), standingQuery, live, out);
        }
    }

    /** Returns a cut that includes the whole fleet. */
    private static List<Long> loadFleet(SkylineClient client, FleetGenerator fleet) {
        List<Update> trucks = IntStream.range(0, fleet.getTruckCount())
                .mapToObj(fleet::createFullUpdate)
                .map(DemoTrucks::adaptUpdate)
                .toList();
        Long[] cut = new Long[PARTITION_COUNT];
        Arrays.fill(cut, 0L);
        for (UpdateResult result : client.applyUpdates(trucks)) {
            if (result.hasError()) {
                throw new IllegalStateException("truck " + result.getTruckId() + " was not loaded: "
                        + result.getError().getMessage());
            }
            cut[result.getPartition()] = Math.max(cut[result.getPartition()], result.getSequence());
        }
        return List.of(cut);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The future never fails.
    private void streamUpdates(
            FleetGenerator fleet, UpdateWriter writer, StandingQuery query, LiveAnswer live, PrintWriter out)
            throws InterruptedException {
        var screen = new Screen(out);
        double drawIntervalSeconds = Terminal.getRowCount() > 0 ? 0.2 : 2;
        double nextDrawSeconds = 0;
        long initialChangeCount = live.getChangeCount();
        long startNanos = System.nanoTime();
        for (boolean isLast = false; !isLast && !out.checkError(); Thread.sleep(TICK)) {
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            isLast = seconds >= duration.toMillis() / 1e3;
            while (fleet.getNextUpdateSeconds() <= seconds) {
                writer.submit(DemoTrucks.adaptUpdate(fleet.createNextUpdate()))
                        .thenAccept(result -> acknowledgedCount.addAndGet(result.hasError() ? 0 : 1));
            }
            if (seconds >= nextDrawSeconds || isLast) {
                nextDrawSeconds = seconds + drawIntervalSeconds;
                List<String> lines = live.formatLines(
                        query.getAnswer().orElseThrow(),
                        MemberOrder.DISTANCE.createComparator(ScoreWeights.getDefaultInstance()),
                        LiveAnswer.fitRowLimit(MAX_ROW_COUNT));
                lines.add("%,d updates acknowledged, %,d changes to this answer. Ctrl-C stops the demo."
                        .formatted(acknowledgedCount.get(), live.getChangeCount() - initialChangeCount));
                screen.drawLines(lines);
            }
        }
    }
}
