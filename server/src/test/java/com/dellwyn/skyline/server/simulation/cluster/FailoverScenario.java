package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Injects one fault into a healthy cluster, and bounds the latency of every write on the other nodes' gateways. */
final class FailoverScenario {
    enum Fault {
        KILL(1_000),
        POWER_LOSS(1_000),
        PAUSE(2_000),
        ISOLATION(2_000),
        RESTART(1_000),
        /** A node restarts with any disk while another has been dead for long enough to be no voter. */
        SECOND_RESTART(1_000);

        final long maxLatencyMs;

        Fault(long maxLatencyMs) {
            this.maxLatencyMs = maxLatencyMs;
        }
    }

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

    /** Control removes a voter that has been silent for 10 s, and may first have to elect a leader. */
    private static final Duration SUSPENSION_TIME = Duration.ofSeconds(14);

    /** With the latency limit, writes resume within 5 s of the start. */
    private static final Duration REJOIN_TIME = Duration.ofSeconds(4);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FleetWorkload workload;
    private final SimulatedMachine victim;
    private final Fault fault;
    private final List<Long> latenciesNs = new ArrayList<>();

    private boolean isSending = true;

    private FailoverScenario(Simulation simulation) {
        this.simulation = simulation;
        ClusterNode.Settings settings = new ClusterNode.Settings(
                simulation.getRandom().nextInt(3, 7), simulation.getRandom().nextInt(4, 13), 600, 4_096);
        cluster = new SimulatedCluster(simulation, settings);
        cluster.network.setMaxLatency(simulation.drawDuration(0.2, 2));
        workload = new FleetWorkload(simulation, 100, settings.partitionCount());
        victim = simulation.drawElement(cluster.machines);
        fault = simulation.drawElement(List.of(Fault.values()));
    }

    static void runScenario(Simulation simulation) {
        new FailoverScenario(simulation).runPhases();
    }

    private void runPhases() {
        cluster.start();
        simulation.repeat(Duration.ofMillis(60), this::sendWrite);
        simulation.runFor(simulation.drawDuration(3_000, 6_000));
        simulation.log("fault %s at node %d", fault, victim.getNodeId());
        switch (fault) {
            case KILL -> victim.stop(false);
            case POWER_LOSS -> victim.stop(true);
            case PAUSE -> victim.getProcess().setPaused(true);
            case ISOLATION ->
                cluster.machines.stream().filter(other -> other != victim).forEach(other -> {
                    cluster.network.blockLink(victim.getNodeId(), other.getNodeId());
                    cluster.network.blockLink(other.getNodeId(), victim.getNodeId());
                });
            case RESTART -> victim.restart();
            case SECOND_RESTART -> {
                victim.backUpDisk();
                isSending = false;
                simulation
                        .drawElement(cluster.machines.stream()
                                .filter(other -> other != victim)
                                .toList())
                        .stop(true);
                simulation.runFor(SUSPENSION_TIME);
                victim.stop(false);
                if (simulation.drawBoolean(0.7)) {
                    victim.loseDisk();
                }
                victim.start();
                simulation.runFor(REJOIN_TIME);
                isSending = true;
            }
        }
        simulation.runFor(REQUEST_TIMEOUT.plusSeconds(1));
        if (Boolean.getBoolean("simulation.latencies")) {
            System.out.println(
                    fault + " " + latenciesNs.stream().max(Long::compare).orElseThrow() / 1_000_000);
        }
    }

    private void sendWrite() {
        ClusterNode gateway = simulation.drawElement(cluster.listServingNodes());
        if (!isSending || gateway.process.getNodeId() == victim.getNodeId()) {
            return;
        }
        long startNs = simulation.getTimeNs();
        TruckHistory truck = simulation.drawElement(workload.trucks);
        var unused = workload.writeTrucks(gateway.fleet, List.of(truck, simulation.drawElement(workload.trucks)))
                .thenAccept(succeeded -> {
                    long latencyNs = simulation.getTimeNs() - startNs;
                    latenciesNs.add(latencyNs);
                    simulation.check(
                            (succeeded && latencyNs <= fault.maxLatencyMs * 1_000_000)
                                    || Boolean.getBoolean("simulation.latencies"),
                            "slow failover: after %s, a write on node %d %s after %d ms",
                            fault,
                            gateway.process.getNodeId(),
                            succeeded ? "succeeded" : "failed",
                            latencyNs / 1_000_000);
                });
    }
}
