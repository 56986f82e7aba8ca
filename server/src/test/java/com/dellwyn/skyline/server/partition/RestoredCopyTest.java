package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.routing.UpdateValidator;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cluster is restored from disks or a backup from while its clock was ahead. It takes live updates, and imports the backups
 * from after the correction. The truck must equal that of a partition with a correct clock which took all updates.
 */
class RestoredCopyTest {
    private static final int SEED_COUNT = Integer.getInteger("skyline.seeds", 500);

    @ParameterizedTest
    @CsvSource({"true, PT2M", "true, PT1H", "false, PT1H"})
    void newerBackupsRestoreTheLostUpdatesAndUndoNoLiveUpdate(boolean copiesDisks, Duration clockLead) {
        assertNoFailure(seed -> new Scenario(seed).findFailure(copiesDisks, clockLead));
    }

    @ParameterizedTest
    @CsvSource({"true, PT1M, PT2M", "true, PT2M, PT1H", "true, PT30M, PT1H", "false, PT30M, PT1H"})
    void earlierWrongClockChangesNoResult(boolean copiesDisks, Duration earlierClockLead, Duration clockLead) {
        assertNoFailure(
                seed -> new Scenario(seed).setEarlierClockLead(earlierClockLead).findFailure(copiesDisks, clockLead));
    }

    private static void assertNoFailure(IntFunction<Optional<String>> runScenario) {
        List<String> failures = IntStream.range(0, SEED_COUNT)
                .mapToObj(runScenario)
                .flatMap(Optional::stream)
                .toList();

        assertThat(failures.size())
                .as("%s", failures.stream().limit(3).toList())
                .isZero();
    }

    private static final class Scenario {
        private final SimulatedPartition source = new SimulatedPartition(0);
        private final SimulatedPartition restored = new SimulatedPartition(0);
        private final SimulatedPartition reference = new SimulatedPartition(0);
        private final List<String> steps = new ArrayList<>();
        private final Random random;
        private long realTimeMs = 1_700_000_000_000L;
        private Duration earlierClockLead = Duration.ZERO;

        Scenario(int seed) {
            random = new Random(seed);
            steps.add("seed " + seed);
        }

        Scenario setEarlierClockLead(Duration lead) {
            earlierClockLead = lead;
            return this;
        }

        Optional<String> findFailure(boolean copiesDisks, Duration clockLead) {
            List<SimulatedPartition> originals = copiesDisks ? List.of(source, restored) : List.of(source);
            applyUpdate(originals, TestUpdates.createStoredTruck(-90), Duration.ZERO);
            if (earlierClockLead.isPositive()) {
                for (int count = random.nextInt(1, 4); count > 0; count--) {
                    applyUpdate(originals, createUpdate(false), earlierClockLead);
                }
                applyUpdate(originals, createUpdate(true), Duration.ZERO);
                steps.add("second wrong clock");
            }
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                applyUpdate(originals, createUpdate(false), clockLead);
            }
            Update olderBackup = exportRow(source);
            long olderFenceMs = olderBackup.getFieldTimesMs().getLowered();
            steps.add("copy");
            for (int count = random.nextInt(3); count > 0; count--) {
                applyUpdate(List.of(source), createUpdate(false), clockLead);
            }
            List<Update> backups = new ArrayList<>(List.of(olderBackup));
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                applyUpdate(List.of(source), createUpdate(count == 1 || random.nextBoolean()), Duration.ZERO);
                Update backup = exportRow(source);
                // A wrong time in a backup that is at most 5 minutes ahead counts as a tracker's.
                if (clockLead.toMinutes() > 5 || backup.getFieldTimesMs().getLowered() > olderFenceMs) {
                    backups.add(backup);
                }
            }
            steps.add("restore");
            realTimeMs += 10_000;
            if (!copiesDisks) {
                importRow(olderBackup);
            }
            Collections.shuffle(backups, random);
            for (Update backup : backups) {
                for (int count = random.nextInt(3); count > 0; count--) {
                    applyUpdate(List.of(restored), createUpdate(random.nextBoolean()), Duration.ZERO);
                }
                steps.add("import of " + backup.getFieldTimesMs().getLowered());
                importRow(backup);
            }
            return readTruck(restored).equals(readTruck(reference))
                    ? Optional.empty()
                    : Optional.of(String.join(", ", steps) + "\n");
        }

        private FieldUpdate createUpdate(boolean hasTime) {
            int value = steps.size();
            int kind = random.nextInt(5);
            FieldUpdate.Builder update = switch (kind) {
                case 0 -> TestUpdates.createStoredTruck(-value).toBuilder().setPrice(value);
                case 1 -> FieldUpdate.newBuilder().setRemove(true);
                case 2 -> FieldUpdate.newBuilder().setPrice(value);
                case 3 -> FieldUpdate.newBuilder().setAvailable(random.nextBoolean());
                default ->
                    FieldUpdate.newBuilder()
                            .setFixes(TestUpdates.createStoredTruck(-value).getFixes());
            };
            steps.add(List.of("full", "remove", "price", "available", "fixes").get(kind) + (hasTime ? " timed" : ""));
            return (hasTime ? update.setTimeMs(realTimeMs + 1_000) : update).build();
        }

        private void applyUpdate(List<SimulatedPartition> targets, FieldUpdate update, Duration clockLead) {
            realTimeMs += 1_000;
            for (SimulatedPartition target : targets) {
                target.advanceAge(Duration.ofMillis(900));
                executeUpdate(target, update, realTimeMs + clockLead.toMillis());
            }
            executeUpdate(reference, update, realTimeMs);
        }

        private void importRow(Update backup) {
            executeUpdate(restored, UpdateValidator.validateUpdate(backup), realTimeMs);
            restored.restartFromSnapshot();
        }
    }

    private static void executeUpdate(SimulatedPartition target, FieldUpdate update, long clockMs) {
        target.nowMs = clockMs;
        target.executeOperation(Operation.newBuilder()
                .setTruckId(ByteString.copyFromUtf8("T"))
                .setGrant(Grant.newBuilder().setEpoch(1))
                .addUpdates(update));
    }

    private static Optional<Update> readTruck(SimulatedPartition partition) {
        return Optional.of(partition)
                .filter(_ -> Rows.isTruck(partition.state.getTrucks().getRow(0)))
                .map(_ -> exportRow(partition).toBuilder()
                        .clearObservedAtMs()
                        .clearFieldTimesMs()
                        .build());
    }

    private static Update exportRow(SimulatedPartition partition) {
        return RowMessages.toUpdate(partition.state.getTrucks().getRow(0));
    }
}
