package com.dellwyn.skyline.server.partition;

import static com.dellwyn.skyline.server.partition.TestUpdates.createPosition;
import static com.dellwyn.skyline.server.partition.TestUpdates.createPrice;
import static com.dellwyn.skyline.server.partition.TestUpdates.createRemoval;
import static com.dellwyn.skyline.server.partition.TestUpdates.createTruck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.common.collect.Collections2;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PARTITION_COUNT = 3;
    private static final List<List<Integer>> REPLICATED = List.of(List.of(1, 2, 3), List.of(2, 3, 1), List.of(3, 1, 2));

    @TempDir
    private Path directory;

    private PartitionCluster cluster;
    private FleetClient gateway;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void refusesOnlyNewTrucksWhileANodeIsFull() {
        startCluster(REPLICATED);
        assertAllApplied(applyUpdates(
                gateway, IntStream.range(0, 2_000).mapToObj(index -> createTruck("T" + index, 1))));
        for (int nodeId : REPLICATED.getFirst()) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() ->
                            assertThat(cluster.getRowByteCount(nodeId) / 2_000).isBetween(100L, 300L));
        }

        cluster.clusterLoad = ClusterLoad.newBuilder().setFullNodeId(2).build();
        List<UpdateResult> results = applyUpdates(
                cluster.createGateway(),
                Stream.of(
                        createPosition("T0", 2),
                        createRemoval("T1"),
                        createTruck("A", 1),
                        createPosition("B", 0),
                        createRemoval("C")));

        assertAllApplied(results.subList(0, 2));
        assertThat(results.subList(2, 5)).extracting(UpdateResult::getError).allSatisfy(error -> {
            assertThat(error.getCode()).isEqualTo("RESOURCE_EXHAUSTED");
            assertThat(error.getMessage()).contains("node 2");
        });
        assertFails(gateway.getTruck("A"), Status.Code.NOT_FOUND);

        cluster.clusterLoad = ClusterLoad.getDefaultInstance();
        assertAllApplied(applyUpdates(gateway, Stream.of(createTruck("A", 1))));
    }

    /** The truck has more updates than one operation holds. */
    @Test
    void refusedSendTimeStopsAllLaterUpdatesOfItsTruckOnly() {
        startCluster(REPLICATED);
        UpdateRequest.Builder request = UpdateRequest.newBuilder()
                .setWriterId(1)
                .addUpdates(createTruck("B", 1))
                .addUpdates(createTruck("A", 1).setUpdateNumber(0).setFirstSentAtMs(0));
        IntStream.rangeClosed(1, 200).forEach(price -> request.addUpdates(createPrice("A", price)));

        List<UpdateResult> results =
                gateway.applyUpdates(request.build()).join().getResultsList();

        assertAllApplied(results.subList(0, 1));
        assertThat(results.subList(1, results.size()))
                .allMatch(result ->
                        result.hasClusterTimeMs() && result.getError().getCode().equals("UNKNOWN"));
        request.getUpdatesBuilder(1).setFirstSentAtMs(results.get(1).getClusterTimeMs());
        assertAllApplied(gateway.applyUpdates(request.build()).join().getResultsList());
        assertThat(gateway.getTruck("A").join().getVersion()).isEqualTo(201);
    }

    @Test
    void updatesOfOneRequestApplyInOrderAndFailIndividually() {
        startCluster(REPLICATED);

        List<UpdateResult> results = applyUpdates(
                gateway,
                Stream.of(
                        createPrice("A", 1).setObservedAtMs(5),
                        createTruck("A", 1).setObservedAtMs(10),
                        createPrice("A", -1),
                        createPrice("A", 3).setObservedAtMs(9),
                        createPrice("A", 4).setObservedAtMs(11).setEquipment("Reefer"),
                        Update.newBuilder().setTruckId("B").setRemove(true).setObservedAtMs(10),
                        createTruck("B", 2).setObservedAtMs(10),
                        createPosition("C", 0)));

        assertThat(results)
                .extracting(result -> result.hasError() ? result.getError().getCode() : "" + result.getApplied())
                .containsExactly("true", "true", "INVALID_ARGUMENT", "false", "true", "true", "false", "true");
        assertThat(results)
                .extracting(result -> String.join(" ", result.getMissingFieldsList()))
                .containsExactly("rating hours_left fixes", "", "", "", "", "", "", "price_per_mile rating hours_left");
        assertThat(results).filteredOn(UpdateResult::getRemoved).isEqualTo(results.subList(5, 7));
        assertThat(readChanges().get("C")).singleElement().matches(change -> !change.hasTruck());
        GetTruckResponse read = cluster.createGateway().getTruck("A").join();
        assertThat(read.getTruck().getPricePerMile()).isEqualTo(4);
        assertThat(read.getTruck().getEquipment()).isEqualTo("reefer");
        assertThat(read.getVersion()).isEqualTo(3);
        assertThat(read.getPartition()).isEqualTo(1);
        assertThat(gateway.confirmSequences().join()[1])
                .isGreaterThanOrEqualTo(results.get(4).getSequence());
        assertFails(gateway.getTruck("B"), Status.Code.NOT_FOUND);
        assertFails(gateway.getTruck("C"), Status.Code.NOT_FOUND);
        assertFails(
                gateway.getChanges(ChangesRequest.newBuilder().setPartition(3).build()), Status.Code.INVALID_ARGUMENT);
        assertFails(
                gateway.getChanges(
                        ChangesRequest.newBuilder().setAfter(1_000_000).build()),
                Status.Code.OUT_OF_RANGE);
        assertFails(
                gateway.applyUpdates(createRequest(IntStream.range(0, 10_001).mapToObj(_ -> createPrice("A", 1)))),
                Status.Code.INVALID_ARGUMENT);

        assertAllApplied(applyUpdates(gateway, IntStream.range(0, 1_000).mapToObj(price -> createPrice("A", price))));
        assertThat(readChanges().get("A").subList(3, 1_003))
                .extracting(change -> (int) change.getTruck().getPricePerMile())
                .isEqualTo(IntStream.range(0, 1_000).boxed().toList());
    }

    @Test
    void anyArrivalOrderThroughAnyGatewayLeavesTheSameTruckWhichAnExportRestores() {
        startCluster(REPLICATED);
        long startMs = System.currentTimeMillis() - 60_000;
        List<Update.Builder> updates = List.of(
                createTruck("", 0).setEquipment("reefer").setObservedAtMs(startMs + 1),
                createRemoval("").setObservedAtMs(startMs + 2),
                createTruck("", 1).setObservedAtMs(startMs + 3),
                createPosition("", 2).setAvailable(false).setObservedAtMs(startMs + 4));
        List<List<Update.Builder>> orders = new ArrayList<>(Collections2.permutations(updates));
        orders.addAll(Collections2.permutations(List.of(updates.get(0), updates.get(1), updates.get(3))));
        for (int step = 0; step < updates.size(); step++) {
            int position = step;
            assertThat(applyUpdates(
                            cluster.createGateway(),
                            IntStream.range(0, orders.size())
                                    .filter(index ->
                                            position < orders.get(index).size())
                                    .mapToObj(index -> orders.get(index)
                                            .get(position)
                                            .clone()
                                            .setTruckId("T" + index))))
                    .noneMatch(UpdateResult::hasError);
        }

        ExportPage export = exportFleet();
        assertThat(export.getTrucksList())
                .hasSize(24)
                .extracting(update -> update.toBuilder().clearTruckId().build())
                .containsOnly(createTruck("", 2)
                        .setAvailable(false)
                        .setObservedAtMs(startMs + 4)
                        .setFixes(0, createPosition("", 2).getFixesBuilder(0).setWeight(1))
                        .setFieldTimesMs(FieldTimes.newBuilder()
                                .setPricePerMile(startMs + 3)
                                .setRating(startMs + 3)
                                .setHoursLeft(startMs + 3)
                                .setFullUpdate(startMs + 3)
                                .setRemoval(startMs + 2))
                        .build());
        assertThat(export.getAbsentTrucksList()).hasSize(6).allMatch(Update::getRemove);
        assertThat(readChanges().get("T0").getLast().getTruck())
                .isEqualTo(gateway.getTruck("T0").join().getTruck())
                .matches(truck -> !truck.getAvailable());

        cluster.close();
        directory = directory.resolve("restored");
        startCluster(List.of(List.of(1), List.of(1)));
        assertAllApplied(applyUpdates(
                gateway,
                Stream.concat(export.getTrucksList().stream(), export.getAbsentTrucksList().stream())
                        .map(Update::toBuilder)));
        assertThat(exportFleet().getTrucksList()).containsExactlyInAnyOrderElementsOf(export.getTrucksList());
        assertThat(exportFleet().getAbsentTrucksList())
                .containsExactlyInAnyOrderElementsOf(export.getAbsentTrucksList());
    }

    @Test
    void updateNumberWithoutASendTimeIsInvalid() {
        startCluster(REPLICATED);
        UpdateRequest request = UpdateRequest.newBuilder()
                .setWriterId(1)
                .addUpdates(createTruck("A", 1).setUpdateNumber(0))
                .build();

        UpdateResult result = gateway.applyUpdates(request).join().getResults(0);

        assertThat(result.getError().getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(result.getError().getMessage()).startsWith("first_sent_at_ms is missing");
    }

    @Test
    void exportListsEachExpiredRemovalOnce() {
        startCluster(REPLICATED);
        assertAllApplied(applyUpdates(
                gateway,
                listIds(60)
                        .map(id -> createRemoval(id)
                                .setObservedAtMs(5)
                                .setFieldTimesMs(FieldTimes.newBuilder().setExpiredRemoval(5)))));
        assertAllApplied(applyUpdates(gateway, listIds(60).map(id -> createRemoval("recent-" + id))));
        cluster.close();
        startCluster(REPLICATED);

        assertThat(applyUpdates(
                        gateway, listIds(40).map(id -> createTruck(id, 1).setObservedAtMs(id.length() == 2 ? 6 : 4))))
                .filteredOn(UpdateResult::getApplied)
                .hasSize(10);

        ExportPage export = exportFleet();
        assertThat(Stream.concat(export.getTrucksList().stream(), export.getAbsentTrucksList().stream()))
                .extracting(Update::getTruckId)
                .containsExactlyInAnyOrderElementsOf(
                        listIds(60).flatMap(id -> Stream.of(id, "recent-" + id)).toList());
        assertThat(export.getTotalAbsentTruckCount()).isEqualTo(110);
    }

    @Test
    void concurrentCreationsMakeOneTruckThatFollowsARedrawnMap() {
        startCluster(REPLICATED);
        List<FleetClient> gateways = List.of(gateway, cluster.createGateway(), cluster.createGateway());

        IntStream.range(0, PARTITION_COUNT)
                .mapToObj(region -> gateways.get(region)
                        .applyUpdates(createRequest(listIds(300).map(id -> createTruck(id, region)))))
                .toList()
                .forEach(response -> assertAllApplied(response.join().getResultsList()));
        assertAllApplied(applyUpdates(gateway, listIds(300).map(id -> createPosition(id, 0))));
        cluster.shiftRegions(1);
        AtomicInteger roundCount = new AtomicInteger(4);
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
            assertAllApplied(applyUpdates(
                    gateways.get(roundCount.incrementAndGet() % 3), listIds(300).map(id -> createPrice(id, 1))));
            assertThat(exportIds())
                    .containsExactlyInAnyOrderElementsOf(listIds(300).toList());
            return cluster.getLoads().stream()
                    .allMatch(load -> load.getTruckCount() == (load.getPartition() == 1 ? 300 : 0));
        });

        assertVersionsAreConsecutive(300, roundCount.get());
        assertThat(cluster.getLoads())
                .filteredOn(load -> load.getPartition() == 1)
                .singleElement()
                .satisfies(load -> assertThat(load.getSampleLatE7List())
                        .hasSizeBetween(60, 68)
                        .containsOnly(390_000_000));
    }

    @Test
    void gatewayLearnsTheOwnersOfTrucksThatItHasNotUpdated() {
        startCluster(REPLICATED);
        assertAllApplied(applyUpdates(gateway, listIds(300).map(id -> createTruck(id, 0))));
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        FleetClient other = cluster.createGateway(registry);
        Counter redirects = registry.counter("skyline.router.redirects");
        Runnable updateOtherTrucks = () -> {
            for (int round = 0; round < 3; round++) {
                assertAllApplied(applyUpdates(
                        other, IntStream.range(0, 60).mapToObj(index -> createTruck("U" + index, index % 3))));
            }
        };
        Runnable assertNoRedirects = () -> {
            updateOtherTrucks.run();
            double redirectCount = redirects.count();
            assertAllApplied(applyUpdates(other, listIds(400).map(id -> createPrice(id, 1))));
            assertThat(redirects.count()).isEqualTo(redirectCount);
        };
        updateOtherTrucks.run();
        assertAllApplied(applyUpdates(gateway, listIds(400).skip(300).map(id -> createTruck(id, 0))));
        assertNoRedirects.run();

        assertAllApplied(applyUpdates(gateway, listIds(400).map(id -> createPosition(id, 1))));
        await().atMost(TIMEOUT)
                .until(() -> cluster.getLoads().stream()
                        .anyMatch(load -> load.getPartition() == 0 && load.getTruckCount() == 20));
        assertNoRedirects.run();
    }

    @Test
    void unstampedUpdatesApplyOnceAndStayInTheFeedWhileEachNodeLosesItsDisk() throws Exception {
        startCluster(REPLICATED);
        assertAllApplied(applyUpdates(
                gateway, listIds(50).map(id -> createTruck(id, id.hashCode() % PARTITION_COUNT))));
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<List<UpdateResult>> writer = Tasks.startBlocking(SystemRuntime.INSTANCE, () -> {
            List<UpdateResult> results = new ArrayList<>();
            for (int round = 1; !isStopped.get(); round++) {
                int region = round % PARTITION_COUNT;
                int sequenceNumber = round;
                results.addAll(applyUpdates(
                        gateway,
                        listIds(50).map(id -> createPosition(id, region).setPricePerMile(sequenceNumber / 1000.0))));
            }
            return results;
        });

        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.stopNode(nodeId);
            MoreFiles.deleteRecursively(cluster.raft.getDataDirectory(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
            cluster.waitUntilAvailable();
            cluster.startNode(nodeId);
            cluster.waitUntilCaughtUp(nodeId);
        }
        isStopped.set(true);

        List<UpdateResult> results = writer.get();
        Map<String, List<Change>> changes = readChanges();
        assertThat(changes).hasSize(50);
        changes.values()
                .forEach(history -> assertThat(history.subList(1, history.size()))
                        .extracting(change -> change.getTruck().getPricePerMile())
                        .doesNotHaveDuplicates());
        assertThat(results).anyMatch(UpdateResult::getApplied);
        for (int index = 0; index < results.size(); index++) {
            UpdateResult result = results.get(index);
            double price = (index / 50 + 1) / 1000.0;
            assertThat(
                            result.hasError()
                                    ? result.getError().getCode().equals("UNAVAILABLE")
                                    : changes.get(result.getTruckId()).stream()
                                            .anyMatch(change -> change.getSequence() == result.getSequence()
                                                    && change.getTruck().getPricePerMile() == price))
                    .as("%s", result)
                    .isTrue();
        }
    }

    @Test
    void updateThatWaitsAtAnIsolatedLeaderAppliesOnceAtItsSuccessor() {
        startCluster(REPLICATED);
        assertAllApplied(applyUpdates(gateway, Stream.of(createTruck("A", 0))));

        cluster.raft.isolateNode(cluster.findLeader(0));
        assertAllApplied(applyUpdates(gateway, Stream.of(createPrice("A", 1))));
        cluster.raft.healLinks();
        assertAllApplied(applyUpdates(gateway, Stream.of(createPrice("A", 2))));

        assertVersionsAreConsecutive(1, 3);
    }

    @Test
    void otherRegionsWorkWhileOnePartitionHasNoMajority() {
        startCluster(List.of(List.of(1, 2, 3), List.of(3, 4, 5), List.of(3, 4, 5)));
        assertAllApplied(applyUpdates(
                gateway, Stream.concat(listIds(30).map(id -> createTruck(id, 1)), Stream.of(createTruck("X", 0)))));
        String idWithLostDirectory = listIds(30)
                .filter(id -> TruckIds.findDirectory(ByteString.copyFromUtf8(id), PARTITION_COUNT) == 0)
                .findFirst()
                .orElseThrow();
        cluster.stopNode(1);
        cluster.stopNode(2);
        FleetClient coldGateway = cluster.createGateway();

        CompletableFuture<UpdateResponse> refused = gateway.applyUpdates(createRequest(Stream.of(createPrice("X", 1))));
        assertAllApplied(applyUpdates(gateway, listIds(30).map(id -> createPrice(id, 1))));
        CompletableFuture<GetTruckResponse> read = cluster.createGateway().getTruck(idWithLostDirectory);
        assertAllApplied(applyUpdates(coldGateway, listIds(30).map(id -> createPrice(id, 2))));

        assertThat(read.join().getPartition()).isEqualTo(1);
        assertThat(refused.join().getResults(0).getError().getCode()).isEqualTo("UNAVAILABLE");
        await().atMost(TIMEOUT)
                .until(() -> gateway.confirmSequences().get(), sequences -> sequences[0] == -1 && sequences[1] > 0);

        cluster.startNode(1);
        cluster.startNode(2);
        await().atMost(TIMEOUT)
                .until(() -> applyUpdates(gateway, Stream.of(createPrice("X", 3)))
                        .getFirst()
                        .getApplied());
    }

    private void startCluster(List<List<Integer>> placement) {
        cluster = new PartitionCluster(directory, placement);
        gateway = cluster.createGateway();
    }

    private void assertVersionsAreConsecutive(int truckCount, int lastVersion) {
        List<Long> expected = LongStream.rangeClosed(1, lastVersion).boxed().toList();
        assertThat(readChanges().values())
                .hasSize(truckCount)
                .allSatisfy(history ->
                        assertThat(history).extracting(Change::getVersion).isEqualTo(expected));
    }

    /** Returns the whole feed by truck id, in version order. */
    private Map<String, List<Change>> readChanges() {
        List<Change> changes = new ArrayList<>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            ChangesRequest.Builder request = ChangesRequest.newBuilder().setPartition(partition);
            ChangesResponse page = gateway.getChanges(request.build()).join();
            while (page.getThrough() > request.getAfter()) {
                changes.addAll(page.getChangesList());
                page = gateway.getChanges(request.setAfter(page.getThrough()).build())
                        .join();
            }
        }
        return changes.stream()
                .sorted(Comparator.comparingLong(Change::getVersion))
                .collect(Collectors.groupingBy(Change::getTruckId));
    }

    private List<String> exportIds() {
        return exportFleet().getTrucksList().stream().map(Update::getTruckId).toList();
    }

    /** Returns all pages, merged. */
    private ExportPage exportFleet() {
        ExportPage.Builder merged = ExportPage.newBuilder();
        try (Fleet.Export<ExportPage> export = gateway.openExport().join()) {
            for (Optional<ExportPage> page = export.readPage().join();
                    page.isPresent();
                    page = export.readPage().join()) {
                merged.mergeFrom(page.get());
            }
        }
        return merged.build();
    }

    private static Stream<String> listIds(int count) {
        return IntStream.range(0, count).mapToObj(index -> "T" + index);
    }

    private static UpdateRequest createRequest(Stream<Update.Builder> updates) {
        return UpdateRequest.newBuilder()
                .addAllUpdates(updates.map(Update.Builder::build).toList())
                .build();
    }

    private static List<UpdateResult> applyUpdates(Fleet fleet, Stream<Update.Builder> updates) {
        return fleet.applyUpdates(createRequest(updates)).join().getResultsList();
    }

    private static void assertAllApplied(List<UpdateResult> results) {
        assertThat(results).isNotEmpty().allMatch(UpdateResult::getApplied);
    }

    private static void assertFails(CompletableFuture<?> future, Status.Code expectedCode) {
        assertThatThrownBy(future::join)
                .satisfies(failure ->
                        assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(expectedCode));
    }
}
