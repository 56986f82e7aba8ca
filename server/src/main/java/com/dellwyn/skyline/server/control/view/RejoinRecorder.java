package com.dellwyn.skyline.server.control.view;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.replication.RejoinGuard;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stores that a partition has rejoined at the placement of the view, before it can acknowledge an update. That distinguishes
 * a restored copy that has served from an old disk, until control has recorded the same. Thread-safe.
 */
public final class RejoinRecorder implements RejoinGuard {
    private final ViewStore views;
    private final NodeRuntime runtime;
    private final AtomicBoolean isSaving = new AtomicBoolean();

    public RejoinRecorder(ViewStore views, NodeRuntime runtime) {
        this.views = views;
        this.runtime = runtime;
    }

    @Override
    public boolean tryRejoin(int groupId, Set<Integer> memberNodeIds) {
        if (groupId == ReplicaHost.CONTROL_GROUP_ID
                || !StateView.getHostNodeIds(views.get().getPlacement(groupId)).containsAll(memberNodeIds)
                || views.tryRecordRejoin(groupId)) {
            return true;
        }
        if (isSaving.compareAndSet(false, true)) {
            runtime.startVirtualThread(() -> {
                try {
                    views.saveState();
                } finally {
                    isSaving.set(false);
                }
            });
        }
        return false;
    }

    /**
     * Refuses a sender outside the view while the group is unconfirmed, because it may lead the group in an abandoned
     * history.
     */
    @Override
    public boolean acceptsSender(int groupId, int senderNodeId) {
        return !views.getUnconfirmedGroupIds().contains(groupId)
                || views.get().findMember(senderNodeId).isPresent();
    }
}
