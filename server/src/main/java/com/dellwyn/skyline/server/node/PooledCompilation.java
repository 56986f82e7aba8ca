package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.ViewStore;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Ends the savings of {@link CompilerDirectives} on a one-core machine once control has formed role pools. It then has
 * less code to compile, and messages are most of its load: optimized code halves a gateway's CPU time. See
 * journal/tick-schedule.md.
 */
final class PooledCompilation {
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
            ThreadScheduling.lowerCompilerPriority();
        } else {
            var _ = warmup.startSkippedStage().thenRun(ThreadScheduling::lowerCompilerPriority);
        }
    }
}
