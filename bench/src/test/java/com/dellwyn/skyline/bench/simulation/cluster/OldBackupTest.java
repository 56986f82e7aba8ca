package com.dellwyn.skyline.bench.simulation.cluster;

import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createPosition;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createTruck;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.createUpdate;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.listStates;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.recordBackup;
import static com.dellwyn.skyline.bench.simulation.cluster.ScriptedCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of random histories, and of removals whose tombstones expired under version 0.6.0 or earlier. */
final class OldBackupTest {
    private static final int TRUCK_COUNT = 200;
    private static final int ROUND_COUNT = 8;

    private final Random random = new Random(1);

    /** The source's clocks are ahead by {@code leadSeconds} in two rounds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 120, 3_600})
    void earlierBackupsChangeNoRowOfTheirCluster(int leadSeconds) {
        runScenario(source -> {
            List<BackupPage> backups = new ArrayList<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                boolean isAhead = round % 4 == 1;
                Duration lead = Duration.ofSeconds(isAhead ? leadSeconds : 0);
                source.shiftClocks(lead);
                applyUpdates(source, createRandomUpdates(source.getTimeMs(), isAhead));
                backups.add(source.takeBackup());
                source.shiftClocks(lead.negated());
            }
            List<TruckRow> expectedRows = listStates(source.takeBackup());
            Collections.shuffle(backups, random);

            for (BackupPage backup : backups) {
                source.restoreMissing(backup);
                assertThat(listStates(source.takeBackup())).isEqualTo(expectedRows);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredClusterTreatsLateUpdatesAsItsSourceDoes(boolean onlyMissing) {
        AtomicReference<BackupPage> backup = new AtomicReference<>();
        List<Update> lateUpdates = new ArrayList<>();
        List<Boolean> expectedOutcomes = new ArrayList<>();
        BackupPage expectedFleet = recordBackup(source -> {
            for (int round = 0; round < ROUND_COUNT / 2; round++) {
                applyUpdates(source, createRandomUpdates(source.getTimeMs(), false));
                lateUpdates.addAll(createRandomUpdates(source.getTimeMs(), false));
                source.simulation.runFor(Duration.ofSeconds(3));
            }
            backup.set(source.takeBackup());
            expectedOutcomes.addAll(applyUpdates(source, lateUpdates));
        });
        assertThat(expectedOutcomes).contains(true, false);

        runScenario(target -> {
            target.shiftClocks(Duration.ofMinutes(1));
            assertThat(target.sendRequests(ScriptedCluster.listRequests(backup.get(), onlyMissing)))
                    .isEqualTo(Status.OK);

            assertThat(applyUpdates(target, lateUpdates)).isEqualTo(expectedOutcomes);
            assertThat(listUpdates(target.takeBackup())).isEqualTo(listUpdates(expectedFleet));
        });
    }

    /** Each cluster is restored from the backup of the previous one. */
    @Test
    void expiredRemovalSupersedesOlderValuesThroughRestoresButPartialUpdatesCreateTheTruck() {
        BackupPage olderBackup =
                recordBackup(source -> source.requireApplied(createTruck("T").setObservedAtMs(5)));
        BackupPage removalBackup = recordBackup(source -> source.requireApplied(createExpiredRemoval()));
        BackupPage secondBackup = recordBackup(second -> second.restoreBackup(removalBackup));

        runScenario(target -> {
            target.restoreBackup(secondBackup);
            target.restoreMissing(olderBackup);
            assertThat(target.applyUpdate(createTruck("T").setObservedAtMs(10)).getApplied())
                    .isFalse();
            assertThat(listUpdates(target.takeBackup())).isEqualTo(listUpdates(removalBackup));
            assertThat(target.getReadCode("T")).isEqualTo(Status.Code.NOT_FOUND);

            createTruckInParts(target);
            assertThat(target.getReadCode("T")).isEqualTo(Status.Code.OK);

            target.requireApplied(createUpdate("T").setRemove(true));
            createTruckInParts(target);
            assertThat(target.getReadCode("T")).isEqualTo(Status.Code.NOT_FOUND);
        });
    }

    @Test
    void expiredRemovalRemovesNoTruckThatPartialUpdatesCreated() {
        BackupPage backup = recordBackup(source -> source.requireApplied(createExpiredRemoval()));
        runScenario(target -> {
            createTruckInParts(target);

            target.restoreMissing(backup);
            assertThat(target.applyUpdate(createExpiredRemoval()).hasError()).isFalse();

            assertThat(target.getReadCode("T")).isEqualTo(Status.Code.OK);
        });
    }

    /** The stored position has the time of the expired one, or a later time. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void expiredPositionOfABackupExpiresNoOtherPosition(long laterMs) {
        Update.Builder expired = createTruck("T").setExpired(true);
        BackupPage backup = recordBackup(source -> source.requireApplied(expired.setObservedAtMs(source.getTimeMs())));
        assertThat(backup.getRows(0).getUpdate().getExpired()).isTrue();
        runScenario(target -> {
            Update.Builder position = createPosition("T").setObservedAtMs(expired.getObservedAtMs() + laterMs);
            position.getFixesBuilder(0).setLat(45);
            target.requireApplied(position);

            target.restoreMissing(backup);
            assertThat(target.applyUpdate(expired).hasError()).isFalse();

            assertThat(target.getTruck("T").getTruck().getExpired()).isFalse();
        });
    }

    /** Returns one update for each truck. Its time is up to 2 s before {@code timeMs}, unless {@code omitsTimes}. */
    private List<Update> createRandomUpdates(long timeMs, boolean omitsTimes) {
        return IntStream.range(0, TRUCK_COUNT)
                .mapToObj(index -> createRandomUpdate("T" + index))
                .map(update -> omitsTimes ? update : update.setObservedAtMs(timeMs - random.nextInt(2_000)))
                .map(Update.Builder::build)
                .toList();
    }

    private Update.Builder createRandomUpdate(String truckId) {
        int value = random.nextInt(100);
        return switch (random.nextInt(6)) {
            case 0 -> createTruck(truckId).setPricePerMile(value);
            case 1 -> createUpdate(truckId).setRemove(true);
            case 2 -> createUpdate(truckId).setPricePerMile(value);
            case 3 -> createUpdate(truckId).setAvailable(random.nextBoolean());
            case 4 -> createUpdate(truckId).setCarrierId("C" + value);
            default -> createPosition(truckId).setRating(4).setHoursLeft(value);
        };
    }

    /** Returns whether each update was applied. */
    private static List<Boolean> applyUpdates(ScriptedCluster cluster, List<Update> updates) {
        UpdateRequest request =
                UpdateRequest.newBuilder().addAllUpdates(updates).build();
        List<UpdateResult> results =
                cluster.awaitResult(cluster.getFleet().applyUpdates(request)).getResultsList();
        assertThat(results).noneMatch(UpdateResult::hasError);
        return results.stream().map(UpdateResult::getApplied).toList();
    }

    private static void createTruckInParts(ScriptedCluster cluster) {
        cluster.requireApplied(
                createPosition("T").setRating(4).setHoursLeft(8),
                createUpdate("T").setPricePerMile(7));
    }

    private static Update.Builder createExpiredRemoval() {
        return createUpdate("T")
                .setRemove(true)
                .setObservedAtMs(10)
                .setFieldTimesMs(FieldTimes.newBuilder().setExpiredRemoval(10));
    }

    private static List<Update> listUpdates(BackupPage backup) {
        return backup.getRowsList().stream().map(TruckRow::getUpdate).toList();
    }
}
