package com.dellwyn.skyline.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Variant;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.bench.workload.WorkloadKind;
import com.dellwyn.skyline.server.model.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each run also verifies its own sampled answers against the oracle. */
final class EngineBenchmarkTest {
    private static final Workload WORKLOAD = new Workload(WorkloadKind.ANTICORRELATED, 0.002, 11);

    @Test
    void feedbackReducesShippedChangesAndCandidates() {
        SteadyRun.Result without = measureSteadyRun(0);
        SteadyRun.Result with = measureSteadyRun(2);

        assertThat(with.verifiedCount()).isPositive();
        assertThat(without.verifiedCount()).isPositive();
        assertThat(without.refetchCount()).isZero();
        assertThat(with.shippedPerUpdate()).isPositive().isLessThan(without.shippedPerUpdate());
        assertThat(with.meanCandidateCount()).isLessThan(without.meanCandidateCount());
    }

    @Test
    void answersAreExactAfterLeaderChanges() {
        SteadyRun run = new SteadyRun(WORKLOAD, new SteadyRun.Settings(4, 2, 3, 50, 100, 2_000));
        run.runTicks(10);

        run.replaceLeaders(2);

        assertThat(run.runTicks(5).verifiedCount()).isPositive();
    }

    @Test
    void answersAreExactAtCutsThatLagWithoutAReserve() {
        SteadyRun run = new SteadyRun(
                new Workload(WorkloadKind.RESURFACE, 0.01, 11), new SteadyRun.Settings(16, 2, 1, 25, 50, 50));

        SteadyRun.Result result = run.runTicks(300);

        assertThat(result.refetchCount()).isPositive();
        assertThat(result.verifiedCount()).isEqualTo(300);
        assertThat(result.laggingVerifiedCount()).isBetween(10, 270);
        assertThat(result.maxHoldMs()).isLessThan(1_000);
    }

    @Test
    void closedLoopBeginsWithTheTickAfterThePause() {
        SteadyRun run = new SteadyRun(WORKLOAD, new SteadyRun.Settings(4, 2, 3, 50, 100, 2_000));

        SteadyRun.SlowTick tick = run.runClosedLoop(1_500, 1).getFirst();

        assertThat(tick.gapMs()).isEqualTo(1_500);
        assertThat(tick.spanMs()).isLessThanOrEqualTo(tick.cpuMs());
    }

    @Test
    void sampledZonesHoldFewerCandidatesWithFilters() {
        ZoneSizeRun.Result without =
                ZoneSizeRun.measureZones(WORKLOAD, new SteadyRun.Settings(8, 16, 0, 25, 50, 50), 3);
        ZoneSizeRun.Result with = ZoneSizeRun.measureZones(WORKLOAD, new SteadyRun.Settings(8, 16, 2, 25, 50, 50), 3);

        assertThat(without.maxFilterCount()).isZero();
        assertThat(with.meanFilterCount()).isPositive();
        assertThat(with.meanCandidateCount()).isLessThan(without.meanCandidateCount());
    }

    @Test
    void answersWithLimitsAreExact() {
        Workload workload = WORKLOAD.withVariants(Variant.LIMITS);
        SteadyRun run = new SteadyRun(workload, new SteadyRun.Settings(8, 4, 2, 25, 50, 50));

        assertThat(run.runTicks(40).verifiedCount()).isEqualTo(40);
    }

    @ParameterizedTest
    @EnumSource(names = {"HIGHWAY", "WORLD"})
    void answersOnRealFleetsAreExactThroughTheirEvents(WorkloadKind kind) {
        Workload workload = new Workload(kind, 0.001, 11)
                .withVariants(
                        Variant.FULL_DENSITY,
                        Variant.SURGE,
                        Variant.REPLAY,
                        Variant.CARRIER_REPRICING,
                        Variant.DOMINANT_PICKUPS);
        SteadyRun run = new SteadyRun(workload, new SteadyRun.Settings(4, 2, 2, 100, 100, 500));

        SteadyRun.Result result = run.runTicks(260);

        assertThat(result.verifiedCount()).isEqualTo(52);
        assertThat(result.stageMicrosPerUpdate()).containsOnlyKeys(SteadyRun.Stage.values());
        assertThat(result.slowestTicksMs().values()).hasSize(4).allMatch(milliseconds -> milliseconds > 0);
    }

