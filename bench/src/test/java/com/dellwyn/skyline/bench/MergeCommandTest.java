package com.dellwyn.skyline.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.LatencyRecorder;
import com.dellwyn.skyline.bench.measure.Lateness;
import com.dellwyn.skyline.bench.measure.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeCommandTest {
    @TempDir
    Path directory;

    @Test
    void histogramsAndCountsAreCombined() throws IOException {
        CommandOutput output = mergeFiles(
                writeShard(0, 1, 10, Map.of(Figure.ANSWERS_VERIFIED, 7.0, Figure.UPDATES_ACKNOWLEDGED, 300.0)),
                writeShard(1, 1, 900, Map.of(Figure.FRESHNESS_MAX_MS, 950.0, Figure.UPDATES_ACKNOWLEDGED, 200.0)));
        assertThat(output.exitCode()).isZero();
        assertThat(output.getNumber("updates_per_second")).isEqualTo(50);
        assertThat(output.getNumber("freshness_p50_ms")).isCloseTo(10, within(0.1));
        assertThat(output.getNumber("freshness_p99_ms")).isCloseTo(900, within(1.0));
        assertThat(output.getNumber("freshness_max_ms")).isEqualTo(950);
    }

    @Test
    void endToEndMaximumAndLateTimeCoverAllShards() throws IOException {
        CommandOutput output = mergeFiles(
                writeShard(0, 1, 10, Map.of(Figure.QUERY_COUNT, 1.0, Figure.END_TO_END_MAX_MS, 2_050.0)),
                writeShard(1, 1, 10, Map.of(Figure.QUERY_COUNT, 3.0, Figure.END_TO_END_MAX_MS, 2_020.0)));
        assertThat(output.getNumber("end_to_end_max_ms")).isEqualTo(2_050);
        assertThat(output.getNumber("late_percent")).isCloseTo(0.25, within(1e-3));
    }

    @Test
    void zeroVerifiedAnswersIsAFailure() throws IOException {
        CommandOutput output = mergeFiles(writeShard(0, 1, 10, Map.of()), writeShard(1, 1, 10, Map.of()));
        assertThat(output.exitCode()).isEqualTo(1);
        assertThat(output.err()).contains("answers_verified is 0");
    }

    @Test
    void missingRepeatedAndForeignShardsAreFailures() throws IOException {
        String first = writeShard(0, 1, 10, Map.of(Figure.ANSWERS_VERIFIED, 7.0));
        assertThat(mergeFiles(first).exitCode()).isEqualTo(1);
        assertThat(mergeFiles(first).err()).contains("shards [1] are missing");
        assertThat(mergeFiles(first, first).err()).contains("given twice");
        assertThat(mergeFiles(first, writeShard(1, 2, 10, Map.of())).err()).contains("different runs");
    }

    private static CommandOutput mergeFiles(String... files) {
        return CommandOutput.runCommand(new MergeCommand(), "--json", files);
    }

    private String writeShard(int shardIndex, long seed, long freshnessMs, Map<Figure, Double> figures)
            throws IOException {
        Histogram freshness = LatencyRecorder.createHistogram();
        freshness.recordValueWithCount(1_000 * freshnessMs, 100);
        Path file = directory.resolve("shard-" + shardIndex + ".json");
        new RunResult(
                        RunResult.FORMAT_VERSION,
                        new RunResult.Parameters("independent", Set.of(), 1, seed, "grpc", 10, 2),
                        Set.of(shardIndex),
                        figures,
                        Map.of(Latency.FRESHNESS, RunResult.encodeHistogram(freshness)),
                        new Lateness(Map.of(shardIndex, 50_000_000L), Map.of()))
                .writeFile(file);
        return file.toString();
    }
}
