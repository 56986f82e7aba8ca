package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SteadyRun.Stage;
import com.dellwyn.skyline.bench.workload.Workload;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The child process of a sweep or a cost table. For each line of JSON on standard input, a {@link Request}, it prints a {@link Reply}.
 */
final class SweepWorker {
    private static final int CALIBRATION_ENTRY_COUNT = 2_000_000;

    record Request(Workload workload, SteadyRun.Settings settings, int warmupSeconds, int measuredSeconds) {
        Request withWorkload(Workload newWorkload) {
            return new Request(newWorkload, settings, warmupSeconds, measuredSeconds);
        }

        Request withSeed(long seed) {
            return withWorkload(workload.withSeed(seed));
        }
    }

    /**
     * The costs of one draw. An entry is an upsert or a removal in any query's answer.
     *
     * @param netMicrosPerUpdate the CPU time of partitions, zones and moves, without that of encoding the entries
     * @param loadSeconds the CPU time to load the fleet and open the queries
     * @param heapMb the live heap at the end, which includes the generator and the oracle
     */
    record Costs(
            double netMicrosPerUpdate,
            double microsPerUpdate,
            double microsPerEntry,
            double entriesPerUpdate,
            Map<Stage, Double> stageMicrosPerUpdate,
            Map<Stage, Double> slowestTicksMs,
            SortedMap<String, Double> workPerUpdate,
            SortedMap<String, Double> workPerEntry,
            double loadSeconds,
            double heapMb,
            int verifiedCount) {}

    /** Exactly one component is null. */
    record Reply(@Nullable Costs costs, @Nullable String failure) {}

    private SweepWorker() {}

    public static void main(String[] arguments) throws IOException {
        // The JSON of a workload also has the values that its getters derive.
        ObjectMapper mapper = new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println(mapper.writeValueAsString(runDraw(mapper.readValue(line, Request.class))));
        }
    }

    static Reply runDraw(Request request) {
        try {
            return new Reply(measureCosts(request), null);
        } catch (RuntimeException | AssertionError e) {
            return new Reply(null, e.toString());
        }
    }

    private static Costs measureCosts(Request request) {
        SteadyRun run = new SteadyRun(request.workload(), request.settings());
        int tickMs = request.settings().zoneTickMs();
        int warmupVerifiedCount =
                run.runTicks(request.warmupSeconds() * 1_000 / tickMs).verifiedCount();
        int tickCount = request.measuredSeconds() * 1_000 / tickMs;
        SteadyRun.Result result = run.runTicks(tickCount);
        ManagementFactory.getMemoryMXBean().gc();
        double heapMb = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6;

        double seconds = tickCount * (tickMs / 1e3);
        double cores = result.partitionCores() + result.zoneCores() + result.moveCores();
        double micros = 1e6 * cores * seconds;
        double updateCount = Math.max(1, result.updateCount());
        double entryCount = Math.max(1, result.entriesPerSecond() * seconds);
        double outputMicros = 1e6 * entryCount * run.measureSecondsPerEntry(CALIBRATION_ENTRY_COUNT);
        return new Costs(
                Math.max(0, micros - outputMicros) / updateCount,
                micros / updateCount,
                micros / entryCount,
                entryCount / updateCount,
                result.stageMicrosPerUpdate(),
                result.slowestTicksMs(),
                divideCounts(result.workCounts(), updateCount),
                divideCounts(result.workCounts(), entryCount),
                result.loadSeconds(),
                heapMb,
                warmupVerifiedCount + result.verifiedCount());
    }

    private static SortedMap<String, Double> divideCounts(Map<String, Long> counts, double divisor) {
        SortedMap<String, Double> quotients = new TreeMap<>();
        counts.forEach((name, count) -> quotients.put(name, count / divisor));
        return quotients;
    }
}
