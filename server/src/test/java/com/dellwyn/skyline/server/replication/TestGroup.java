package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** One group of {@link ListStateMachine}s on a cluster with tiny segments, snapshot intervals and caches. */
final class TestGroup implements AutoCloseable {
    static final int GROUP_ID = 7;
    static final int SEGMENT_BYTES = 32 << 10;
    static final int COMMAND_BYTES = 200;

    final RaftTestCluster cluster;
    final Set<Long> acknowledgedValues = new ConcurrentSkipListSet<>();

    private final List<Integer> initialNodeIds;
    private final Map<Integer, Replica<Long>> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, ListStateMachine> stateMachines = new ConcurrentHashMap<>();
    private final Map<Integer, FaultyDisk> disks = new ConcurrentHashMap<>();
    private long nextValue;

    TestGroup(Path directory, Integer... nodeIds) {
        initialNodeIds = List.of(nodeIds);
        cluster = new RaftTestCluster(
                directory, nodeId -> new StorageOptions(SEGMENT_BYTES, 64 << 10, 512, 8 << 10, getDisk(nodeId)));
        initialNodeIds.forEach(this::startNode);
    }

    static ConditionFactory createWait() {
        return await().atMost(Duration.ofSeconds(60)).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(10));
    }

    static Status.Code getFailureCode(CompletableFuture<?> future) {
        return future.handle((value, error) -> error == null
                        ? Status.Code.OK
                        : Status.fromThrowable(error).getCode())
                .join();
    }

    void startNode(int nodeId) {
        cluster.startNode(nodeId);
        openReplica(nodeId);
    }

    void openReplica(int nodeId) {
        ListStateMachine stateMachine = new ListStateMachine();
        replicas.put(nodeId, cluster.getHost(nodeId).openReplica(GROUP_ID, initialNodeIds, stateMachine));
        stateMachines.put(nodeId, stateMachine);
    }

    void deleteReplica(int nodeId) {
        cluster.getHost(nodeId).deleteReplica(GROUP_ID);
        stateMachines.remove(nodeId);
    }

    void stopNode(int nodeId) {
        cluster.stopNode(nodeId);
        stateMachines.remove(nodeId);
    }

    /** Stops all nodes at once. What they have not written yet is lost, and the write in progress is torn. */
    void cutPower() {
        List<Integer> nodeIds = List.copyOf(stateMachines.keySet());
        nodeIds.forEach(nodeId -> getDisk(nodeId).full = true);
        nodeIds.forEach(this::stopNode);
        nodeIds.forEach(nodeId -> getDisk(nodeId).full = false);
    }

    /** Continues the group on {@code voterIds}, from the log of the first. */
    void rebuildGroup(List<Integer> voterIds) {
        voterIds.forEach(nodeId -> cluster.getHost(nodeId).pauseGroups(_ -> true));
        getReplica(voterIds.getFirst())
                .rebuildGroup(Incarnations.computeNextFirstTerm(0), voterIds)
                .join();
        voterIds.forEach(nodeId -> cluster.getHost(nodeId).pauseGroups(_ -> false));
    }

    Replica<Long> getReplica(int nodeId) {
        return replicas.get(nodeId);
    }

    ListStateMachine getStateMachine(int nodeId) {
        return stateMachines.get(nodeId);
    }

    FaultyDisk getDisk(int nodeId) {
        return disks.computeIfAbsent(nodeId, unused -> new FaultyDisk());
    }

    double getCount(int nodeId, String counterName) {
        return cluster.getRegistry(nodeId).counter(counterName).count();
    }

    List<Integer> getLeaders() {
        return stateMachines.entrySet().stream()
                .filter(entry -> entry.getValue().isLeading())
                .map(Map.Entry::getKey)
                .toList();
    }

    List<Integer> getOtherNodes(int nodeId) {
        return initialNodeIds.stream().filter(other -> other != nodeId).toList();
    }

    int awaitLeader() {
        return createWait()
                .until(this::getLeaders, leaders -> leaders.size() == 1)
                .getFirst();
    }

    /** Checks for longer than an election takes. */
    void assertNoLeader() {
        createWait().until(() -> getLeaders().isEmpty());
        await().during(Duration.ofMillis(1_500))
                .atMost(Duration.ofSeconds(60))
                .failFast(() -> !getLeaders().isEmpty())
                .until(() -> true);
    }

    /** Proposes a value that no other command has. */
    CompletableFuture<Long> propose(int nodeId) {
        long value = nextValue++;
        return replicas.get(nodeId)
                .propose(ListStateMachine.encodeCommand(value, COMMAND_BYTES))
                .thenApply(index -> {
                    acknowledgedValues.add(value);
                    return index;
                });
    }

    /** Returns once {@code count} more commands are acknowledged. */
    void write(int count) {
        int targetCount = acknowledgedValues.size() + count;
        createWait().pollInSameThread().until(() -> {
            int leader = awaitLeader();
            int batchSize = Math.clamp(targetCount - acknowledgedValues.size(), 0, 100);
            List<CompletableFuture<Long>> results =
                    Stream.generate(() -> propose(leader)).limit(batchSize).toList();
            results.forEach(result -> result.exceptionally(error -> null).join());
            return acknowledgedValues.size() >= targetCount;
        });
    }

    /** Waits until all running replicas are caught up and equal, and hold each acknowledged value once, in order. */
    void awaitConvergence() {
        createWait().untilAsserted(() -> {
            List<Long> expected = stateMachines.values().iterator().next().getValues();
            assertThat(expected.stream().filter(acknowledgedValues::contains).toList())
                    .isEqualTo(List.copyOf(acknowledgedValues));
            stateMachines.forEach((nodeId, stateMachine) -> {
                assertThat(stateMachine.getValues()).as("node %d", nodeId).isEqualTo(expected);
                assertThat(replicas.get(nodeId).isCaughtUp())
                        .as("node %d is caught up", nodeId)
                        .isTrue();
            });
        });
    }

    @Override
    public void close() {
        disks.values().forEach(disk -> disk.stalled = false);
        cluster.close();
    }
}
