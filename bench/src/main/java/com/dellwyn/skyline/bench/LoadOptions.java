package com.dellwyn.skyline.bench;

import com.dellwyn.skyline.bench.driver.DriverRole;
import com.dellwyn.skyline.bench.driver.RateSteps;
import com.dellwyn.skyline.bench.driver.RunSettings;
import com.dellwyn.skyline.bench.transport.Protocol;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the load of a run. */
final class LoadOptions {
    private static final Pattern SHARD_PATTERN = Pattern.compile("(\\d{1,4})/(\\d{1,4})");
    private static final double MAX_SECONDS = 86_400;
    private static final double MIN_RATE_FACTOR = 0.001;
    private static final double MAX_RATE_FACTOR = 1_000;
    private static final Duration START_FILE_POLL_INTERVAL = Duration.ofMillis(100);

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            completionCandidates = WorkloadKind.Names.class,
            description = "Required. One of ${COMPLETION-CANDIDATES}.")
    @Nullable
    String workloadName;

    @Option(
            names = "--scale",
            description =
                    "1.0 is 2,000,000 trucks and 60,000 updates/s; for realtime, 5,000,000 and 1,000,000. Default: 1.0.")
    double scale = 1;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time. Default: 30.")
    double durationSeconds = 30;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Load before the measured time. Default: 15.")
    double warmupSeconds = 15;

    @Option(names = "--progress-interval", paramLabel = "SECONDS", description = "Between progress lines. Default: 5.")
    double progressSeconds = 5;

    @Option(
            names = "--rate-factors",
            paramLabel = "X",
            split = ",",
            description =
                    "Multiply the update rate: by the last factor in the measured time, and by the others in equal"
                            + " parts of the warm-up. Default: 1.")
    List<Double> rateFactors = List.of(1.0);

    @Option(names = "--seed", paramLabel = "N", description = "Default: a random one, which is printed.")
    @Nullable
    Long seed;

    @Option(
            names = "--variant",
            paramLabel = "NAME",
            split = ",",
            completionCandidates = Variant.Names.class,
            description = "Stress modifiers. Any of ${COMPLETION-CANDIDATES}.")
    List<String> variantNames = List.of();

    @Option(
            names = "--hotspot-size",
            paramLabel = "N",
            description = "Trucks at the port: of hotspot at scale 1.0, of overlap at any scale. Default: 50000.")
    int hotspotSize = Workload.DEFAULT_HOTSPOT_SIZE;

    @Option(
            names = "--port-pickups",
            paramLabel = "N",
            description = "Run N queries at the port of hotspot or overlap, and no others.")
    int portPickupCount;

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            description = "grpc, http, websocket or mixed. Default: mixed for dispatch, and otherwise grpc.")
    @Nullable
    String protocolName;

    @Option(names = "--one-shot-rate", paramLabel = "N", description = "One-shot queries per second. Default: 2.")
    double oneShotsPerSecond = 2;

    @Option(
            names = "--verify-from-feed",
            description = "Rebuild the fleet for verification from the change feed, not from acknowledgements.")
    boolean verifiesFromFeed;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Run slice I (from 0) of N drivers. Needs --url, --seed, and --start-at or --start-file.")
    String shard = "0/1";

    @Option(
            names = "--role",
            paramLabel = "NAME",
            description = "all, load (do not verify answers) or verify (only verify answers, beside the drivers)."
                    + " Default: all.")
    String roleName = DriverRole.ALL.toString();

    @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "The time at which the warm-up starts.")
    @Nullable
    Long startEpochSeconds;

    @Option(
            names = "--start-file",
            paramLabel = "FILE",
            description = "After the queries are subscribed, wait until FILE holds the value of --start-at.")
    @Nullable
    Path startFile;

    RunSettings createSettings() {
        if (workloadName == null) {
            throw new IllegalArgumentException(
                    "--workload is missing; expected one of " + Arrays.toString(WorkloadKind.values()));
        }
        Matcher shardMatcher = SHARD_PATTERN.matcher(shard);
        if (!shardMatcher.matches()) {
            throw new IllegalArgumentException("--shard is '%s', but must be I/N, such as 0/4".formatted(shard));
        }
        var workload = new Workload(
                parseName("--workload", workloadName, WorkloadKind.values()),
                scale,
                seed == null ? ThreadLocalRandom.current().nextInt(1_000_000) : seed,
                variantNames.stream()
                        .map(name -> parseName("--variant", name, Variant.values()))
                        .collect(Collectors.toSet()),
                hotspotSize,
                portPickupCount,
                Integer.parseInt(shardMatcher.group(1)),
                Integer.parseInt(shardMatcher.group(2)));
        if (workload.shardCount() > 1 && (seed == null || (startEpochSeconds == null && startFile == null))) {
            throw new IllegalArgumentException(
                    "--shard %s needs --seed and --start-at or --start-file".formatted(shard));
        }
        for (double factor : rateFactors) {
            if (!(factor >= MIN_RATE_FACTOR && factor <= MAX_RATE_FACTOR)) {
                throw new IllegalArgumentException("--rate-factors has %s, but each must be in [%s, %s]"
                        .formatted(factor, MIN_RATE_FACTOR, MAX_RATE_FACTOR));
            }
        }
        return new RunSettings(
                workload,
                selectProtocol(workload),
                toDuration(requireInRange("--warmup", warmupSeconds, 0, MAX_SECONDS)),
                toDuration(requireInRange("--duration", durationSeconds, 1, MAX_SECONDS)),
                startEpochSeconds == null ? null : toStartTime("--start-at", startEpochSeconds),
                // Holds and their expiry reach the oracle only through the feed.
                verifiesFromFeed || workload.getHoldsPerSecond() > 0,
                requireInRange("--one-shot-rate", oneShotsPerSecond, 0, 10_000),
                parseName("--role", roleName, DriverRole.values()),
                new RateSteps(rateFactors, toDuration(warmupSeconds)),
                toDuration(requireInRange("--progress-interval", progressSeconds, 1, MAX_SECONDS)));
    }

    /** Returns the time in the start file once it has one, or at once the time of --start-at or null without one. */
    @Nullable
    Instant awaitStartTime(RunSettings settings, Consumer<String> log) throws IOException, InterruptedException {
        if (startFile == null) {
            return settings.startTime();
        }
        log.accept("ready; waiting for a start time in " + startFile);
        while (!Files.exists(startFile) || Files.size(startFile) == 0) {
            Thread.sleep(START_FILE_POLL_INTERVAL);
        }
        String content = Files.readString(startFile).strip();
        Long epochSeconds = Longs.tryParse(content);
        if (epochSeconds == null) {
            throw new IllegalArgumentException(
                    "--start-file %s holds '%.40s', but must hold Unix seconds".formatted(startFile, content));
        }
        return toStartTime("the time in --start-file", epochSeconds);
    }

    private Protocol selectProtocol(Workload workload) {
        if (protocolName != null) {
            return parseName("--protocol", protocolName, Protocol.values());
        }
        return workload.kind() == WorkloadKind.DISPATCH ? Protocol.MIXED : Protocol.GRPC;
    }

    private static Instant toStartTime(String option, long epochSeconds) {
        long nowSeconds = Instant.now().getEpochSecond();
        requireInRange(option, (double) epochSeconds, nowSeconds - MAX_SECONDS, nowSeconds + MAX_SECONDS);
        return Instant.ofEpochSecond(epochSeconds);
    }

    static <T> T parseName(String option, String name, T[] values) {
        return Arrays.stream(values)
                .filter(value -> value.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "%s is '%s', but must be one of %s".formatted(option, name, Arrays.toString(values))));
    }

    private static double requireInRange(String option, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    "%s is %s, but must be in [%.0f, %.0f]".formatted(option, value, min, max));
        }
        return value;
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofMillis(Math.round(1_000 * seconds));
    }
}
