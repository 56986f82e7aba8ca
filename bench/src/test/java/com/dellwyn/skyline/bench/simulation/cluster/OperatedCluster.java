package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.Maps;
import io.grpc.MethodDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A simulated cluster with a stored fleet, and the steps of the operator's procedures. Machine N runs node N by default. */
final class OperatedCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final int SEED_COUNT = 2;
    private static final int TRUCK_COUNT = 20;

    final SimulatedCluster cluster;

    private final Simulation simulation;
    private final ClientHost clients;

    OperatedCluster(Simulation simulation, int initialNodeCount) {
        this(simulation, ClusterSettings.createSmall(initialNodeCount));
    }

    OperatedCluster(Simulation simulation, ClusterSettings settings) {
        this.simulation = simulation;
        cluster = new SimulatedCluster(simulation, settings);
        clients = new ClientHost(simulation, cluster, TRUCK_COUNT, new Violations());
    }

    /** Runs {@code scenario} on a new cluster for each seed. */
    static void runSeeds(int initialNodeCount, Consumer<OperatedCluster> scenario) {
        assertThat(SeedRunner.findViolations(
                        SEED_COUNT, simulation -> scenario.accept(new OperatedCluster(simulation, initialNodeCount))))
                .isEmpty();
    }

    void setRequestTimeout(Duration timeout) {
        clients.requestTimeout = timeout;
    }

    void runFor(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    void setRoles(List<Integer> nodeIds, String... roles) {
        cluster.editSettings(settings -> {
            if (nodeIds.contains(settings.getNodeId())) {
                settings.clearRoles().addAllRoles(List.of(roles));
            }
        });
    }

    /** Sets {@code seeds} on every node, and the default of {@code initial_node_count}. */
    void setSeeds(List<Integer> seedIds) {
        cluster.editSettings(settings -> settings.clearInitialNodeCount()
                .clearSeeds()
                .putAllSeeds(Maps.toMap(seedIds, ClusterSettings::formatPeerAddress)));
    }

    /** Gives the machine {@code machineId} the id of another node. */
    void setNodeId(int machineId, int nodeId) {
        cluster.editSettings(settings -> {
            if (settings.getNodeId() == machineId) {
                settings.setNodeId(nodeId);
            }
        });
    }

    StatusResponse getStatus(int machineId) {
        ClusterNode node = cluster.getNode(machineId);
        CompletableFuture<StatusResponse> status = node.agent.getAdmin().getStatus();
        waitUntil("a status", status::isDone);
        return status.join();
    }

    SimulatedMachine getMachine(int machineId) {
        return cluster.machines.get(machineId - 1);
    }

    void startNodes(List<Integer> machineIds) {
        for (int machineId : machineIds) {
            if (machineId > cluster.machines.size()) {
                cluster.addNode();
            }
            getMachine(machineId).start();
        }
    }

    /** Runs {@code skyline init} with the configuration of {@code machineId}. Returns its error, which is empty after a success. */
    String runInit(int machineId) {
        CompletableFuture<String> result = cluster.startInit(machineId).result();
        waitUntil("the end of init", result::isDone);
        return result.join();
    }

    void recoverNodes(List<Integer> nodeIds) {
        cluster.recoverNodes(nodeIds);
    }

    void killNodes(List<Integer> machineIds) {
        machineIds.forEach(id -> getMachine(id).stop(false));
    }

    /** Kills the nodes and empties their whole disks. */
    void eraseNodes(List<Integer> machineIds) {
        killNodes(machineIds);
        machineIds.forEach(id -> getMachine(id).emptyDisk());
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(simulation.runUntil(condition, TIMEOUT)).as(description).isTrue();
    }

    /** Stops within one network hop of {@code event}. {@link #waitUntil} can pass a whole protocol step. */
    void waitExactlyFor(String description, CompletableFuture<?> event) {
        long deadlineNs = simulation.getTimeNs() + TIMEOUT.toNanos();
        while (!event.isDone() && simulation.getTimeNs() < deadlineNs) {
            simulation.runFor(cluster.settings.maxLatency().dividedBy(10));
        }
        assertThat(event).as(description).isDone();
    }

    void waitUntilReady(List<Integer> machineIds) {
        waitUntil(
                "readiness of " + machineIds,
                () -> machineIds.stream()
                        .allMatch(id ->
                                cluster.hasRejoined(id) && cluster.getNode(id).isReady()));
    }

    /** Drains {@code nodeId}, and waits until the view of {@code gatewayId} assigns it no replica. */
    void drainNode(int nodeId, int gatewayId) {
        DrainNodeRequest request =
                DrainNodeRequest.newBuilder().setNodeId(nodeId).build();
        waitUntil(
                "the start of the drain",
                () -> sendRequest(gatewayId, SkylineGrpc.getDrainNodeMethod(), request)
                        .isPresent());
        waitUntil(
                "the end of the drain",
                () -> IntStream.range(ReplicaHost.CONTROL_GROUP_ID, cluster.settings.partitionCount())
                        .mapToObj(cluster.getNode(gatewayId).views.get()::getPlacement)
                        .noneMatch(group -> StateView.getHostNodeIds(group).contains(nodeId)));
    }

    /** Returns whether an update of every truck was acknowledged. */
    boolean tryStoreFleet(int gatewayId) {
        UpdateRequest request = UpdateRequest.newBuilder()
                .addAllUpdates(IntStream.range(0, TRUCK_COUNT)
                        .mapToObj(clients.generator::createFullUpdate)
                        .toList())
                .build();
        return sendRequest(gatewayId, SkylineGrpc.getApplyUpdatesMethod(), request)
                .filter(response -> response.getResultsList().stream().noneMatch(UpdateResult::hasError))
                .isPresent();
    }

    /** Updates every truck, and returns the export. */
    List<Update> storeFleet(int gatewayId) {
        waitUntil("the acknowledgements", () -> tryStoreFleet(gatewayId));
        List<Update> fleet = exportFleet(gatewayId);
        assertThat(fleet).hasSize(TRUCK_COUNT);
        return fleet;
    }

    /** Updates every truck so often that each partition takes snapshots, and a new replica needs one. */
    void storeFleetUntilSnapshots(int gatewayId) {
        for (int round = 0; round < 3 * cluster.settings.snapshotIntervalEntries(); round++) {
            storeFleet(gatewayId);
        }
    }

    List<Update> exportFleet(int gatewayId) {
        List<List<Update>> exports = new ArrayList<>();
        waitUntil("an export", () -> {
            sendRequest(gatewayId, SkylineGrpc.getExportFleetMethod(), ExportRequest.getDefaultInstance())
                    .ifPresent(page -> exports.add(page.getTrucksList()));
            return !exports.isEmpty();
        });
        return exports.getFirst();
    }

    /** Returns how many partitions have a directory on the disk of the running node. */
    long countStoredPartitions(int machineId) {
        Path feedDirectory = getMachine(machineId).getDisk().getDirectory().resolve("feed");
        return IntStream.range(0, cluster.settings.partitionCount())
                .filter(partition -> Files.exists(feedDirectory.resolve(Integer.toString(partition))))
                .count();
    }

    <Q, R> Optional<R> sendRequest(int gatewayId, MethodDescriptor<Q, R> method, Q request) {
        List<Optional<R>> responses = new ArrayList<>();
        clients.sendRequest(gatewayId, method, request, (response, _) -> responses.add(response));
        waitUntil("the end of a call", () -> !responses.isEmpty());
        return responses.getFirst();
    }
}
