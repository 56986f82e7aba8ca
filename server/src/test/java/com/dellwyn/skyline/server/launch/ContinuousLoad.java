package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.AnswerSnapshot;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Creates and updates trucks all over the US while a standing query watches them. A higher price always comes with a
 * higher rating, so no truck dominates another and the answer must be the whole fleet. Concurrent one-shot queries
 * must be stale or include every update that was acknowledged before their call.
 */
final class ContinuousLoad implements AutoCloseable {
    private static final int MAX_TRUCK_COUNT = 500;
    private static final SkylineRequest QUERY = SkylineRequest.newBuilder()
            .setPickup(SkylineClient.createPickup(41.88, -87.63))
            .setThreshold(0.5)
            .setIncludeDetails(true)
            .build();

    private final SkylineClient client;
    private final Watcher watcher;
    private final StandingQuery query;
    private final Map<String, Double> acknowledgedHours = new HashMap<>();
    private final Map<Integer, Long> acknowledgedSequences = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> writer;
    private final CompletableFuture<Void> reader;
    private volatile boolean stopped;

    ContinuousLoad(SkylineClient client) {
        this.client = client;
        watcher = client.openWatcher();
        query = watcher.subscribe(QUERY);
        writeTruck(0);
        writer = CompletableFuture.runAsync(this::writeUntilStopped, Thread::startVirtualThread);
        reader = CompletableFuture.runAsync(this::queryUntilStopped, Thread::startVirtualThread);
    }

    /** Stops writing, and checks that no update failed and that the answer holds every acknowledged one. */
    void verifyAnswer() {
        stopped = true;
        writer.join();
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            Map<String, Double> answeredHours = new HashMap<>();
            query.getAnswer()
                    .filter(answer -> !answer.stale())
                    .map(AnswerSnapshot::members)
                    .orElse(Map.of())
                    .forEach((truckId, member) ->
                            answeredHours.put(truckId, member.getTruck().getHoursLeft()));
            assertThat(answeredHours).isEqualTo(acknowledgedHours);
        });
        reader.join();
    }

    @Override
    public void close() {
        stopped = true;
        watcher.close();
    }

    private void writeUntilStopped() {
        for (int round = 1; !stopped; round++) {
            writeTruck(round);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    private void queryUntilStopped() {
        while (!stopped) {
            try {
                verifyOneShotAnswer();
            } catch (StatusRuntimeException e) {
                // A fault may delay an answer past the client's timeout.
                assertThat(e.getStatus().getCode()).isIn(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }

    private void verifyOneShotAnswer() {
        Map<Integer, Long> expectedSequences = Map.copyOf(acknowledgedSequences);
        SkylineResponse answer = client.querySkyline(QUERY);
        if (!answer.getStale()) {
            expectedSequences.forEach((partition, sequence) -> assertThat(answer.getCut(partition))
                    .as("the one-shot cut of partition %d", partition)
                    .isGreaterThanOrEqualTo(sequence));
        }
    }

    private void writeTruck(int round) {
        int index = round % MAX_TRUCK_COUNT;
        Update update = Update.newBuilder()
                .setTruckId("truck-" + index)
                .setPricePerMile(index + 1)
                .setRating(index / 100.0)
                .setHoursLeft(round % 97)
                .addFixes(Fix.newBuilder().setLat(30 + round * 7 % 17).setLon(-120 + round * 11 % 43))
                .build();
        UpdateResult result = client.applyUpdates(List.of(update)).getFirst();
        assertThat(result.getError().getMessage()).isEmpty();
        acknowledgedSequences.merge(result.getPartition(), result.getSequence(), Math::max);
        acknowledgedHours.put(update.getTruckId(), update.getHoursLeft());
    }
}
