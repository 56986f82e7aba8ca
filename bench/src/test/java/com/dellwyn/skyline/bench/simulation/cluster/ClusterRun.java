package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.HistoryChecker;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A cluster under the load of its clients. A scenario injects faults between {@link #startLoad} and {@link #checkHistory}. */
final class ClusterRun {
    /** A call that began during a fault can take 5 s to fail, and an election may follow. */
    private static final Duration WRITE_RECOVERY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration QUERY_RECOVERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FULL_RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    /** As in the fault benchmark, freshness counts from 2 s after all nodes have rejoined or are ready. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    private static final Duration HEALTHY_PHASE = SETTLING_TIME.plusSeconds(3);

    final SimulatedCluster cluster;
    final ClientHost clients;
    final RequestLoad requests;
    final FeedFollower feeds;
    final List<WatchClient> watchers = new ArrayList<>();

    private final Simulation simulation;
    private boolean isLoaded = true;

    ClusterRun(Simulation simulation, ClusterSettings settings, Violations violations) {
        this(simulation, settings, violations, settings.partitionCount());
    }

    ClusterRun(Simulation simulation, ClusterSettings settings, Violations violations, int finalPartitionCount) {
        this.simulation = simulation;
        cluster = new SimulatedCluster(simulation, settings);
        clients = new ClientHost(
                simulation, cluster, simulation.drawElement(List.of(20, 80, 250)), violations, finalPartitionCount);
        requests = new RequestLoad(clients);
        feeds = new FeedFollower(clients);
    }

    /** Founds the cluster, stores the fleet, and runs until every query is fresh. */
    void startLoad(Duration maxRequestInterval) {
        startLoad(maxRequestInterval, 3, 0.8);
    }

    /** Each gateway gets one client, which can resume its queries with {@code resumeProbability}. */
    void startLoad(Duration maxRequestInterval, int queriesPerGateway, double resumeProbability) {
        cluster.start();
        requests.writeUpdates(IntStream.range(0, clients.generator.truckCount)
                .mapToObj(clients.generator::createFullUpdate)
                .toList());
        for (SimulatedMachine machine : cluster.machines) {
            watchers.add(new WatchClient(
                    clients, machine.getNodeId(), queriesPerGateway, simulation.drawBoolean(resumeProbability)));
        }
        repeatWhile(() -> isLoaded, maxRequestInterval, requests::sendRandomRequest);
        repeatWhile(
                () -> isLoaded,
                Duration.ofSeconds(2),
                () -> simulation.drawElement(watchers).moveRandomQuery());
        repeatWhile(() -> isLoaded, Duration.ofSeconds(2), feeds::readNextPages);
        awaitFreshQueries();
    }

    /** Repeats the request for the history's partition count until control has it. */
    void addPartitions() {
        int partitionCount = clients.history.getPartitionCount();
        repeatWhile(
                () -> cluster.getLatestView().getState().getPartitionsCount() < partitionCount,
                Duration.ofSeconds(1),
                () -> clients.sendRequest(
                        clients.drawGatewayId(),
                        SkylineGrpc.getAddPartitionsMethod(),
                        AddPartitionsRequest.newBuilder()
                                .setPartitionCount(partitionCount)
                                .build(),
                        (_, status) -> simulation.log("adding partitions returns %s", status.getCode())));
    }

    void stopLoad() {
        isLoaded = false;
    }

    /** Must be called when the last fault has ended. Bounds the recovery, and then runs a healthy phase. */
    void awaitRecovery() {
        AtomicLong rejoinedNs = new AtomicLong(Long.MAX_VALUE);
        repeatWhile(() -> rejoinedNs.get() == Long.MAX_VALUE, Duration.ofMillis(50), () -> {
            if (cluster.testAllNodes(ClusterNode::hasRejoined)) {
                rejoinedNs.set(simulation.getTimeNs());
            }
        });
        awaitWritableTrucks();
        awaitFreshQueries();
        awaitCondition(FULL_RECOVERY_TIMEOUT, "a node is not ready", () -> cluster.testAllNodes(ClusterNode::isReady));
        long readyNs = simulation.getTimeNs();
        simulation.runFor(HEALTHY_PHASE);
        simulation.requireWithin(FULL_RECOVERY_TIMEOUT, Promise.RECOVERY.toString(), cluster::findPendingWork);
        clients.history.healthyIntervals.add(
                new History.Interval(readyNs + SETTLING_TIME.toNanos(), simulation.getTimeNs()));
        clients.history.rejoinedIntervals.add(new History.Interval(
                Math.min(readyNs, rejoinedNs.get()) + SETTLING_TIME.toNanos(), simulation.getTimeNs()));
    }

    /** Ends the load, reads everything, and adds the history's violations. */
    void checkHistory(boolean rereadsFeeds) {
        stopLoad();
        watchers.forEach(watcher -> watcher.closeConnection("the last reconnect"));
        IntStream.range(0, clients.generator.truckCount).forEach(requests::readTruck);
        requests.exportFleet();
        awaitCondition(WRITE_RECOVERY_TIMEOUT, "a request has not ended", () -> !clients.hasPendingRequests());
        awaitFreshQueries();
        watchers.forEach(WatchClient::stop);
        if (rereadsFeeds) {
            feeds.rewindFeeds();
        }
        long[] endCut = requests.getAcknowledgedCut();
        History history = clients.history;
        Streams.concat(
                        history.samples.stream().map(History.Sample::cut),
                        history.exports.stream().map(History.Export::cut))
                .forEach(cut -> Arrays.setAll(endCut, partition -> Math.max(endCut[partition], cut[partition])));
        repeatWhile(() -> !feeds.hasRead(endCut), Duration.ofMillis(200), feeds::readNextPages);
        awaitCondition(
                WRITE_RECOVERY_TIMEOUT,
                "a change feed is incomplete",
                () -> feeds.hasRead(endCut) && !clients.hasPendingRequests());

        new HistoryChecker(history, feeds.feed, clients.violations).checkHistory();
    }

    private void awaitWritableTrucks() {
        int startIndex = requests.writeCalls.size();
        int truckCount = clients.generator.truckCount;
        BooleanSupplier hasWrittenAll = () -> requests.writeCalls.stream()
                .skip(startIndex)
                .anyMatch(call -> call.isAcknowledged() && call.updateCount() == truckCount);
        repeatWhile(
                () -> !hasWrittenAll.getAsBoolean(),
                Duration.ofMillis(400),
                () -> requests.writeUpdates(IntStream.range(0, truckCount)
                        .mapToObj(clients.generator::createPriceUpdate)
                        .toList()));
        awaitCondition(WRITE_RECOVERY_TIMEOUT, "a truck takes no update", hasWrittenAll);
    }

    void awaitFreshQueries() {
        long[] cut = requests.getAcknowledgedCut();
        simulation.requireWithin(
                QUERY_RECOVERY_TIMEOUT,
                Promise.RECOVERY.toString(),
                () -> watchers.stream()
                        .flatMap(watcher -> watcher.queries.values().stream())
                        .filter(query -> !query.isFreshAt(cut))
                        .map(query -> query.trace.name() + " is not fresh")
                        .findFirst()
                        .orElse(null));
    }

    private void awaitCondition(Duration timeout, String failure, BooleanSupplier condition) {
        simulation.requireWithin(timeout, Promise.RECOVERY.toString(), () -> condition.getAsBoolean() ? null : failure);
    }

    private void repeatWhile(BooleanSupplier condition, Duration maxInterval, Runnable action) {
        simulation.schedule(simulation.getRandom().nextLong(maxInterval.toNanos()), () -> {
            if (condition.getAsBoolean()) {
                action.run();
                repeatWhile(condition, maxInterval, action);
            }
        });
    }
}
