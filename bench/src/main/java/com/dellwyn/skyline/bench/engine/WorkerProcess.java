package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SweepWorker.Reply;
import com.dellwyn.skyline.bench.engine.SweepWorker.Request;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A {@link SweepWorker} with one engine thread and a limited heap. A draw that exceeds a limit ends the process. */
final class WorkerProcess implements AutoCloseable {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final long POLL_INTERVAL_MS = 100;
    private static final int OUT_OF_MEMORY_EXIT_CODE = 3;
    /** Ends a draw that is blocked, and so never reaches its limit of CPU time. */
    private static final int WALL_TIME_FACTOR = 20;

    private final Process process;
    private final int heapMb;

    /** The child inherits the options of this JVM, except those that size the heap. */
    WorkerProcess(int heapMb) throws IOException {
        this.heapMb = heapMb;
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(argument -> !argument.startsWith("-Xm"))
                .forEach(command::add);
        command.addAll(List.of(
                "-Xms" + heapMb + "m",
                "-Xmx" + heapMb + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:ActiveProcessorCount=1",
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=0",
                "-cp",
                System.getProperty("java.class.path"),
                SweepWorker.class.getName()));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** {@code cpuLimit} covers the whole process: also generation, verification, compilation and garbage collection. */
    Reply runDraw(Request request, Duration cpuLimit) throws IOException, InterruptedException {
        Duration cpuDeadline = getCpuTime().plus(cpuLimit);
        long deadlineNs = System.nanoTime() + WALL_TIME_FACTOR * cpuLimit.toNanos();
        process.outputWriter()
                .append(MAPPER.writeValueAsString(request))
                .append('\n')
                .flush();
        FutureTask<String> nextLine = new FutureTask<>(process.inputReader()::readLine);
        Thread.ofPlatform().daemon().start(nextLine);
        while (true) {
            try {
                String line = nextLine.get(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                if (line == null) {
                    return describeExit();
                }
                return MAPPER.readValue(line, Reply.class);
            } catch (ExecutionException e) {
                throw new IOException("cannot read the reply for " + request.workload(), e);
            } catch (TimeoutException _) {
                if (getCpuTime().compareTo(cpuDeadline) > 0 || System.nanoTime() - deadlineNs > 0) {
                    close();
                    return new Reply(null, "timeout: no result in %d s of CPU time".formatted(cpuLimit.toSeconds()));
                }
            }
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Reply describeExit() throws InterruptedException {
        int exitCode = process.waitFor();
        return new Reply(
                null,
                exitCode == OUT_OF_MEMORY_EXIT_CODE
                        ? "out of memory: the heap limit is %d MB".formatted(heapMb)
                        : "the worker exited with code " + exitCode);
    }

    private Duration getCpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
