package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.RejoinGate;
import com.dellwyn.skyline.server.replication.RejoinGuard;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** What the {@link RejoinGate}s of a node know from outside their groups. Thread-safe. */
final class RejoinSettings {
    /** See {@link RaftHost#pauseGroups}. */
    volatile IntPredicate isPaused = groupId -> false;

    /** See {@link RaftHost#setPlacementHint}. */
    volatile IntFunction<List<Integer>> placement = groupId -> List.of();

    /** See {@link RaftHost#setExistenceHint}. */
    volatile IntPredicate hasExisted = groupId -> false;

    /** See {@link RaftHost#setNewGroupHint}. */
    volatile IntPredicate isNewGroup = groupId -> false;

    /** See {@link RaftHost#setSeedNodeIds}. */
    volatile List<Integer> seedNodeIds = List.of();

    volatile RejoinGuard guard = new RejoinGuard() {};
}
