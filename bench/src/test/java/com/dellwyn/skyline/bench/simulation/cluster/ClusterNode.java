package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.control.agent.ControlAgent;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.ProcessFence;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.node.BackendRoles;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.node.NodeEnvironment;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.MetadataUtils;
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
    private static final Metadata.Key<String> CALLER_MACHINE_KEY =
            Metadata.Key.of("caller-machine", Metadata.ASCII_STRING_MARSHALLER);

    final SimulatedProcess process;
    final ViewStore views;
    final ControlAgent agent;

    private final SimulatedNetwork network;
    final NodeEnvironment environment;
    private final BackendRoles roles;
    private @Nullable SimulatedGateway gateway;

    ClusterNode(SimulatedMachine machine, SimulatedNetwork network, ClusterSettings settings, NodeConfig config) {
        this.network = network;
        process = machine.getProcess();
        process.getCpu().configure(settings.coreCount(), settings.cpuCostFactor());
        views = new ViewStore(
                config.getDataDirectory(),
                config.getNodeId(),
                config.getSettings().getPartitionCount(),
                process.getVersionRange());
        ControlOptions options = config.toControlOptions();
        ProcessFence fence = new ProcessFence(options, views, process.createUniqueId());
        environment = new NodeEnvironment(
                process,
                new MonitoredChannels(fence.addIdentityHeader(createChannels(options)), process),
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
        agent = new ControlAgent(options, views, fence, environment.channels(), roles, process);
    }

    /** Blocks until the node has joined the cluster and serves clients. */
    void start() {
        List<BindableService> services = new ArrayList<>(
                roles.getServices().stream().map(this::guardRemoteCalls).toList());
        services.addAll(agent.getServices());
        network.startServer(process, services);
        agent.start();
        agent.getJoined().join();
        gateway = new SimulatedGateway(process.getNodeId(), environment, views, agent.getAdmin());
        services.add(gateway);
        network.startServer(process, services);
    }

    long getRowBytes() {
        return RowLimits.sumRowBytes(roles.getReplicaMemory());
    }

    Fleet getFleet() {
        return Objects.requireNonNull(gateway).fleet;
    }

    Set<Integer> getRecoveredGroupIds() {
        return roles.getRecoveredGroupIds();
    }

    SimulatedGateway getGateway() {
        return Objects.requireNonNull(gateway);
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

    double getGaugeValue(String gaugeName) {
        return environment.registry().get(gaugeName).gauge().value();
    }

    boolean hasRejoined() {
        return process.isAlive()
                && !process.isPaused()
                && gateway != null
                && agent.getAdmin().hasRejoined();
    }

    /** Returns the result of {@code /readyz}. */
    boolean isReady() {
        return hasRejoined() && agent.getAdmin().hasLoadedZones() && gateway != null && gateway.isReady();
    }

    /** Does what SIGTERM does. */
    void shutDown() {
        agent.close();
        if (gateway != null) {
            gateway.close();
        }
        roles.close();
    }

    /** The calls of a real node to itself do not pass its peer port. */
    private BindableService guardRemoteCalls(BindableService service) {
        ServerServiceDefinition local = service.bindService();
        return () -> ServerInterceptors.intercept(agent.guardService(service), new ServerInterceptor() {
            @Override
            @SuppressWarnings("unchecked") // Both definitions have the same generated methods.
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                boolean isLocal = Integer.toString(process.getNodeId()).equals(headers.get(CALLER_MACHINE_KEY));
                var localHandler = (ServerCallHandler<Q, R>)
                        local.getMethod(call.getMethodDescriptor().getFullMethodName())
                                .getServerCallHandler();
                return (isLocal ? localHandler : next).startCall(call, headers);
            }
        });
    }

    /** Each call goes to the machine that has the node's address at that time, which is the last two bytes of its host. */
    private PeerChannels createChannels(ControlOptions options) {
        PeerChannels machines = network.createChannels(process);
        return (nodeId, lane) -> new Channel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions callOptions) {
                int machineId = ClusterSettings.findMachineId(options.findPeerAddress(nodeId, views));
                Metadata headers = new Metadata();
                headers.put(CALLER_MACHINE_KEY, Integer.toString(process.getNodeId()));
                return MetadataUtils.newAttachHeadersInterceptor(headers)
                        .interceptCall(method, callOptions, machines.getChannel(machineId, lane));
            }

            @Override
            public String authority() {
                return machines.getChannel(nodeId, lane).authority();
            }
        };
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
