package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.migration.Migration;
import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One partition's state, applied synchronously, with the history that an observer and the feed would see. */
final class SimulatedPartition implements LedPartition {
    /** The observer's trucks by id and its dependencies, with the newest change of each truck, after one entry. */
    record Frame(
            long sequence,
            Map<ByteString, byte[]> trucks,
            Map<Integer, Long> dependencies,
            Map<ByteString, byte[]> changes) {}

    final List<Frame> frames = new ArrayList<>(List.of(new Frame(0, Map.of(), Map.of(), Map.of())));
    /** The trucks that the feed has reported as expired. */
    final List<ByteString> expiredIds = new ArrayList<>();

    PartitionState state;
    long nowMs;
    int formatVersion = VersionRange.BUILD.max();

    private final int partition;
    private final Map<Integer, byte[]> recordsBySlot = new HashMap<>();
    private long batchNumber;

    SimulatedPartition(int partition) {
        this.partition = partition;
        this.state = Migration.createState(partition);
    }

    @Override
    public int getPartition() {
        return partition;
    }

    @Override
    public <T> T readState(Function<PartitionState, T> reader) {
        return reader.apply(state);
    }

    @Override
    public long commitCommand(Command.Builder command) {
        return applyCommand(command).getSequence();
    }

    Effects applyCommand(Command.Builder command) {
        byte[] entry =
                command.setFormatVersion(formatVersion).setTimeMs(nowMs).build().toByteArray();
        // Raft's own entries leave gaps between the indices of commands.
        Effects effects = state.apply(state.getSequence() + 2, Migration.parseCommand(entry));
        int[] slots = effects.copySlots();
        byte[][] records = effects.copyRecords();
        for (int index = 0; index < slots.length; index++) {
            recordsBySlot.put(slots[index], records[index]);
        }
        Map<Integer, Long> dependencies = new HashMap<>(frames.getLast().dependencies());
        dependencies.putAll(effects.getDependencies());
        Map<ByteString, byte[]> changes = new HashMap<>(frames.getLast().changes());
        effects.getUpdatedRows().forEach(row -> changes.put(Rows.getId(row), row));
        if (command.hasExpirePositions()) {
            effects.getUpdatedRows().forEach(row -> expiredIds.add(Rows.getId(row)));
        }
        Map<ByteString, byte[]> trucks = recordsBySlot.values().stream()
                .filter(Objects::nonNull)
                .collect(Collectors.toMap(Rows::getId, row -> row));
        frames.add(new Frame(effects.getSequence(), trucks, dependencies, changes));
        return effects;
    }

    BatchResult executeOperation(Operation.Builder operation) {
        batchNumber++;
        return executeBatch(UpdateBatch.newBuilder()
                .setNumber(batchNumber)
                .setFirstPendingNumber(batchNumber)
                .addOperations(operation));
    }

    BatchResult executeBatch(UpdateBatch.Builder batch) {
        return applyCommand(Command.newBuilder()
                        .setUpdates(UpdateBatches.newBuilder().addBatches(batch)))
                .getBatchResults()
                .getFirst();
    }

    /** Registers and creates a truck, with this partition as its directory and owner. */
    void createTruck(ByteString id, double longitude) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        Grant grant = executeOperation(operation.clone().setFirstOwner(partition))
                .getRedirects(0)
                .getGrant();
        assertThat(executeOperation(operation.setGrant(grant).addUpdates(TestUpdates.createStoredTruck(longitude)))
                        .getOutcomesList())
                .containsExactly(Outcome.APPLIED);
    }

    void advanceAge(Duration duration) {
        applyCommand(
                Command.newBuilder().setElapsedMs(duration.toMillis()).setUpdates(UpdateBatches.getDefaultInstance()));
    }

    /** Replaces the state with its own snapshot, and restarts the observer as a new leader does. */
    void restartFromSnapshot() {
        state = Migration.restoreState(partition, Snapshots.captureState(state).get());
        assertThat(state.copyDependencies()).isEqualTo(frames.getLast().dependencies());
        assertThat(state.getSequence()).isEqualTo(frames.getLast().sequence());
        RowRange rows = state.getTrucks().copyAll();
        IntStream.range(0, rows.getSlotCount())
                .forEach(slot -> assertThat(describeRow(rows.getActiveTruck(slot)))
                        .isEqualTo(describeRow(recordsBySlot.get(slot))));
    }

    /** Returns what observers and the feed see of {@code row}: its record, flags and version. */
    static List<Object> describeRow(byte[] row) {
        return row == null
                ? List.of()
                : List.of(
                        ByteString.copyFrom(row, 0, TruckRecord.getByteCount(row)),
                        Rows.getFlags(row),
                        Rows.getVersion(row));
    }

    List<Ownership> listRows() {
        RowRange rows = state.getTrucks().copyAll();
        return IntStream.range(0, rows.getSlotCount())
                .filter(slot -> rows.getRow(slot) != null)
                .mapToObj(rows::toOwnership)
                .toList();
    }
}
