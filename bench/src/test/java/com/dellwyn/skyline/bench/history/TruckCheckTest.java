package com.dellwyn.skyline.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Generates the histories of a correct partition, in which many updates explain each change: the values are few, the
 * times are out of order, the truck is often absent, and whole batches share a sequence.
 */
final class TruckCheckTest {
    private static final String TRUCK_ID = "T";
    private static final int SEED_COUNT = 60;
    private static final int BATCH_COUNT = 8;
    private static final int MAX_BATCH_SIZE = 10;
    private static final long BATCH_NS = 100;
    private static final int PRICE_COUNT = 2;

    @Test
    void acceptsEveryCorrectHistory() {
        assertThat(IntStream.range(0, SEED_COUNT)
                        .filter(seed ->
                                !checkTruck(generateHistory(new Random(seed))).isEmpty()))
                .isEmpty();
    }

    /** A greedy search reports five violations in this correct history. See journal/history-search.md. */
    @Test
    void acceptsNineVersionsAtOneSequenceWithTheResultsOfRetries() throws IOException {
        TruckHistory truck = TruckHistory.readFile(Path.of("src/test/resources/history/retried-batch.json"));

        assertThat(checkTruck(truck)).isEmpty();
    }

    @Test
    void findsAcknowledgedUpdatesWhoseChangesAreLost() {
        assertDetected((truck, random) -> {
            Write write = drawAppliedWrite(truck, random);
            return truck.entries().removeIf(entry -> entry.sequence() == write.sequence());
        });
    }

    @Test
    void findsMoreAcknowledgementsThanChangesAtOneSequence() {
        assertDetected((truck, random) -> {
            Write write = drawAppliedWrite(truck, random);
            return truck.writes().add(write);
        });
    }

    @Test
    void findsUnappliedAcknowledgementThatIsLost() {
        assertDetected((truck, random) -> {
            Update update = createUpdate(1_000_000).setPricePerMile(77).build();
            // A change that leaves the truck absent could be this update's.
            return truck.entries().getLast().packedTruck() != null
                    && truck.writes()
                            .add(new Write(
                                    update,
                                    BATCH_NS * (BATCH_COUNT + 1),
                                    BATCH_NS * (BATCH_COUNT + 2),
                                    HistoryFixture.createAck(0, BATCH_COUNT, false)));
        });
    }

    @Test
    void findsReadOfASupersededVersion() {
        assertDetected((truck, random) -> {
            Feed.Entry entry = drawElement(truck.entries(), random);
            long sentNs = BATCH_NS * (BATCH_COUNT + 3);
            return entry.packedTruck() != null
                    && truck.writes().stream()
                            .anyMatch(write -> write.isApplied() && write.sequence() > entry.sequence())
                    && truck.reads().add(createRead(entry, sentNs));
        });
    }

    @Test
    void findsRecordThatNoUpdateHolds() {
        assertDetected((truck, random) -> {
            int index = random.nextInt(truck.entries().size());
            Feed.Entry entry = truck.entries().get(index);
            Truck record = HistoryFixture.createTruck(TRUCK_ID, 77);
            truck.entries()
                    .set(
                            index,
                            new Feed.Entry(
                                    0, entry.sequence(), TRUCK_ID, entry.version(), PackedRecords.packTruck(record)));
            return true;
        });
    }

