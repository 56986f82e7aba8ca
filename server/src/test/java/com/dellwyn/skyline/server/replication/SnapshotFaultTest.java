package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.dellwyn.skyline.server.replication.raft.RaftHost;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One group on three nodes, on virtual time. */
final class SnapshotFaultTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<TestNode> nodes = new ArrayList<>();
    private long nextValue;

    /**
     * The snapshot ends inside the deposed leader's uncommitted entries, so other entries take their indices. MicroRaft's
     * installSnapshot fails no future above the snapshot, so this depends on its failing them when the leader steps down.
     */
    @Test
    void deposedLeaderAcknowledgesNoEntryThatASnapshotHasDiscarded() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedNetwork network = startNodes(simulation);
            TestNode deposed = awaitLeader(simulation, nodes);
            List<TestNode> others =
                    nodes.stream().filter(node -> !node.equals(deposed)).toList();
            others.forEach(other -> {
                network.blockLink(deposed.process.getNodeId(), other.process.getNodeId());
                network.blockLink(other.process.getNodeId(), deposed.process.getNodeId());
            });
            List<CompletableFuture<Long>> lost = proposeValues(deposed, 2 * SNAPSHOT_INTERVAL_ENTRIES);
            TestNode successor = awaitLeader(simulation, others);
            List<CompletableFuture<Long>> committed = proposeValues(successor, SNAPSHOT_INTERVAL_ENTRIES + 10);
            simulation.runFor(Duration.ofMillis(300));
            assertThat(committed).allSatisfy(result -> assertThat(result).isCompleted());

            network.healLinks();
            simulation.runFor(Duration.ofSeconds(10));

            assertThat(deposed.stateMachine.getValues()).isEqualTo(successor.stateMachine.getValues());
            assertThat(lost).allMatch(CompletableFuture::isCompletedExceptionally);
        });
    }

    @Test
    void blockedSnapshotThreadIsAStorageFailure() {
        SeedRunner.runSeed(1, simulation -> {
            startNodes(simulation);
            TestNode leader = awaitLeader(simulation, nodes);
            leader.blocksSnapshots = true;
            proposeValues(leader, SNAPSHOT_INTERVAL_ENTRIES);

            simulation.runFor(Duration.ofMinutes(1));
            assertThat(leader.host.getFailure()).isNull();
            simulation.runFor(Duration.ofMinutes(2));
            assertThat(leader.host.getFailure()).contains("snapshot");

            leader.blocksSnapshots = false;
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(leader.host.getFailure()).isNull();
        });
    }

    @Test
    void leaderThatCannotStoreItsSnapshotStillCatchesUpAFollower() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedNetwork network = startNodes(simulation);
            TestNode leader = awaitLeader(simulation, nodes);
            TestNode follower = nodes.get((nodes.indexOf(leader) + 1) % nodes.size());
            proposeValues(leader, SNAPSHOT_INTERVAL_ENTRIES);
            simulation.runFor(Duration.ofSeconds(1));
            leader.failsSnapshots = true;
            nodes.forEach(node -> network.blockLink(node.process.getNodeId(), follower.process.getNodeId()));
            for (int round = 0; round < 8; round++) {
                proposeValues(leader, SNAPSHOT_INTERVAL_ENTRIES / 2);
                simulation.runFor(Duration.ofSeconds(1));
            }

            network.healLinks();
            simulation.runFor(TIMEOUT);

            assertThat(follower.stateMachine.getValues()).isEqualTo(leader.stateMachine.getValues());
            assertThat(leader.stateMachine.isLeading()).isTrue();
            assertThat(leader.replica.getFailure()).isNull();
        });
    }

    @Test
    void leaderWhoseLogSegmentIsMissingStillCatchesUpAFollower() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedNetwork network = startNodes(simulation);
            TestNode leader = awaitLeader(simulation, nodes);
            TestNode follower = nodes.get((nodes.indexOf(leader) + 1) % nodes.size());
            nodes.forEach(node -> network.blockLink(node.process.getNodeId(), follower.process.getNodeId()));
            simulation.runFor(Duration.ofSeconds(5));
            for (int index = 0; index < SNAPSHOT_INTERVAL_ENTRIES / 2; index++) {
                leader.process.runAction(() -> {
                    var _ = leader.replica.propose(ListStateMachine.encodeCommand(nextValue++, 8 << 10));
                });
                simulation.runFor(Duration.ofMillis(100));
            }
            assertThatNoException().isThrownBy(() -> {
                List<Path> segments = Disk.listFiles(leader.directory.resolve("raft/log"), ".wal");
                Files.delete(segments.stream().sorted().toList().get(1));
            });

            network.healLinks();
            simulation.runFor(TIMEOUT);

            assertThat(follower.stateMachine.getValues())
                    .hasSize(SNAPSHOT_INTERVAL_ENTRIES / 2)
                    .isEqualTo(leader.stateMachine.getValues());
        });
    }

    private SimulatedNetwork startNodes(Simulation simulation) {
        SimulatedNetwork network = new SimulatedNetwork(simulation);
        Consumer<SimulatedMachine> program = machine -> nodes.add(new TestNode(machine, network));
        NODE_IDS.forEach(nodeId -> new SimulatedMachine(simulation, network, nodeId, program).start());
        simulation.runFor(Duration.ofSeconds(5));
        return network;
    }

    private static TestNode awaitLeader(Simulation simulation, List<TestNode> candidates) {
        assertThat(simulation.runUntil(
                        () -> candidates.stream().anyMatch(node -> node.stateMachine.isLeading()), TIMEOUT))
                .isTrue();
        return candidates.stream()
                .filter(node -> node.stateMachine.isLeading())
                .findFirst()
                .orElseThrow();
    }

    @CanIgnoreReturnValue
    private List<CompletableFuture<Long>> proposeValues(TestNode leader, int count) {
        List<CompletableFuture<Long>> results = new ArrayList<>();
        leader.process.runAction(() -> {
            for (int index = 0; index < count; index++) {
                results.add(leader.replica.propose(ListStateMachine.encodeCommand(nextValue++, Long.BYTES)));
            }
        });
        return results;
    }

    private static final class TestNode {
        final ListStateMachine stateMachine = new ListStateMachine();
        final SimulatedProcess process;
        final Path directory;
        final RaftHost host;
        final Replica<Long> replica;
        boolean blocksSnapshots;
        boolean failsSnapshots;

        TestNode(SimulatedMachine machine, SimulatedNetwork network) {
            process = machine.getProcess();
            directory = machine.getDisk().getDirectory();
            Disk disk = new Disk() {
                @Override
                public void sync(FileChannel file) throws IOException {
                    if (failsSnapshots && Thread.currentThread().getName().contains("raft-snapshot")) {
                        throw new IOException("No space left on device");
                    }
                    while (blocksSnapshots && Thread.currentThread().getName().contains("raft-snapshot")) {
                        process.parkThread(Duration.ofSeconds(1).toNanos());
                    }
                }
            };
            host = new RaftHost(
                    machine.getNodeId(),
                    machine.getDisk().getDirectory(),
                    network.createChannels(process),
                    new CompositeMeterRegistry(),
                    new StorageOptions(32 << 10, 1 << 20, SNAPSHOT_INTERVAL_ENTRIES, 8 << 10, disk),
                    process);
            host.setSeedNodeIds(NODE_IDS);
            network.startServer(process, host.getServices());
            replica = host.openReplica(0, NODE_IDS, stateMachine);
        }
    }
}
