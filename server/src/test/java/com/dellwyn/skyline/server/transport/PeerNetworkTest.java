package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.server.launch.LoopbackPorts;
import com.dellwyn.skyline.server.proto.HandshakeGrpc;
import com.dellwyn.skyline.server.proto.IdentityRequest;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.dellwyn.skyline.server.security.Credentials;
import com.dellwyn.skyline.server.security.PeerTls;
import com.dellwyn.skyline.server.security.TlsFiles;
import com.google.common.io.Closer;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerNetworkTest {
    private static final int SERVER_ID = 1;
    private static final int UNKNOWN_ID = 9;

    private final String address = LoopbackPorts.formatAddress(LoopbackPorts.findFreeRange(1));
    private final List<PeerNetwork> networks = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeNetworks() {
        networks.forEach(PeerNetwork::close);
    }

    @Test
    void reconnectsAfterARestart() throws IOException {
        PeerNetwork server = startServer(null);
        PeerNetwork client = createNetwork("test", null);
        assertThat(callNode(client, SERVER_ID)).isEqualTo(ServingStatus.SERVING);

        server.close();
        assertThatThrownBy(() -> callNode(client, SERVER_ID)).hasMessageMatching("(?s)(UNAVAILABLE|CANCELLED).*");

        startServer(null);
        await().atMost(Duration.ofSeconds(30))
                .ignoreExceptions()
                .until(() -> callNode(client, SERVER_ID) == ServingStatus.SERVING);
    }

    @Test
    void callsItsOwnServicesWithoutASocket() throws IOException {
        PeerNetwork network = createNetwork("test", null);
        network.serveLocally(List.of(new HealthStatusManager().getHealthService()));

        assertThat(callNode(network, SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        assertThatThrownBy(() -> callNode(network, 2)).hasMessageContaining("UNAVAILABLE");
        network.close();
        assertThatThrownBy(() -> callNode(network, SERVER_ID)).hasMessageContaining("is closed");
    }

    @Test
    void refusesCallsForAnotherNodeOrCluster() throws IOException {
        startServer(null);

        assertThatThrownBy(() -> callNode(createNetwork("other", null), SERVER_ID))
                .hasMessageContaining("cluster other");
        assertThatThrownBy(() -> callNode(createNetwork("test", null), 2)).hasMessageContaining("for node 2");
        assertThatThrownBy(() -> callNode(createNetwork("test", null), UNKNOWN_ID))
                .hasMessage("UNAVAILABLE: Node 9 has no known address");
    }

    @Test
    void refusesAnotherClusterIdButAnswersItsHandshake() throws IOException {
        serveHealth(createNetwork(SERVER_ID, VersionRange.BUILD, 0, "new"));
        PeerNetwork foreign = createNetwork(2, VersionRange.BUILD, 0, "old");

        assertThatThrownBy(() -> callNode(foreign, SERVER_ID))
                .hasMessageContaining("Node 1 of cluster id new refuses node 2 of cluster id old");
        assertThatThrownBy(() -> callNode(createNetwork(2, VersionRange.BUILD, 0, ""), SERVER_ID))
                .hasMessageContaining("Node 2 has not joined");
        assertThat(HandshakeGrpc.newBlockingStub(foreign.getChannel(SERVER_ID, PeerChannels.Lane.REQUESTS))
                        .getIdentity(IdentityRequest.getDefaultInstance())
                        .getClusterId())
                .isEqualTo("new");
    }

    @ParameterizedTest
    @CsvSource({"7, 7, 7", "7, 8, 7", "7, 8, 8", "8, 9, 0"})
    void acceptsANodeIfBothSupportTheActiveVersions(int minVersion, int maxVersion, int activeVersion)
            throws IOException {
        serveHealth(createNetwork(SERVER_ID, new VersionRange(7, 8), activeVersion == 0 ? 8 : 7, "id"));

        assertThat(callNode(createNetwork(2, new VersionRange(minVersion, maxVersion), activeVersion, "id"), SERVER_ID))
                .isEqualTo(ServingStatus.SERVING);
    }

    @ParameterizedTest
    @CsvSource({"8, 7, 7, 7", "8, 7, 7, 0", "7, 8, 9, 8", "8, 8, 9, 9", "7, 0, 0, 0"})
    void refusesAnotherNodeAndNamesTheVersionsOfBoth(
            int serverVersion, int minVersion, int maxVersion, int activeVersion) throws IOException {
        serveHealth(createNetwork(SERVER_ID, new VersionRange(7, 8), serverVersion, "id"));
        VersionRange versions = new VersionRange(minVersion, maxVersion);

        assertThatThrownBy(() -> callNode(createNetwork(2, versions, activeVersion, "id"), SERVER_ID))
                .hasMessageContaining(
                        "Node 1 of release r8 (cluster versions 7 to 8, active %d) refuses node 2 of release r%d (%s, active %d)",
                        serverVersion, maxVersion, versions, activeVersion);
    }

    @Test
    void refusesACallWithoutACaller() throws IOException {
        serveHealth(createNetwork(SERVER_ID, VersionRange.BUILD, 0, "id"));
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("skyline-target", Metadata.ASCII_STRING_MARSHALLER), "node 1 of cluster test");
        ManagedChannel channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                .proxyDetector(_ -> null)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        try {
            assertThatThrownBy(() -> HealthGrpc.newBlockingStub(channel).check(HealthCheckRequest.getDefaultInstance()))
                    .hasMessageContaining("does not name its caller");
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void acceptsOnlyNodeCertificatesOfItsAuthority() throws IOException {
        Path own = directory.resolve("own");
        Path foreign = directory.resolve("foreign");
        Credentials.create(own, List.of("gateway.example.com", "192.0.2.1"));
        Credentials.create(foreign, List.of());
        TlsFiles nodeFiles = Credentials.getNodeTlsFiles(own);
        startServer(nodeFiles);
        Path authority = nodeFiles.authorityCertificate();
        TlsFiles clientFiles = new TlsFiles(authority, own.resolve("client.pem"), own.resolve("client-key.pem"));
        TlsFiles foreignFiles = new TlsFiles(authority, foreign.resolve("node.pem"), foreign.resolve("node-key.pem"));

        assertThat(callNode(createNetwork("test", nodeFiles), SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        assertThatThrownBy(() -> callNode(createNetwork("test", clientFiles), SERVER_ID))
                .hasMessageContaining("PERMISSION_DENIED");
        assertThatThrownBy(() -> callNode(createNetwork("test", foreignFiles), SERVER_ID))
                .hasMessageContaining("UNAVAILABLE");
        assertThatThrownBy(() -> callNode(createNetwork("test", null), SERVER_ID))
                .hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void trustsEveryAuthorityOfABundleInBothDirections() throws IOException {
        List<TlsFiles> identities = new ArrayList<>();
        Path bundle = directory.resolve("bundle.pem");
        for (String name : List.of("old", "new", "foreign")) {
            Credentials.create(directory.resolve(name), List.of());
            TlsFiles files = Credentials.getNodeTlsFiles(directory.resolve(name));
            identities.add(new TlsFiles(bundle, files.certificate(), files.privateKey()));
        }
        Files.writeString(
                bundle,
                Files.readString(directory.resolve("old/ca.pem")) + Files.readString(directory.resolve("new/ca.pem")));
        TlsFiles foreignFiles = identities.removeLast();

        for (TlsFiles serverFiles : identities) {
            try (PeerNetwork _ = startServer(serverFiles)) {
                for (TlsFiles clientFiles : identities) {
                    assertThat(callNode(createNetwork("test", clientFiles), SERVER_ID))
                            .isEqualTo(ServingStatus.SERVING);
                }
                assertThatThrownBy(() -> callNode(createNetwork("test", foreignFiles), SERVER_ID))
                        .hasMessageContaining("UNAVAILABLE");
            }
        }
        startServer(foreignFiles);
        assertThatThrownBy(() -> callNode(createNetwork("test", identities.getFirst()), SERVER_ID))
                .hasMessageContaining("UNAVAILABLE");
    }

    @Test
    void newConnectionsReplaceIdleOnesAndAPeerStillConnects() throws IOException {
        startServer(null);
        List<Socket> idleSockets = new ArrayList<>();
        try (Closer closer = Closer.create()) {
            for (int index = 0; index <= PeerPortGuard.MAX_ANONYMOUS_COUNT; index++) {
                idleSockets.add(closer.register(new Socket()));
                idleSockets.getLast().connect(HostPort.parse(address).toSocketAddress());
            }

            // A keepalive or handshake timeout would end the connection without a reset.
            idleSockets.getFirst().setSoTimeout(90_000);
            assertThatThrownBy(() -> idleSockets.getFirst().getInputStream().readAllBytes())
                    .isInstanceOf(SocketException.class);
            assertThat(callNode(createNetwork("test", null), SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        }
    }

    @Test
    void gatewayCertificateIsNoMemberInEitherDirection() throws IOException {
        Credentials.create(directory, List.of("a.example.com"));
        TlsFiles nodeFiles = Credentials.getNodeTlsFiles(directory);
        TlsFiles gatewayFiles = Credentials.getGatewayTlsFiles(directory);

        try (PeerNetwork _ = startServer(nodeFiles)) {
            assertThatThrownBy(() -> callNode(createNetwork("test", gatewayFiles), SERVER_ID))
                    .hasMessageContaining("UNAVAILABLE");
        }
        startServer(gatewayFiles);
        assertThatThrownBy(() -> callNode(createNetwork("test", nodeFiles), SERVER_ID))
                .hasStackTraceContaining(TlsFiles.NODE_NAME);
    }

    @Test
    void laterHandshakesUseANewIdentity() throws IOException {
        Credentials.create(directory.resolve("old"), List.of());
        Credentials.create(directory.resolve("new"), List.of());
        TlsFiles oldFiles = Credentials.getNodeTlsFiles(directory.resolve("old"));
        TlsFiles newFiles = Credentials.getNodeTlsFiles(directory.resolve("new"));
        PeerTls tls = createTls(oldFiles);
        PeerNetwork server = new PeerNetwork(PeerIdentity.createUnbound("test", SERVER_ID), _ -> address, tls);
        networks.add(server);
        serveHealth(server);
        assertThat(callNode(createNetwork("test", oldFiles), SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        assertThat(callNode(server, SERVER_ID)).isEqualTo(ServingStatus.SERVING);

        tls.setIdentity(PeerTls.Identity.readFiles(newFiles));

        assertThat(callNode(createNetwork("test", newFiles), SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        assertThatThrownBy(() -> callNode(createNetwork("test", oldFiles), SERVER_ID))
                .hasMessageContaining("UNAVAILABLE");
        // Another lane has a connection of its own, on which the node is a client with the new identity.
        assertThat(HealthGrpc.newBlockingStub(server.getChannel(SERVER_ID, PeerChannels.Lane.CONSENSUS))
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(ServingStatus.SERVING);
    }

    @Test
    void openConnectionEndsWithTheTrustInItsAuthority() throws IOException {
        Credentials.create(directory.resolve("old"), List.of());
        Credentials.create(directory.resolve("new"), List.of());
        TlsFiles oldFiles = Credentials.getNodeTlsFiles(directory.resolve("old"));
        TlsFiles newFiles = Credentials.getNodeTlsFiles(directory.resolve("new"));
        Path bundle = Files.writeString(
                directory.resolve("bundle.pem"),
                Files.readString(oldFiles.authorityCertificate()) + Files.readString(newFiles.authorityCertificate()));
        PeerTls tls = createTls(new TlsFiles(bundle, newFiles.certificate(), newFiles.privateKey()));
        networks.add(serveHealth(new PeerNetwork(PeerIdentity.createUnbound("test", SERVER_ID), _ -> address, tls)));
        Future<?> trustedCall = startWatch(createNetwork("test", newFiles));
        PeerNetwork withdrawn =
                createNetwork("test", new TlsFiles(bundle, oldFiles.certificate(), oldFiles.privateKey()));
        Future<?> withdrawnCall = startWatch(withdrawn);

        tls.setIdentity(PeerTls.Identity.readFiles(newFiles));

        await().atMost(Duration.ofSeconds(30)).until(withdrawnCall::isDone);
        assertThatThrownBy(() -> callNode(withdrawn, SERVER_ID)).hasMessageContaining("UNAVAILABLE");
        assertThatThrownBy(() -> trustedCall.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }

    @Test
    void connectedNodeOutlastsTheReplacementOfTheAuthority() throws IOException {
        Credentials.create(directory.resolve("old"), List.of());
        Credentials.create(directory.resolve("new"), List.of());
        TlsFiles oldFiles = Credentials.getNodeTlsFiles(directory.resolve("old"));
        TlsFiles newFiles = Credentials.getNodeTlsFiles(directory.resolve("new"));
        PeerTls tls = createTls(oldFiles);
        PeerNetwork node =
                serveHealth(new PeerNetwork(PeerIdentity.createUnbound("test", SERVER_ID), _ -> address, tls));
        networks.add(node);
        Future<?> oldCall = startWatch(node);

        tls.setIdentity(PeerTls.Identity.readFiles(newFiles));

        assertThat(callNode(node, SERVER_ID)).isEqualTo(ServingStatus.SERVING);
        await().atMost(Duration.ofSeconds(30)).until(oldCall::isDone);
        assertThat(callNode(node, SERVER_ID)).isEqualTo(ServingStatus.SERVING);
    }

    /** Returns a future that completes when the call fails. */
    private static Future<?> startWatch(PeerNetwork network) {
        var responses = HealthGrpc.newBlockingStub(network.getChannel(SERVER_ID, PeerChannels.Lane.REQUESTS))
                .watch(HealthCheckRequest.getDefaultInstance());
        responses.next();
        return CompletableFuture.supplyAsync(responses::hasNext, Thread::startVirtualThread);
    }

    private static PeerTls createTls(TlsFiles files) {
        try {
            PeerTls tls = new PeerTls();
            tls.setIdentity(PeerTls.Identity.readFiles(files));
            return tls;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private PeerNetwork startServer(TlsFiles tls) throws IOException {
        return serveHealth(createNetwork("test", tls));
    }

    private PeerNetwork serveHealth(PeerNetwork server) throws IOException {
        server.startServer(
                HostPort.parse(address).toSocketAddress(), List.of(new HealthStatusManager().getHealthService()));
        return server;
    }

    private PeerNetwork createNetwork(String clusterName, TlsFiles tls) {
        return createNetwork(PeerIdentity.createUnbound(clusterName, SERVER_ID), tls);
    }

    private PeerNetwork createNetwork(int nodeId, VersionRange versions, int activeVersion, String clusterId) {
        return createNetwork(
                new PeerIdentity("test", nodeId, "r" + versions.max(), versions, () -> activeVersion, () -> clusterId),
                null);
    }

    private PeerNetwork createNetwork(PeerIdentity identity, TlsFiles tls) {
        networks.add(new PeerNetwork(
                identity, nodeId -> nodeId == UNKNOWN_ID ? null : address, tls == null ? null : createTls(tls)));
        return networks.getLast();
    }

    private static ServingStatus callNode(PeerNetwork network, int nodeId) {
        return HealthGrpc.newBlockingStub(network.getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                .withDeadlineAfter(30, TimeUnit.SECONDS)
                .check(HealthCheckRequest.getDefaultInstance())
                .getStatus();
    }
}
