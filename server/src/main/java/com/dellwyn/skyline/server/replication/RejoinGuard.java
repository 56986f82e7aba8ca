package com.dellwyn.skyline.server.replication;

import java.util.Set;

/** Lets a node keep its replicas in one history. Both methods run on the groups' thread, and must not block. */
public interface RejoinGuard {
    /** Returns whether the local replica may leave the fenced phase among {@code memberNodeIds}. If not, it asks again. */
    default boolean tryRejoin(int groupId, Set<Integer> memberNodeIds) {
        return true;
    }

    /** Returns whether the local replica may receive messages from {@code senderNodeId}. */
    default boolean acceptsSender(int groupId, int senderNodeId) {
        return true;
    }
}
