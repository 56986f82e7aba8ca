package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.server.simulation.FaultInjector;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs 3 to 6 {@link ClusterNode}s under random faults and drains, while clients write, read and export trucks that keep
 * changing partition. {@link FleetWorkload} checks every response.
 */
final class ClusterScenario {
    private static final Duration FAULT_PHASE = Duration.ofSeconds(30);

    /** A call that began during a fault can take 5 s to fail, and an election may follow. */
    private static final Duration WRITE_RECOVERY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration FULL_RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    /** A node keeps 8 exports open, and those of a dead gateway for 10 minutes. */
    private static final int MAX_EXPORT_COUNT = 7;

    private static final int NO_NODE = 0;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FleetWorkload workload;

    /** The node whose disk was lost last. No other disk is lost until it is ready. */
    private int lostDiskNodeId = NO_NODE;

    /** The change feed is promised to survive the loss of only one replica. */
    private final boolean losesOneDisk;

    private int exportCount;
    private boolean hasWrittenAllTrucks;

    private ClusterScenario(Simulation simulation) {
        this.simulation = simulation;
        ClusterNode.Settings settings = new ClusterNode.Settings(
                simulation.getRandom().nextInt(3, 7),
                simulation.getRandom().nextInt(2, 5),
                simulation.drawElement(List.of(1, 10, 600)),
                simulation.drawElement(List.of(32, 256, 4_096)));
        losesOneDisk = simulation.drawBoolean(0.5);
        cluster = new SimulatedCluster(simulation, settings);
        cluster.network.setMaxLatency(simulation.drawDuration(0.2, 20));
        workload = new FleetWorkload(simulation, simulation.getRandom().nextInt(2, 20), settings.partitionCount());
    }

    static void runScenario(Simulation simulation) {
        new ClusterScenario(simulation).runPhases();
    }

    private void runPhases() {
        cluster.start();
        simulation.repeat(simulation.drawDuration(30, 300), this::sendRequest);
        FaultInjector faults =
                new FaultInjector(simulation, cluster.network, cluster.machines, this::tryRecordDiskLoss);
        faults.start(simulation.drawDuration(2_000, 15_000));
        if (simulation.drawBoolean(0.4)) {
            simulation.schedule(simulation.getRandom().nextLong(FAULT_PHASE.toNanos()), this::drainNode);
        }
        simulation.runFor(FAULT_PHASE);
        faults.stop();

        simulation.repeat(Duration.ofMillis(400), this::writeAllTrucks);
        simulation.requireWithin(
                WRITE_RECOVERY_TIMEOUT, "no recovery", () -> hasWrittenAllTrucks ? null : "a truck takes no update");
        simulation.requireWithin(FULL_RECOVERY_TIMEOUT, "no recovery", cluster::findPendingWork);
        ClusterNode gateway = simulation.drawElement(cluster.listServingNodes());
        CompletableFuture<Void> finalReads =
                CompletableFuture.runAsync(() -> readEverything(gateway), gateway.process::startVirtualThread);
        simulation.requireWithin(
                WRITE_RECOVERY_TIMEOUT, "no recovery", () -> finalReads.isDone() ? null : "a final read fails");
        finalReads.join();
    }

    private void readEverything(ClusterNode gateway) {
        for (TruckHistory truck : workload.trucks) {
            while (!workload.readTruck(gateway.fleet, truck).join()) {
                simulation.log("the final read of %s is repeated", truck.truckId);
            }
        }
        while (!(workload.exportFleet(gateway.fleet) && (!losesOneDisk || workload.readFeeds(gateway.fleet)))) {
            simulation.log("the final export and feeds are repeated");
        }
    }

    private void sendRequest() {
        List<ClusterNode> gateways = cluster.listServingNodes();
        if (gateways.isEmpty()) {
            return;
        }
        ClusterNode gateway = simulation.drawElement(gateways);
        double choice = simulation.getRandom().nextDouble();
        if (choice < 0.02 && exportCount < MAX_EXPORT_COUNT) {
            exportCount++;
            gateway.process.startVirtualThread(() -> workload.exportFleet(gateway.fleet));
        } else if (choice < 0.1) {
            var unused = workload.confirmSequences(gateway.fleet);
        } else if (choice < 0.5) {
            var unused = workload.readTruck(gateway.fleet, simulation.drawElement(workload.trucks));
        } else {
            var unused = workload.writeTrucks(
                    gateway.fleet,
                    Stream.generate(() -> simulation.drawElement(workload.trucks))
                            .limit(simulation.getRandom().nextInt(1, 6))
                            .toList());
        }
    }

    private void writeAllTrucks() {
        List<ClusterNode> gateways = cluster.listServingNodes();
        if (!hasWrittenAllTrucks && !gateways.isEmpty()) {
            var unused = workload.writeTrucks(simulation.drawElement(gateways).fleet, workload.trucks)
                    .thenAccept(succeeded -> hasWrittenAllTrucks |= succeeded);
        }
    }

    /** Control refuses the drain if it would lower a replica count. */
    private void drainNode() {
        List<ClusterNode> gateways = cluster.listServingNodes();
        if (!gateways.isEmpty()) {
            int nodeId = simulation.drawElement(cluster.machines).getNodeId();
            simulation.log("node %d is drained", nodeId);
            var unused = simulation.drawElement(gateways).agent.getAdmin().drainNode(nodeId);
        }
    }

    private boolean tryRecordDiskLoss(int nodeId) {
        if (lostDiskNodeId != NO_NODE
                && lostDiskNodeId != nodeId
                && (losesOneDisk || !cluster.hasRejoined(lostDiskNodeId))) {
            return false;
        }
        lostDiskNodeId = nodeId;
        return true;
    }
}
