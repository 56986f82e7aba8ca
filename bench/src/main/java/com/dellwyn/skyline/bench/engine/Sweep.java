package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SweepWorker.Costs;
import com.dellwyn.skyline.bench.engine.SweepWorker.Reply;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.dellwyn.skyline.bench.workload.Profile;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs one random workload for each of some seeds in {@link WorkerProcess}es, and compares the worst with the median. */
final class Sweep {
    private static final int WORST_DRAW_COUNT = 10;
    private static final Duration WARMUP_CPU_LIMIT = Duration.ofMinutes(2);

    /** A new worker runs these first, so that no draw pays for the compilation of the common code. */
    private static final List<WorkloadKind> WARMUP_KINDS = List.of(WorkloadKind.METRO, WorkloadKind.HOTSPOT);

    record Limits(int workerCount, Duration cpuTime, int heapMb) {}

    /** Exactly one of {@code costs} and {@code failure} is null. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Draw(long seed, @Nullable Costs costs, @Nullable String failure, Profile profile) {}

    record RankedDraw(long seed, double ratioToMedian) {}

    /** The median and {@code worstDraws} are those of the draws with a result. Without any, the median is NaN. */
    record Summary(
            int drawCount, double medianNetMicrosPerUpdate, List<Long> failedSeeds, List<RankedDraw> worstDraws) {}

    private final Request template;
    private final Limits limits;
    private final Queue<Long> pendingSeeds;
    private final Consumer<Draw> drawConsumer;
    private final List<Draw> draws = new ArrayList<>();

    private Sweep(Request template, List<Long> seeds, Limits limits, Consumer<Draw> drawConsumer) {
        this.template = template;
        this.limits = limits;
        this.pendingSeeds = new ConcurrentLinkedQueue<>(seeds);
        this.drawConsumer = drawConsumer;
    }

    /** Passes each draw to {@code drawConsumer} when it ends, one at a time. */
    static Summary runDraws(Request template, List<Long> seeds, Limits limits, Consumer<Draw> drawConsumer)
            throws InterruptedException, ExecutionException {
        Sweep sweep = new Sweep(template, seeds, limits, drawConsumer);
        Callable<Boolean> task = () -> {
            while (!sweep.pendingSeeds.isEmpty()) {
                sweep.runWorker();
            }
            return true;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(limits.workerCount())) {
            for (Future<Boolean> future :
                    executor.invokeAll(Collections.nCopies(Math.min(limits.workerCount(), seeds.size()), task))) {
                future.get();
            }
        }
        return summarizeDraws(sweep.draws);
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

    /** Runs pending draws in one new process, until there are none or one ends the process. */
    private void runWorker() throws IOException, InterruptedException {
        try (WorkerProcess worker = new WorkerProcess(limits.heapMb())) {
            for (WorkloadKind kind : WARMUP_KINDS) {
                Request request = new Request(
                        kind, 0, template.scale(), List.of(), template.settings(), 1, template.measuredSeconds());
                String failure = worker.runDraw(request, WARMUP_CPU_LIMIT).failure();
                if (failure != null) {
                    throw new IOException("the warm-up on workload %s failed: %s".formatted(kind, failure));
                }
            }
            while (worker.isAlive()) {
                Long seed = pendingSeeds.poll();
                if (seed == null) {
                    return;
                }
                Request request = template.withSeed(seed);
                Reply reply = worker.runDraw(request, limits.cpuTime());
                recordDraw(new Draw(
                        seed,
                        reply.costs(),
                        reply.failure(),
                        request.createWorkload().createProfile()));
            }
        }
    }

    private synchronized void recordDraw(Draw draw) {
        draws.add(draw);
        drawConsumer.accept(draw);
    }
}
