package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class UpdateWriterTest {
    private final FakeGateway gateway = new FakeGateway();
    private final ClientOptions options =
            new ClientOptions(List.of(gateway.getUrl())).setTimeout(Duration.ofMinutes(2));

    @AfterEach
    void closeGateway() {
        gateway.close();
    }

    @Test
    void throwingListenersStopNeitherOtherUpdatesNorClose() {
        var attemptCount = new AtomicInteger();
        gateway.updateHandler =
                request -> createResponse(request, _ -> attemptCount.getAndIncrement() == 0 ? "UNAVAILABLE" : "");
        Runnable failure = () -> {
            throw new AssertionError("planted failure");
        };
        var client = new SkylineClient(options);
        UpdateWriter writer = client.openWriter();

        writer.submit(createUpdate("T"), failure, _ -> failure.run());

        assertThat(writer.submit(createUpdate("T")))
                .succeedsWithin(Duration.ofSeconds(30))
                .matches(UpdateResult::getApplied);
        writer.close();
        client.close();
    }

    @Test
    void leavesACutOffGatewayThatRefusesSingleUpdates() {
        gateway.updateHandler = request -> createResponse(request, _ -> "");
        var directUpdateCount = new AtomicInteger();
        try (var cutOff = new FakeGateway();
                var client = new SkylineClient(new ClientOptions(List.of(gateway.getUrl(), cutOff.getUrl())))) {
            cutOff.partitionsHealth = HealthCheck.NOT_SERVING;
            cutOff.updateHandler = request -> {
                directUpdateCount.set(0);
                return createResponse(request, _ -> "UNAVAILABLE");
            };
            UpdateWriter writer = client.openWriter();

            for (int count = 0; count < 500 && directUpdateCount.incrementAndGet() < 20; count++) {
                assertThat(writer.submit(createUpdate("T")).join().getApplied()).isTrue();
            }

            assertThat(directUpdateCount).hasValue(20);
        }
    }

    /** The model refuses an update whose predecessor is missing, as a partition refuses a partial update. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsOrderAndNumbersPerTruckThroughRandomFailures(long seed) {
        var random = new Random(seed);
        Map<String, List<Update>> appliedUpdates = new HashMap<>();
        Function<Update, String> model = update -> {
            List<Update> applied = appliedUpdates.computeIfAbsent(update.getTruckId(), _ -> new ArrayList<>());
            int index = (int) update.getHoursLeft();
            if (random.nextInt(20) == 0) {
                return random.nextBoolean() ? "UNAVAILABLE" : "RESOURCE_EXHAUSTED";
            }
            if (index > applied.size()) {
                return "NOT_FOUND";
            }
            if (index == applied.size()) {
                applied.add(update);
            }
            return !applied.get(index).equals(update) ? "DATA_LOSS" : random.nextInt(20) == 0 ? "UNAVAILABLE" : "";
        };
        gateway.updateHandler = request -> {
            synchronized (appliedUpdates) {
                UpdateResponse response = createResponse(request, model);
                if (random.nextInt(10) == 0) {
                    throw Status.UNAVAILABLE.asRuntimeException();
                }
                return response;
            }
        };
        List<Update> updates = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            for (int truck = 0; truck < 500; truck++) {
                updates.add(createUpdate("T" + truck).toBuilder()
                        .setHoursLeft(index)
                        .build());
            }
        }

        try (var client = new SkylineClient(options)) {
            List<UpdateResult> results = client.applyUpdates(updates);
            assertThat(results).noneMatch(UpdateResult::hasError);
            assertThat(results.stream().map(UpdateResult::getTruckId))
                    .isEqualTo(updates.stream().map(Update::getTruckId).toList());
        }
        assertThat(appliedUpdates).hasSize(500);
        appliedUpdates
                .values()
                .forEach(applied -> assertThat(applied.stream().map(Update::getUpdateNumber))
                        .hasSize(12)
                        .isSorted()
                        .doesNotHaveDuplicates());
    }

    @Test
    void retriedTruckDoesNotBlockOthers() {
        var isAvailable = new AtomicBoolean();
        gateway.updateHandler = request -> createResponse(
                request, update -> update.getTruckId().equals("blocked") && !isAvailable.get() ? "UNAVAILABLE" : "");
        try (var client = new SkylineClient(options);
                UpdateWriter writer = client.openWriter()) {
            CompletableFuture<UpdateResult> blocked = writer.submit(createUpdate("blocked"));
            assertThat(writer.submit(createUpdate("other")).join().getApplied()).isTrue();
            assertThat(blocked).isNotDone();
            isAvailable.set(true);
            assertThat(blocked.join().getApplied()).isTrue();
        }
    }

    @Test
    void submitBlocksAtThePendingLimit() throws InterruptedException {
        var isAvailable = new AtomicBoolean();
        gateway.updateHandler = request -> createResponse(request, _ -> isAvailable.get() ? "" : "UNAVAILABLE");
        try (var client = new SkylineClient(options.setMaxPendingUpdates(3));
                UpdateWriter writer = client.openWriter()) {
            var submittedCount = new AtomicInteger();
            Thread producer = Thread.ofPlatform().start(() -> {
                for (; submittedCount.get() < 5; submittedCount.incrementAndGet()) {
                    var _ = writer.submit(createUpdate("T" + submittedCount));
                }
            });
            await().during(Duration.ofMillis(200)).until(() -> submittedCount.get() == 3);
            isAvailable.set(true);
            producer.join();
            assertThat(submittedCount).hasValue(5);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"PERMISSION_DENIED", "INVALID_ARGUMENT", "NOT_FOUND"})
    void reportsAnUnknownOutcomeIfAnyAttemptMayHaveApplied(String refusalCode) {
        var attemptCount = new AtomicInteger();
        gateway.updateHandler = request ->
                createResponse(request, _ -> attemptCount.getAndIncrement() == 0 ? "UNAVAILABLE" : refusalCode);
        try (var client = new SkylineClient(options)) {
            assertThat(applyOne(client).getCode()).isEqualTo("UNAVAILABLE");
            assertThat(applyOne(client).getCode()).isEqualTo(refusalCode);
        }
    }

    @Test
    void onlyARefusalWithTrailersMeansNotApplied() {
        gateway.updateHandler = _ -> {
            throw Status.PERMISSION_DENIED.asRuntimeException();
        };
        try (var client = new SkylineClient(options)) {
            assertThat(applyOne(client).getCode()).isEqualTo("PERMISSION_DENIED");
        }
        RuntimeException goAway = Status.RESOURCE_EXHAUSTED.asRuntimeException(new Metadata());
        assertThat(Failures.classifyFailure(goAway).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    @Test
    void stopsRetryingAtTheTimeout() {
        try (var client = new SkylineClient(options.setTimeout(Duration.ofMillis(300)))) {
            assertThat(applyOne(client).getCode()).isEqualTo("DEADLINE_EXCEEDED");
        }
    }

    @Test
    void failsOverFromAnUnresponsiveGateway() {
        try (var healthy = new FakeGateway();
                var client = new SkylineClient(new ClientOptions(List.of(gateway.getUrl(), healthy.getUrl()))
                        .setAttemptTimeout(Duration.ofMillis(500)))) {
            healthy.updateHandler = request -> createResponse(request, _ -> "");
            for (int index = 0; index < 4; index++) {
                assertThat(applyOne(client).getCode()).isEmpty();
            }
        }
    }

    @Test
    void lengthensTheAttemptTimeoutUntilASlowGatewayAnswers() {
        gateway.updateHandler = request -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            return createResponse(request, _ -> "");
        };
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMillis(50)))) {
            assertThat(applyOne(client).getCode()).isEmpty();
        }
    }

    @Test
    void sendsFewerUpdatesAtOnceUntilAnOverloadedGatewayCompletesThem() {
        gateway.updateHandler = request -> {
            boolean isOverloaded = request.getUpdatesCount() > 300;
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(isOverloaded ? 110 : 0));
            return createResponse(request, _ -> isOverloaded ? "UNAVAILABLE" : "");
        };
        options.setAttemptTimeout(Duration.ofMillis(200)).setBatchInterval(Duration.ofMillis(100));
        try (var client = new SkylineClient(options)) {
            List<Update> updates = IntStream.range(0, 1_000)
                    .mapToObj(truck -> createUpdate("T" + truck))
                    .toList();
            assertThat(client.applyUpdates(updates)).allMatch(UpdateResult::getApplied);
        }
    }

    @Test
    void oversizedUpdateFailsNoOther() {
        gateway.updateHandler = request ->
                createResponse(request, _ -> request.getSerializedSize() > 1 << 20 ? "INVALID_ARGUMENT" : "");
        try (var client = new SkylineClient(options)) {
            List<UpdateResult> results = client.applyUpdates(
                    List.of(createUpdate("A"), createUpdate("x".repeat(2 << 20)), createUpdate("B")));
            assertThat(results).extracting(UpdateResult::hasError).containsExactly(false, true, false);
        }
    }

    @Test
    void sendTimeChangesOnlyWhileNoEarlierAttemptCanApply() {
        List<Long> sendTimesMs = new CopyOnWriteArrayList<>();
        gateway.updateHandler = request -> {
            sendTimesMs.add(request.getUpdates(0).getFirstSentAtMs());
            int attemptCount = sendTimesMs.size();
            if (attemptCount == 1 || attemptCount == 4) {
                throw Status.UNAVAILABLE.asRuntimeException();
            }
            UpdateResponse.Builder response = createResponse(request, _ -> "UNKNOWN").toBuilder();
            response.getResultsBuilder(0).setClusterTimeMs(attemptCount * 1_000_000L);
            return response.build();
        };
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            assertThat(applyOne(client).getCode()).isEqualTo("UNKNOWN");
            assertThat(sendTimesMs).containsExactly(0L, 0L, 2_000_000L, 3_000_000L, 3_000_000L);

            List<UpdateRequest> requests = recordRequests();
            applyOne(client);
            assertThat(requests.getFirst().getUpdates(0).getFirstSentAtMs()).isBetween(5_000_000L, 5_120_000L);
        }
    }

    @Test
    void updateWithoutATimeGetsANumberAndGivenTimesStay() {
        List<UpdateRequest> requests = recordRequests();
        Update timed = createUpdate("A").toBuilder().setObservedAtMs(7).build();
        try (var client = new SkylineClient(options)) {
            applyOne(client);
            client.applyUpdates(List.of(timed));
            applyOne(client);
        }
        assertThat(requests)
                .flatExtracting(UpdateRequest::getUpdatesList)
                .containsExactly(
                        createUpdate("A").toBuilder()
                                .setUpdateNumber(0)
                                .setFirstSentAtMs(0)
                                .build(),
                        timed,
                        createUpdate("A").toBuilder()
                                .setUpdateNumber(1)
                                .setFirstSentAtMs(0)
                                .build());
        assertThat(requests).extracting(UpdateRequest::getFirstPendingNumber).containsExactly(0L, 1L, 1L);
        assertThat(requests)
                .extracting(UpdateRequest::getWriterId)
                .containsOnly(requests.getFirst().getWriterId());
    }

    /** The cluster's clock steps back by a day after the second update. */
    @Test
    void numbersRiseWhenTheClusterClockStepsBackAndGivenTimesStay() {
        long dayMs = Duration.ofDays(1).toMillis();
        var clusterTimeMs = new AtomicLong(5 * dayMs);
        List<Update> accepted = new CopyOnWriteArrayList<>();
        gateway.updateHandler = request -> {
            Update update = request.getUpdates(0);
            long elapsedMs = update.getFirstSentAtMs() - clusterTimeMs.get();
            if (update.hasObservedAtMs() || (elapsedMs >= 0 && elapsedMs <= 120_000)) {
                accepted.add(update);
                return createResponse(request, _ -> "");
            }
            UpdateResponse.Builder response = createResponse(request, _ -> "UNKNOWN").toBuilder();
            response.getResultsBuilder(0).setClusterTimeMs(clusterTimeMs.get());
            return response.build();
        };
        Update timed = createUpdate("A").toBuilder().setObservedAtMs(7).build();
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            applyOne(client);
            applyOne(client);
            clusterTimeMs.addAndGet(-dayMs);
            applyOne(client);
            client.applyUpdates(List.of(timed));
        }

        assertThat(accepted).hasSize(4).endsWith(timed);
        assertThat(accepted.subList(0, 3))
                .noneMatch(Update::hasObservedAtMs)
                .extracting(Update::getUpdateNumber)
                .containsExactly(0L, 1L, 2L);
        assertThat(accepted.get(1).getFirstSentAtMs())
                .isGreaterThanOrEqualTo(accepted.get(0).getFirstSentAtMs());
    }

    @Test
    void timedUpdateCancelsTheAbandonedUpdateOfItsTruckOnce() {
        Update timed = createUpdate("A").toBuilder().setObservedAtMs(9).build();
        Update other = timed.toBuilder().setTruckId("B").build();
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            abandonUpdate(client);
            List<UpdateRequest> requests = recordRequests();

            List.of(other, timed, timed).forEach(update -> client.applyUpdates(List.of(update)));

            assertThat(requests)
                    .flatExtracting(UpdateRequest::getUpdatesList)
                    .containsExactly(
                            other,
                            timed.toBuilder()
                                    .setUpdateNumber(0)
                                    .setFirstSentAtMs(7_000)
                                    .build(),
                            timed);
        }
    }

    @Test
    void abandonedUpdatesWithFutureTimesPrecedeTheNextUpdateWithoutATimeOnce() {
        Update.Builder timed = createUpdate("A").toBuilder();
        Update past = timed.clone().setHoursLeft(1).setObservedAtMs(9).build();
        Update superseded = timed.setRating(1).setObservedAtMs(8_000_000).build();
        Update future = timed.setRating(2).setObservedAtMs(9_000_000).build();
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            gateway.updateHandler = request -> {
                UpdateResponse.Builder response = createResponse(request, _ -> "DATA_LOSS").toBuilder();
                response.getResultsBuilder(0).setClusterTimeMs(1_000_000);
                return response.build();
            };
            client.applyUpdates(List.of(past, superseded, future));
            List<UpdateRequest> requests = recordRequests();

            applyOne(client);
            applyOne(client);

            assertThat(requests)
                    .flatExtracting(UpdateRequest::getUpdatesList)
                    .extracting(Update::getObservedAtMs)
                    .containsExactly(future.getObservedAtMs(), 0L, 0L);
        }
    }

    @Test
    void callsKeepTheWriterIdOfAnAbandonedUpdateWhileOtherWritersOpenAndClose() {
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            UpdateWriter earlierWriter = client.openWriter();
            long writerId = abandonUpdate(client);
            List<UpdateRequest> requests = recordRequests();

            try (UpdateWriter _ = client.openWriter()) {
                earlierWriter.close();
                applyOne(client);
            }

            assertThat(requests).extracting(UpdateRequest::getWriterId).containsExactly(writerId);
        }
    }

    @Test
    void callsOfAllThreadsKeepTheWriterIdOfAnAbandonedUpdate() {
        try (var client = new SkylineClient(options.setAttemptTimeout(Duration.ofMinutes(2)))) {
            UpdateWriter otherWriter = client.openWriter();
            client.openWriter().close();
            otherWriter.close();
            long writerId = abandonUpdate(client);
            List<Long> writerIds = new CopyOnWriteArrayList<>();
            gateway.updateHandler = request -> {
                writerIds.add(request.getWriterId());
                await().until(() -> writerIds.size() == 2);
                return createResponse(request, _ -> "");
            };

            CompletableFuture<Error> first = CompletableFuture.supplyAsync(() -> applyOne(client));
            await().until(() -> writerIds.size() == 1);
            client.applyUpdates(List.of(createUpdate("B")));
            first.join();

            assertThat(writerIds).containsExactly(writerId, writerId);
        }
    }

    @Test
    void concurrentWritersHaveDistinctIds() {
        List<UpdateRequest> requests = recordRequests();
        try (var client = new SkylineClient(options);
                UpdateWriter writer = client.openWriter()) {
            writer.submit(createUpdate("A")).join();
            applyOne(client);
        }
        assertThat(requests).extracting(UpdateRequest::getWriterId).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void unpairedSurrogateIsRefusedAndFailsNoOther() {
        List<UpdateRequest> requests = recordRequests();
        Update badEquipment =
                createUpdate("B").toBuilder().setEquipment("\udc00").build();
        try (var client = new SkylineClient(options)) {
            assertThat(client.applyUpdates(List.of(createUpdate("A\ud83d"), badEquipment, createUpdate("B"))))
                    .extracting(result -> result.getError().getCode())
                    .containsExactly("INVALID_ARGUMENT", "INVALID_ARGUMENT", "");
            assertThatThrownBy(() -> client.getTruck("A\ud83d"))
                    .hasMessageContaining("truck_id has an unpaired surrogate");
        }
        assertThat(requests).flatExtracting(UpdateRequest::getUpdatesList).hasSize(1);
    }

    /** Only the first batch is ever due, as if the send window were full. */
    @Test
    void updateThatWaitsForABatchFailsAtItsTimeout() {
        recordRequests();
        try (var client =
                new SkylineClient(options.setTimeout(Duration.ofMillis(300)).setBatchInterval(Duration.ofDays(1)))) {
            UpdateWriter writer = client.openWriter();
            Error firstError = writer.submit(createUpdate("A")).join().getError();
            CompletableFuture<UpdateResult> second = writer.submit(createUpdate("B"));

            assertThat(second).succeedsWithin(Duration.ofMinutes(1));
            assertThat(List.of(firstError, second.join().getError()))
                    .extracting(Error::getCode)
                    .contains("DEADLINE_EXCEEDED");
            writer.close();
        }
    }

    /** Lets every update succeed. A slow response causes no retry. */
    private List<UpdateRequest> recordRequests() {
        options.setAttemptTimeout(Duration.ofMinutes(2));
        List<UpdateRequest> requests = new CopyOnWriteArrayList<>();
        gateway.updateHandler = request -> {
            requests.add(request);
            return createResponse(request, _ -> "");
        };
        return requests;
    }

    /** Lets update 0 of truck A end with an unknown outcome at the send time 7,000, and returns its writer_id. */
    private long abandonUpdate(SkylineClient client) {
        var writerId = new AtomicLong();
        var attemptCount = new AtomicInteger();
        gateway.updateHandler = request -> {
            writerId.set(request.getWriterId());
            boolean isFirst = attemptCount.getAndIncrement() == 0;
            UpdateResponse.Builder response =
                    createResponse(request, _ -> isFirst ? "UNKNOWN" : "INTERNAL").toBuilder();
            if (attemptCount.get() != 2) {
                response.getResultsBuilder(0).setClusterTimeMs(7_000);
            }
            return response.build();
        };
        assertThat(applyOne(client).getCode()).isEqualTo("INTERNAL");
        return writerId.get();
    }

    private static Error applyOne(SkylineClient client) {
        return client.applyUpdates(List.of(createUpdate("A"))).getFirst().getError();
    }

    private static Update createUpdate(String truckId) {
        return Update.newBuilder().setTruckId(truckId).build();
    }

    /** {@code errorCodes} returns the empty string for an update that succeeds. */
    private static UpdateResponse createResponse(UpdateRequest request, Function<Update, String> errorCodes) {
        UpdateResponse.Builder response = UpdateResponse.newBuilder();
        for (Update update : request.getUpdatesList()) {
            UpdateResult.Builder result = response.addResultsBuilder().setTruckId(update.getTruckId());
            String code = errorCodes.apply(update);
            if (code.isEmpty()) {
                result.setApplied(true);
            } else {
                result.setError(Error.newBuilder().setCode(code));
            }
        }
        return response.build();
    }
}
