package com.dellwyn.skyline.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcknowledgedHistoryTest {
    private final AcknowledgedHistory history = new AcknowledgedHistory(2);

    @BeforeEach
    void loadFleet() {
        createTruck("A", createResult(0, 3, true));
        history.initializeFleet();
    }

    @Test
    void fleetHoldsExactlyTheUpdatesOfTheCut() {
        assertThat(history.getCut()).containsExactly(3, 0);
        createTruck("B", createResult(0, 5, true));
        createTruck("C", createResult(1, 2, true));
        assertThat(countTrucksAt(4, 1)).contains(1);
        assertThat(countTrucksAt(4, 2)).contains(2);
        assertThat(countTrucksAt(5, 2)).contains(3);
    }

    @Test
    void retryThatWasNotAppliedLeavesEarlierCutsUndetermined() {
        createTruck("B", createResult(0, 9, false));
        assertThat(countTrucksAt(8, 0)).isEmpty();
        assertThat(countTrucksAt(9, 0)).contains(2);
    }

    @Test
    void refusedUpdateIsIgnoredAndUnknownOutcomeEndsVerification() {
        createTruck("B", createFailure("RESOURCE_EXHAUSTED"));
        assertThat(countTrucksAt(9, 9)).contains(1);
        createTruck("C", createFailure("UNAVAILABLE"));
        assertThat(countTrucksAt(9, 9)).isEmpty();
        assertThat(countTrucksAt(99, 99)).isEmpty();
    }

    private Optional<Integer> countTrucksAt(long... cut) {
        return history.advanceTo(cut).map(Oracle::getTruckCount);
    }

    private void createTruck(String truckId, UpdateResult result) {
        Update update = Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(2)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(41).setLon(-88))
                .build();
        history.onUpdateSubmitted(update, CompletableFuture.completedFuture(result));
    }

    private static UpdateResult createResult(int partition, long sequence, boolean isApplied) {
        return UpdateResult.newBuilder()
                .setPartition(partition)
                .setSequence(sequence)
                .setApplied(isApplied)
                .build();
    }

    private static UpdateResult createFailure(String code) {
        return UpdateResult.newBuilder()
                .setError(Error.newBuilder().setCode(code))
                .build();
    }
}
