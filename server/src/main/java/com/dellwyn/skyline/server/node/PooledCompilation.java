package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.jvm.CompilerDirectives;
import com.dellwyn.skyline.server.jvm.CompilerPriority;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.Resources;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.time.Duration;
import java.util.List;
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
                            optimizeNode(member, views.get(), warmup);
                        }));
    }

    /** The warm-up takes up to 100 s of the core, and is mostly the zones' code. A spare may get a zone under load. */
    static boolean needsFullWarmup(Member member, boolean hasControlReplica) {
        boolean isSpare = member.getRolesList().contains(Roles.COORDINATOR)
                && !Roles.isActive(member, Roles.PARTITION)
                && !Roles.isActive(member, Roles.GATEWAY);
        return Roles.isActive(member, Roles.COORDINATOR) || (isSpare && !hasControlReplica);
    }

    private static void optimizeNode(Member member, StateView view, WarmupSchedule warmup) {
        CompilerDirectives.removeDirectives();
        List<Integer> controlNodeIds =
                StateView.getPossibleVoterNodeIds(view.getPlacement(ReplicaHost.CONTROL_GROUP_ID));
        if (needsFullWarmup(member, controlNodeIds.contains(member.getNodeId()))) {
            var _ = warmup.startSkippedStage().thenRun(CompilerPriority::lowerPriority);
        } else {
            CompilerPriority.lowerPriority();
        }
    }
}
