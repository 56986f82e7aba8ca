package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejoinTest {
    @TempDir
    Path directory;

    private TestGroup group;
    private int leader;
    private int follower;
    private int otherFollower;

    @BeforeEach
    void startGroup() {
        group = new TestGroup(directory, 1, 2, 3);
        group.write(20);
        findRoles();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    @Test
    void emptiedFollowerCatchesUpInIdleGroup() throws IOException {
        restartEmpty(follower);
        group.awaitConvergence();

        group.stopNode(group.awaitLeader());
        group.write(5);
        group.awaitConvergence();
    }

    @Test
    void followerWithCorruptLogOrSnapshotCatchesUp() throws IOException {
        group.stopNode(follower);
        TestFiles.corruptFirstSegment(getDirectory(follower));
        group.startNode(follower);
        group.write(1_200);
        findRoles();

        group.stopNode(follower);
        TestFiles.corruptSnapshot(getDirectory(follower));
        group.startNode(follower);
        group.awaitConvergence();
    }

    @Test
    void electsTheLongestLogAlthoughRestartedReplicasHaveAHigherTerm() {
        group.awaitConvergence();
        // The follower campaigns in terms that no other replica learns of.
        group.cluster.blockLink(follower, leader);
        group.cluster.blockLink(follower, otherFollower);
        TestGroup.getFailureCode(group.getReplica(leader).transferLeadership(follower));
        group.write(1);
        group.stopNode(otherFollower);
        var unused = group.propose(leader);
        TestGroup.createWait().until(() -> group.getLeaders().isEmpty());
        group.stopNode(follower);

        group.cluster.healLinks();
        group.startNode(follower);
        group.startNode(otherFollower);

        assertThat(group.awaitLeader()).isEqualTo(leader);
        group.write(1);
        group.awaitConvergence();
    }

    @Test
    void oldDiskDoesNotElectLaggingReplicaAfterLeaderIsLost() throws IOException {
        Path backup = directory.resolve("backup");
        group.stopNode(follower);
        TestFiles.copyDirectory(getDirectory(follower), backup);
        group.startNode(follower);
        group.awaitConvergence();
        group.cluster.isolateNode(otherFollower);
        group.write(20);

        group.stopNode(follower);
        group.stopNode(leader);
        TestFiles.copyDirectory(backup, getDirectory(follower));
        group.cluster.healLinks();
        group.startNode(follower);
        group.assertNoLeader();
        assertThat(group.getReplica(follower).isCaughtUp()).isFalse();

        group.startNode(leader);
        group.write(5);
        group.awaitConvergence();
    }

    @Test
    void restartedReplicaDoesNotSupportLeaderThatItMayHaveVotedOut() throws IOException {
        group.cluster.isolateNode(otherFollower);
        restartEmpty(follower);

        assertThat(TestGroup.getFailureCode(group.propose(leader))).isNotEqualTo(Status.Code.OK);
        assertThat(group.getStateMachine(follower).getValues()).isEmpty();

        group.cluster.healLinks();
        group.write(5);
        group.awaitConvergence();
    }

    @Test
    void wholeClusterRestartElectsOnlyMostUpToDateLog() throws IOException {
        group.stopNode(otherFollower);
        group.write(20);
        group.stopNode(leader);
        group.stopNode(follower);
        TestFiles.deleteDirectory(getDirectory(follower));

        List.of(follower, otherFollower, leader).forEach(group::startNode);
        group.write(5);
        group.awaitConvergence();
    }

    @Test
    void operatorForcesRecoveryWithoutLostNode() {
        List.of(leader, follower, otherFollower).forEach(group::stopNode);
        List.of(follower, otherFollower).forEach(group::startNode);
        group.assertNoLeader();

        group.rebuildGroup(List.of(follower, otherFollower));
        group.write(5);
        group.awaitConvergence();
    }

    @Test
    void corruptionOnMajorityWaitsForOperator() throws IOException {
        List.of(leader, follower, otherFollower).forEach(group::stopNode);
        TestFiles.corruptFirstSegment(getDirectory(leader));
        TestFiles.corruptFirstSegment(getDirectory(follower));
        List.of(leader, follower, otherFollower).forEach(group::startNode);
        group.assertNoLeader();

        group.rebuildGroup(List.of(otherFollower, leader, follower));
        group.write(5);
        group.awaitConvergence();
    }

    private void findRoles() {
        group.awaitConvergence();
        leader = group.awaitLeader();
        follower = group.getOtherNodes(leader).getFirst();
        otherFollower = group.getOtherNodes(leader).getLast();
    }

    private void restartEmpty(int nodeId) throws IOException {
        group.stopNode(nodeId);
        TestFiles.deleteDirectory(getDirectory(nodeId));
        group.startNode(nodeId);
    }

    private Path getDirectory(int nodeId) {
        return group.cluster.getDataDirectory(nodeId);
    }
}
