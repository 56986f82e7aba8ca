package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
    @TempDir
    Path directory;

    @Test
    void transfersLeadership() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(10);
            group.awaitConvergence();
            int target = group.getOtherNodes(group.awaitLeader()).getFirst();

            TestGroup.createWait()
                    .until(() -> TestGroup.getFailureCode(group.getReplica(group.awaitLeader())
                                            .transferLeadership(target))
                                    == Status.Code.OK
                            && group.awaitLeader() == target);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void replacesDeadNodeThroughSnapshot() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(1_200);
            group.awaitConvergence();
            group.stopNode(3);
            group.startNode(4);
            changeMembers(group, 1, 2, 4);
            assertThat(group.getCount(4, "skyline.raft.snapshots.installed")).isPositive();

            List.of(1, 2, 4).forEach(group::stopNode);
            List.of(1, 2, 4).forEach(group::startNode);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void removesLeaderAndAddsItAgain() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(10);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            List<Integer> others = group.getOtherNodes(leader);
            group.startNode(4);
            changeMembers(group, others.getFirst(), others.getLast(), 4);
            group.deleteReplica(leader);
            group.write(10);

            group.openReplica(leader);
            changeMembers(group, 1, 2, 3);
            group.deleteReplica(4);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void emptiedFounderOfGrownGroupDoesNotFoundItAgain() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(10);
            List.of(2, 3).forEach(group::startNode);
            changeMembers(group, 1, 2, 3);
            group.awaitConvergence();
            List.of(1, 2, 3).forEach(group::stopNode);
            TestFiles.deleteDirectory(group.cluster.getDataDirectory(1));

            group.cluster.startNode(1).setPlacementHint(groupId -> List.of(1, 2, 3));
            group.openReplica(1);
            group.assertNoLeader();

            List.of(2, 3).forEach(group::startNode);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void movesSoleMemberAndRefusesInvalidTargets() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(10);
            for (List<Integer> target : List.of(List.<Integer>of(), List.of(1, 1), List.of(1, 2, 3, 4))) {
                assertThat(TestGroup.getFailureCode(group.getReplica(1).changeMembers(target)))
                        .isEqualTo(Status.Code.INVALID_ARGUMENT);
            }
            group.startNode(2);
            changeMembers(group, 2);
            group.stopNode(1);
            group.cluster.removeSeed(1);
            group.stopNode(2);
            group.startNode(2);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void interruptedChangeWithFourVotersCommitsOnlyWithThree() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(10);
            group.startNode(4);
            // Node 5 never starts, so the change stops after the promotion of node 4.
            TestGroup.createWait().until(() -> {
                Replica<Long> leader = group.getReplica(group.awaitLeader());
                var unused = leader.changeMembers(List.of(1, 2, 3, 4, 5));
                return leader.getMemberNodeIds().contains(4);
            });
            group.write(600);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            assertThat(group.getReplica(leader).getMemberNodeIds()).containsExactlyInAnyOrder(1, 2, 3, 4);
            List<Integer> followers =
                    Stream.of(1, 2, 3, 4).filter(nodeId -> nodeId != leader).toList();

            group.cluster.isolateNode(followers.get(0));
            assertThat(TestGroup.getFailureCode(group.propose(leader))).isEqualTo(Status.Code.OK);
            group.cluster.isolateNode(followers.get(1));
            assertThat(TestGroup.getFailureCode(group.propose(leader))).isNotEqualTo(Status.Code.OK);

            group.cluster.healLinks();
            List.of(1, 2, 3, 4).forEach(group::stopNode);
            List.of(1, 2, 3, 4).forEach(group::startNode);
            changeMembers(group, 1, 2, 4);
            group.stopNode(3);
            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void replicaRejoinsAfterCrashLeftSnapshotOfDeletedGroup() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(600);
            group.awaitConvergence();
            Path snapshots = group.cluster.getDataDirectory(3).resolve("raft/snapshots");
            Path backup = directory.resolve("backup");
            group.stopNode(3);
            TestFiles.copyDirectory(snapshots, backup);
            group.startNode(3);
            group.deleteReplica(3);
            group.stopNode(3);
            TestFiles.copyDirectory(backup, snapshots);

            group.startNode(3);
            group.write(10);
            group.awaitConvergence();
        }
    }

    private static void changeMembers(TestGroup group, Integer... nodeIds) {
        TestGroup.createWait()
                .until(() -> TestGroup.getFailureCode(
                                group.getReplica(group.awaitLeader()).changeMembers(List.of(nodeIds)))
                        == Status.Code.OK);
        assertThat(group.getReplica(group.awaitLeader()).getMemberNodeIds()).containsExactlyInAnyOrder(nodeIds);
    }
}
