package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SweepWorker.Costs;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.dellwyn.skyline.bench.workload.Profile;
import com.dellwyn.skyline.bench.workload.Workload;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs one random workload for each of some seeds in a {@link WorkerPool}, and compares the worst with the median. */
final class Sweep {
    private static final int WORST_DRAW_COUNT = 10;

    /** Exactly one of {@code costs} and {@code failure} is null. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Draw(long seed, @Nullable Costs costs, @Nullable String failure, Profile profile) {}

    record RankedDraw(long seed, double ratioToMedian) {}

    /** The median and {@code worstDraws} are those of the draws with a result. Without any, the median is NaN. */
    record Summary(
            int drawCount, double medianNetMicrosPerUpdate, List<Long> failedSeeds, List<RankedDraw> worstDraws) {}

    private Sweep() {}

    /** Passes each draw to {@code drawConsumer} when it ends, one at a time. */
    static Summary runDraws(Request template, List<Long> seeds, WorkerPool.Limits limits, Consumer<Draw> drawConsumer)
            throws InterruptedException, ExecutionException {
        List<Draw> draws = new ArrayList<>();
        WorkerPool.runRequests(seeds.stream().map(template::withSeed).toList(), limits, (request, reply) -> {
            Workload workload = request.workload();
            draws.add(new Draw(workload.seed(), reply.costs(), reply.failure(), workload.createProfile()));
            drawConsumer.accept(draws.getLast());
        });
        return summarizeDraws(draws);
    }

    static Summary summarizeDraws(List<Draw> draws) {
        ToDoubleFunction<Draw> netCost =
                draw -> Objects.requireNonNull(draw.costs()).netMicrosPerUpdate();
        List<Draw> worstFirst = draws.stream()
                .filter(draw -> draw.costs() != null)
                .sorted(Comparator.comparingDouble(netCost).reversed())
                .toList();
        double median =
                worstFirst.isEmpty() ? Double.NaN : netCost.applyAsDouble(worstFirst.get(worstFirst.size() / 2));
        return new Summary(
                draws.size(),
                median,
                draws.stream()
                        .filter(draw -> draw.costs() == null)
                        .map(Draw::seed)
                        .sorted()
                        .toList(),
                worstFirst.stream()
                        .limit(WORST_DRAW_COUNT)
                        .map(draw -> new RankedDraw(draw.seed(), netCost.applyAsDouble(draw) / median))
                        .toList());
    }
}
