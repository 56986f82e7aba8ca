package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SteadyRun.Stage;
import com.dellwyn.skyline.bench.engine.SweepWorker.Costs;
import com.dellwyn.skyline.bench.engine.SweepWorker.Reply;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints the cost per update and the slowest tick of each stage, for each named workload and the variants of real fleets. */
final class CostTable {
    /** The variants that have a row of their own, on the workload anticorrelated. */
    private static final List<Variant> ROW_VARIANTS = List.of(
            Variant.SURGE, Variant.REPLAY, Variant.CARRIER_REPRICING, Variant.DOMINANT_PICKUPS, Variant.LONG_BURST);

    /** At equal scales, realtime has 17 times the updates of the other rows. */
    private static final double REALTIME_SCALE_FACTOR = 0.2;

    private static final int PORT_PICKUP_COUNT = 10_000;

    private CostTable() {}

    /**
     * Passes the header to {@code lineConsumer}, and then each row when it ends. Returns whether all have a result.
     *
     * @param template gives every row its scale, seed, settings, intervals and further variants
     * @param rowNames empty for all rows
     */
    static boolean printRows(
            Request template, List<String> rowNames, WorkerPool.Limits limits, Consumer<String> lineConsumer)
            throws InterruptedException, ExecutionException {
        Map<String, Workload> workloads = createWorkloads(template.workload());
        List<String> names = rowNames.isEmpty() ? List.copyOf(workloads.keySet()) : rowNames;
        List<Request> requests = new ArrayList<>();
        for (String name : names) {
            Workload workload = workloads.get(name);
            if (workload == null) {
                throw new IllegalArgumentException(
                        "--rows has '%s', but each must be one of %s".formatted(name, workloads.keySet()));
            }
            requests.add(template.withWorkload(workload));
        }
        String stageNames = formatStages(stage -> "%11s".formatted(stage.name().toLowerCase(Locale.ROOT)));
        lineConsumer.accept("%-18s|%-53s|%-45s|%s"
                .formatted("", " CPU us per update", " slowest tick of one partition or zone, ms", " per update"));
        lineConsumer.accept("%-18s|%8s%s |%s |%8s%9s%9s"
                .formatted("row", "total", stageNames, stageNames, "shipped", "entries", "verified"));
        List<Reply> replies = WorkerPool.runRequests(
                requests,
                limits,
                (request, reply) -> lineConsumer.accept(formatRow(names.get(requests.indexOf(request)), reply)));
        return replies.stream().allMatch(reply -> reply.failure() == null);
    }

    private static Map<String, Workload> createWorkloads(Workload template) {
        Map<String, Workload> workloads = new LinkedHashMap<>();
        for (WorkloadKind kind : EnumSet.complementOf(EnumSet.of(WorkloadKind.RANDOM, WorkloadKind.DISPATCH))) {
            workloads.put(kind.toString(), createWorkload(template, kind, Set.of(), 0));
        }
        for (Variant variant : ROW_VARIANTS) {
            workloads.put(
                    variant.toString(), createWorkload(template, WorkloadKind.ANTICORRELATED, Set.of(variant), 0));
        }
        workloads.put("port-pickups", createWorkload(template, WorkloadKind.OVERLAP, Set.of(), PORT_PICKUP_COUNT));
        return workloads;
    }

    private static Workload createWorkload(
            Workload template, WorkloadKind kind, Set<Variant> rowVariants, int portPickupCount) {
        Set<Variant> variants = EnumSet.of(Variant.FULL_DENSITY);
        variants.addAll(template.variants());
        variants.addAll(rowVariants);
        double scale = template.scale() * (kind == WorkloadKind.REALTIME ? REALTIME_SCALE_FACTOR : 1);
        return new Workload(kind, scale, template.seed(), variants, template.hotspotSize(), portPickupCount, 0, 1);
    }

    private static String formatRow(String name, Reply reply) {
        Costs costs = reply.costs();
        if (costs == null) {
            return "%-18s| %s".formatted(name, reply.failure());
        }
        return String.format(
                Locale.ROOT,
                "%-18s|%8.1f%s |%s |%8.2f%9.1f%9d",
                name,
                costs.microsPerUpdate(),
                formatNumbers(costs.stageMicrosPerUpdate()),
                formatNumbers(costs.slowestTicksMs()),
                costs.workPerUpdate().get("shipped"),
                costs.entriesPerUpdate(),
                costs.verifiedCount());
    }

    private static String formatNumbers(Map<Stage, Double> numbers) {
        return formatStages(stage -> String.format(Locale.ROOT, "%11.1f", numbers.get(stage)));
    }

    private static String formatStages(Function<Stage, String> formatter) {
        return Arrays.stream(Stage.values()).map(formatter).collect(Collectors.joining());
    }
}
