package com.dellwyn.skyline.server.jvm;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets how Linux schedules the running threads of this process, by their names. A new thread inherits its creator's settings. */
public final class ThreadScheduling {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

    /** The kernel keeps 15 characters of a name. */
    private static final Pattern LONG_RUNNING_NAME =
            Pattern.compile("engine-(zone|loading|cold|warmup)|C2 Compiler|G1 Conc");

    private static final Duration LONG_SLICE = Duration.ofMillis(20);
    private static final Duration SHORT_SLICE = Duration.ofNanos(500_000);
    private static final int PRIO_PROCESS = 0;
    private static final int COMPILER_NICE = 9;

    /** The system call numbers of sched_setattr, which sched_getattr follows. The C library has wrappers only from 2.41 on. */
    private static final Map<String, Long> SET_ATTRIBUTES_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long ATTRIBUTES_BYTES = 48;
    private static final long SLICE_OFFSET = 24;

    private interface ThreadAction {
        void apply(int threadId, String name) throws Throwable;
    }

    private ThreadScheduling() {}

    /**
     * Lets a thread that passes a message on preempt one that computes. An update wakes about 25 threads in series, and on busy
     * cores each would wait for the end of another's time slice. The shares of CPU time stay the same. Kernels before 6.12 ignore
     * this. See journal/timers-in-series.md.
     */
    public static void assignTimeSlices() {
        Long setNumber = SET_ATTRIBUTES_NUMBERS.get(System.getProperty("os.arch"));
        // On one core, messages that wait for each other share their wake-ups.
        if (setNumber == null || Runtime.getRuntime().availableProcessors() == 1 || !isEnabled()) {
            return;
        }
        MethodHandle systemCall = linkFunction(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            // A call fails for a thread that has ended, or where a sandbox forbids it. The default slice then stays.
            visitThreads("time slices", (threadId, name) -> {
                if ((long) systemCall.invokeExact(setNumber + 1, (long) threadId, attributes, ATTRIBUTES_BYTES, 0L)
                        == 0) {
                    attributes.set(JAVA_LONG, SLICE_OFFSET, selectSlice(name).toNanos());
                    long _ = (long) systemCall.invokeExact((long) setNumber, (long) threadId, attributes, 0L, 0L);
                }
            });
        }
    }

    /**
     * For a one-core machine after the warm-up. At nice 0 each thread of the optimizing compiler takes three times the share of an
     * engine's during the first minute of a load, which delays the cuts of all zones. The JVM must have a fixed number of those
     * threads. Irreversible without privilege. See journal/tick-schedule.md and journal/cold-gateways.md.
     */
    public static void lowerCompilerPriority() {
        if (!isEnabled()) {
            return;
        }
        MethodHandle setPriority =
                linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        visitThreads("compiler's priority", (threadId, name) -> {
            if (name.startsWith("C2 Compiler")
                    && (int) setPriority.invokeExact(PRIO_PROCESS, threadId, COMPILER_NICE) != 0) {
                LOG.warn("setpriority failed for compiler thread {}, so the first load may lag", threadId);
            }
        });
    }

    private static Duration selectSlice(String threadName) {
        return LONG_RUNNING_NAME.matcher(threadName).lookingAt() ? LONG_SLICE : SHORT_SLICE;
    }

    private static boolean isEnabled() {
        return Files.isDirectory(THREADS_DIRECTORY)
                && !ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:ThreadPriorityPolicy=0");
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    private static void visitThreads(String settingName, ThreadAction action) {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
            for (Path thread : threads) {
                action.apply(Integer.parseInt(thread.getFileName().toString()), readName(thread));
            }
        } catch (Throwable e) {
            LOG.warn("Cannot set the {}, so answers may be later under load: {}", settingName, e.toString());
        }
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
