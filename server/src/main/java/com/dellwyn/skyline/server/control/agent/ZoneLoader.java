package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.control.plan.LoadedZones;
import com.dellwyn.skyline.server.control.view.LocalRoles;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Starts the loaded zones that the view assigns to this node, each once, so that a zone that is evicted for memory stays so. */
final class ZoneLoader {
    /** A zone that cannot load must not keep the node from taking updates. */
    private static final long TIMEOUT_MS = 30_000;

    private final int nodeId;
    private final LocalRoles roles;
    private final NodeRuntime runtime;
    private long stateVersion;
    private List<ZoneKey> assignedZones = List.of();
    private final Set<ZoneKey> pendingZones = new LinkedHashSet<>();
    private long deadlineMs;

    ZoneLoader(int nodeId, LocalRoles roles, NodeRuntime runtime) {
        this.nodeId = nodeId;
        this.roles = roles;
        this.runtime = runtime;
    }

    /** Returns whether all zones keep up, or have timed out. */
    boolean loadZones(ClusterState state) {
        long nowMs = runtime.getMonotonicMs();
        if (state.getVersion() != stateVersion) {
            stateVersion = state.getVersion();
            if (pendingZones.isEmpty()) {
                deadlineMs = nowMs + TIMEOUT_MS;
            }
            List<ZoneKey> previousZones = assignedZones;
            assignedZones = LoadedZones.listAssignedZones(state, nodeId);
            pendingZones.retainAll(assignedZones);
            assignedZones.stream().filter(zone -> !previousZones.contains(zone)).forEach(pendingZones::add);
        }
        if (!pendingZones.isEmpty() && (roles.tryLoadZones(List.copyOf(pendingZones)) || nowMs >= deadlineMs)) {
            pendingZones.clear();
        }
        return pendingZones.isEmpty();
    }
}
