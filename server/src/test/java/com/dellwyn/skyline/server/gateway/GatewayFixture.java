package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.dellwyn.skyline.server.transport.PeerHealth;
import com.google.common.reflect.Reflection;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** A gateway on a loopback port, with a fake fleet and two fake coordinators on ports of their own. */
final class GatewayFixture implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    static final long HEAP_BYTES = 2L << 30;
    static final int NODE_ID = 100;

    /** Splits each cube face at v = {@code splitV}. On face 0, v is about 0 at latitude 39. */
    record View(long version, double splitV, List<Integer> nodeIds, int partitionCount, int evaluatorCount)
            implements ClusterView {
        View(long version, double splitV, List<Integer> nodeIds) {
            this(version, splitV, nodeIds, 2);
        }

        View(long version, double splitV, List<Integer> nodeIds, int partitionCount) {
            this(version, splitV, nodeIds, partitionCount, 1);
        }

        View withTwoEvaluators() {
            return new View(version, splitV, nodeIds, partitionCount, 2);
        }

        @Override
        public long getVersion() {
            return version;
        }

        @Override
        public int getNodeCount() {
            return nodeIds.size();
        }

        @Override
        public int getPartitionCount() {
            return partitionCount;
        }

        @Override
        public List<Integer> getReplicaNodeIds(int partition) {
            return List.of(FakeFleet.LEADER_NODE_ID, FakeFleet.LEADER_NODE_ID + 1);
        }

        @Override
        public int findRegion(FacePoint position) {
            return 0;
        }

        @Override
        public ZoneRoute findZone(FacePoint pickup, String equipment, int queryHash) {
            boolean isNorth = pickup.v() >= splitV;
            Tile tile = new Tile(pickup.face(), -1, 1, isNorth ? splitV : -1, isNorth ? 1 : splitV);
            return new ZoneRoute(
                    ZoneKey.newBuilder()
                            .setTile(Messages.toBounds(tile))
                            .setSelector(equipment)
                            .build(),
                    nodeIds.subList(0, Math.min(evaluatorCount, nodeIds.size())),
                    nodeIds);
        }

        @Override
        public boolean isZoneAssigned(ZoneKey zone, int nodeId) {
            return true;
        }

        @Override
        public List<ZoneKey> getWarmingZones(int nodeId) {
            return List.of();
        }
    }

    final FakeFleet fleet = new FakeFleet();
    final List<FakeCoordinator> coordinators = List.of(new FakeCoordinator(fleet), new FakeCoordinator(fleet));
    final FakeAdmin admin = new FakeAdmin();
    final HeapLedger ledger = new HeapLedger(HEAP_BYTES);
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    final GatewayRole gateway;

    /** The token of the stubs and watch clients that are created from now on. */
    String token;

    String watchPath = "/v1/watch";
    volatile int unreachableNodeId = -1;
    volatile View view = new View(1, 0, List.of(0, 1));

    private final ScheduledExecutorService publisher = Executors.newSingleThreadScheduledExecutor();
    private final List<Server> servers = new ArrayList<>();
    private final List<ManagedChannel> channels = new CopyOnWriteArrayList<>();

    GatewayFixture() {
        this(GatewayOptions.createPlaintext(HOST, 0));
    }

    GatewayFixture(GatewayOptions options) {
        this(options, SystemRuntime.INSTANCE);
    }

    GatewayFixture(GatewayOptions options, NodeRuntime runtime) {
        for (FakeCoordinator coordinator : coordinators) {
            servers.add(startServer(coordinator));
            openChannel(servers.getLast().getPort());
            var _ = publisher.scheduleWithFixedDelay(coordinator::publishFrames, 0, 10, TimeUnit.MILLISECONDS);
        }
        gateway = new GatewayRole(
                NODE_ID,
                runtime,
                options,
                fleet,
                new PeerChannels() {
                    @Override
                    public ManagedChannel getChannel(int nodeId, Lane lane) {
                        return channels.get(nodeId);
                    }

                    @Override
                    public PeerHealth getPeerHealth() {
                        return nodeId -> nodeId < coordinators.size()
                                ? coordinators.get(nodeId).isSilent
                                : nodeId == unreachableNodeId;
                    }
                },
                () -> view,
                admin,
                ledger,
                registry);
    }

    /** Replaces only the monotonic clock. Timers keep running on real time. */
    static NodeRuntime createRuntime(LongSupplier nanoClock) {
        return Reflection.newProxy(
                NodeRuntime.class,
                (_, method, arguments) -> method.getName().equals("getMonotonicNs")
                        ? nanoClock.getAsLong()
                        : method.invoke(SystemRuntime.INSTANCE, arguments));
    }

    static void waitUntilAsserted(ThrowingRunnable assertion) {
        Awaitility.await()
                .pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofSeconds(90))
                .untilAsserted(assertion);
    }

    static boolean containsPickup(ZoneKey zone, QuerySpec spec) {
        return Messages.toTile(zone.getTile()).contains(FacePoint.fromE7(spec.getLatE7(), spec.getLonE7()));
    }

    /** {@code name} omits the prefix of the gateway's metrics. */
    double readGauge(String name) {
        return registry.get("skyline.gateway." + name).gauge().value();
    }

    void waitUntilBudgetsAreEmpty() {
        for (String name : List.of(
                "anonymous.connections",
                "anonymous.bytes",
                "open.requests",
                "streams",
                "queries",
                "unsent.bytes",
                "body.bytes",
                "partial.command.bytes",
                "response.bytes")) {
            waitUntilAsserted(() -> assertThat(readGauge(name)).as(name).isZero());
        }
    }

    SkylineGrpc.SkylineStub createAsyncStub() {
        return SkylineGrpc.newStub(openChannelWithToken());
    }

    SkylineGrpc.SkylineBlockingStub createBlockingStub() {
        return SkylineGrpc.newBlockingStub(openChannelWithToken());
    }

    URI createUri(String scheme, String path) {
        return URI.create("%s://%s:%d%s".formatted(scheme, HOST, gateway.getPort(), path));
    }

    /** Sends a GET if {@code body} is null, else a POST. {@code headers} alternates names and values. */
    HttpResponse<String> sendRequest(String path, String body, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(createUri("http", path));
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        if (headers.length > 0) {
            request.headers(headers);
        }
        return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        gateway.close();
        publisher.shutdownNow();
        channels.forEach(ManagedChannel::shutdownNow);
        servers.forEach(Server::shutdownNow);
    }

    /** The fixed flow-control window lets a client that stops reading block the gateway soon. */
    ManagedChannel openChannel(int port) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(HOST, port)
                .usePlaintext()
                .flowControlWindow(1 << 18)
                .maxInboundMessageSize(channels.size() < coordinators.size() ? 1 << 28 : 4 << 20)
                .build();
        channels.add(channel);
        return channel;
    }

    private Channel openChannelWithToken() {
        Metadata headers = new Metadata();
        if (token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        }
        return ClientInterceptors.intercept(
                openChannel(gateway.getPort()), MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    static Server startServer(BindableService coordinator) {
        try {
            return NettyServerBuilder.forAddress(
                            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), InsecureServerCredentials.create())
                    .addService(coordinator)
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
