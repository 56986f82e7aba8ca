package com.dellwyn.skyline.server.jvm;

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

/** Sets the Linux priority of the optimizing compiler's threads. */
public final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;
    private static final int COMPILER_NICE = 9;

    private CompilerPriority() {}

    /**
     * For a one-core machine after the warm-up. At nice 0 each thread of the optimizing compiler takes three times the share of an
     * engine's during the first minute of a load, which delays the cuts of all zones. The JVM must have a fixed number of those
     * threads. Irreversible without privilege. See journal/tick-schedule.md and journal/cold-gateways.md.
     */
    public static void lowerPriority() {
        if (!Files.isDirectory(THREADS_DIRECTORY)
                || ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:ThreadPriorityPolicy=0")) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
            MethodHandle setPriority = linkSetPriority();
            for (Path thread : threads) {
                int threadId = Integer.parseInt(thread.getFileName().toString());
                if (readName(thread).startsWith("C2 Compiler")
                        && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, COMPILER_NICE) != 0) {
                    LOG.warn("setpriority failed for compiler thread {}, so the first load may lag", threadId);
                }
            }
        } catch (Throwable e) {
            LOG.warn("Cannot set the compiler's priority, so the first load may lag: {}", e.toString());
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSetPriority() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            // The thread has ended.
            return "";
        }
    }
}
