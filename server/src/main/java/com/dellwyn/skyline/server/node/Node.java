package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.agent.ControlAgent;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.control.view.ProcessFence;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.gateway.GatewayRole;
import com.dellwyn.skyline.server.jvm.ClassArchiveBuilder;
import com.dellwyn.skyline.server.jvm.CompilerDirectives;
import com.dellwyn.skyline.server.jvm.HeapTrimmer;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Resources;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.HostPort;
import com.dellwyn.skyline.server.transport.MeteredChannels;
import com.dellwyn.skyline.server.transport.MonitoredChannels;
import com.dellwyn.skyline.server.transport.PeerIdentity;
import com.dellwyn.skyline.server.transport.PeerNetwork;
import io.grpc.BindableService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the roles of one node together. */
final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final NodeSettings settings;
    private final Resources resources = new Resources();

    /** The gateway outlives the handover at a shutdown, so that its queries follow their zones. */
    private final Resources gatewayResources = new Resources();

    Node(NodeConfig config) {
        this.config = config;
        this.settings = config.getSettings();
    }

    /** Starts the roles and then blocks. It ends only by an exception, when the node cannot go on. */
    void run() throws IOException {
        ClassArchiveBuilder.startIfNeeded(resources);
        config.checkExposure();
        NodeSecurity security = resources.addResource(new NodeSecurity(config));
        GatewayOptions gatewayOptions = security.createGatewayOptions();
        resources.addResource(DataDirectory.lockDirectory(config.getDataDirectory()));
        WarmupSchedule warmup = WarmupSchedule.startWarmup(config);
        CompilerDirectives.applyIfEnabled(config.getDataDirectory());
        HeapTrimmer.startIfSupported(resources);
        ViewStore views = new ViewStore(config.getDataDirectory(), config.getNodeId(), settings.getPartitionCount());
        NodeRuntime runtime = new SystemRuntime(() -> views.get().getTickSchedule());
        ControlOptions controlOptions = config.toControlOptions();
        ProcessFence fence = new ProcessFence(controlOptions, views, runtime.createUniqueId());
        NodeMetrics metrics = resources.addResource(new NodeMetrics());
        security.registerMeters(metrics.getRegistry());
        PeerNetwork network = resources.addResource(new PeerNetwork(
                new PeerIdentity(
                        settings.getClusterName(),
                        config.getNodeId(),
                        Versions.getBuildVersion(),
                        runtime.getVersionRange(),
                        views::getActiveVersion,
                        views::getClusterId),
                nodeId -> controlOptions.findPeerAddress(nodeId, views).orElse(null),
                security.getPeerTls()));
        MonitoredChannels channels = resources.addResource(new MonitoredChannels(
                new MeteredChannels(fence.addIdentityHeader(network), metrics.getRegistry()), runtime));
        BackendRoles roles = resources.addResource(new BackendRoles(
                config,
                views,
                new NodeEnvironment(
                        runtime,
                        channels,
                        StorageOptions.DEFAULT,
                        metrics.getRegistry(),
                        metrics::summarizeMeters,
                        warmup::isRunning)));
        resources.addResource(gatewayResources);
        ControlAgent agent =
                resources.addResource(new ControlAgent(controlOptions, views, fence, channels, roles, runtime));
        List<BindableService> services = new ArrayList<>(roles.getServices());
        services.addAll(agent.getServices());
        network.startServer(
                HostPort.parse(settings.getPeerAddress()).toSocketAddress(),
                Stream.concat(roles.getServices().stream().map(agent::guardService), agent.getServices().stream())
                        .toList());
        network.serveLocally(services);
        agent.start();
        LOG.info(
                "Node {} of version {} with roles {} listens for peers on {}",
                config.getNodeId(),
                Versions.getBuildVersion(),
                settings.getRolesList(),
                settings.getPeerAddress());
        metrics.getRegistry()
                .gauge(
                        "skyline.node.waiting",
                        agent,
                        current -> current.findWaitingReason().isPresent() ? 1 : 0);
        // A wait for the operator has no time limit, so a service manager must see meanwhile that the node is alive.
        Optional<ProbeServer> waitingServer = agent.findWaitingReason().map(reason -> {
            LOG.info("{}", reason);
            return gatewayResources.addResource(ProbeServer.startWhileWaiting(
                    gatewayOptions,
                    () -> agent.findWaitingReason().orElse("the node is starting"),
                    metrics.getRegistry()));
        });
        CompletableFuture.anyOf(CompletableFuture.allOf(agent.getJoined(), warmup.getKernelsEnd()), agent.getFailure())
                .join();
        waitingServer.ifPresent(ProbeServer::releasePort);
        if (config.hasRole(Roles.GATEWAY)) {
            FleetClient fleet = gatewayResources.addResource(
                    new FleetClient(channels, views, agent.getAdmin()::getClusterLoad, metrics.getRegistry(), runtime));
            roles.getLedger().addClientUsage(fleet::countCacheBytes);
            boolean runsEngines = views.get()
                    .findMember(config.getNodeId())
                    .filter(Roles::runsEngines)
                    .isPresent();
            GatewayRole gateway = gatewayResources.addResource(new GatewayRole(
                    config.getNodeId(),
                    runtime,
                    gatewayOptions.fitEventLoops(runtime.getCoreCount(), runsEngines),
                    fleet,
                    channels,
                    views,
                    agent.getAdmin(),
                    roles.getLedger(),
                    metrics.getRegistry()));
            // This runs first at a shutdown, so that load balancers notice it during the handover.
            resources.addResource(() -> gateway.announceShutdown(
                    settings.hasShutdownDelaySeconds()
                            ? Duration.ofSeconds(settings.getShutdownDelaySeconds())
                            : null));
        } else {
            gatewayResources.addResource(
                    ProbeServer.startForMember(gatewayOptions, agent.getAdmin(), metrics.getRegistry()));
        }
        LOG.info(
                "Node {} has joined the cluster at {}",
                config.getNodeId(),
                config.toMember().getUrl());
        PooledCompilation.startIfNeeded(config, views, warmup, resources);
        agent.getFailure().join();
    }

    @Override
    public void close() {
        LOG.info("Node {} is shutting down", config.getNodeId());
        resources.close();
    }
}
