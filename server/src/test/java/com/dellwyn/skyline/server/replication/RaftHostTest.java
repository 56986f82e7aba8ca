package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftHostTest {
    @TempDir
    Path directory;

    @Test
    void replicatesInOrderAndRefusesOnFollowers() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(300);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            int follower = group.getOtherNodes(leader).getFirst();

            assertThat(TestGroup.getFailureCode(group.propose(follower))).isEqualTo(Status.Code.FAILED_PRECONDITION);
            assertThat(group.getReplica(follower).getLeaderNodeId()).hasValue(leader);
            assertThat(group.getReplica(leader)
                            .readLinearizable(group.getStateMachine(leader)::getValues)
                            .join())
                    .containsAll(group.acknowledgedValues);
        }
    }

    @Test
    void soleMemberRestartsFromSnapshotAndLog() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            for (int count : List.of(10, 1_500, 10)) {
                group.write(count);
                group.stopNode(1);
                group.startNode(1);
                group.awaitConvergence();
            }
        }
    }

    @Test
    void survivorsElectLeaderAndOldLeaderCatchesUp() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(50);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            group.stopNode(leader);
            group.write(1_500);
            group.startNode(leader);
            group.write(10);
            group.awaitConvergence();

            assertThat(group.getCount(leader, "skyline.raft.snapshots.installed"))
                    .isPositive();
        }
    }
}