    @Test
    void answersStayExactWithoutEvents() {
        SteadyRun run = new SteadyRun(WORKLOAD, new SteadyRun.Settings(8, 4, 0, 100, 50, 2_000));
        run.disableEvents();

        assertThat(run.runTicks(10).verifiedCount()).isOne();
    }

    @Test
    void naiveForwardingShipsAnUpdateToSeveralQueries() {
        NaiveRun.Result result = new NaiveRun(WORKLOAD, 8, 4).runSeconds(30);

        assertThat(result.candidatesPerQuery()).isBetween(1.0, 3_999.0);
        assertThat(result.extrapolatedShippedPerUpdate()).isGreaterThan(2);
    }

    @Test
    void exportedMembersAreTheSkylineOfTheExportedPoints(@TempDir Path directory) throws IOException {
        String queryId = SingleQueryRun.measureQueries(WORKLOAD, 8, 4, 1, directory)
                .samples()
                .getFirst()
                .queryId();

        List<double[]> points = Files.readAllLines(directory.resolve(queryId + ".points.csv")).stream()
                .map(line -> Arrays.stream(line.split(",", -1))
                        .mapToDouble(Double::parseDouble)
                        .toArray())
                .toList();
        List<String> expectedRows = IntStream.range(0, points.size())
                .filter(row -> points.stream().noneMatch(rival -> isDominating(rival, points.get(row))))
                .mapToObj(Integer::toString)
                .toList();
        assertThat(points).hasSize(4_000);
        assertThat(Files.readAllLines(directory.resolve(queryId + ".members.txt")))
                .containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    /** One query in 50 includes details, for which the engine passes every member in the same buffer. */
    @Test
    void firstAnswersAreExactWithAndWithoutDetails() throws IOException {
        assertThat(SingleQueryRun.measureQueries(WORKLOAD, 8, 4, 50, null).samples())
                .hasSize(50);
    }

    @Test
    void verificationRejectsAWrongAnswer() {
        PartitionedFleet fleet = new PartitionedFleet(WORKLOAD, 8, UnaryOperator.identity());
        Subscribe request = new QueryGenerator(WORKLOAD).createQuery();

        assertThatThrownBy(() -> fleet.verifyAnswer(request, Map.of())).hasMessageContaining("wrong answer");
    }

    @Test
    void verificationAcceptsAnAnswerOnlyAtItsOwnCut() {
        PartitionedFleet fleet = new PartitionedFleet(WORKLOAD, 2, UnaryOperator.identity());
        Subscribe request = new QueryGenerator(WORKLOAD).createQuery();
        byte[] @Nullable [] initialRecords = fleet.copyRecords(0);
        fleet.advanceClock(10_000);
        byte[] @Nullable [] laterRecords = fleet.copyRecords(1);
        fleet.advanceClock(20_000);
        Map<String, Double> members = computeMembers(request, initialRecords, laterRecords);

        fleet.verifyAnswerAtCut(request, members, new long[] {0, 10_000});
        for (long[] otherCut : new long[][] {{0, 0}, {10_000, 10_000}, {0, 20_000}, {20_000, 20_000}}) {
            assertThatThrownBy(() -> fleet.verifyAnswerAtCut(request, members, otherCut))
                    .hasMessageContaining("wrong answer");
        }
        fleet.verifyAnswer(request, computeMembers(request, fleet.copyRecords(0), fleet.copyRecords(1)));
    }

    private static Map<String, Double> computeMembers(
            Subscribe request, byte[] @Nullable [] firstRecords, byte[] @Nullable [] secondRecords) {
        Oracle oracle = new Oracle();
        Stream.concat(Arrays.stream(firstRecords), Arrays.stream(secondRecords))
                .filter(Objects::nonNull)
                .map(Messages::toTruck)
                .forEach(oracle::putTruck);
        return oracle.computeAnswer(request).getMembers();
    }

    private static SteadyRun.Result measureSteadyRun(int reserveDepth) {
        SteadyRun run = new SteadyRun(WORKLOAD, new SteadyRun.Settings(16, 8, reserveDepth, 25, 50, 2_000));
        run.runTicks(20);
        return run.runTicks(100);
    }

    private static boolean isDominating(double[] rival, double[] point) {
        for (int index = 0; index < point.length; index++) {
            if (rival[index] > point[index]) {
                return false;
            }
        }
        return !Arrays.equals(rival, point);
    }
}
