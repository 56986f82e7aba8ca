package com.dellwyn.skyline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OracleVectorsTest {
    static List<Path> listVectorFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(System.getProperty("skyline.root"), "vectors"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listVectorFiles")
    void answersEqualTheWorkedCase(Path file) throws IOException {
        JsonNode vector = new ObjectMapper().readTree(file.toFile());
        List<Update> updates = new ArrayList<>();
        for (JsonNode json : vector.get("updates")) {
            Update.Builder update = Update.newBuilder();
            JsonFormat.parser().merge(json.toString(), update);
            updates.add(update.build());
        }
        Oracle oracle = new Oracle();
        updates.stream()
                .sorted(Comparator.comparingLong(Update::getObservedAtMs))
                .forEach(oracle::applyUpdate);

        assertThat(vector.get("queries")).isNotEmpty();
        for (JsonNode json : vector.get("queries")) {
            Subscribe.Builder query = Subscribe.newBuilder();
            JsonFormat.parser().ignoringUnknownFields().merge(json.toString(), query);
            Map<String, Double> expected = new HashMap<>();
            json.get("expected")
                    .properties()
                    .forEach(entry ->
                            expected.put(entry.getKey(), entry.getValue().asDouble()));
            ExpectedAnswer answer = oracle.computeAnswer(query.build());
            assertThat(answer.getMembers()).containsOnlyKeys(expected.keySet());
            assertThat(answer.findDifferences(expected)).isEmpty();
        }
    }
}
