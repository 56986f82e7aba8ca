package com.dellwyn.skyline.server.control.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReportResponse;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReportTableTest {
    private static final ClusterState STATE =
            ClusterState.newBuilder().setVersion(5).build();

    private final ReportTable table = new ReportTable(0, SystemRuntime.INSTANCE);

    @Test
    void sendsEachVersionToABoundedNumberOfNodes() {
        List<ReportResponse> responses = IntStream.range(0, 1000)
                .mapToObj(nodeId ->
                        table.acceptReport(createReport(nodeId, "a", 4).build(), STATE, 0))
                .toList();

        assertThat(responses).filteredOn(ReportResponse::hasState).hasSize(ReportTable.MAX_DIRECT_RECIPIENT_COUNT);
        assertThat(responses.getLast().hasStateSourceNodeId()).isTrue();
        assertThat(table.acceptReport(createReport(999, "a", 4).build(), STATE, 1)
                        .hasState())
                .as("a node whose source failed")
                .isTrue();
        assertThat(table.acceptReport(createReport(1, "a", 5).build(), STATE, 1).hasState())
                .as("a node that is current")
                .isFalse();
    }

    @Test
    void refusesASecondAddressForALiveNodeId() {
        table.acceptReport(createReport(1, "a:1", 5).build(), STATE, 0);
        NodeReport duplicate = createReport(1, "b:1", 5).build();

        assertThatThrownBy(() -> table.acceptReport(duplicate, STATE, 1000))
                .hasMessageContaining("node_id 1 is in use at a:1");
        assertThat(table.acceptReport(duplicate, STATE, 60_000).getAccepted()).isTrue();
    }

    @Test
    void poolsTheLatestSamples() {
        for (int round = 0; round < 10; round++) {
            PartitionLoad.Builder load = PartitionLoad.newBuilder()
                    .addAllSampleExtentMeters(Collections.nCopies(64, 0))
                    .addAllSampleLatE7(Collections.nCopies(64, round))
                    .addAllSampleLonE7(Collections.nCopies(64, round));
            table.acceptReport(createReport(1, "a", 5).addPartitionLoads(load).build(), STATE, round);
        }

        assertThat(table.createObservation(10, 1)
                        .findPartitionLoad(0)
                        .orElseThrow()
                        .getSampleLatE7List())
                .hasSize(384)
                .containsOnly(4, 5, 6, 7, 8, 9);
    }

    private static NodeReport.Builder createReport(int nodeId, String address, long stateVersion) {
        return NodeReport.newBuilder()
                .setMember(Member.newBuilder().setNodeId(nodeId).setPeerAddress(address))
                .setStateVersion(stateVersion);
    }
}
