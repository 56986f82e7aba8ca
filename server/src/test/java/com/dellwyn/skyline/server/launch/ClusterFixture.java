package com.dellwyn.skyline.server.launch;

import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.proto.ControlPolicy;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A configured local cluster with small heaps and a short replacement delay, whose processes end with the test. */
final class ClusterFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final int PARTITION_COUNT = 4;

    final LocalCluster cluster;

    ClusterFixture(Path directory, int nodeCount) {
        this(directory, nodeCount, PARTITION_COUNT);
    }

    ClusterFixture(Path directory, int nodeCount, int partitionCount) {
        cluster = LocalCluster.create(new LocalCluster.Options(directory, nodeCount, partitionCount, 0));
        cluster.getNodes()
                .forEach(node -> cluster.updateSettings(
                        node.id(),
                        settings -> settings.setHeapMb(384)
                                .setPolicy(ControlPolicy.newBuilder().setReplacementDelaySeconds(1))));
    }

    static void waitForStatus(SkylineClient client, Consumer<StatusResponse> assertion) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(250))
                .untilAsserted(() -> assertion.accept(client.getStatus()));
    }

    static void extractGoldenArchive(String name, Path directory) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(ClusterFixture.class.getResourceAsStream("/golden/" + name))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
            }
        }
    }

    static Update createUpdate(String truckId) {
        return Update.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(1)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(Fix.newBuilder().setLat(41.9).setLon(-87.6))
                .build();
    }

    HttpResponse<String> fetchPath(int nodeId, String path) throws IOException, InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create(cluster.getNode(nodeId).url() + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    /** Returns a client of the nodes that are configured now. */
    SkylineClient openClient() {
        return new SkylineClient(new ClientOptions(
                        cluster.getNodes().stream().map(NodeProcess::url).toList())
                .setTimeout(TIMEOUT));
    }

    void killNode(int nodeId) {
        cluster.getNode(nodeId).findProcess().ifPresent(process -> {
            process.destroyForcibly();
            process.onExit().join();
        });
    }

    void eraseData(int nodeId) {
        try {
            MoreFiles.deleteDirectoryContents(
                    cluster.getNode(nodeId).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        cluster.getNodes().forEach(node -> killNode(node.id()));
    }
}
