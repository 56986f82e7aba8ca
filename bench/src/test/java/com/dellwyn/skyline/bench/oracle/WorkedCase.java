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

/** One file of vectors/: its updates in time order, and the expected probabilities of each query. */
public record WorkedCase(List<Update> updates, Map<Subscribe, Map<String, Double>> expectedAnswers) {
    public static final String FILES = "com.dellwyn.skyline.bench.oracle.WorkedCase#listFiles";

    public static List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(System.getProperty("skyline.root"), "vectors"))) {
            return files.sorted().toList();
        }
    }

    public static WorkedCase read(Path file) throws IOException {
        JsonNode vector = new ObjectMapper().readTree(file.toFile());
        List<Update> updates = new ArrayList<>();
        for (JsonNode json : vector.get("updates")) {
            Update.Builder update = Update.newBuilder();
            JsonFormat.parser().merge(json.toString(), update);
            updates.add(update.build());
        }
        updates.sort(Comparator.comparingLong(Update::getObservedAtMs));
        Map<Subscribe, Map<String, Double>> expectedAnswers = new HashMap<>();
        for (JsonNode json : vector.get("queries")) {
            Subscribe.Builder query = Subscribe.newBuilder();
            JsonFormat.parser().ignoringUnknownFields().merge(json.toString(), query);
            Map<String, Double> expected = new HashMap<>();
            json.get("expected")
                    .properties()
                    .forEach(entry ->
                            expected.put(entry.getKey(), entry.getValue().asDouble()));
            expectedAnswers.put(query.build(), expected);
        }
        assertThat(expectedAnswers).isNotEmpty().hasSize(vector.get("queries").size());
        return new WorkedCase(updates, expectedAnswers);
    }
}
