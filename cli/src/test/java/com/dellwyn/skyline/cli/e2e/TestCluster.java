package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Node processes, started and stopped with the distribution's command line. */
final class TestCluster implements AutoCloseable {
    /** The gateway refuses a lower time that looks like epoch seconds, which a restored truck may have. */
    private static final long MIN_REMOVAL_TIME_MS = 10_000_000_000L;

    static final int PARTITION_COUNT = 4;

    final Distribution distribution;
    final Path dataDirectory;
    final SkylineClient client;
    private int prefixCount;

    TestCluster(Distribution distribution) throws IOException {
        this(distribution, 3);
    }

    TestCluster(Distribution distribution, int nodeCount) throws IOException {
        this.distribution = distribution;
        dataDirectory = Files.createTempDirectory(distribution.directory, "cluster");
        distribution
                .startSkyline(
                        "cluster",
                        "start",
                        "--data-dir",
                        dataDirectory,
                        "--nodes",
                        nodeCount,
                        "--partitions",
                        PARTITION_COUNT)
                .awaitSuccess();
        client = new SkylineClient(new ClientOptions(getUrls()).setTimeout(Program.TIMEOUT));
    }

    void startNodes() {
        distribution
                .startSkyline("cluster", "start", "--data-dir", dataDirectory)
                .awaitSuccess();
    }

    List<NodeProcess> getNodes() {
        return LocalCluster.open(dataDirectory).getNodes();
    }

    List<String> getUrls() {
        return getNodes().stream().map(NodeProcess::url).toList();
    }

    /** Starts a command that connects to this cluster. {@code words} is split at spaces, {@code arguments} are not. */
    Program startCommand(String words, Object... arguments) {
        Stream<Object> connection = Stream.of("--url", String.join(",", getUrls()), "--timeout", 120);
        return distribution.startSkyline(
                Stream.of(Arrays.stream(words.split(" ")), Arrays.stream(arguments), connection)
                        .flatMap(stream -> stream)
                        .toArray());
    }

    /** Returns a new prefix for truck ids, so that a test with old times meets no tombstone. */
    String createIdPrefix() {
        return "t" + prefixCount++ + "-";
    }

    List<Update> exportTrucks() {
        List<Update> trucks = new ArrayList<>();
        client.exportFleet(page -> trucks.addAll(page.getTrucksList()));
        return trucks;
    }

    void removeAllTrucks() {
        List<Update> removals = exportTrucks().stream()
                .map(truck -> Update.newBuilder()
                        .setTruckId(truck.getTruckId())
                        .setObservedAtMs(Math.max(truck.getObservedAtMs() + 1, MIN_REMOVAL_TIME_MS))
                        .setRemove(true)
                        .build())
                .toList();
        assertThat(client.applyUpdates(removals)).allMatch(UpdateResult::getApplied);
    }

    /** Returns a cut that includes every acknowledged update. */
    List<Long> readCurrentCut() {
        List<List<Long>> cuts = new ArrayList<>();
        client.exportFleet(page -> cuts.add(page.getCutList()));
        return cuts.getFirst();
    }

    String formatMinCutOption() {
        return readCurrentCut().stream().map(String::valueOf).collect(Collectors.joining(",", "--min-cut=", ""));
    }

    static boolean coversCut(List<Long> cut, List<Long> minCut) {
        return IntStream.range(0, minCut.size()).allMatch(partition -> cut.get(partition) >= minCut.get(partition));
    }

    static SkylineRequest.Builder createQuery(double lat, double lon, double threshold) {
        return SkylineRequest.newBuilder()
                .setPickup(SkylineClient.createPickup(lat, lon))
                .setThreshold(threshold);
    }

    @Override
    public void close() {
        client.close();
        distribution
                .startSkyline("cluster", "stop", "--data-dir", dataDirectory)
                .awaitSuccess();
        assertThat(getNodes()).noneMatch(NodeProcess::isRunning);
    }
}
