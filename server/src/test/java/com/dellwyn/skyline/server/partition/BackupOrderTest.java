package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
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
import org.junit.jupiter.api.Test;

/** One truck has a random history of updates, clock steps and expiries. Its backups are then imported in random order. */
class BackupOrderTest {
    private static final int SEED_COUNT = Integer.getInteger("skyline.seeds", 1_500);
    private static final long START_MS = 1_700_000_000_000L;
    private static final List<Duration> CLOCK_LEADS =
            List.of(Duration.ofMinutes(2), Duration.ofHours(1), Duration.ofDays(30));
    private static final List<Duration> IMPORT_DELAYS = List.of(Duration.ZERO, Duration.ofDays(40));

    @Test
    void backupsChangeNothingInTheRunningCluster() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            Optional<Update> expected = readTruck(history.source);

            for (Update backup : history.shuffleBackups()) {
                importRow(history.source, backup);
                assertThat(readTruck(history.source))
                        .as("seed %d: %s", seed, history.steps)
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void newestBackupWinsInAnEmptyCluster() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            Optional<Update> expected = readTruck(history.source);
            SimulatedPartition restored = new SimulatedPartition(0);
            restored.nowMs = history.source.nowMs;

            history.shuffleBackups().forEach(backup -> importRow(restored, backup));
            importRow(history.source, exportRow(restored));

            assertThat(readTruck(restored))
                    .as("seed %d: %s", seed, history.steps)
                    .isEqualTo(expected);
            assertThat(readTruck(history.source))
                    .as("seed %d: %s", seed, history.steps)
                    .isEqualTo(expected);
        }
    }

    /** Ends with a correct clock, an update with a current time, and a backup. */
    private static final class History {
        final SimulatedPartition source = new SimulatedPartition(0);
        final List<String> steps = new ArrayList<>();

        private final List<Update> backups = new ArrayList<>();
        private final Random random;
        private long realTimeMs = START_MS;

        History(int seed) {
            random = new Random(seed);
            for (int stepCount = random.nextInt(1, 12); stepCount > 0; stepCount--) {
                switch (random.nextInt(5)) {
                    case 0 -> runClockAhead(CLOCK_LEADS.get(random.nextInt(CLOCK_LEADS.size())));
                    case 1 -> expireTombstone();
                    default -> applyRandomUpdate(random.nextBoolean(), Duration.ZERO);
                }
            }
            applyRandomUpdate(true, Duration.ZERO);
            backups.add(exportRow(source));
            advanceTime(IMPORT_DELAYS.get(random.nextInt(IMPORT_DELAYS.size())), Duration.ZERO);
        }

        List<Update> shuffleBackups() {
            Collections.shuffle(backups, random);
            return backups;
        }

        private void runClockAhead(Duration lead) {
            for (int updateCount = random.nextInt(1, 4); updateCount > 0; updateCount--) {
                applyRandomUpdate(false, lead);
            }
            if (lead.toDays() > 0 && random.nextBoolean()) {
                expireTombstone();
            }
            applyRandomUpdate(true, Duration.ZERO);
        }

        private void expireTombstone() {
            byte[] row = source.listRows().isEmpty()
                    ? null
                    : source.state.getTrucks().getRow(0);
            if (row != null && !Rows.isTruck(row) && !Rows.isRemoved(row)) {
                // No update removed the values of an incomplete truck, so a backup may restore them after their expiry.
                return;
            }
            steps.add("expiry");
            advanceTime(Duration.ofHours(50), Duration.ZERO);
            new RowCollector(source, new SimulatedFleet(1)).expireTombstones(1);
            source.restartFromSnapshot();
            source.state.captureExpiredRemovals().forEach(removal -> backups.add(RowMessages.toUpdate(removal)));
        }

        private void applyRandomUpdate(boolean hasTime, Duration clockLead) {
            advanceTime(Duration.ofSeconds(1), clockLead);
            int price = steps.size() + 1;
            int kind = random.nextInt(5);
            FieldUpdate.Builder update = switch (kind) {
                case 0 -> TestUpdates.createStoredTruck(-90).toBuilder().setPrice(price);
                case 1 -> FieldUpdate.newBuilder().setRemove(true);
                case 2 -> FieldUpdate.newBuilder().setPrice(price);
                case 3 -> FieldUpdate.newBuilder().setAvailable(random.nextBoolean());
                default -> TestUpdates.createStoredTruck(-price).toBuilder().clearPrice();
            };
            applyUpdate(source, (hasTime ? update.setTimeMs(realTimeMs) : update).build());
            steps.add("kind %d, %s".formatted(kind, hasTime ? "timed" : "lead " + clockLead));
            if (random.nextBoolean()) {
                backups.add(exportRow(source));
                steps.add("backup");
            }
        }

        private void advanceTime(Duration duration, Duration clockLead) {
            realTimeMs += duration.toMillis();
            source.nowMs = realTimeMs + clockLead.toMillis();
            source.advanceAge(duration);
        }
    }

    /** Returns the values of an existing truck, without its times. */
    private static Optional<Update> readTruck(SimulatedPartition partition) {
        return Rows.isTruck(partition.state.getTrucks().getRow(0))
                ? Optional.of(exportRow(partition).toBuilder()
                        .clearObservedAtMs()
                        .clearFieldTimesMs()
                        .build())
                : Optional.empty();
    }

    private static Update exportRow(SimulatedPartition partition) {
        return RowMessages.toUpdate(partition.state.getTrucks().getRow(0));
    }

    private static void importRow(SimulatedPartition partition, Update exported) {
        applyUpdate(partition, UpdateValidator.validateUpdate(exported));
    }

    private static void applyUpdate(SimulatedPartition partition, FieldUpdate update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T"));
        Grant grant = partition
                .executeOperation(operation.clone().setFirstOwner(0))
                .getRedirects(0)
                .getGrant();
        partition.executeOperation(operation.setGrant(grant).addUpdates(update));
    }
}
