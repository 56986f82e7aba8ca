package com.dellwyn.skyline.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.ViewStore;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the savings of {@link CompilerDirectives} on a one-core machine once control has formed role pools. It then has
 * less code to compile, and messages are most of its load: optimized code halves a gateway's CPU time. See
 * journal/tick-schedule.md.
 */
final class PooledCompilation {
    private static final Logger LOG = LoggerFactory.getLogger(PooledCompilation.class);
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
    private static final int PRIO_PROCESS = 0;
    private static final int COMPILER_NICE = 9;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private PooledCompilation() {}

    static void startIfNeeded(NodeConfig config, ViewStore views, WarmupSchedule warmup, Resources resources) {
        if (!CompilerDirectives.isEnabled()
                || config.getSettings().getNodesPerMachine() > 1
                || SystemRuntime.INSTANCE.getCoreCount() > 1) {
            return;
        }
        ScheduledExecutorService timer = resources.addResource(SystemRuntime.INSTANCE.createScheduler("role-monitor"));
        TaskGuard.repeatTask(
                timer,
                POLL_INTERVAL,
                () -> views.get()
                        .findMember(config.getNodeId())
                        .filter(member -> views.get().getState().getDivided())
                        .ifPresent(member -> {
                            timer.shutdown();
                            optimizeNode(member, warmup);
                        }));
    }

    /** A spare warms up too, since it may get a zone or a partition under load. */
    private static void optimizeNode(Member member, WarmupSchedule warmup) {
        CompilerDirectives.removeDirectives();
        if (Roles.isActive(member, Roles.GATEWAY)) {
            lowerCompilerPriority();
        } else {
            var _ = warmup.startSkippedStage().thenRun(PooledCompilation::lowerCompilerPriority);
        }
    }

    /**
     * At nice 0, the compiler takes three times the share of a partition's engine during the first minute of a load. That
     * engine then falls behind, and delays the cuts of all zones.
     */
    @SuppressWarnings("restricted")
    static void lowerCompilerPriority() {
        if (!Files.isDirectory(THREADS_DIRECTORY)) {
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
