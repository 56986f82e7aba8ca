import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.protobuf.ByteString;
import java.util.zip.GZIPOutputStream;

/**
 * Records random log entries of partition 0, as a released build applies them. Each is a length-delimited RowList: the
 * entry, then the chunks of the snapshot after it.
 *
 * <p>Usage: {@code java -cp 'RELEASE/lib/*' WritePartitionLog.java OUTPUT.gz [REMOVAL_COUNT]}
 *
 * <p>With REMOVAL_COUNT, it instead removes that many trucks and expires their tombstones. Only the last entry then has a
 * snapshot.
 */
final Random random = new Random(1);

final List<ByteString> ids =
        IntStream.range(0, 5).mapToObj(index -> ByteString.copyFromUtf8("T" + index)).toList();
// Version 0.2.0 stored the last name, which is not in NFKC.
final List<String> equipmentNames = List.of("", "e", "ee", "j\u030c");
final List<Partition> partitions = List.of(new Partition(0), new Partition(1));
final ByteArrayOutputStream recording = new ByteArrayOutputStream();
long nowMs = 1_700_000_000_000L;
long updateCount;
boolean recordsSnapshots = true;

final class Partition implements LedPartition {
    final int number;
    final PartitionState state;

    Partition(int number) {
        this.number = number;
        state = new PartitionState(number);
    }

    public int getPartition() {
        return number;
    }

    public <T> T readState(Function<PartitionState, T> reader) {
        return reader.apply(state);
    }

    public long commitCommand(Command.Builder command) {
        return applyCommand(command).getSequence();
    }

