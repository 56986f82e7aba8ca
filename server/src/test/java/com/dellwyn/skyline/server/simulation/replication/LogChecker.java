package com.dellwyn.skyline.server.simulation.replication;

import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Issues the requests of one group, and checks its invariants.
 *
 * <ul>
 *   <li>Single history: every replica, in every process, applies a prefix of one sequence of commands.
 *   <li>Single leader: a term has at most one.
 *   <li>Linearizable reads: a read includes every write that was acknowledged before it began.
 *   <li>Refusals: a command that was refused never applies.
 * </ul>
 */
final class LogChecker {
    private static final int MAX_COMMAND_BYTES = 200;

    private record Command(long index, long value) {}

    private final Simulation simulation;
    private final int groupId;
    private final List<Command> history = new ArrayList<>();
    private final Set<Long> appliedValues = new HashSet<>();
    private final Set<Long> refusedValues = new HashSet<>();
    private final Map<Long, Integer> leadersByTerm = new HashMap<>();
    private long nextValue;
    private int acknowledgedCount;

    LogChecker(Simulation simulation, int groupId) {
        this.simulation = simulation;
        this.groupId = groupId;
    }

    /** Returns the length of the history up to the last acknowledged command. */
    int getAcknowledgedCount() {
        return acknowledgedCount;
    }

    void write(Replica<Integer> replica) {
        long value = nextValue++;
        byte[] command = ByteBuffer.allocate(simulation.getRandom().nextInt(Long.BYTES, MAX_COMMAND_BYTES))
                .putLong(value)
                .array();
        var unused = replica.propose(command).whenComplete((count, failure) -> {
            if (failure == null) {
                acknowledgedCount = Math.max(acknowledgedCount, count);
            } else if (Status.fromThrowable(failure).getCode() != Status.Code.UNAVAILABLE) {
                refusedValues.add(value);
                checkRefusal(value);
            }
        });
    }

    void read(Replica<Integer> replica, Counter counter) {
        int minCount = acknowledgedCount;
        var unused = replica.readLinearizable(counter::getCount)
                .thenAccept(count -> simulation.check(
                        count >= minCount,
                        "stale read: node %d has %d of the %d acknowledged commands of group %d",
                        counter.nodeId,
                        count,
                        minCount,
                        groupId));
    }

    private void checkRefusal(long value) {
        simulation.check(
                !(refusedValues.contains(value) && appliedValues.contains(value)),
                "refused command: group %d applied value %d",
                groupId,
                value);
    }

    /** The state machine of one replica, whose state is the number of applied commands. */
    final class Counter implements StateMachine<Integer> {
        private final int nodeId;
        private int count;
        private boolean leading;

        Counter(int nodeId) {
            this.nodeId = nodeId;
        }

        int getCount() {
            return count;
        }

        boolean isLeading() {
            return leading;
        }

        @Override
        public Integer apply(long index, byte[] bytes) {
            Command command = new Command(index, ByteBuffer.wrap(bytes).getLong());
            if (count == history.size()) {
                history.add(command);
                simulation.check(
                        appliedValues.add(command.value()), "duplicate: group %d applied %s", groupId, command);
                checkRefusal(command.value());
            } else if (!history.get(count).equals(command)) {
                simulation.reportViolation(
                        "%s: node %d applied %s instead of %s in group %d"
                                .formatted(
                                        count < acknowledgedCount ? "lost write" : "forked log",
                                        nodeId,
                                        command,
                                        history.get(count),
                                        groupId),
                        null);
            }
            return ++count;
        }

        @Override
        public Supplier<List<byte[]>> captureSnapshot() {
            byte[] chunk = ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
            return () -> List.of(chunk);
        }

        @Override
        public void installSnapshot(List<byte[]> chunks) {
            count = ByteBuffer.wrap(chunks.getFirst()).getInt();
        }

        @Override
        public void onLeadershipAcquired(long term) {
            leading = true;
            simulation.log("node %d leads group %d in term %d with %d commands", nodeId, groupId, term, count);
            Integer previousNodeId = leadersByTerm.put(term, nodeId);
            simulation.check(
                    previousNodeId == null,
                    "second leader: nodes %d and %d led term %d of group %d",
                    previousNodeId,
                    nodeId,
                    term,
                    groupId);
        }

        @Override
        public void onLeadershipLost() {
            leading = false;
        }
    }
}
