package com.dellwyn.skyline.server.backlog;

import static com.dellwyn.skyline.server.proto.CpuState.CPU_BUSY;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_CONTENDED;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_FREE;
import static com.dellwyn.skyline.server.proto.CpuState.CPU_STALLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.BacklogReport;
import com.dellwyn.skyline.server.proto.CpuState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterBacklogTest {
    @ParameterizedTest
    @CsvSource({
        "CPU_FREE,      CPU_BUSY,      false",
        "CPU_BUSY,      CPU_FREE,      false",
        "CPU_BUSY,      CPU_CONTENDED, true",
        "CPU_CONTENDED, CPU_FREE,      false",
        "CPU_CONTENDED, CPU_CONTENDED, true",
        "CPU_STALLED,   CPU_CONTENDED, false",
        "CPU_STALLED,   CPU_STALLED,   true",
    })
    void slowMachineIsNoOverloadUnlessMostAreSlow(CpuState lateNode, CpuState otherNodes, boolean isOverloaded) {
        assertThat(findOverloaded(
                        createReport(lateNode, "a", 2_000),
                        createReport(otherNodes, "b", 0),
                        createReport(otherNodes, "c", 0)))
                .hasSize(isOverloaded ? 1 : 0);
    }

    @Test
    void onlyTheFasterEvaluatorCounts() {
        BacklogReport late = createReport(CPU_BUSY, "a", 2_000);

        for (BacklogReport faster : List.of(createReport(CPU_BUSY, "a", 0), createReport(CPU_FREE, "a", 1_000))) {
            assertThat(findOverloaded(
                            late, faster.toBuilder().setSheddingFailed(true).build()))
                    .isEmpty();
        }
    }

    @Test
    void zoneWithTwoEvaluatorsIsOverloadedOnlyAfterSheddingHasFailed() {
        BacklogReport slower = createReport(CPU_BUSY, "a", 2_000);
        BacklogReport faster = createReport(CPU_BUSY, "a", 1_000);

        assertThat(findOverloaded(slower, faster)).isEmpty();
        assertThat(findOverloaded(
                        slower, faster.toBuilder().setSheddingFailed(true).build()))
                .containsExactly(7);
    }

    @Test
    void singleNodeIsOverloadedOnlyIfItsOwnWorkKeepsItBusy() {
        BacklogReport.Builder late =
                createReport(CPU_BUSY, "a", 2_000).toBuilder().setSheddingFailed(true);
        BacklogReport other = createReport(CPU_FREE, "b", 0);

        assertThat(findOverloaded(late.build(), other)).containsExactly(7);
        assertThat(findOverloaded(late.setCpuState(CPU_CONTENDED).build(), other))
                .isEmpty();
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

    private static Set<Integer> findOverloaded(BacklogReport... reports) {
        return ClusterBacklog.mergeReports(List.of(reports)).overloadedPartitions();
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