    Effects applyCommand(Command.Builder command) {
        long elapsedMs = random.nextInt(40) == 0 ? Duration.ofHours(25).toMillis() : random.nextInt(100);
        long clockErrorMs = random.nextInt(10) == 0 ? random.nextInt(-600_000, 1_200_000) : 0;
        command.setFormatVersion(Formats.VERSION).setTimeMs(nowMs + clockErrorMs);
        command.setElapsedMs(command.getElapsedMs() + elapsedMs);
        command.setPositionTtlMs(command.hasUpdates() ? 500 : 0);
        Effects effects = state.apply(state.getSequence() + 1, command.build());
        if (number == 0) {
            RowList.Builder step = RowList.newBuilder().addRows(command.build().toByteString());
            if (recordsSnapshots) {
                Snapshots.captureState(state).get().forEach(chunk -> step.addRows(ByteString.copyFrom(chunk)));
            }
            try {
                step.build().writeDelimitedTo(recording);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        return effects;
    }

    BatchResult executeOperation(Operation.Builder operation) {
        UpdateBatch.Builder batch = UpdateBatch.newBuilder()
                .setNumber(state.getSequence() + 1)
                .setFirstPendingNumber(state.getSequence() + 1)
                .addOperations(operation);
        return applyCommand(Command.newBuilder().setUpdates(UpdateBatches.newBuilder().addBatches(batch)))
                .getBatchResults()
                .getFirst();
    }
}

final RemotePartitions remotes = new RemotePartitions() {
    public void requireQuorum(int partition) {}

    public long commitStep(int partition, Command.Builder step) {
        return partitions.get(partition).commitCommand(step);
    }
};

void main(String[] arguments) throws IOException {
    if (arguments.length > 1) {
        expireRemovals(Integer.parseInt(arguments[1]));
    } else {
        runRandomSteps();
    }
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
        recording.writeTo(output);
    }
}

/** Removes the trucks T0, T1 and so on at the time 10. */
void expireRemovals(int removalCount) {
    recordsSnapshots = false;
    Partition partition = partitions.getFirst();
    UpdateBatch.Builder batch = UpdateBatch.newBuilder();
    for (int index = 0; index < removalCount; index++) {
        Operation.Builder operation = batch.addOperationsBuilder().setTruckId(ByteString.copyFromUtf8("T" + index));
        operation.addUpdatesBuilder().setRemove(true).setTimeMs(10);
        operation.getGrantBuilder().setEpoch(1);
    }
    partition.applyCommand(Command.newBuilder().setUpdates(UpdateBatches.newBuilder().addBatches(batch)));
    Command.Builder idleEntry = Command.newBuilder().setUpdates(UpdateBatches.getDefaultInstance());
    partition.applyCommand(idleEntry.clone().setElapsedMs(Duration.ofHours(25).toMillis()));
    new RowCollector(partition, remotes).expireTombstones(1);
    recordsSnapshots = true;
    partition.applyCommand(idleEntry);
}

void runRandomSteps() {
    for (int step = 0; step < 1_000; step++, nowMs += random.nextInt(2)) {
        Partition partition = partitions.get(random.nextInt(2));
        ByteString id = ids.get(random.nextInt(ids.size()));
        switch (random.nextInt(12)) {
            case 0 ->
                new HandoffProtocol(partition, remotes)
                        .moveTrucks(1 - partition.number, partition.state.findOwnedTrucks(ids.subList(0, 4)));
            case 1 -> {
                new RowCollector(partition, remotes).expireTombstones(2);
                new RowCollector(partition, remotes).dropPointers(2);
            }
            case 2 -> new RowCollector(partition, remotes).expirePositions(Duration.ofMillis(500), true);
            default -> sendUpdate(id, partition.number);
        }
    }
}

void sendUpdate(ByteString id, int firstOwner) {
    Operation.Builder operation = Operation.newBuilder().setTruckId(id);
    BatchResult result = partitions
            .get(TruckIds.findDirectory(id, 2))
            .executeOperation(operation.clone().setFirstOwner(firstOwner));
    operation.addUpdates(createUpdate()).addUpdates(createUpdate());
    while (result.getRedirectsCount() > 0) {
        Redirect redirect = result.getRedirects(0);
        result = partitions.get(redirect.getOwner()).executeOperation(operation.setGrant(redirect.getGrant()));
    }
}

FieldUpdate.Builder createUpdate() {
    FieldUpdate.Builder update = FieldUpdate.newBuilder();
    if (random.nextInt(3) > 0) {
        update.setTimeMs(nowMs + random.nextInt(-8, 4));
    } else if (random.nextInt(4) > 0) {
        // Some numbers repeat, and some are below their writer's floor.
        long number = Math.max(0, ++updateCount - random.nextInt(8));
        update.setId(UpdateId.newBuilder()
                .setWriterId(random.nextInt(3))
                .setNumber(number)
                .setFirstPendingNumber(Math.max(0, number - random.nextInt(4))));
        if (random.nextBoolean()) {
            update.getIdBuilder().setFirstSentAtMs(nowMs + Duration.ofHours(random.nextInt(-15, 15)).toMillis());
        }
    }
    if (random.nextInt(4) == 0) {
        return update.setRemove(true);
    }
    int fieldMask = random.nextInt(3) == 0 ? 15 + 16 * random.nextInt(4) : random.nextInt(1, 64);
    if ((fieldMask & 1) != 0) {
        update.setPrice(random.nextInt(5_000));
    }
    if ((fieldMask & 2) != 0) {
        update.setRating(random.nextInt(500));
    }
    if ((fieldMask & 4) != 0) {
        update.setHours(random.nextInt(1_000));
    }
    if ((fieldMask & 8) != 0) {
        ByteBuffer fix = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
        update.setFixes(ByteString.copyFrom(fix.putInt(random.nextInt(100)).putInt(1).putDouble(1).flip()));
        update.setExpired(random.nextInt(8) == 0);
    }
    if ((fieldMask & 16) != 0) {
        update.setEquipment(ByteString.copyFromUtf8(equipmentNames.get(random.nextInt(equipmentNames.size()))));
    }
    if ((fieldMask & 32) != 0) {
        update.setAvailable(random.nextBoolean());
    }
    if (update.hasTimeMs() && random.nextInt(4) == 0) {
        update.setTimeMs(update.getTimeMs() + (random.nextInt(8) == 0 ? 900_000 : 0));
        UpdateTimes.Builder times = update.getTimesBuilder()
                .setFullUpdateMs(random.nextBoolean() ? update.getTimeMs() - 3 : -1)
                .setRemovalMs(random.nextBoolean() ? update.getTimeMs() - 4 : -1)
                .setRemovalExpired(random.nextInt(4) == 0)
                .setLoweredMs(random.nextInt(4) == 0 ? nowMs + random.nextInt(1_200_000) : 0);
        if (random.nextInt(8) == 0) {
            times.setUpperBoundMs(update.getTimeMs());
        }
        random.longs(6, 0, 4).forEach(offsetMs -> times.addFieldMs(update.getTimeMs() - offsetMs));
    }
    return update;
}
