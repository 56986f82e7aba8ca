package com.dellwyn.skyline.server.partition;

import static com.dellwyn.skyline.server.partition.TestUpdates.createPrice;
import static com.dellwyn.skyline.server.partition.TestUpdates.createTruck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.replication.RaftTestCluster;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.router.SequenceConfirmer;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The confirmed cuts behind one-shot answers, and the limits on reads and exports. */
class FleetReadTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    private Path directory;

    @Test
    void deposedLeaderConfirmsNoSequenceBelowAnAcknowledgedUpdate() {
        try (var cluster = new PartitionCluster(directory, List.of(List.of(1, 2, 3)))) {
            FleetClient writer = cluster.createGateway();
            FleetClient reader = cluster.createGateway();
            // After this update, the reader presumes the leader that is then cut off from its peers only.
            applyUpdate(reader, createTruck("A", 0));
            cluster.raft.isolateNode(cluster.findLeader(0));

            long acknowledgedSequence = applyUpdate(writer, createPrice("A", 1));

            long confirmedSequence = await().atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .until(
                            () -> reader.confirmSequences().get()[0],
                            sequence -> sequence != SequenceConfirmer.UNCONFIRMED);
            assertThat(confirmedSequence).isGreaterThanOrEqualTo(acknowledgedSequence);
        }
    }

    @Test
    void refusesANinthExportUntilOneIsClosed() {
        try (var cluster = new PartitionCluster(directory, List.of(List.of(1), List.of(1)))) {
            FleetClient gateway = cluster.createGateway();
            List<Fleet.Export<ExportPage>> exports =
                    Stream.generate(() -> gateway.openExport().join()).limit(8).toList();

            assertThatThrownBy(gateway.openExport()::join).hasMessageContaining("RESOURCE_EXHAUSTED: 8 exports");
            exports.getFirst().close();
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> gateway.openExport().join() != null);
        }
    }

    @Test
    void refusesAReadWhileTenThousandArePending() {
        ClusterView view = TestUpdates.createView(List.of(List.of(1)), 0);
        CompletableFuture<ClusterView> readView = new CompletableFuture<>();
        // Each read runs on a virtual thread, which waits here.
        Supplier<ClusterView> views = () -> Thread.currentThread().isVirtual() ? readView.join() : view;
        ChangesRequest invalidRequest =
                ChangesRequest.newBuilder().setPartition(1).build();
        try (var raft = new RaftTestCluster(directory);
                var gateway = new FleetClient(
                        raft.getChannels(1),
                        views,
                        ClusterLoad::getDefaultInstance,
                        new SimpleMeterRegistry(),
                        SystemRuntime.INSTANCE)) {
            List<CompletableFuture<ChangesResponse>> reads = Stream.generate(() -> gateway.getChanges(invalidRequest))
                    .limit(10_000)
                    .toList();

            assertThatThrownBy(gateway.getTruck("A")::join).hasMessageContaining("RESOURCE_EXHAUSTED");
            assertThat(reads).noneMatch(CompletableFuture::isDone);

            readView.complete(view);
            await().atMost(TIMEOUT).until(() -> reads.stream().allMatch(CompletableFuture::isDone));
            assertThatThrownBy(gateway.getChanges(invalidRequest)::join).hasMessageContaining("INVALID_ARGUMENT");
        }
    }

    /** Returns the acknowledged sequence. */
    private static long applyUpdate(Fleet fleet, Update.Builder update) {
        UpdateResult result = fleet.applyUpdates(
                        UpdateRequest.newBuilder().addUpdates(update).build())
                .join()
                .getResults(0);
        assertThat(result.getApplied()).as("%s", result).isTrue();
        return result.getSequence();
    }
}
