package com.dellwyn.skyline.server.partition;

import static com.dellwyn.skyline.server.partition.TestUpdates.createPrice;
import static com.dellwyn.skyline.server.partition.TestUpdates.createRemoval;
import static com.dellwyn.skyline.server.partition.TestUpdates.createTruck;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SourcePosition;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.partition.export.ExportPages;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.state.RowExtensions;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SourcePositionsTest {
    private static final String ID = "T";
    private static final ByteString STORED_ID = ByteString.copyFromUtf8(ID);
    private static final long TIME_MS = 1_700_000_000_000L;
    private static final long HOUR_MS = 3_600_000;

    private SimulatedPartition partition = new SimulatedPartition(0);

    /** The reference gets the same records once, with rising times. */
    @Test
    void recordsApplyInTheOrderOfTheirPositionsAtAnyTimestampsAndRepeatsChangeNothing() {
        Fuzz.runSeeds(300, random -> {
            SimulatedFleet fleet = new SimulatedFleet(2);
            partition = fleet.partitions.getFirst();
            SimulatedPartition reference = new SimulatedPartition(0);
            List<Update.Builder> records = new ArrayList<>();
            for (int position = 0; position < 20; position++) {
                Update.Builder update = createRandomUpdate(random, position);
                applyUpdate(reference, update.clone().setObservedAtMs(TIME_MS + position));
                records.add(createRecord(update, 1, position, random.nextInt(3) - HOUR_MS * random.nextInt(2)));
                applyUpdate(partition, records.getLast());
                assertThat(findTruck(partition)).isEqualTo(findTruck(reference));

                moveRow(fleet, random);
                byte[] row = getRow(partition);
                records.subList(random.nextInt(records.size()), records.size())
                        .forEach(record -> applyUpdate(partition, record));
                assertThat(getRow(partition)).isEqualTo(row);
            }
        });
    }

    /** A restore or a recovery loses some records, the sink continues after them, and the operator then rewinds it. */
    @Test
    void rewindAppliesTheLostRecordsThatLaterOnesHaveOvertaken() {
        Fuzz.runSeeds(1_000, random -> {
            partition = new SimulatedPartition(0);
            SimulatedPartition reference = new SimulatedPartition(0);
            List<Update.Builder> records = new ArrayList<>();
            int lostStartIndex = random.nextInt(6);
            int lostEndIndex = lostStartIndex + random.nextInt(1, 4);
            for (int position = 0; position < 10; position++) {
                Update.Builder update = createRandomUpdate(random, position);
                applyUpdate(reference, update.clone().setObservedAtMs(TIME_MS + position));
                records.add(createRecord(update, 1, position, random.nextInt(3) - HOUR_MS * random.nextInt(2)));
                if (position < lostStartIndex || position >= lostEndIndex) {
                    applyUpdate(partition, records.getLast());
                }
            }

            records.subList(random.nextInt(lostStartIndex + 1), records.size())
                    .forEach(record -> applyUpdate(partition, record));

            assertThat(findTruck(partition)).isEqualTo(findTruck(reference));
        });
    }

    @Test
    void lateRecordKeepsItsTimestampAgainstOtherSources() {
        applyUpdate(partition, createRecord(createTruck(ID, 0), 1, 0, -2 * HOUR_MS));
        applyUpdate(partition, createPrice(ID, 5).setObservedAtMs(TIME_MS - HOUR_MS + 1));
        applyUpdate(partition, createRecord(Update.newBuilder().setRating(1), 1, 1, 0));

        applyUpdate(partition, createRecord(createPrice(ID, 6).setRating(2), 1, 2, -HOUR_MS));

        assertThat(findTruck(partition)).returns(5.0, Truck::getPricePerMile).returns(2.0, Truck::getRating);
    }

    @Test
    void lateRemovalLosesToTheFullUpdateOfAnotherSource() {
        applyUpdate(partition, createRecord(createTruck(ID, 0), 1, 0, 0));
        applyUpdate(partition, createTruck(ID, 0).setObservedAtMs(TIME_MS + 1));

        applyUpdate(partition, createRecord(createRemoval(ID), 1, 1, -HOUR_MS));

        assertThat(findTruck(partition)).isNotNull();
    }

    @Test
    void recordWithItsOwnTimeKeepsItAndLosesToALaterRecordWithout() {
        applyUpdate(partition, createTimedRecord(createTruck(ID, 0), 0, 0));

        assertThat(applyUpdate(partition, createTimedRecord(createPrice(ID, 5), 1, -1)))
                .isEqualTo(Outcome.SUPERSEDED);
        applyUpdate(partition, createRecord(createRemoval(ID), 1, 2, -HOUR_MS));
        assertThat(findTruck(partition)).isNull();
    }

    @Test
    void recreatedTopicAppliesFromItsFirstOffsetInOrder() {
        applyUpdate(partition, createRecord(createTruck(ID, 0), 1, 500, 0));

        applyUpdate(partition, createRecord(createPrice(ID, 5), 1, 0, 10));
        applyUpdate(partition, createRecord(createPrice(ID, 6), 1, 1, 10));

        assertThat(findTruck(partition).getPricePerMile()).isEqualTo(6);
    }

    @Test
    void timestampsOrderTheRecordsOfDifferentKafkaPartitions() {
        for (int source = 1; source <= 6; source++) {
            applyUpdate(
                    partition, createRecord(createTruck(ID, 0).setPricePerMile(source), source, 9 - source, source));
        }

        assertThat(applyUpdate(partition, createRecord(createPrice(ID, 9), 5, 100, 5)))
                .isEqualTo(Outcome.SUPERSEDED);
        assertThat(findTruck(partition).getPricePerMile()).isEqualTo(6);
        assertThat(RowExtensions.listPositions(getRow(partition)))
                .map(position -> position.getSource())
                .containsExactly(5, 6, 4, 3);
    }

    /** That sink gave each record at least 1 ms more than the last one, and committed no offset within such a run. */
    @Test
    void recordsThatTheSinkOfTheLastReleaseAppliedAreSupersededByTheNextOnes() {
        Fuzz.runSeeds(300, random -> {
            partition = new SimulatedPartition(0);
            SimulatedPartition reference = new SimulatedPartition(0);
            List<Update.Builder> records = new ArrayList<>();
            int earlierCount = random.nextInt(1, 8);
            long assignedTimeMs = 0;
            for (int position = 0; position < earlierCount + 2; position++) {
                Update.Builder update = createRandomUpdate(random, position);
                applyUpdate(reference, update.clone().setObservedAtMs(TIME_MS + position));
                records.add(createRecord(update.clone(), 1, position, random.nextInt(3) - 1_000 * random.nextInt(2)));
                assignedTimeMs = Math.max(assignedTimeMs + 1, records.getLast().getObservedAtMs());
                if (position < earlierCount) {
                    applyUpdate(partition, update.setObservedAtMs(assignedTimeMs));
                }
            }
            byte[] row = getRow(partition);

            records.subList(0, earlierCount).forEach(record -> applyUpdate(partition, record));
            assertThat(findTruck(partition)).isEqualTo(Rows.isTruck(row) ? RowMessages.toTruck(row, 0) : null);
            records.forEach(record -> applyUpdate(partition, record));
            assertThat(findTruck(partition)).isEqualTo(findTruck(reference));
        });
    }

    /** That sink added 1% of a record's lateness beyond 2 s to its time. */
    @Test
    @ExpectedToFail(value = "a row of 0.7.0 does not say who wrote a time", withExceptions = AssertionError.class)
    void lateRecordThatTheSinkOfTheLastReleaseAppliedIsSupersededByTheNextOne() {
        applyUpdate(partition, createTruck(ID, 0).setObservedAtMs(TIME_MS - HOUR_MS + (HOUR_MS - 2_000) / 100));

        applyUpdate(partition, createRecord(createPrice(ID, 5), 1, 1, -HOUR_MS + 1_000));

        assertThat(findTruck(partition).getPricePerMile()).isEqualTo(5);
    }

    @Test
    void onlyATruckOfASourceHasTheBytesOfItsPosition() {
        applyUpdate(partition, createTruck(ID, 0).setObservedAtMs(TIME_MS));
        int plainByteCount = getRow(partition).length;

        applyUpdate(partition, createRecord(createTruck(ID, 0), 1, 1_000_000_000, 1));

        assertThat(getRow(partition)).hasSize(plainByteCount + 23);

        applyUpdate(partition, createRecord(createPrice(ID, 5), 1, 1_001_000_000, 2));
        assertThat(getRow(partition)).hasSize(plainByteCount + 40);
    }

    /** Passes the row through a snapshot, a handoff or a backup. */
    private void moveRow(SimulatedFleet fleet, Random random) {
        switch (random.nextInt(4)) {
            case 0 -> partition.restartFromSnapshot();
            case 1 -> {
                if (fleet.partitions.contains(partition)) {
                    int target = 1 - partition.getPartition();
                    new HandoffProtocol(partition, fleet).moveTrucks(target, partition.listRows());
                    partition = fleet.partitions.get(target);
                }
            }
            case 2 -> {
                TruckRow row = ExportPages.toTruckRow(getRow(partition), partition.state.getAgeMs());
                partition = new SimulatedPartition(0);
                applyStoredUpdate(partition, UpdateValidator.validateRow(row));
            }
            default -> {}
        }
    }

    private static Update.Builder createRandomUpdate(Random random, int position) {
        return switch (random.nextInt(6)) {
            case 0 -> createRemoval(ID);
            case 1 -> createPrice(ID, position);
            case 2 -> Update.newBuilder().setTruckId(ID).setHoursLeft(position);
            case 3 -> Update.newBuilder().setTruckId(ID).setCarrierId("C" + position);
            default -> createTruck(ID, position % 3).setPricePerMile(position);
        };
    }

    private static Update.Builder createRecord(Update.Builder update, int source, long position, long offsetMs) {
        return update.setObservedAtMs(TIME_MS + offsetMs)
                .setSourcePosition(SourcePosition.newBuilder()
                        .setSource(source)
                        .setPosition(position)
                        .setOrderedByPosition(true));
    }

    private static Update.Builder createTimedRecord(Update.Builder update, long position, long offsetMs) {
        createRecord(update, 1, position, offsetMs).getSourcePositionBuilder().clearOrderedByPosition();
        return update;
    }

    private static Outcome applyUpdate(SimulatedPartition target, Update.Builder update) {
        return applyStoredUpdate(target, UpdateValidator.validateUpdate(update.build()));
    }

    private static Outcome applyStoredUpdate(SimulatedPartition target, FieldUpdate update) {
        target.nowMs = TIME_MS;
        Operation.Builder operation = Operation.newBuilder().setTruckId(STORED_ID);
        if (target.state.getTrucks().findSlot(STORED_ID) == RowTable.NO_SLOT) {
            operation.setGrant(target.executeOperation(operation.clone().setFirstOwner(target.getPartition()))
                    .getRedirects(0)
                    .getGrant());
        }
        return target.executeOperation(operation.addUpdates(update)).getOutcomes(0);
    }

    private static byte[] getRow(SimulatedPartition owner) {
        return owner.state.getTrucks().getRow(owner.state.getTrucks().findSlot(STORED_ID));
    }

    private static Truck findTruck(SimulatedPartition owner) {
        byte[] row = getRow(owner);
        return Rows.isTruck(row) ? RowMessages.toTruck(row, 0) : null;
    }
}
