package com.dellwyn.skyline.server.backlog;

import static com.dellwyn.skyline.server.proto.CpuState.CPU_BUSY;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_CONTENDED;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_FREE;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_STALLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.CpuState;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OverloadDetectorTest {
    private final OverloadDetector detector = new OverloadDetector();
    private long nowNs;

    @ParameterizedTest
    @CsvSource({
        "CPU_BUSY,      CPU_CONTENDED, 0",
        "CPU_CONTENDED, CPU_FREE,      10000",
        "CPU_CONTENDED, CPU_CONTENDED, 0",
        "CPU_STALLED,   CPU_CONTENDED, 10000",
        "CPU_STALLED,   CPU_STALLED,   0",
    })
    void gracePeriodDependsOnTheCpuStates(CpuState lateNode, CpuState otherNodes, int expectedMs) {
        assertThat(measureGracePeriodMs(
                        createReport(lateNode, "a", 2_000),
                        createReport(otherNodes, "b", 0),
                        createReport(otherNodes, "c", 0)))
                .hasValue(expectedMs);
    }

    @ParameterizedTest
    @CsvSource({
        "CPU_FREE, 300 600 1200,       true",
        "CPU_BUSY, 300 600 1200,       true",
        "CPU_FREE, 300 2000 1500 700,  false",
        "CPU_FREE, 2000 2000 2000,     false",
    })
    void backlogBesideFreeCpusIsAnOverloadOnlyIfItGrows(CpuState lateNode, String agesMs, boolean isOverloaded) {
        Set<Integer> overloaded = Set.of();
        for (String ageMs : Splitter.on(' ').split(agesMs)) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(Math.min(1_600, Integer.parseInt(ageMs)));
            overloaded = findOverloaded(
                    createReport(lateNode, "a", Integer.parseInt(ageMs)), createReport(CPU_FREE, "b", 0));
        }

        assertThat(overloaded).hasSize(isOverloaded ? 1 : 0);
    }

    @Test
    void evaluatorWithAFreshTwinIsNeverOverloaded() {
        assertThat(measureGracePeriodMs(createReport(CPU_BUSY, "a", 5_000), createReport(CPU_BUSY, "a", 400)))
                .isEmpty();
    }

    @Test
    void zoneOfAFilterIsNeverOverloaded() {
        BacklogReport.Builder late = createReport(CPU_BUSY, "a", 5_000).toBuilder();
        late.getZoneBacklogsBuilder(0).setHasFilter(true);

        assertThat(measureGracePeriodMs(late.build())).isEmpty();
        assertThat(detector.mergeReports(List.of(late.build()), nowNs).agesNs()).isEmpty();
    }

    @Test
    void secondEvaluatorsCanBeRemovedUntilAnswersWouldBeLate() {
        BacklogReport slower = createReport(CPU_BUSY, "a", 2_000);

        assertThat(findOverloaded(slower, createReport(CPU_BUSY, "a", 900))).isEmpty();
        assertThat(findOverloaded(slower, createReport(CPU_BUSY, "a", 1_000))).containsExactly(7);
    }

    @Test
    void overloadOfAPartitionEndsWhileAnotherOneLasts() {
        BacklogReport.Builder lasting = createReport(CPU_BUSY, "b", 2_000).toBuilder();
        lasting.getZoneBacklogsBuilder(0).setPartitions(0, 8);
        assertThat(findOverloaded(createReport(CPU_BUSY, "a", 2_000), lasting.build()))
                .containsExactly(7, 8);

        nowNs += TimeUnit.SECONDS.toNanos(2);

        assertThat(findOverloaded(createReport(CPU_BUSY, "a", 0), lasting.build()))
                .containsExactly(8);
    }

    @Test
    void oneOfTwoNodesIsNoMajority() {
        assertThat(findOverloaded(createReport(CPU_STALLED, "a", 2_000), createReport(CPU_CONTENDED, "b", 0)))
                .isEmpty();
    }

    @Test
    void partitionIsNotOverloadedWhileNoZoneHasAClient() {
        BacklogReport partitionNode = BacklogReport.newBuilder()
                .setCpuState(CPU_BUSY)
                .addPartitionBacklogs(Backlog.newBuilder().setAgeMs(2_000).addPartitions(7))
                .build();

        assertThat(findOverloaded(partitionNode)).isEmpty();
        assertThat(findOverloaded(partitionNode, createReport(CPU_FREE, "a", 0)))
                .containsExactly(7);
    }

    /** Returns empty if {@code reports} overload no partition within 20 s. */
    private OptionalInt measureGracePeriodMs(BacklogReport... reports) {
        for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 100) {
            nowNs = TimeUnit.MILLISECONDS.toNanos(elapsedMs);
            if (!findOverloaded(reports).isEmpty()) {
                return OptionalInt.of(elapsedMs);
            }
        }
        return OptionalInt.empty();
    }

    private Set<Integer> findOverloaded(BacklogReport... reports) {
        return detector.mergeReports(List.of(reports), nowNs).overloadedPartitions();
    }

    private static BacklogReport createReport(CpuState state, String zoneName, int ageMs) {
        return BacklogReport.newBuilder()
                .setCpuState(state)
                .addZoneBacklogs(Backlog.newBuilder()
                        .setEngineName(zoneName)
                        .setAgeMs(ageMs)
                        .addAllPartitions(ageMs == 0 ? List.of() : List.of(7)))
                .build();
    }
}
