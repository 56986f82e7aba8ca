package com.dellwyn.skyline.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines the optimizing compiler to one CPU during a failover. A peer's failure deoptimizes hundreds of methods in the
 * network libraries, and compiling them again takes up to three cores per node from the rebuilds that every query waits
 * for. The JVM cannot pause its compiler, and a lowered priority cannot be raised again without privilege. The throttle
 * does nothing before {@link #startIfSupported}. See journal/takeover.md. Thread-safe.
 */
public final class CompilerThrottle {
    public static final CompilerThrottle INSTANCE = new CompilerThrottle(Path.of("/proc/self/task"));

    private static final Logger LOG = LoggerFactory.getLogger(CompilerThrottle.class);
    private static final Duration THROTTLE_DURATION = Duration.ofSeconds(3);

    /** The JVM adds compiler threads as its queue grows. */
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

    private static final String OPTIMIZING_THREAD_PREFIX = "C2 Compiler";
    private static final String QUICK_THREAD_PREFIX = "C1 Compiler";

    private final Path taskDirectory;
    private final Semaphore requests = new Semaphore(0);

    /** The threads of the current throttle that are no compilers, so that each scan reads few names. */
    private final Set<Integer> otherThreadIds = new HashSet<>();

    CompilerThrottle(Path taskDirectory) {
        this.taskDirectory = taskDirectory;
    }

    /** The property is for measurements. */
    public void startIfSupported() {
        if (Files.isDirectory(taskDirectory)
                && Runtime.getRuntime().availableProcessors() > 2
                && !Boolean.getBoolean("skyline.disableCompilerThrottle")) {
            Thread.ofPlatform()
                    .name("compiler-throttle")
                    .priority(Thread.MAX_PRIORITY)
                    .daemon()
                    .start(this::serveRequests);
        }
    }

    /** Starts the throttle, unless it is in effect. It does not block. */
    public void requestThrottle() {
        requests.release();
    }

    /** Moves the optimizing compiler's threads to {@code cpu}. */
    void confineCompilers(int cpu) throws IOException {
        BitSet cpus = new BitSet();
        cpus.set(cpu);
        findThreadIds(List.of(OPTIMIZING_THREAD_PREFIX)).forEach(threadId -> CpuAffinity.setCpus(threadId, cpus));
    }

    /** A compiler thread of either kind inherits the CPUs of the one that starts it, which may be during the first pass. */
    void releaseCompilers(BitSet cpus) throws IOException {
        for (int pass = 0; pass < 2; pass++) {
            findThreadIds(List.of(OPTIMIZING_THREAD_PREFIX, QUICK_THREAD_PREFIX))
                    .forEach(threadId -> CpuAffinity.setCpus(threadId, cpus));
        }
        otherThreadIds.clear();
    }

    private void serveRequests() {
        try {
            // The first call links the system calls, which must not wait for a failover.
            while (!CpuAffinity.getCpus(CpuAffinity.CALLING_THREAD).isEmpty()) {
                requests.acquire();
                runThrottle();
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("The compiler is no longer throttled during failovers: {}", e.toString());
        }
    }

    private void runThrottle() throws IOException, InterruptedException {
        int[] allowedCpus =
                CpuAffinity.getCpus(CpuAffinity.CALLING_THREAD).stream().toArray();
        // Nodes that share a machine rarely draw the same CPU.
        int cpu = allowedCpus[ThreadLocalRandom.current().nextInt(allowedCpus.length)];
        try {
            long endNs = System.nanoTime() + THROTTLE_DURATION.toNanos();
            while (endNs - System.nanoTime() > 0) {
                confineCompilers(cpu);
                Thread.sleep(SCAN_INTERVAL);
            }
        } finally {
            requests.drainPermits();
            releaseCompilers(CpuAffinity.getCpus(CpuAffinity.CALLING_THREAD));
        }
    }

    private List<Integer> findThreadIds(List<String> namePrefixes) throws IOException {
        try (Stream<Path> tasks = Files.list(taskDirectory)) {
            return tasks.map(task -> Integer.valueOf(task.getFileName().toString()))
                    .filter(threadId -> !otherThreadIds.contains(threadId))
                    .filter(threadId -> namePrefixes.stream().anyMatch(readName(threadId)::startsWith))
                    .toList();
        }
    }

    /** Returns an empty name for a thread that has ended. */
    private String readName(int threadId) {
        try {
            String name = Files.readString(taskDirectory.resolve(threadId + "/comm"));
            if (!name.startsWith(OPTIMIZING_THREAD_PREFIX) && !name.startsWith(QUICK_THREAD_PREFIX)) {
                otherThreadIds.add(threadId);
            }
            return name;
        } catch (IOException _) {
            return "";
        }
    }
}
