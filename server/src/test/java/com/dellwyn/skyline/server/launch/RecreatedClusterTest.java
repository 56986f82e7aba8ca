package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.StandingQuery;
import com.dellwyn.skyline.client.Watcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is erased and created again with the same name, node ids and addresses. */
final class RecreatedClusterTest {
    private static final int TRUCK_COUNT = 10;

    @TempDir
    Path directory;

    @Test
    void refusesTheDirectoriesAndSequencesOfThePreviousCluster() throws IOException {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3)) {
            LocalCluster cluster = fixture.cluster;
            cluster.startStoppedNodes();
            UpdateResult previousResult;
            try (SkylineClient client = fixture.openClient()) {
                previousResult = writeTrucks(client, "previous-");
            }
            Path nodeDirectory = cluster.getNode(1).dataDirectory();
            List.of(1, 2, 3).forEach(fixture::killNode);
            Files.move(nodeDirectory, directory.resolve("previous"));
            List.of(2, 3).forEach(fixture::eraseData);
            cluster.startStoppedNodes();

            try (SkylineClient client = fixture.openClient()) {
                writeTrucks(client, "current-");
                UpdateResult currentResult = writeTrucks(client, "current-");
                // The second is a sequence of a cluster of version 0.1.0, which every partition has passed.
                for (long sequence : List.of(previousResult.getSequence(), 2L)) {
                    assertSequenceIsRefused(client, currentResult.getPartition(), sequence);
                }

                fixture.killNode(1);
                Files.move(nodeDirectory, directory.resolve("current"));
                Files.move(directory.resolve("previous"), nodeDirectory);
                assertThatThrownBy(cluster::startStoppedNodes)
                        .hasMessageContainingAll("Node 1 exited", "data_dir belongs to cluster id");

                fixture.eraseData(1);
                cluster.startStoppedNodes();
                for (int index = 0; index < TRUCK_COUNT; index++) {
                    assertThat(client.getTruck("current-" + index)).isPresent();
                    assertThat(client.getTruck("previous-" + index)).isEmpty();
                }
            }
        }
    }

    private static void assertSequenceIsRefused(SkylineClient client, int partition, long sequence) {
        SkylineRequest query = SkylineRequest.newBuilder()
                .setPickup(SkylineClient.createPickup(41.88, -87.63))
                .setThreshold(0.5)
                .addAllMinCut(Collections.nCopies(ClusterFixture.PARTITION_COUNT, 0L))
                .setMinCut(partition, sequence)
                .build();
        assertThatThrownBy(() -> client.getChanges(partition, sequence))
                .hasMessageContainingAll("OUT_OF_RANGE", "after is " + sequence, "another cluster");
        assertThatThrownBy(() -> client.querySkyline(query)).hasMessageContainingAll("OUT_OF_RANGE", "another cluster");
        try (Watcher watcher = client.openWatcher()) {
            StandingQuery standing = watcher.subscribe(query);
            assertThatThrownBy(() -> standing.awaitAnswer(_ -> true, ClusterFixture.TIMEOUT))
                    .hasMessageContainingAll("OUT_OF_RANGE", "another cluster");
        }
    }

    private static UpdateResult writeTrucks(SkylineClient client, String idPrefix) {
        UpdateResult result = null;
        for (int index = 0; index < TRUCK_COUNT; index++) {
            result = client.applyUpdates(List.of(ClusterFixture.createUpdate(idPrefix + index)))
                    .getFirst();
            assertThat(result.getApplied()).isTrue();
        }
        return result;
    }
}
