package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.candidate.PrunedFleet.createRecord;
import static com.dellwyn.skyline.engine.candidate.PrunedFleet.createTile;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.feedback.ZoneFeedback;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work of a pruner, by its counters, for a fleet within a degree of one position. */
final class LocalPrunerTest {
    private static final int TRUCK_COUNT = 3_000;
    private static final double METRE_DEGREES = 9e-6;

    private final SplittableRandom random = new SplittableRandom(1);
    private final PrunedFleet fleet = new PrunedFleet();
    private final ShippingCounters counters = fleet.source.getCounters();
    private final long[] criteria = new long[TRUCK_COUNT];
    private final double[] lats = new double[TRUCK_COUNT];
    private final double[] lons = new double[TRUCK_COUNT];

    @Test
    void smallMoveIsOnlyForwardedToTheZonesThatHoldTheTruck() {
        loadFleet(40, -96);
        IntStream.range(0, 80).forEach(index -> fleet.subscribeZone(createTile(45, -135 + index, 0.005, 0.005)));
        fleet.sealBatches();
        long reviewCount = counters.getReviewCount();
        long filterTestCount = counters.getFilterTestCount();

        for (int slot = 0; slot < TRUCK_COUNT; slot++) {
            fleet.putRecord(slot, createRecord(slot, criteria[slot], lats[slot] + 150 * METRE_DEGREES, lons[slot]));
        }
        long shippedCount = counters.getShippedCount();
        fleet.sealBatches();

        assertThat(counters.getReviewCount()).isEqualTo(reviewCount);
        assertThat(counters.getFilterTestCount()).isEqualTo(filterTestCount);
        assertThat(counters.getShippedCount() - shippedCount)
                .isEqualTo(fleet.shippedTrucks.values().stream()
                        .mapToLong(trucks -> trucks.size())
                        .sum());
    }

    @Test
    void cloudThatWidensPastItsSafeRegionIsReviewed() {
        loadFleet(40, -96);
        long reviewCount = counters.getReviewCount();
        double offset = 3_000 * METRE_DEGREES;

        fleet.putRecord(0, createRecord(0, criteria[0], lats[0] - offset, lons[0], lats[0] + offset, lons[0]));
        fleet.sealBatches();

        assertThat(counters.getReviewCount()).isGreaterThan(reviewCount);
    }

    /** Filters are tested against the fixes of a wide cloud, so its ball is no safe region. */
    @Test
    void hiddenWideCloudIsShippedWhenItNarrowsTowardTheZone() {
        Tile tile = createTile(39, -96, 1e-4, 1e-4);
        long sameCriteria = Criteria.pack(1_000, 400, 500);
        var feedback = new ZoneFeedback(new Area(tile), 1);
        feedback.putTruck(0, Candidate.fromRecord(createRecord(9, sameCriteria, 39.54, -96)));
        feedback.updateFilters();
        fleet.filters.put(tile, feedback.getFilters());
        fleet.putRecord(0, createRecord(0, sameCriteria, 39.54, -96.55, 39.54, -95.45));
        fleet.subscribeZone(tile);
        fleet.sealBatches();
        assertThat(fleet.shippedTrucks.get(tile).keySet()).isEmpty();

        fleet.putRecord(0, createRecord(0, sameCriteria, 39.2, -96));
        fleet.sealBatches();

        assertThat(fleet.shippedTrucks.get(tile).keySet()).containsExactly(0);
    }

    @Test
    void hoursThatRunDownRarelyCauseAReview() {
        loadFleet(40, -96);
        long reviewCount = counters.getReviewCount();

        for (int step = 1; step <= 20; step++) {
            for (int slot = 0; slot < TRUCK_COUNT; slot++) {
                long next = Criteria.pack(
                        Criteria.getPrice(criteria[slot]),
                        Criteria.getRating(criteria[slot]),
                        Criteria.getHours(criteria[slot]) - step);
                fleet.putRecord(slot, createRecord(slot, next, lats[slot], lons[slot]));
            }
            fleet.sealBatches();
        }

        assertThat(counters.getReviewCount() - reviewCount).isLessThan(TRUCK_COUNT);
    }

    @Test
    void updateThatChangesNothingIsNotShipped() {
        loadFleet(40, -96);

        fleet.putRecord(7, fleet.records.get(7).clone());
        fleet.sealBatches();

        assertThat(counters.getShippedCount()).isZero();
    }

    @Test
    void equalTrucksShareTheirSearches() {
        loadFleet(40, -96);
        long searchCount = counters.getSearchCount();

        for (int slot = TRUCK_COUNT; slot < 11 * TRUCK_COUNT; slot++) {
            fleet.putRecord(slot, createRecord(slot, criteria[slot % 4], 40, -96));
        }
        fleet.sealBatches();

        assertThat(counters.getSearchCount() - searchCount).isLessThan(TRUCK_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"40, -96", "40, -4", "31, 113", "-5, 106", "-33, -63", "62, 10"})
    void zoneAtTheAntipodeGetsFewTrucks(double lat, double lon) {
        loadFleet(lat, lon);
        Tile antipode = createTile(-lat, lon + 180, 0.1, 0.1);

        fleet.subscribeZone(antipode);
        fleet.sealBatches();

        assertThat(fleet.shippedTrucks.get(antipode).size()).isBetween(1, TRUCK_COUNT / 3);
    }

    /** The witnesses against the first zones say nothing about the opposite direction. */
    @Test
    void laterZoneGetsAsFewTrucksAsAFirstOne() {
        fleet.subscribeZone(createTile(40, -90, 0.01, 0.01));
        fleet.sealBatches();
        putFleet(40, -96);
        fleet.sealBatches();
        Tile west = createTile(40, -102, 0.01, 0.01);

        fleet.subscribeZone(west);
        fleet.sealBatches();

        assertThat(fleet.shippedTrucks.get(west).size()).isBetween(1, TRUCK_COUNT / 10);
    }

    private void loadFleet(double lat, double lon) {
        putFleet(lat, lon);
        fleet.subscribeZone(createTile(lat, lon, 0.05, 0.05));
        fleet.subscribeZone(createTile(lat - 8, lon, 0.05, 0.05));
        fleet.sealBatches();
    }

    private void putFleet(double lat, double lon) {
        for (int slot = 0; slot < TRUCK_COUNT; slot++) {
            criteria[slot] = Criteria.pack(random.nextInt(4_000), random.nextInt(500), 100 + random.nextInt(1_000));
            lats[slot] = lat + random.nextDouble(-1, 1);
            lons[slot] = lon + random.nextDouble(-1, 1);
            fleet.putRecord(slot, createRecord(slot, criteria[slot], lats[slot], lons[slot]));
        }
    }
}
