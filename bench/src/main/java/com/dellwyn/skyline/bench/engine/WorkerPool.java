package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SweepWorker.Reply;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

/** Runs requests in {@link WorkerProcess}es, and replaces each process that a request ends. */
final class WorkerPool {
    private static final Duration WARMUP_CPU_LIMIT = Duration.ofMinutes(2);
    private static final double MAX_WARMUP_SCALE = 0.02;
    private static final int WARMUP_SECONDS = 4;

    /** A new worker runs these first, so that no request pays for the compilation of the common code. */
    private static final List<WorkloadKind> WARMUP_KINDS = List.of(WorkloadKind.METRO, WorkloadKind.HOTSPOT);

    /** {@code cpuTime} and {@code heapMb} apply to each request. */
    record Limits(int workerCount, Duration cpuTime, int heapMb) {}

    private final Request firstRequest;
    private final Limits limits;
    private final Queue<Request> pendingRequests;
    private final BiConsumer<Request, Reply> replyConsumer;
    private final List<Reply> replies = new ArrayList<>();

    private WorkerPool(List<Request> requests, Limits limits, BiConsumer<Request, Reply> replyConsumer) {
        this.firstRequest = requests.getFirst();
        this.limits = limits;
        this.pendingRequests = new ConcurrentLinkedQueue<>(requests);
        this.replyConsumer = replyConsumer;
    }

    /** Passes each reply to {@code replyConsumer} when it arrives, one at a time, and returns all in that order. */
    static List<Reply> runRequests(List<Request> requests, Limits limits, BiConsumer<Request, Reply> replyConsumer)
            throws InterruptedException, ExecutionException {
        WorkerPool pool = new WorkerPool(requests, limits, replyConsumer);
        Callable<Boolean> task = () -> {
            while (!pool.pendingRequests.isEmpty()) {
                pool.runWorker();
            }
            return true;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(limits.workerCount())) {
            for (Future<Boolean> future :
                    executor.invokeAll(Collections.nCopies(Math.min(limits.workerCount(), requests.size()), task))) {
                future.get();
            }
        }
        return pool.replies;
    }

    /** Runs pending requests in one new process, until there are none or one ends the process. */
    private void runWorker() throws IOException, InterruptedException {
        try (WorkerProcess worker = new WorkerProcess(limits.heapMb())) {
            for (WorkloadKind kind : WARMUP_KINDS) {
                Workload workload = new Workload(
                        kind, Math.min(MAX_WARMUP_SCALE, firstRequest.workload().scale()), 0);
                Request request = new Request(workload, firstRequest.settings(), 1, WARMUP_SECONDS);
                String failure = worker.runDraw(request, WARMUP_CPU_LIMIT).failure();
                if (failure != null) {
                    throw new IOException("the warm-up on workload %s failed: %s".formatted(kind, failure));
                }
            }
            while (worker.isAlive()) {
                Request request = pendingRequests.poll();
                if (request == null) {
                    return;
                }
                recordReply(request, worker.runDraw(request, limits.cpuTime()));
            }
        }
    }

    private synchronized void recordReply(Request request, Reply reply) {
        replies.add(reply);
        replyConsumer.accept(request, reply);
    }
}
