package com.dellwyn.skyline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.transport.Transport;
import com.dellwyn.skyline.client.PackedListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs against one real node. The first run finds it empty; the later ones verify from the change feed. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BenchCommandTest {
    private static OwnedCluster cluster;
    private static String commonOptions;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new OwnedCluster(null, 1, 4, 0);
        commonOptions = "--json --scale 0.002 --seed 5 --warmup 1 --duration 3 --url "
                + cluster.startNodes().getFirst();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @Order(1)
    void correctRunReportsEveryField() throws IOException {
        CommandOutput output = runBench(new BenchCommand(), "--workload resurface --variant limits");
        assertVerified(output);
        assertThat(output.getNumber("query_count")).isEqualTo(60);
        for (String field : new String[] {
            "updates_per_second", "ack_p99_ms", "freshness_p50_ms", "freshness_p99_ms", "freshness_max_ms",
            "move_p99_ms", "subscribe_p99_ms", "server_cores", "server_rss_mb", "egress_mb_per_second",
            "shipped_per_update", "max_zone_candidates", "end_to_end_p99_ms", "end_to_end_max_ms"
        }) {
            assertThat(output.getNumber(field)).as(field).isPositive();
        }
        assertThat(output.getNumber("refetch_count")).isNotNegative();
        assertThat(output.getNumber("late_percent")).isBetween(0.0, 100.0);
    }

    @Test
    void wrongAnswerIsCountedAndFailsTheRun() throws IOException {
        CommandOutput output = runBench(new BenchCommand(DisplacingTransport::new), "--workload anticorrelated");
        assertThat(output.getNumber("answers_wrong")).isPositive();
        assertThat(output.err()).contains("WRONG ANSWER");
        assertThat(output.exitCode()).isEqualTo(1);
    }

    @Test
    void shardsOverWebSocketMergeIntoOneRun(@TempDir Path directory) throws IOException {
        String options = "--workload independent --protocol websocket --start-at "
                + (Instant.now().getEpochSecond() + 8);
        String[] files = {
            directory.resolve("0.json").toString(), directory.resolve("1.json").toString()
        };
        // On 2 cores the common pool has one thread, which the HTTP client needs.
        CompletableFuture<CommandOutput> second = CompletableFuture.supplyAsync(
                () -> runBench(new BenchCommand(), options + " --shard 1/2 --output", files[1]),
                task -> new Thread(task).start());
        assertVerified(runBench(new BenchCommand(), options + " --shard 0/2 --output", files[0]));
        assertThat(second.join().exitCode()).as(second.join().err()).isZero();

        CommandOutput merged = CommandOutput.runCommand(new MergeCommand(), "--json", files);
        assertVerified(merged);
        assertThat(merged.getNumber("query_count")).isEqualTo(60);
        assertThat(merged.getNumber("truck_count")).isEqualTo(4_000);
    }

    @Test
    void separateVerifierVerifiesForADriverThatDoesNot(@TempDir Path directory) throws IOException {
        String options = "--workload independent --start-at " + (Instant.now().getEpochSecond() + 8);
        String[] files = {
            directory.resolve("load.json").toString(),
            directory.resolve("verify.json").toString()
        };
        CompletableFuture<CommandOutput> driver = CompletableFuture.supplyAsync(
                () -> runBench(new BenchCommand(), options + " --role load --output", files[0]),
                task -> new Thread(task).start());
        assertVerified(runBench(new BenchCommand(), options + " --role verify --output", files[1]));
        assertThat(driver.join().exitCode()).as(driver.join().err()).isZero();

        assertThat(CommandOutput.runCommand(new MergeCommand(), "--json", files[0])
                        .err())
                .contains("answers_verified is 0");
        CommandOutput merged = CommandOutput.runCommand(new MergeCommand(), "--json", files);
        assertVerified(merged);
        assertThat(merged.getNumber("answers_verified")).isEqualTo(60);
        assertThat(merged.getNumber("query_count")).isEqualTo(60);
    }

    @Test
    void separateVerifierFailsOnAWrongAnswer() throws IOException {
        CommandOutput output =
                runBench(new BenchCommand(DisplacingTransport::new), "--workload anticorrelated --role verify");
        assertThat(output.getNumber("answers_wrong")).isPositive();
        assertThat(output.exitCode()).isEqualTo(1);
    }

    @Test
    void dispatchVerifiesWindowsOverTlsWhileTrucksAreHeld() throws IOException {
        CommandOutput output = CommandOutput.runCommand(
                new BenchCommand(),
                "--json --workload dispatch --scale 0.01 --seed 5 --warmup 1 --duration 4 --nodes 1 --partitions 4");
        assertVerified(output);
        assertThat(output.getNumber("mean_answer_size")).isEqualTo(20);
        assertThat(output.getNumber("holds_won")).isPositive();
        assertThat(output.getNumber("holds_failed")).isZero();
    }

    @Test
    void startFileSetsTheStartTime(@TempDir Path directory) throws IOException {
        Path startFile = directory.resolve("start");
        Files.writeString(startFile, (Instant.now().getEpochSecond() - 1_000) + "\n");
        CommandOutput output =
                runBench(new BenchCommand(), "--workload independent --start-file", startFile.toString());
        assertVerified(output);
        assertThat(output.getNumber("start_delay_seconds")).isGreaterThan(1_000);

        Files.writeString(startFile, "noon");
        assertThat(runBench(new BenchCommand(), "--workload independent --start-file", startFile.toString())
                        .err())
                .contains("holds 'noon', but must hold Unix seconds");
    }

    @Test
    void invalidOptionNamesItsValueAndRange() {
        assertThat(runBench(new BenchCommand(), "--workload uniform").err())
                .contains("--workload is 'uniform', but must be one of [independent, anticorrelated,");
        assertThat(runBench(new BenchCommand(), "--workload hotspot --shard 2/2")
                        .err())
                .contains("shard is 2/2, but must be I/N with 0 <= I < N");
    }

    @ParameterizedTest
    @CsvSource({
        "--fault external --output result.json, --output has no effect with --fault",
        "--fault external --protocol http, --protocol has no effect with --fault",
        "--fault external --start-at 1, --start-at has no effect with --fault",
        "--fault external --one-shot-rate 2, --one-shot-rate has no effect with --fault",
        "--fault external --verify-from-feed, --verify-from-feed has no effect with --fault",
        "--fault external --upgrade-to build, --upgrade-to has no effect without --fault upgrade",
        "--start-file start --start-at 1, --start-at has no effect with --start-file",
        "--nodes 5, --nodes has no effect with --url"
    })
    void optionWithoutEffectIsRefused(String options, String expectedMessage) {
        CommandOutput output = runBench(new BenchCommand(), "--workload independent " + options);

        assertThat(output.err()).contains(expectedMessage);
        assertThat(output.exitCode()).isNotZero();
    }

    private static CommandOutput runBench(BenchCommand command, String options, String... arguments) {
        return CommandOutput.runCommand(command, commonOptions + " " + options, arguments);
    }

    private static void assertVerified(CommandOutput output) throws IOException {
        assertThat(output.exitCode()).as(output.err()).isZero();
        assertThat(output.getNumber("answers_verified")).isPositive();
        for (String field : new String[] {"answers_wrong", "updates_failed", "queries_failed"}) {
            assertThat(output.getNumber(field))
                    .as("%s; %s", field, output.err())
                    .isZero();
        }
    }

    /** Subscribes about 10 km north of each pickup, so that a few members of each answer are wrong. */
    private record DisplacingTransport(Transport delegate) implements Transport {
        @Override
        public Connection openConnection() {
            Connection connection = delegate.openConnection();
            return new Connection() {
                @Override
                public QueryHandle subscribe(SkylineRequest query, PackedListener listener) {
                    SkylineRequest.Builder displaced = query.toBuilder();
                    displaced.getPickupBuilder().setLat(query.getPickup().getLat() + 0.1);
                    return connection.subscribe(displaced.build(), listener);
                }

                @Override
                public long getReceivedByteCount() {
                    return connection.getReceivedByteCount();
                }
            };
        }

        @Override
        public CompletableFuture<UpdateResult> submitUpdate(Update update) {
            return delegate.submitUpdate(update);
        }

        @Override
        public SkylineResponse querySkyline(SkylineRequest request) {
            return delegate.querySkyline(request);
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
