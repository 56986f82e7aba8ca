package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.dellwyn.skyline.api.CarrierRefusals;
import com.dellwyn.skyline.api.SourcePosition;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import io.grpc.stub.StreamObserver;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SkylineSinkTaskTest {
    private static final TopicPartition PARTITION = new TopicPartition("updates", 0);

    private static final long TIMESTAMP_MS = 1_700_000_000_000L;

    private final List<Update> appliedUpdates = new CopyOnWriteArrayList<>();
    private final Set<String> unavailableIds = ConcurrentHashMap.newKeySet();
    private volatile String denialMessage = CarrierRefusals.describeOtherCarrier("acme");
    private volatile String probeMessage = "source_position.position is -1, but must be at least 0";

    @AutoClose
    private final FakeGateway gateway = new FakeGateway() {
        @Override
        public void applyUpdates(UpdateRequest request, StreamObserver<UpdateResponse> observer) {
            UpdateResponse.Builder response = UpdateResponse.newBuilder();
            for (Update update : request.getUpdatesList()) {
                UpdateResult.Builder result = response.addResultsBuilder();
                if (update.getSourcePosition().getPosition() < 0) {
                    result.getErrorBuilder().setCode("INVALID_ARGUMENT").setMessage(probeMessage);
                } else if (unavailableIds.contains(update.getTruckId())) {
                    result.getErrorBuilder().setCode("UNAVAILABLE");
                } else if (update.getTruckId().startsWith("denied")) {
                    result.getErrorBuilder().setCode("PERMISSION_DENIED").setMessage(denialMessage);
                } else {
                    appliedUpdates.add(update);
                }
            }
            sendResponse(observer, response.build());
        }
    };

    private final Map<String, String> properties = new HashMap<>(Map.of(
            "name", "sink",
            "skyline.urls", gateway.startServer(),
            "consumer.override.isolation.level", "read_committed",
            "value.converter", "JsonConverter",
            "value.converter.replace.null.with.default", "false"));

    @AutoClose("stop")
    private final SkylineSinkTask task = new SkylineSinkTask();

    @Test
    void partitionWithoutReceivedRecordsIsNotCommitted() {
        task.start(properties);

        assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(500))))
                .isEmpty();
    }

    @Test
    void exactlyTheAcknowledgedRecordsAreCommitted() {
        unavailableIds.add("B");
        startTask();

        task.put(List.of(createRecord(3, "A", null), createRecord(5, "B", null), createRecord(6, "C", null)));

        await().until(() -> appliedUpdates.size() == 2 && findCommittedOffset() == 5);
        unavailableIds.clear();
        await().until(() -> findCommittedOffset() == 7);
    }

    @Test
    void updateHasTheOffsetAndTheUnchangedTimestampOfItsRecord() {
        startTask();

        task.put(List.of(createRecord(3, "A", null), createRecord(4, "A", "{\"observed_at_ms\": 5}")));

        await().until(() -> findCommittedOffset() == 5);
        SourcePosition.Builder position =
                SourcePosition.newBuilder().setSource(new PartitionProgress("sink", PARTITION).source);
        assertThat(appliedUpdates)
                .extracting(Update::getObservedAtMs, Update::getSourcePosition)
                .startsWith(tuple(
                        TIMESTAMP_MS,
                        position.clone()
                                .setPosition(3)
                                .setOrderedByPosition(true)
                                .build()))
                .endsWith(tuple(5L, position.setPosition(4).build()));
    }

    @Test
    void noRecordIsSentWhileTheClusterDoesNotKnowPositions() {
        probeMessage = "Update has the unknown field 18";
        startTask();

        assertThatThrownBy(() -> task.put(List.of(createRecord(0, "A", null))))
                .isInstanceOf(RetriableException.class)
                .hasMessageContaining("not finalized");
        assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(1)))).isEmpty();
    }

    /** The gateway accepts the probe, as another gateway would. */
    @Test
    void deniedCallerFailsTheTaskAndOnlyADeniedUpdateIsSkipped() {
        properties.put("errors.tolerance", "all");
        startTask();
        task.put(List.of(createRecord(0, "denied-update", null)));
        await().until(() -> findCommittedOffset() == 1);

        denialMessage = "the Host header names no address of this node";
        task.put(List.of(createRecord(1, "denied-caller", null)));

        await().untilAsserted(() -> {
            assertThat(findCommittedOffset()).isEqualTo(1);
            assertThatThrownBy(() -> task.put(List.of())).hasMessageContaining("refuses skyline.token");
        });
    }

    /** The writer never times out. */
    @Test
    void taskStopsWithUnacknowledgedRecords() {
        unavailableIds.add("A");
        startTask();
        task.put(List.of(createRecord(0, "A", null)));
        assertThat(findCommittedOffset()).isZero();

        assertThat(CompletableFuture.runAsync(task::stop)).succeedsWithin(Duration.ofMinutes(1));
    }

    @ParameterizedTest
    @CsvSource({"consumer.override.isolation.level", "value.converter", "value.converter.replace.null.with.default"})
    void missingSettingFailsTheValidationAndTheTask(String name) {
        properties.remove(name);

        assertThat(new SkylineSinkConnector().validate(properties).configValues())
                .flatMap(value -> value.errorMessages())
                .singleElement()
                .asString()
                .startsWith("Set " + name);
        assertThatThrownBy(() -> task.start(properties)).hasMessageStartingWith("Set " + name);
    }

    private void startTask() {
        properties.put("value.converter", "StringConverter");
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SinkTaskContext.class}, (_, _, _) -> null));
        task.start(properties);
    }

    private long findCommittedOffset() {
        return task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(500)))
                .get(PARTITION)
                .offset();
    }

    private static SinkRecord createRecord(long offset, String key, String value) {
        return new SinkRecord(
                PARTITION.topic(),
                PARTITION.partition(),
                null,
                key,
                null,
                value,
                offset,
                TIMESTAMP_MS,
                TimestampType.CREATE_TIME);
    }

    private static ConditionFactory await() {
        return Awaitility.await().atMost(Duration.ofMinutes(1)).pollInSameThread();
    }
}
