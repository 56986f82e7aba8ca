package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
    @TempDir
    Path directory;

    @Test
    void soleMemberAppliesNothingBeforeSync() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(1);
            group.getDisk(1).stalled = true;
            CompletableFuture<Long> result = group.propose(1);
            await().during(Duration.ofMillis(300))
                    .until(() -> group.getStateMachine(1).getValues().size() == 1);
            assertThat(result).isNotDone();

            group.getDisk(1).stalled = false;
            assertThat(TestGroup.getFailureCode(result)).isEqualTo(Status.Code.OK);
        }
    }

    @Test
    void oneSyncedCopyOfThreeCommitsNothing() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            for (int syncingNodeId = 1; syncingNodeId <= 3; syncingNodeId++) {
                group.write(1);
                group.awaitConvergence();
                int leader = group.awaitLeader();
                List<Long> expected = group.getStateMachine(leader).getValues();
                List<Integer> stalledNodeIds = group.getOtherNodes(syncingNodeId);
                stalledNodeIds.forEach(nodeId -> group.getDisk(nodeId).stalled = true);
                var unused = group.propose(leader);

                await().during(Duration.ofMillis(400))
                        .until(() -> Stream.of(1, 2, 3)
                                .allMatch(nodeId -> group.getStateMachine(nodeId)
                                        .getValues()
                                        .equals(expected)));
                stalledNodeIds.forEach(nodeId -> group.getDisk(nodeId).stalled = false);
            }
        }
    }

    @Test
    void fullDiskRefusesWritesAndRecovers() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(10);
            group.getDisk(1).full = true;
            CompletableFuture<Long> pending = group.propose(1);
            TestGroup.createWait().until(() -> group.getCount(1, "skyline.raft.disk.errors") > 0);
            assertThat(TestGroup.getFailureCode(group.propose(1))).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
            assertThat(pending).isNotCompleted();

            group.getDisk(1).full = false;
            assertThat(TestGroup.getFailureCode(pending)).isEqualTo(Status.Code.OK);
            group.write(10);
            assertThat(group.getStateMachine(1).getValues()).hasSize(21);

            group.getDisk(1).full = true;
            pending = group.propose(1);
            group.stopNode(1);
            assertThat(TestGroup.getFailureCode(pending)).isEqualTo(Status.Code.UNAVAILABLE);
            group.getDisk(1).full = false;
            group.startNode(1);
            group.awaitConvergence();
        }
    }

    @Test
    void writeIsRetriedAfterAnError() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(1);
            group.getDisk(1).lacksDirectMemory = true;
            var unused = group.propose(1);
            TestGroup.createWait().until(() -> group.getCount(1, "skyline.raft.disk.errors") > 0);

            group.getDisk(1).lacksDirectMemory = false;

            group.write(10);
            group.awaitConvergence();
        }
    }

    @Test
    void leaderWithFullDiskIsReplaced() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(10);
            group.awaitConvergence();
            int leader = group.awaitLeader();
            group.getDisk(leader).full = true;
            group.write(600);
            TestGroup.createWait().until(() -> !group.getStateMachine(leader).isLeading());

            group.getDisk(leader).full = false;
            group.awaitConvergence();
        }
    }

    @Test
    void leaderThatCannotStoreItsHistoryIsReplacedAndAppliesNothing() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(10);
            group.awaitConvergence();
            ListStateMachine failing = group.getStateMachine(group.awaitLeader());
            List<Long> expected = failing.getValues();
            failing.historyFailure = "No space left on device";
            group.write(10);
            assertThat(failing.getValues()).isEqualTo(expected);

            assertThat(Stream.of(1, 2, 3).map(nodeId -> group.getReplica(nodeId).getFailure()))
                    .containsOnlyOnce("No space left on device");
            failing.historyFailure = null;
            group.awaitConvergence();
        }
    }

    @Test
    void commitsOnDisksSlowerThanLeaderTimeout() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(1);
            group.awaitConvergence();
            List.of(1, 2, 3).forEach(nodeId -> group.getDisk(nodeId).syncDelayMs = 900);
            group.write(5);
            List.of(1, 2, 3).forEach(nodeId -> group.getDisk(nodeId).syncDelayMs = 0);
            group.awaitConvergence();
        }
    }

    @Test
    void unreadableSnapshotIsReplacedFromOtherReplicas() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            restartWithUnreadableSnapshot(group, 3);

            group.awaitConvergence();
        }
    }

    @Test
    void soleMemberKeepsItsUnreadableSnapshotAndRetries() {
        try (TestGroup group = new TestGroup(directory, 1)) {
            restartWithUnreadableSnapshot(group, 1);
            TestGroup.createWait().until(() -> group.getCount(1, "skyline.raft.disk.errors") > 3);
            assertThat(group.getReplica(1).getFailure()).contains("Input/output error");

            group.getDisk(1).unreadableOffset = -1;

            group.awaitConvergence();
            assertThat(group.getReplica(1).getFailure()).isNull();
        }
    }

    @Test
    void followerThatCannotStoreTheLeadersSnapshotReportsThatAndRetries() {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(1);
            group.awaitConvergence();
            group.stopNode(3);
            group.write(1_200);
            group.getDisk(3).fullForSnapshots = true;
            group.startNode(3);
            TestGroup.createWait()
                    .untilAsserted(
                            () -> assertThat(group.getReplica(3).getFailure()).contains("No space left on device"));

            group.getDisk(3).fullForSnapshots = false;

            group.awaitConvergence();
            assertThat(group.getReplica(3).getFailure()).isNull();
        }
    }

    @Test
    void replicaThatCannotReadItsLogReportsThat() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(20);
            group.stopNode(1);
            group.cluster.startNode(1);
            Files.write(
                    TestFiles.listSegments(group.cluster.getDataDirectory(1)).getFirst(), new byte[0]);

            group.openReplica(1);

            TestGroup.createWait()
                    .untilAsserted(
                            () -> assertThat(group.getReplica(1).getFailure()).contains("has stopped", "file ends"));
        }
    }

    @Test
    void corruptSoleMemberWaitsForOperatorOnce() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(20);
            group.stopNode(1);
            TestFiles.corruptFirstSegment(group.cluster.getDataDirectory(1));
            group.startNode(1);
            group.assertNoLeader();

            group.rebuildGroup(List.of(1));
            group.acknowledgedValues.clear();
            group.write(5);
            group.stopNode(1);
            group.startNode(1);
            group.awaitConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleMemberNoticesCorruptionOfItsLastAcknowledgedCommandAfterCrash(boolean truncates) throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(1);
            Path dataDirectory = group.cluster.getDataDirectory(1);
            Path crashImage = directory.resolve("crash-image");
            TestFiles.copyDirectory(dataDirectory, crashImage);
            group.stopNode(1);
            TestFiles.copyDirectory(crashImage, dataDirectory);
            Path segment = TestFiles.listSegments(dataDirectory).getLast();
            int size = (int) Files.size(segment);
            if (truncates) {
                Files.write(
                        segment,
                        Arrays.copyOf(Files.readAllBytes(segment), size - TestGroup.COMMAND_BYTES - Integer.BYTES));
            } else {
                TestFiles.flipByte(segment, size - TestGroup.COMMAND_BYTES / 2);
            }

            group.startNode(1);

            Replica<Long> replica = group.getReplica(1);
            TestGroup.createWait()
                    .until(() ->
                            replica.isCaughtUp() || !replica.getDamagedNodeIds().isEmpty());
            assertThat(replica.getDamagedNodeIds()).containsExactly(1);
        }
    }

    @Test
    void soleMemberWithASnapshotNoticesAtEachStartThatItsLogIsGone() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            group.write(1_500);
            group.awaitConvergence();
            group.stopNode(1);
            TestFiles.deleteDirectory(TestFiles.listSegments(group.cluster.getDataDirectory(1))
                    .getFirst()
                    .getParent());

            for (int startCount = 0; startCount < 2; startCount++) {
                group.startNode(1);
                Replica<Long> replica = group.getReplica(1);
                TestGroup.createWait()
                        .until(() -> replica.isCaughtUp()
                                || !replica.getDamagedNodeIds().isEmpty());
                assertThat(replica.getDamagedNodeIds()).containsExactly(1);
                group.stopNode(1);
            }
        }
    }

    @Test
    void idleAndUnopenedGroupsDoNotKeepSegments() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            List<Integer> quietGroupIds = List.of(ReplicaHost.CONTROL_GROUP_ID, 3);
            for (int groupId : quietGroupIds) {
                Replica<Long> replica =
                        group.cluster.getHost(1).openReplica(groupId, List.of(1), new ListStateMachine());
                TestGroup.createWait()
                        .until(() ->
                                TestGroup.getFailureCode(replica.propose(ListStateMachine.encodeCommand(groupId, 8)))
                                        == Status.Code.OK);
            }
            for (int round = 0; round < 2; round++) {
                Path firstSegment = TestFiles.listSegments(group.cluster.getDataDirectory(1))
                        .getLast();
                group.write(2_500);
                TestGroup.createWait().until(() -> !Files.exists(firstSegment));
                group.stopNode(1);
                group.startNode(1);
            }

            group.awaitConvergence();
            for (int groupId : quietGroupIds) {
                ListStateMachine stateMachine = new ListStateMachine();
                group.cluster.getHost(1).openReplica(groupId, List.of(1), stateMachine);
                TestGroup.createWait().until(stateMachine::isLeading);
                assertThat(stateMachine.getValues()).containsExactly((long) groupId);
            }
        }
    }

    @Test
    void corruptEntryOfAnIdleGroupIsReplacedByASnapshot() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1)) {
            Replica<Long> idle = group.cluster.getHost(1).openReplica(3, List.of(1), new ListStateMachine());
            byte[] command = ListStateMachine.encodeCommand(0x0123456789abcdefL, 8);
            TestGroup.createWait().until(() -> TestGroup.getFailureCode(idle.propose(command)) == Status.Code.OK);
            Path segment =
                    TestFiles.listSegments(group.cluster.getDataDirectory(1)).getFirst();
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(command.length), Bytes.indexOf(Files.readAllBytes(segment), command));
            }

            group.write(2_500);

            TestGroup.createWait().until(() -> Files.notExists(segment));
            assertThat(group.getCount(1, "skyline.raft.disk.errors")).isOne();
            group.stopNode(1);
            group.startNode(1);
            ListStateMachine restarted = new ListStateMachine();
            group.cluster.getHost(1).openReplica(3, List.of(1), restarted);
            TestGroup.createWait().until(restarted::isLeading);
            assertThat(restarted.getValues()).containsExactly(0x0123456789abcdefL);
        }
    }

    @Test
    void repairedCorruptionIsDeletedAndDamagesNoLaterGroup() throws IOException {
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            group.write(20);
            group.awaitConvergence();
            for (int nodeId : List.of(1, 2)) {
                group.stopNode(nodeId);
                Path segment = TestFiles.listSegments(group.cluster.getDataDirectory(nodeId))
                        .getFirst();
                TestFiles.corruptFirstSegment(group.cluster.getDataDirectory(nodeId));
                group.startNode(nodeId);
                group.awaitConvergence();
                TestGroup.createWait().until(() -> Files.notExists(segment));
            }

            List<Replica<Long>> added = Stream.of(1, 2, 3)
                    .map(nodeId ->
                            group.cluster.getHost(nodeId).openReplica(3, List.of(1, 2, 3), new ListStateMachine()))
                    .toList();

            TestGroup.createWait().until(() -> added.stream().allMatch(Replica::isCaughtUp));
        }
    }

    private static void restartWithUnreadableSnapshot(TestGroup group, int nodeId) {
        group.write(600);
        group.awaitConvergence();
        group.stopNode(nodeId);
        group.getDisk(nodeId).unreadableOffset = 500;
        group.startNode(nodeId);
    }
}
