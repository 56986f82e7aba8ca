package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.dellwyn.skyline.server.proto.Member;
import java.util.List;

/**
 * The part of a node's configuration that concerns control.
 *
 * @param seedIds sorted
 * @param initialNodeCount how many nodes must report before a new cluster places its partitions
 */
public record ControlOptions(Member member, List<Integer> seedIds, int initialNodeCount, ControlPolicy policy) {
    private static final int MAX_FOUNDER_COUNT = 3;

    int getNodeId() {
        return member.getNodeId();
    }

    /** Returns whether this node admits no other, because it would found a second cluster after the loss of its disk. */
    boolean isConfiguredAlone() {
        return seedIds.equals(List.of(getNodeId())) && initialNodeCount == 1;
    }

    /** Returns the members with which a new cluster creates its control group. */
    List<Integer> getFounderIds() {
        return seedIds.subList(0, Math.min(seedIds.size(), MAX_FOUNDER_COUNT));
    }
}
