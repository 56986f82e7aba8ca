package com.dellwyn.skyline.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.server.model.Messages;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Candidate stream batches, with the records in them. */
final class SlotChangesFuzzTest {
    /** Records the decoded changes, and encodes them again. */
    private static final class Recorder implements SlotChanges.Visitor {
        final List<List<Object>> changes = new ArrayList<>();
        final SlotChanges encoder = new SlotChanges();

        @Override
        public void onCandidate(int slot, byte[] truck) {
            changes.add(List.of(slot, ByteString.copyFrom(truck)));
            encoder.addCandidate(slot, truck);
        }

        @Override
        public void onEmpty(int slot) {
            changes.add(List.of(slot));
            encoder.addEmpty(slot);
        }
    }

    @Test
    void candidateKeepsEveryFieldOfItsTruck() {
        Fuzz.runSeeds(5_000, random -> {
            Truck truck = createTruck(random);

            assertThat(Messages.toTruck(Candidate.fromRecord(Messages.toRecord(truck))))
                    .isEqualTo(truck);
        });
    }

    @Test
    void batchDecodesToItsChanges() {
        Fuzz.runSeeds(2_000, random -> {
            Recorder expected = createChanges(random);
            var actual = new Recorder();

            SlotChanges.decode(expected.encoder.drain(), actual);

            assertThat(actual.changes).isEqualTo(expected.changes);
        });
    }

    /** The encoding relies on its transport's checksums, so a corrupt value can decode to another. */
    @Test
    void corruptBatchIsRefusedOrDecodedWithoutSkippingAByte() {
        Fuzz.runSeeds(5_000, random -> {
            byte[] corrupt = Fuzz.corruptBytes(createChanges(random).encoder.drain(), random);
            var actual = new Recorder();

            Throwable failure = catchThrowable(() -> SlotChanges.decode(corrupt, actual));

            byte[] decoded = actual.encoder.drain();
            assertThat(decoded).isEqualTo(Arrays.copyOf(corrupt, decoded.length));
            if (decoded.length == corrupt.length) {
                assertThat(failure).isNull();
            } else {
                assertThat(failure).isInstanceOf(IllegalArgumentException.class).hasMessageContaining("offset");
            }
        });
    }

    private static Recorder createChanges(Random random) {
        var recorder = new Recorder();
        for (int count = random.nextInt(1, 12); count > 0; count--) {
            int slot = random.nextInt(Integer.MAX_VALUE);
            if (random.nextBoolean()) {
                recorder.onEmpty(slot);
            } else {
                recorder.onCandidate(slot, Candidate.fromRecord(Messages.toRecord(createTruck(random))));
            }
        }
        return recorder;
    }

    private static Truck createTruck(Random random) {
        Truck.Builder truck = Truck.newBuilder()
                .setAvailable(true)
                .setTruckId(
                        random.nextBoolean() ? "T".repeat(random.nextInt(1, 65)) : "é".repeat(random.nextInt(1, 33)))
                .setEquipment("e".repeat(random.nextInt(1, 33)))
                .setPricePerMile(drawStoredValue(random, 0, Criteria.MAX_PRICE) / 1e3)
                .setRating(drawStoredValue(random, 0, Criteria.MAX_RATING) / 1e2)
                .setHoursLeft(drawStoredValue(random, 0, Criteria.MAX_HOURS) / 1e2);
        for (int count = drawStoredValue(random, 1, TruckRecord.MAX_FIX_COUNT); count > 0; count--) {
            truck.addFixes(Fix.newBuilder()
                    .setLat(drawStoredValue(random, -900_000_000, 900_000_000) / 1e7)
                    .setLon(drawStoredValue(random, -1_800_000_000, 1_800_000_000) / 1e7)
                    .setWeight(Math.pow(10, random.nextDouble(-12, 12))));
        }
        return truck.build();
    }

    private static int drawStoredValue(Random random, int min, int max) {
        return switch (random.nextInt(8)) {
            case 0 -> min;
            case 1 -> max;
            default -> random.nextInt(min, max);
        };
    }
}
