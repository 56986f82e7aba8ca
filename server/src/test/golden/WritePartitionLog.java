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
import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpireHolds;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.Restart;
import com.dellwyn.skyline.server.proto.partition.RestoreStep;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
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
 * <p>Usage: {@code java -cp 'RELEASE/lib/*' WritePartitionLog.java OUTPUT.gz}
 */
final Random random = new Random(1);

final List<ByteString> ids =
        IntStream.range(0, 5).mapToObj(index -> ByteString.copyFromUtf8("T" + index)).toList();
final List<String> equipmentNames = List.of("", "e", "ee");
final List<String> labelNames = List.of("", "acme", "hazmat");
final List<Partition> partitions = List.of(new Partition(0), new Partition(1));
final ByteArrayOutputStream recording = new ByteArrayOutputStream();
long nowMs = 1_700_000_000_000L;
long updateCount;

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
        long elapsedMs = random.nextInt(150) == 0 ? Duration.ofHours(25).toMillis() : random.nextInt(100);
        long clockErrorMs = random.nextInt(10) == 0 ? random.nextInt(-600_000, 1_200_000) : 0;
        command.setFormatVersion(Formats.VERSION).setTimeMs(nowMs + clockErrorMs);
        command.setClockStatus(
                random.nextInt(12) == 0 ? ClockStatus.CLOCK_STATUS_UNCONFIRMED : ClockStatus.CLOCK_STATUS_CONFIRMED);
        command.setElapsedMs(command.getElapsedMs() + elapsedMs);
        command.setPositionTtlMs(command.hasUpdates() ? 500 : 0);
        Formats.checkCommand(command.build());
        Effects effects = state.apply(state.getSequence() + 1, command.build());
        if (number == 0) {
            RowList.Builder step = RowList.newBuilder().addRows(command.build().toByteString());
            Snapshots.captureState(state).get().forEach(chunk -> step.addRows(ByteString.copyFrom(chunk)));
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
                .setForbidsGrowth(random.nextInt(30) == 0)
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
    restoreBackup();
    runRandomSteps();
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
        recording.writeTo(output);
    }
}

void restoreBackup() {
    commitRestoreStep(RestoreStep.Kind.LOCK);
    for (ByteString id : ids) {
        sendUpdates(id, 0, List.of(createUpdate().build()));
        sendUpdates(id, 0, List.of(createRestoredRow("restore")));
    }
    commitRestoreStep(RestoreStep.Kind.FINISH);
}

void commitRestoreStep(RestoreStep.Kind kind) {
    RestoreStep.Builder step = RestoreStep.newBuilder().setKind(kind).setRestoreId("restore");
    step.setWriterWatermarkMs(nowMs - random.nextInt(1_000));
    if (random.nextBoolean()) {
        step.setForgottenTimeMs(nowMs - random.nextInt(20));
    }
    partitions.forEach(partition -> partition.commitCommand(Command.newBuilder().setRestore(step)));
}

void runRandomSteps() {
    for (int step = 0; step < 2_000; step++, nowMs += random.nextInt(2)) {
        Partition partition = partitions.get(random.nextInt(2));
        RowCollector collector = new RowCollector(partition, remotes);
        ByteString id = ids.get(random.nextInt(ids.size()));
        switch (random.nextInt(24)) {
            case 0, 1 ->
                new HandoffProtocol(partition, remotes)
                        .moveTrucks(1 - partition.number, partition.state.findOwnedTrucks(ids.subList(0, 4)));
            case 2, 3 -> {
                collector.expireTombstones(Duration.ofSeconds(1), 2);
                collector.dropPointers(2);
            }
            case 4 -> collector.expirePositions(Duration.ofMillis(500));
            case 5 -> partition.commitCommand(Command.newBuilder().setExpireHolds(ExpireHolds.getDefaultInstance()));
            case 6 -> {
                if (random.nextInt(4) == 0) {
                    commitRestoreStep(RestoreStep.Kind.PREPARE);
                }
                partition.commitCommand(Command.newBuilder().setRestart(Restart.getDefaultInstance()));
            }
            case 7, 8 -> sendUpdates(id, partition.number, List.of(createRestoredRow("")));
            case 9, 10, 11, 12, 13 ->
                sendUpdates(id, partition.number, List.of(FieldUpdate.newBuilder().setHold(createHold()).build()));
            default -> sendUpdates(id, partition.number, List.of(createUpdate().build(), createUpdate().build()));
        }
    }
}