    @Test
    void reportsAnExhaustedBudgetAsUndecided() {
        int undecidedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var violations = new Violations();
            if (!TruckCheck.checkTruck(generateHistory(new Random(seed)), 0, violations)) {
                assertThat(violations.getViolatedPromises()).containsExactly(Promise.UNDECIDED);
                undecidedCount++;
            }
        }
        assertThat(undecidedCount).as("histories that need a backtrack").isGreaterThan(SEED_COUNT / 10);
    }

    @Test
    void roundsTiesHalfEven() {
        Update update = HistoryFixture.createUpdate(TRUCK_ID, 1.0025, 1).toBuilder()
                .setFixes(0, Fix.newBuilder().setLat(41).setLon(-116.55807155))
                .build();
        ModelTruck truck = ModelTruck.ABSENT.applyUpdate(update);
        Truck expected = HistoryFixture.createTruck(TRUCK_ID, 1.002).toBuilder()
                .setFixes(0, Fix.newBuilder().setLat(41).setLon(-116.5580716))
                .build();
        assertThat(truck.matchesRecord(expected)).isTrue();
        assertThat(truck.matchesRecord(
                        expected.toBuilder().setPricePerMile(1.003).build()))
                .isFalse();
    }

    @Test
    void savedHistoryEqualsTheOriginal(@TempDir Path directory) throws IOException {
        for (int seed = 0; seed < 5; seed++) {
            TruckHistory truck = generateHistory(new Random(seed));
            truck.writeFile(directory.resolve("truck.json"));
            assertThat(TruckHistory.readFile(directory.resolve("truck.json"))).isEqualTo(truck);
        }
    }

    /** {@code plantDefect} returns whether it changed the history, which must then have no valid replay. */
    private static void assertDetected(BiPredicate<TruckHistory, Random> plantDefect) {
        int plantedCount = 0;
        for (int seed = 0; seed < SEED_COUNT / 2; seed++) {
            var random = new Random(seed);
            TruckHistory truck = generateHistory(random);
            if (plantDefect.test(truck, random)) {
                assertThat(checkTruck(truck)).as("seed %d", seed).isNotEmpty().doesNotContain(Promise.UNDECIDED);
                plantedCount++;
            }
        }
        assertThat(plantedCount).isGreaterThan(SEED_COUNT / 10);
    }

    private static Set<Promise> checkTruck(TruckHistory truck) {
        var violations = new Violations();
        assertThat(TruckCheck.checkTruck(truck, violations))
                .isEqualTo(violations.getViolatedPromises().isEmpty());
        return violations.getViolatedPromises();
    }

    private static TruckHistory generateHistory(Random random) {
        var history =
                new TruckHistory(TRUCK_ID, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), Long.MIN_VALUE);
        ModelTruck truck = ModelTruck.ABSENT;
        for (int sequence = 1; sequence <= BATCH_COUNT; sequence++) {
            long commitNs = sequence * BATCH_NS;
            for (int count = random.nextInt(1, MAX_BATCH_SIZE + 1); count > 0; count--) {
                Update update = drawUpdate(sequence * 10L + random.nextInt(30), random);
                boolean isUnknown = random.nextInt(5) == 0;
                ModelTruck next = isUnknown && random.nextBoolean() ? truck : truck.applyUpdate(update);
                boolean isApplied = next.isChangeOf(truck);
                truck = next;
                if (isApplied) {
                    history.entries()
                            .add(createEntry(sequence, history.entries().size() + 1, truck));
                }
                // The retry of an applied update is acknowledged as not applied.
                UpdateResult result = isUnknown
                        ? HistoryFixture.createError("UNAVAILABLE")
                        : HistoryFixture.createAck(0, sequence, isApplied && random.nextInt(5) > 0);
                history.writes()
                        .add(new Write(
                                update,
                                commitNs - random.nextLong(1, 2 * BATCH_NS),
                                commitNs + random.nextLong(1, BATCH_NS),
                                result));
            }
            if (!history.entries().isEmpty()) {
                history.reads().add(createRead(history.entries().getLast(), commitNs + 1));
            }
        }
        Collections.shuffle(history.writes(), random);
        return history;
    }

    private static Update drawUpdate(long timeMs, Random random) {
        Update.Builder update = createUpdate(timeMs);
        int price = 1 + random.nextInt(PRICE_COUNT);
        return (switch (random.nextInt(7)) {
                    case 0, 1 ->
                        update.setPricePerMile(price)
                                .setRating(4)
                                .setHoursLeft(8)
                                .addFixes(HistoryFixture.FIX);
                    case 2 -> update.setPricePerMile(price).setRating(4);
                    case 3 -> update.setHoursLeft(8).addFixes(HistoryFixture.FIX);
                    case 4 -> update.setAvailable(random.nextBoolean());
                    case 5 -> update.setEquipment(random.nextBoolean() ? "reefer" : "");
                    default -> update.setRemove(true);
                })
                .build();
    }

    private static Update.Builder createUpdate(long timeMs) {
        return Update.newBuilder().setTruckId(TRUCK_ID).setObservedAtMs(timeMs);
    }

    /** Finds the record of {@code truck} among all that {@link #drawUpdate} can produce. */
    private static Feed.Entry createEntry(long sequence, long version, ModelTruck truck) {
        for (int variant = 0; variant < 4 * PRICE_COUNT; variant++) {
            Truck record = HistoryFixture.createTruck(TRUCK_ID, 1 + (variant >> 2)).toBuilder()
                    .setAvailable((variant & 1) == 0)
                    .setEquipment((variant & 2) == 0 ? "" : "reefer")
                    .build();
            if (truck.matchesRecord(record)) {
                return new Feed.Entry(0, sequence, TRUCK_ID, version, PackedRecords.packTruck(record));
            }
        }
        return new Feed.Entry(0, sequence, TRUCK_ID, version, null);
    }

    private static Read createRead(Feed.Entry entry, long sentNs) {
        Truck record = entry.getRecord();
        return new Read(
                TRUCK_ID,
                sentNs,
                sentNs + 1,
                record == null
                        ? null
                        : GetTruckResponse.newBuilder()
                                .setTruck(record)
                                .setVersion(entry.version())
                                .build());
    }

    private static Write drawAppliedWrite(TruckHistory truck, Random random) {
        return drawElement(truck.writes().stream().filter(Write::isApplied).toList(), random);
    }

    private static <T> T drawElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
