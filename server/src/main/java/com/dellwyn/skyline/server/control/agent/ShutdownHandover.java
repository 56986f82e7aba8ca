package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Hands over the zones and then the leaderships of a stopping node. It runs on the thread of the {@link ControlAgent}. */
final class ShutdownHandover {
    /** With the leaderships and the gateway, a stop takes less than the 30 s that Kubernetes allows by default. */
    private static final long ZONE_HANDOVER_TIMEOUT_MS = 13_000;

    private static final long MAX_LEADERSHIP_SPACING_MS = 8000;

    /** A busy successor builds the certificates and the streams of about this many trucks per millisecond. */
    private static final long REBUILT_TRUCKS_PER_MS = 20;

    private static final long LEADERSHIP_HANDOVER_TIMEOUT_MS = 2000;

    private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(100);

    /** The sum of the steps' limits, with a margin for the last one. */
    static final Duration TIMEOUT = Duration.ofMillis(
            ZONE_HANDOVER_TIMEOUT_MS + MAX_LEADERSHIP_SPACING_MS + 2 * LEADERSHIP_HANDOVER_TIMEOUT_MS);

    private final int nodeId;
    private final ViewStore views;
    private final LocalRoles roles;
    private final LocalReplicas replicas;
    private final Runnable leaderPoll;
    private final BooleanSupplier isLeaderAnswering;
    private final NodeRuntime runtime;

    /** {@code leaderPoll} reports to control and applies its answer. Zones move only while {@code isLeaderAnswering}. */
    ShutdownHandover(
            int nodeId,
            ViewStore views,
            LocalRoles roles,
            LocalReplicas replicas,
            Runnable leaderPoll,
            BooleanSupplier isLeaderAnswering,
            NodeRuntime runtime) {
        this.nodeId = nodeId;
        this.views = views;
        this.roles = roles;
        this.replicas = replicas;
        this.leaderPoll = leaderPoll;
        this.isLeaderAnswering = isLeaderAnswering;
        this.runtime = runtime;
    }

    void handOverWork() throws InterruptedException {
        handOverZones();
        spaceOutPartitionTransfers();
        handOverLeaderships();
    }

    private void handOverZones() throws InterruptedException {
        long startMs = runtime.getMonotonicMs();
        do {
            leaderPoll.run();
            runtime.sleepFor(HANDOVER_POLL_INTERVAL);
        } while ((isZoneHandoverPending() || replicas.isVoterChangeDue(views.get()))
                && isLeaderAnswering.getAsBoolean()
                && runtime.getMonotonicMs() - startMs < ZONE_HANDOVER_TIMEOUT_MS);
    }

    /** Waits for a view that shows this node as stopping, since that view also shows which others are. */
    private boolean isZoneHandoverPending() {
        StateView view = views.get();
        return view.findMember(nodeId).filter(Member::getStopping).isEmpty()
                || (hasSuccessor(Roles.COORDINATOR)
                        && roles.getZoneLoads().stream().anyMatch(load -> load.getQueryCount() > 0));
    }

    /** Returns the pause before the transfer of one of {@code partitionCount} partitions, which has {@code truckCount}. */
    static long computeTransferPauseMs(long truckCount, int partitionCount) {
        return Math.min(truckCount / REBUILT_TRUCKS_PER_MS, MAX_LEADERSHIP_SPACING_MS / partitionCount);
    }

    /**
     * With one evaluator per zone, the streams follow the leaders, and every cut waits for the slowest new source. So
     * leaders move one at a time. The first pause lets the moved queries open.
     */
    private void spaceOutPartitionTransfers() throws InterruptedException {
        List<PartitionLoad> loads = views.get().getZoneReplicaCount() == 1 ? roles.getPartitionLoads() : List.of();
        long dueMs = runtime.getMonotonicMs();
        for (int index = 0; index < loads.size() && hasSuccessor(Roles.PARTITION); index++) {
            dueMs += computeTransferPauseMs(loads.get(index).getTruckCount(), loads.size());
            while (runtime.getMonotonicMs() < dueMs - HANDOVER_POLL_INTERVAL.toMillis()) {
                leaderPoll.run();
                runtime.sleepFor(HANDOVER_POLL_INTERVAL);
            }
            replicas.getLeaderships()
                    .transferToSuccessor(views.get(), loads.get(index).getPartition(), index);
        }
    }

    private boolean hasSuccessor(String role) {
        return views.get().getState().getMembersList().stream()
                .anyMatch(member -> member.getNodeId() != nodeId && Observation.isAssignable(member, role));
    }

    private void handOverLeaderships() throws InterruptedException {
        long startMs = runtime.getMonotonicMs();
        for (int attempt = 0;
                runtime.getMonotonicMs() - startMs < LEADERSHIP_HANDOVER_TIMEOUT_MS
                        && replicas.getLeaderships().transferAllLeaderships(views.get(), attempt);
                attempt++) {
            runtime.sleepFor(HANDOVER_POLL_INTERVAL);
        }
    }
}
