package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.replication.raft.RaftGroup;
import com.dellwyn.skyline.server.replication.raft.RaftReplica;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
    void isolatedLeaderServesNoReadAndLosesItsUncommittedEntries() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(5);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            group.cluster.isolateNode(leader);
            List<CompletableFuture<Long>> writes =
                    Stream.generate(() -> group.propose(leader)).limit(200).toList();
            CompletableFuture<Integer> read = group.getReplica(leader).readLinearizable(() -> 1);

            assertThat(TestGroup.getFailureCode(read)).isEqualTo(Status.Code.FAILED_PRECONDITION);
            assertThat(writes.stream().map(TestGroup::getFailureCode)).doesNotContain(Status.Code.OK);
            group.write(250);
            group.cluster.healLinks();
            group.awaitConvergence();
            assertThat(group.getStateMachine(leader).getValues()).doesNotContain(100L);
        }
    }

    @Test
    void laggingFollowerCatchesUpFromLogOnDisk() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(5);
            group.awaitConvergence();
            int follower = group.getOtherNodes(group.awaitLeader()).getFirst();
            group.stopNode(follower);
            group.write(200);
            group.startNode(follower);
            group.awaitConvergence();

            assertThat(group.getCount(follower, "skyline.raft.snapshots.installed"))
                    .isZero();
        }
    }

    @Test
    void refusesOverloadAndGoesOnAfterCommandThatThrows() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(1);
            assertThat(TestGroup.getFailureCode(
                            group.getReplica(1).propose(new byte[RaftReplica.MAX_COMMAND_BYTES + 1])))
                    .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
            assertThat(TestGroup.getFailureCode(group.getReplica(1).propose(new byte[1])))
                    .isEqualTo(Status.Code.UNAVAILABLE);

            group.getDisk(1).stalled = true;
            for (int i = 0; i < RaftGroup.MAX_UNCOMMITTED_ENTRIES; i++) {
                var unused = group.propose(1);
            }
            assertThat(TestGroup.getFailureCode(group.propose(1))).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
            group.getDisk(1).stalled = false;
            TestGroup.createWait()
                    .until(() -> group.getStateMachine(1).getValues().size() > RaftGroup.MAX_UNCOMMITTED_ENTRIES);
            assertThat(group.getStateMachine(1).getValues()).hasSize(RaftGroup.MAX_UNCOMMITTED_ENTRIES + 1);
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
