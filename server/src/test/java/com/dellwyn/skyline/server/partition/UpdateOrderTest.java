package com.dellwyn.skyline.server.partition;

import static com.dellwyn.skyline.server.partition.TestUpdates.createPosition;
import static com.dellwyn.skyline.server.partition.TestUpdates.createPrice;
import static com.dellwyn.skyline.server.partition.TestUpdates.createRemoval;
import static com.dellwyn.skyline.server.partition.TestUpdates.createTruck;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Neither the order in which updates arrive nor a restore from an export changes a truck. */
class UpdateOrderTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T");
    private static final long NOW_MS = 10;

    /** A partition with at most one row. */
    private static final class SingleTruck {
        private final PartitionState state = new PartitionState(0);

        BatchResult applyUpdate(FieldUpdate update) {
            long index = state.getSequence() + 1;
            Command command = TestUpdates.createCommand(Formats.VERSION, index, ID, update)
                    .setTimeMs(NOW_MS)
                    .build();
            Formats.checkCommand(command);
            return state.apply(index, command).getBatchResults().getFirst().toBuilder()
                    .clearNumber()
                    .clearSequence()
                    .build();
        }

        void expirePosition() {
            state.apply(
                    state.getSequence() + 1,
                    Command.newBuilder()
                            .setFormatVersion(Formats.VERSION)
                            .setExpirePositions(
                                    ExpirePositions.newBuilder().addAllTrucks(state.findOwnedTrucks(List.of(ID))))
                            .build());
        }

        byte[] getRow() {
            return state.getTrucks().getRow(0);
        }

        Update exportRow() {
            return RowMessages.toUpdate(getRow());
        }
    }

    @Test
    void everyOrderOfUpdatesWithDistinctTimesLeavesTheTruckOfTheModel() {
        Fuzz.runSeeds(300, random -> {
            List<FieldUpdate> updates = IntStream.range(0, 5)
                    .mapToObj(time -> TestUpdates.createRandomUpdate(random, 0).toBuilder()
                            .setTimeMs(time)
                            .build())
                    .toList();
            Set<Update> exports = new HashSet<>();
            for (List<FieldUpdate> order : Collections2.permutations(updates)) {
                SingleTruck truck = new SingleTruck();
                ModelTruck model = new ModelTruck();
                for (FieldUpdate update : order) {
                    assertThat(truck.applyUpdate(update).getOutcomes(0)).isEqualTo(model.applyUpdate(update, NOW_MS));
                }
                model.assertMatches(truck.getRow());
                exports.add(truck.exportRow());
            }
            assertThat(exports).hasSize(1);
        });
    }

    @Test
    void restoredTruckTreatsEveryLaterUpdateAsTheOriginalDoes() {
        Fuzz.runSeeds(10_000, random -> {
            SingleTruck original = new SingleTruck();
            createUpdates(random).forEach(original::applyUpdate);
            if (random.nextInt(4) == 0) {
                original.expirePosition();
                createUpdates(random).subList(0, 1).forEach(original::applyUpdate);
            }
            SingleTruck restored = new SingleTruck();
            FieldUpdate backup = validateUpdate(original.exportRow());
            restored.applyUpdate(backup);

            assertThat(original.applyUpdate(backup).getOutcomes(0)).isEqualTo(Outcome.SUPERSEDED);
            for (FieldUpdate update : createUpdates(random)) {
                assertThat(restored.applyUpdate(update)).isEqualTo(original.applyUpdate(update));
                assertThat(restored.exportRow()).isEqualTo(original.exportRow());
                assertThat(Rows.getFlags(restored.getRow())).isEqualTo(Rows.getFlags(original.getRow()));
            }
        });
    }

    @Test
    void corruptBackupIsRefusedOrLeavesATruckThatCanBeRestored() {
        Set<Boolean> refusals = new HashSet<>();
        Fuzz.runSeeds(10_000, random -> {
            SingleTruck original = new SingleTruck();
            createUpdates(random).forEach(original::applyUpdate);
            FieldUpdate backup;
            try {
                backup = validateUpdate(corruptFields(original.exportRow(), random));
            } catch (StatusRuntimeException e) {
                assertThat(e).hasMessageStartingWith("INVALID_ARGUMENT: ");
                refusals.add(true);
                return;
            }
            SingleTruck target = random.nextBoolean() ? original : new SingleTruck();
            target.applyUpdate(backup);

            SingleTruck restored = new SingleTruck();
            restored.applyUpdate(validateUpdate(target.exportRow()));

            assertThat(restored.exportRow()).isEqualTo(target.exportRow());
            refusals.add(false);
        });
        assertThat(refusals).containsOnly(true, false);
    }

    @Test
    void restoreAfterNewerUpdatesEqualsTheReplayOfAllUpdates() {
        Fuzz.runSeeds(5_000, random -> {
            List<Integer> times = new ArrayList<>(IntStream.range(0, 8).boxed().toList());
            Collections.shuffle(times, random);
            SingleTruck expected = new SingleTruck();
            List<SingleTruck> halves = List.of(new SingleTruck(), new SingleTruck());
            for (int index = 0; index < times.size(); index++) {
                FieldUpdate update = TestUpdates.createRandomUpdate(random, 0).toBuilder()
                        .setTimeMs(times.get(index))
                        .build();
                expected.applyUpdate(update);
                halves.get(index % 2).applyUpdate(update);
            }

            halves.getFirst().applyUpdate(validateUpdate(halves.getLast().exportRow()));

            assertThat(halves.getFirst().exportRow()).isEqualTo(expected.exportRow());
        });
    }

    @Test
    void removalHoldsAgainstANewerPositionThatCountsAfterTheReturn() {
        SingleTruck truck = applyUpdates(
                createTruck("T", 0).setEquipment("reefer").setObservedAtMs(1),
                createPosition("T", 1).setObservedAtMs(5),
                createRemoval("T").setObservedAtMs(2));
        assertThat(Rows.isRemoved(truck.getRow())).isTrue();

        truck.applyUpdate(validateUpdate(createTruck("T", 2).setObservedAtMs(3).build()));

        assertThat(Rows.isActive(truck.getRow())).isTrue();
        assertThat(truck.exportRow().getFixes(0).getLon()).isEqualTo(TestUpdates.getLongitude(1));
        assertThat(truck.exportRow().hasEquipment()).isFalse();
    }

    @Test
    void fullUpdateThatChangesNoFieldStillOutranksAnOlderRemoval() {
        SingleTruck truck = applyUpdates(
                createPosition("T", 1).setRating(1).setObservedAtMs(8),
                createPrice("T", 1).setHoursLeft(1).setObservedAtMs(9),
                createTruck("T", 0).setObservedAtMs(5),
                createRemoval("T").setObservedAtMs(4));

        assertThat(Rows.isActive(truck.getRow())).isTrue();
        assertThat(Rows.getVersion(truck.getRow())).isEqualTo(2);
    }

    private static SingleTruck applyUpdates(Update.Builder... updates) {
        SingleTruck truck = new SingleTruck();
        Stream.of(updates).forEach(update -> truck.applyUpdate(validateUpdate(update.build())));
        return truck;
    }

    /** Clears or replaces up to three fields of {@code update} and of its times. */
    private static Update corruptFields(Update update, Random random) {
        Update.Builder corrupt = update.toBuilder();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            Message.Builder message = random.nextBoolean() ? corrupt : corrupt.getFieldTimesMsBuilder();
            List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
            FieldDescriptor field = fields.get(random.nextInt(fields.size()));
            message.clearField(field);
            if (random.nextInt(4) > 0) {
                switch (field.getJavaType()) {
                    case LONG ->
                        message.setField(field, random.nextInt(8) == 0 ? random.nextLong() : random.nextLong(-1, 14));
                    case DOUBLE -> message.setField(field, Double.longBitsToDouble(random.nextLong()));
                    case BOOLEAN -> message.setField(field, random.nextBoolean());
                    default -> {}
                }
            }
        }
        return corrupt.build();
    }

    private static FieldUpdate validateUpdate(Update update) {
        return UpdateValidator.validateUpdate(update);
    }

    /** Their times tie often, and some have none. */
    private static List<FieldUpdate> createUpdates(Random random) {
        return Stream.generate(
                        () -> TestUpdates.addRandomLabels(TestUpdates.createRandomUpdate(random, NOW_MS), random))
                .limit(random.nextInt(1, 7))
                .toList();
    }
}
