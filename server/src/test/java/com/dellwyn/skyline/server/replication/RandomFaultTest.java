package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a seeded sequence of faults between writes. The property {@code skyline.raft.seed} selects another one. */
class RandomFaultTest {
    private static final int FAULT_COUNT = Integer.getInteger("skyline.raft.faults", 14);

    @TempDir
    Path directory;

    @Test
    void keepsAcknowledgedWritesAndOneLeaderPerTerm() throws IOException {
        Random random = new Random(Long.getLong("skyline.raft.seed", 1));
        Set<ListStateMachine> stateMachines = new HashSet<>();
        try (TestGroup group = new TestGroup(directory, 1, 2, 3)) {
            for (int i = 0; i < FAULT_COUNT; i++) {
                group.write(1 + random.nextInt(300));
                group.awaitConvergence();
                List.of(1, 2, 3).forEach(nodeId -> stateMachines.add(group.getStateMachine(nodeId)));
                int leader = group.awaitLeader();
                for (int pendingCount = random.nextInt(100); pendingCount > 0; pendingCount--) {
                    var unused = group.propose(leader);
                }
                injectFault(group, random.nextBoolean() ? leader : 1 + random.nextInt(3), random);
            }
            group.write(1);
            group.awaitConvergence();
            assertThat(group.getStateMachine(1).getValues()).isSorted().doesNotHaveDuplicates();
        }
        assertThat(stateMachines.stream()
                        .flatMap(stateMachine -> stateMachine.getLedTerms().stream())
                        .toList())
                .doesNotHaveDuplicates();
    }

    private void injectFault(TestGroup group, int nodeId, Random random) throws IOException {
        Path dataDirectory = group.cluster.getDataDirectory(nodeId);
        Path backup = directory.resolve("backup-" + nodeId);
        int writeCount = 1 + random.nextInt(300);
        switch (random.nextInt(5)) {
            case 0 -> {
                group.cluster.isolateNode(nodeId);
                for (int i = 0; i < 150; i++) {
                    var unused = group.propose(nodeId);
                }
                group.write(writeCount);
                group.cluster.healLinks();
            }
            case 1 -> {
                group.getDisk(nodeId).full = true;
                group.write(writeCount);
                group.getDisk(nodeId).full = false;
            }
            case 2 -> {
                LockSupport.parkNanos(random.nextInt(10_000_000));
                group.cutPower();
                TestFiles.copyDirectory(dataDirectory, backup);
                List.of(1, 2, 3).forEach(group::startNode);
            }
            default -> {
                group.stopNode(nodeId);
                if (random.nextBoolean()) {
                    group.write(writeCount);
                }
                if (Files.exists(backup) && random.nextBoolean()) {
                    TestFiles.copyDirectory(backup, dataDirectory);
                } else if (random.nextBoolean()) {
                    TestFiles.deleteDirectory(dataDirectory);
                } else {
                    TestFiles.corruptFirstSegment(dataDirectory);
                }
                group.startNode(nodeId);
            }
        }
    }
}
