package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.server.control.ControlAgent;
import com.dellwyn.skyline.server.control.ViewStore;
import com.dellwyn.skyline.server.node.BackendRoles;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.NodeEnvironment;
import com.dellwyn.skyline.server.partition.Fleet;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import io.grpc.BindableService;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One process with all four production roles, which it starts and stops in the order of a real node. */
final class ClusterNode {
    private static final int SEGMENT_BYTES = 64 << 10;

    final SimulatedProcess process;
    final ViewStore views;
    final ControlAgent agent;

    private final SimulatedNetwork network;
    private final NodeEnvironment environment;
    private final BackendRoles roles;
    private @Nullable SimulatedGateway gateway;

    ClusterNode(SimulatedMachine machine, SimulatedNetwork network, ClusterSettings settings, NodeConfig config) {
        this.network = network;
        process = machine.getProcess();
        process.getCpu().configure(settings.coreCount(), settings.cpuCostFactor());
        views = new ViewStore(config.getDataDirectory(), config.getNodeId(), settings.partitionCount());
        environment = new NodeEnvironment(
                process,
                new MonitoredChannels(network.createChannels(process), process),
                new StorageOptions(
                        SEGMENT_BYTES,
                        SEGMENT_BYTES,
                        settings.snapshotIntervalEntries(),
                        SEGMENT_BYTES,
                        machine.getDisk()),
                new SimpleMeterRegistry(SimpleConfig.DEFAULT, new MeterClock()),
                Map::of,
                () -> false);
        roles = new BackendRoles(config, views, environment);
        agent = new ControlAgent(config.toControlOptions(), views, environment.channels(), roles, process);
    }

    /** Does what {@code --force-recovery-without} does. It must precede {@link #start}. */
    void forceRecovery(Set<Integer> lostNodeIds) {
        roles.forceRecovery(lostNodeIds);
        agent.forceRecovery(lostNodeIds);
    }

    /** Blocks until the node has joined the cluster and serves clients. */
    void start() {
        List<BindableService> services = new ArrayList<>(
                roles.getServices().stream().map(agent::guardService).toList());
        services.addAll(agent.getServices());
        network.startServer(process, services);
        agent.start();
        agent.getJoined().join();
        gateway = new SimulatedGateway(environment, views, agent.getAdmin());
        services.add(gateway);
        network.startServer(process, services);
    }

    Fleet getFleet() {
        return Objects.requireNonNull(gateway).fleet;
    }

    boolean hasGateway() {
        return gateway != null;
    }

    boolean hasInstalledSnapshot() {
        return getCount("skyline.raft.snapshots.installed") > 0;
    }

    double getCount(String counterName) {
        return environment.registry().get(counterName).counter().count();
    }

    boolean hasRejoined() {
        return process.isAlive()
                && !process.isPaused()
                && gateway != null
                && agent.getAdmin().hasRejoined();
    }

    /** Returns the result of {@code /readyz}. */
    boolean isReady() {
        return hasRejoined() && gateway != null && gateway.isReady();
    }

    /** Does what SIGTERM does. */
    void shutDown() {
        agent.close();
        if (gateway != null) {
            gateway.close();
        }
        roles.close();
    }

    private final class MeterClock implements Clock {
        @Override
        public long wallTime() {
            return process.getWallTime().toEpochMilli();
        }

        @Override
        public long monotonicTime() {
            return process.getMonotonicNs();
        }
    }
}