void sendUpdates(ByteString id, int firstOwner, List<FieldUpdate> updates) {
    Operation.Builder operation = Operation.newBuilder().setTruckId(id);
    BatchResult result = partitions
            .get(TruckIds.findDirectory(id, 2))
            .executeOperation(operation.clone().setFirstOwner(firstOwner));
    operation.addAllUpdates(updates);
    while (result.getRedirectsCount() > 0) {
        Redirect redirect = result.getRedirects(0);
        result = partitions.get(redirect.getOwner()).executeOperation(operation.setGrant(redirect.getGrant()));
    }
}

/** A few recent ids recur, so that holds are extended, released, and requested after their end. */
HoldCommand.Builder createHold() {
    HoldCommand.Builder hold = HoldCommand.newBuilder()
            .setHoldId(ByteString.copyFromUtf8("H" + (updateCount / 40 - random.nextInt(2))))
            .setSubject(ByteString.copyFromUtf8(random.nextInt(6) == 0 ? "other" : "dispatcher"))
            .setAdmin(random.nextInt(6) == 0)
            .setRelease(random.nextInt(4) == 0);
    if (random.nextInt(12) > 0) {
        hold.setTtlMs(random.nextInt(3_000));
    }
    return random.nextInt(6) == 0 ? hold.setMaxPrice(random.nextInt(5_000)) : hold;
}

FieldUpdate createRestoredRow(String restoreId) {
    FieldUpdate.Builder update;
    do {
        update = createUpdate();
    } while (!update.hasTimes());
    RestoredRow.Builder restored = update.clearId()
            .clearRequiredCarrierId()
            .getRestoredBuilder()
            .setRestoreId(restoreId)
            .setVersion(random.nextInt(5))
            .setPositionAgeMs(random.nextInt(700));
    if (random.nextBoolean()) {
        restored.setPositionAgeTimeMs(nowMs - random.nextInt(300));
    }
    if (random.nextInt(4) == 0) {
        restored.setAssignedAfterMs(update.getTimeMs() - 2);
    }
    if (random.nextInt(3) == 0) {
        restored.setHold(createHold());
    }
    return update.setRemove(random.nextInt(6) == 0).build();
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
        update.getIdBuilder().setFirstSentAtMs(nowMs + (random.nextInt(4) == 0 ? random.nextInt(-900_000, 900_000) : 0));
    }
    if (random.nextInt(12) == 0) {
        update.setRequiredCarrierId("acme");
    }
    if (random.nextInt(8) == 0) {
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
        update.setAvailable(random.nextInt(4) > 0);
    }
    if (random.nextInt(4) == 0) {
        update.setCarrierId(labelNames.get(random.nextInt(labelNames.size())));
    }
    if (random.nextInt(4) == 0) {
        update.getTagsBuilder().addAllNames(labelNames.subList(1, random.nextInt(1, 4)));
    }
    if (update.hasTimeMs() && random.nextInt(4) == 0) {
        update.setTimeMs(update.getTimeMs() + (random.nextInt(8) == 0 ? 900_000 : 0));
        UpdateTimes.Builder times = update.getTimesBuilder()
                .setFullUpdateMs(random.nextBoolean() ? update.getTimeMs() - 3 : -1)
                .setRemovalMs(random.nextBoolean() ? update.getTimeMs() - 4 : -1)
                .setRemovalExpired(random.nextInt(4) == 0);
        random.longs(8, 0, 4).forEach(offsetMs -> times.addFieldMs(update.getTimeMs() - offsetMs));
    }
    return update;
}
