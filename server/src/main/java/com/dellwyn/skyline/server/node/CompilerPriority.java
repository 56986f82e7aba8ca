package com.dellwyn.skyline.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler on a one-core machine, after the warm-up. At nice 0 each of its threads takes
 * three times the share of an engine's during the first minute of a load, which delays the cuts of all zones. See
 * journal/tick-schedule.md and journal/cold-gateways.md.
 */
final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;
    private static final int COMPILER_NICE = 9;

    private CompilerPriority() {}

    /** Affects the running threads only, so the JVM must have a fixed number of them. Irreversible without privilege. */
    @SuppressWarnings("restricted")
    static void lowerPriority() {
        if (!Files.isDirectory(THREADS_DIRECTORY)
                || ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:ThreadPriorityPolicy=0")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
            for (Path thread : threads) {
                int threadId = Integer.parseInt(thread.getFileName().toString());
                if (isOptimizingCompiler(thread)
                        && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, COMPILER_NICE) != 0) {
                    LOG.warn("setpriority failed for compiler thread {}, so the first load may lag", threadId);
                }
            }
        } catch (Throwable e) {
            LOG.warn("Cannot lower the compiler's priority, so the first load may lag: {}", e.toString());
        }
    }

    private static boolean isOptimizingCompiler(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }
}
