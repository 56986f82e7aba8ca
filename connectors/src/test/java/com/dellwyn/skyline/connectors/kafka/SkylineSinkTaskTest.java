package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import io.grpc.stub.StreamObserver;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SkylineSinkTaskTest {
    private static final TopicPartition PARTITION = new TopicPartition("updates", 0);

    @AutoClose
    private final FakeGateway gateway = new FakeGateway() {
        @Override
        public void applyUpdates(UpdateRequest request, StreamObserver<UpdateResponse> observer) {}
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
}
