package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.StorageFailures;
import org.junit.jupiter.api.Test;

final class FailedReplicaPlanningTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.createMembers(4), 4);
    private final int nodeId = cluster.state.getPartitions(0).getTargetNodeIds(0);

    @Test
    void suspendsAndThenReplacesOnlyTheFailedReplica() {
        runWithFailure(true, 25);

        assertThat(cluster.voterIds.get(0)).hasSize(2).doesNotContain(nodeId);
        assertThat(cluster.getGroups())
                .filteredOn(group -> group.getSuspendedNodeIdsCount() > 0)
                .hasSize(1);
        assertThat(cluster.countReplicasByNode()).containsEntry(nodeId, 3L);

        runWithFailure(true, 60);

        assertThat(cluster.voterIds.get(0)).hasSize(3).doesNotContain(nodeId);
        assertThat(cluster.countReplicasByNode()).containsEntry(nodeId, 2L);
    }

    @Test
    void shortFailuresDoNotAddUp() {
        for (int round = 0; round < 5; round++) {
            runWithFailure(true, 8);
            assertThat(cluster.state.getPartitions(0).getSuspendedNodeIdsList()).isEmpty();
            runWithFailure(false, 1);
        }
    }

    private void runWithFailure(boolean hasFailure, int seconds) {
        Member.Builder member = cluster.members.get(nodeId).toBuilder().clearStorageFailures();
        if (hasFailure) {
            member.setStorageFailures(StorageFailures.newBuilder().putCausesByGroup(0, "the replica has stopped"));
        }
        cluster.members.put(nodeId, member.build());
        cluster.runSeconds(seconds);
    }
}
