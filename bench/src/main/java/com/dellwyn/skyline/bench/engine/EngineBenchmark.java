package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.feedback.ZoneFeedback;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** The command line of {@code bench/engine/run}. Each result is one line of JSON, except in the mode table. */
@Command(
        name = "bench/engine/run",
        description = "Measure the engine in one process, with a virtual clock and no network.",
        showDefaultValues = true,
        sortOptions = false)
public final class EngineBenchmark {
    /** The options that have another default in some mode. A draw takes seconds, and a row covers the periodic events. */
    private static final Map<Mode, List<String>> MODE_DEFAULTS = Map.of(
            Mode.SWEEP,
            List.of(
                    "--workload=random",
                    "--scale=0.02",
                    "--partitions=8",
                    "--zones=4",
                    "--intervals=1,4",
                    "--verify-interval-ms=500"),
            Mode.TABLE,
            List.of(
                    "--scale=0.05",
                    "--partitions=4",
                    "--zones=2",
                    "--intervals=15,16",
                    "--draw-timeout=300",
                    "--draw-heap-mb=4000"));

    enum Mode {
        STEADY,
        NAIVE,
        SINGLE,
        SWEEP,
        TABLE,
        SIZE
    }

    @Option(
            names = "--mode",
            description =
                    "steady (the engine), naive (per-query forwarding), single (first answers), sweep (random fleets),"
                            + " table (the cost of each stage on every workload) or size (what a zone holds).")
    Mode mode = Mode.STEADY;

    @Option(names = "--workload", description = "One of ${COMPLETION-CANDIDATES}.")
    WorkloadKind kind = WorkloadKind.ANTICORRELATED;

    @Option(names = "--variant", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    Set<Variant> variants = EnumSet.noneOf(Variant.class);

    @Option(
            names = "--hotspot-size",
            description = "The trucks at the port: of hotspot at scale 1.0, of overlap at any scale.")
    int hotspotSize = Workload.DEFAULT_HOTSPOT_SIZE;

    @Option(names = "--port-pickups", description = "Unless 0, the number of queries, all of them at the port.")
    int portPickupCount;

    @Option(names = "--scale", description = "1.0 is 2,000,000 trucks, 60,000 updates/s and 30,000 queries.")
    double scale = 0.2;

    @Option(names = "--seed", description = "The seed of the workload.")
    long seed = 101;

    @Option(names = "--partitions", description = "The number of partitions.")
    int partitionCount = 40;

    @Option(names = "--zones", description = "The number of zones.")
    int zoneCount = 25;

    @Option(
            names = "--reserve-depth",
            description = "The filters that must cover a hidden truck; 0 turns feedback off.")
    int reserveDepth = ZoneFeedback.DEFAULT_DEPTH;

    @Option(names = "--partition-tick-ms", description = "The virtual time between a partition's batches.")
    int partitionTickMs = 25;

    @Option(names = "--zone-tick-ms", description = "The virtual time between a zone's cuts.")
    int zoneTickMs = 50;

    @Option(names = "--verify-interval-ms", description = "The virtual time between verified answers in steady mode.")
    int verifyIntervalMs = 2_000;

    @Option(
            names = "--intervals",
            split = ",",
            paramLabel = "SECONDS",
            description = "Consecutive intervals, with one result each. The first is the warm-up.")
    int[] intervalSeconds = {10, 10};

    @Option(
            names = "--recompute-ticks",
            description =
                    "After the intervals, two results of this many zone ticks each without events. The first is the warm-up.")
    int recomputeTickCount;

    @Option(
            names = "--closed-loop-seconds",
            description =
                    "After the intervals, run this long with ticks that wait for the slowest zone on 8 idle cores,"
                            + " and print the slow ticks.")
    int closedLoopSeconds;

    @Option(names = "--pause-ms", description = "The virtual time for which the zones pause before the closed loop.")
    int pauseMs;

    @Option(
            names = "--leader-changes",
            description = "After each interval, the number of partitions that change leader.")
    int leaderChangeCount;

    @Mixin
    QueryShape shape = new QueryShape();

    @Option(names = "--samples", description = "The queries of naive and single, or the zones of size.")
    int sampleCount = 16;

    @Option(names = "--output-directory", description = "Where single exports the points and members of its samples.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--draws", description = "The draws of a sweep, with consecutive seeds from --seed.")
    int drawCount = 200;

    @Option(names = "--rows", split = ",", paramLabel = "NAME", description = "The rows of a table, if not all.")
    List<String> rowNames = List.of();

    @Option(names = "--workers", description = "The processes of a sweep or table, with one engine thread each.")
    int workerCount = 4;

    @Option(names = "--draw-timeout", paramLabel = "SECONDS", description = "The CPU time limit of a draw or row.")
    int drawTimeoutSeconds = 30;

    @Option(names = "--draw-heap-mb", description = "The heap limit of a draw or row.")
    int drawHeapMb = 1_500;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        EngineBenchmark benchmark = new EngineBenchmark();
        CommandLine commandLine = new CommandLine(benchmark).setCaseInsensitiveEnumValuesAllowed(true);
        try {
            ParseResult parsed = commandLine.parseArgs(arguments);
            if (CommandLine.printHelpIfRequested(parsed)) {
                return;
            }
            Stream<String> defaults = MODE_DEFAULTS.getOrDefault(benchmark.mode, List.of()).stream()
                    .filter(option -> !parsed.hasMatchedOption(option.substring(0, option.indexOf('='))));
            commandLine.parseArgs(
                    Stream.concat(defaults, Arrays.stream(arguments)).toArray(String[]::new));
            benchmark.runMode();
        } catch (ParameterException | IllegalArgumentException e) {
            System.err.println("bench/engine/run: " + e.getMessage());
            System.exit(CommandLine.ExitCode.USAGE);
        }
    }

    private void runMode() throws IOException, InterruptedException, ExecutionException {
        requireRange("--reserve-depth", reserveDepth, 0, FilterSet.MAX_DEPTH);
        requireRange("--partition-tick-ms", partitionTickMs, 1, 1_000);
        requireRange("--zone-tick-ms", zoneTickMs, 1, 1_000);
        requireRange("--verify-interval-ms", verifyIntervalMs, 1, 3_600_000);
        requireRange("--recompute-ticks", recomputeTickCount, 0, 1_000);
        requireRange("--closed-loop-seconds", closedLoopSeconds, 0, 3_600);
        requireRange("--pause-ms", pauseMs, 0, 60_000);
        requireRange("--leader-changes", leaderChangeCount, 0, partitionCount);
        requireRange("--samples", sampleCount, 1, 200);
        Arrays.stream(intervalSeconds).forEach(seconds -> requireRange("--intervals", seconds, 1, 3_600));
        Workload workload = new Workload(kind, scale, seed, variants, hotspotSize, portPickupCount, 0, 1);
        switch (mode) {
            case STEADY -> runSteady(workload);
            case SWEEP -> runSweep(workload);
            case TABLE -> runTable(workload);
            case SIZE -> printResult(ZoneSizeRun.measureZones(workload, createSettings(), sampleCount));
            case NAIVE -> {
                NaiveRun run = new NaiveRun(workload, partitionCount, sampleCount);
                for (int seconds : intervalSeconds) {
                    printResult(run.runSeconds(seconds));
                }
            }
            case SINGLE ->
                printResult(SingleQueryRun.measureQueries(
                        workload, partitionCount, zoneCount, sampleCount, outputDirectory));
        }
    }

    private void runTable(Workload workload) throws InterruptedException, ExecutionException {
        if (!CostTable.printRows(createRequest(workload), rowNames, createLimits(), System.out::println)) {
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
    }

    private SweepWorker.Request createRequest(Workload workload) {
        requireRange("the number of --intervals in a sweep or table", intervalSeconds.length, 2, 2);
        return new SweepWorker.Request(workload, createSettings(), intervalSeconds[0], intervalSeconds[1]);
    }

    private WorkerPool.Limits createLimits() {
        requireRange("--workers", workerCount, 1, 256);
        requireRange("--draw-timeout", drawTimeoutSeconds, 1, 86_400);
        requireRange("--draw-heap-mb", drawHeapMb, 64, 1_000_000);
        return new WorkerPool.Limits(workerCount, Duration.ofSeconds(drawTimeoutSeconds), drawHeapMb);
    }

    private void runSweep(Workload workload) throws InterruptedException, ExecutionException {
        requireRange("--draws", drawCount, 1, 100_000);
        Sweep.Summary summary = Sweep.runDraws(
                createRequest(workload),
                LongStream.range(seed, seed + drawCount).boxed().toList(),
                createLimits(),
                EngineBenchmark::printResult);
        printResult(summary);
        if (!summary.failedSeeds().isEmpty()) {
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
    }

    private SteadyRun.Settings createSettings() {
        return new SteadyRun.Settings(
                partitionCount, zoneCount, reserveDepth, partitionTickMs, zoneTickMs, verifyIntervalMs);
    }

    private void runSteady(Workload workload) {
        SteadyRun run = new SteadyRun(workload, createSettings(), shape);
        for (int seconds : intervalSeconds) {
            printResult(run.runTicks(seconds * 1000 / zoneTickMs));
            if (leaderChangeCount > 0) {
                printResult(run.replaceLeaders(leaderChangeCount));
            }
        }
        if (closedLoopSeconds > 0) {
            run.runClosedLoop(pauseMs, closedLoopSeconds).forEach(EngineBenchmark::printResult);
        }
        if (recomputeTickCount > 0) {
            run.disableEvents();
            printResult(run.runTicks(recomputeTickCount));
            printResult(run.runTicks(recomputeTickCount));
        }
    }

    private static void printResult(Record result) {
        System.out.println(new ObjectMapper().valueToTree(result).toString());
    }

    private static void requireRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s is %d, but must be in [%d, %d]".formatted(option, value, min, max));
        }
    }
}
