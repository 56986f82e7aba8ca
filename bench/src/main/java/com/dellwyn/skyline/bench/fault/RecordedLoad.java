package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.history.Feed;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Interval;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.transport.Endpoints;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** All clients of a fault run, and the history that they record. */
final class RecordedLoad implements AutoCloseable {
    private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(90);
    private static final int MAX_PENDING_UPDATES = 1_000_000;
    private static final double MAX_FULLY_SAMPLED_SCALE = 0.2;
    private static final int MARKED_QUERY_COUNT = 12;
    private static final long STALL_CHECK_INTERVAL_MS = 10;
    private static final long MIN_STALL_NS = Duration.ofMillis(100).toNanos();

    final History history;
    final Feed feed;
    final Violations violations = new Violations();
    final Gateways gateways;
    final WriteLoad writes;
    final WatchLoad watches;

    private final Workload workload;
    private final SkylineClient client;
    private final LoadTasks tasks;
    private final ReadLoad reads;
    private final FeedLoad feeds;
    private final BookingLoad bookings;
    private final List<MarkedWatch> markedWatches = new ArrayList<>();
    private volatile boolean isClosed;
    private OptionalLong pauseStartNs = OptionalLong.empty();

    RecordedLoad(Endpoints endpoints, Workload workload) throws IOException {
        this.workload = workload;
        tasks = new LoadTasks();
        // The client must not mark a frame that waited in the gateway, because the checker looks for those.
        client = new SkylineClient(endpoints
                .createClientOptions()
                .setTimeout(CLIENT_TIMEOUT)
                .setMaxFrameDelay(Duration.ofDays(1))
                .setMaxPendingUpdates(MAX_PENDING_UPDATES));
        history = new History(client.getStatus().getPartitionsCount());
        feed = new Feed(history.getPartitionCount(), violations);
        gateways = new Gateways(endpoints);
        writes = new WriteLoad(history, gateways, client, workload);
        watches = new WatchLoad(history, violations, workload);
        reads = new ReadLoad(history, violations, gateways);
        bookings = new BookingLoad(history, violations, gateways, writes);
        feeds = new FeedLoad(history, feed, violations, gateways);
    }

    /** The oracle's time for an answer grows with the fleet, so a large fleet has this many times fewer sampled answers. */
    static int computeSamplingDivisor(Workload workload) {
        return (int) Math.ceil(workload.scale() / MAX_FULLY_SAMPLED_SCALE);
    }

    StatusResponse getStatus() {
        return client.getStatus();
    }

    /** Loads the fleet into the cluster, which must be empty, and starts every stream. */
    void startLoad() {
        client.exportFleet(page -> {
            if (page.getTotalTruckCount() > 0) {
                throw new IllegalArgumentException("the cluster has %d trucks, but --fault needs a new cluster"
                        .formatted(page.getTotalTruckCount()));
            }
        });
        Thread.ofPlatform().daemon().name("stall-recorder").start(this::recordStalls);
        writes.loadFleet();
        bookings.startStreams(tasks, reads, workload);
        reads.startStreams(tasks, writes, workload);
        writes.startStreams(tasks);
        watches.startQueries(client, tasks);
        feeds.startStreams(tasks);
        var generator = new QueryGenerator(workload);
        for (int index = 0; index < gateways.getCount(); index++) {
            List<Subscribe> queries = Stream.generate(generator::createQuery)
                    .limit(MARKED_QUERY_COUNT)
                    .toList();
            markedWatches.add(new MarkedWatch(history, violations, gateways.getChannel(index), queries));
            markedWatches.getLast().startStream(tasks);
        }
    }

    /** Must be called before a node is paused. */
    void startGatewayPause() {
        pauseStartNs = OptionalLong.of(pauseStartNs.orElse(history.getTimeNs()));
    }

    /** Must be called once every node runs again. */
    void endGatewayPause() {
        pauseStartNs.ifPresent(startNs -> history.gatewayPauses.add(new Interval(startNs, history.getTimeNs())));
        pauseStartNs = OptionalLong.empty();
    }

    /** Stops every stream, and completes the history with the final state. */
    void finishLoad() {
        bookings.stopStreams();
        tasks.finishTasks();
        writes.waitForResults();
        watches.finishQueries();
        markedWatches.forEach(watch -> watch.finishStream("gateway " + markedWatches.indexOf(watch)));
        reads.readFinalState();
        feeds.readFinalFeeds();
    }

    @Override
    public void close() {
        isClosed = true;
        bookings.stopStreams();
        tasks.cancelTasks();
        gateways.close();
        client.close();
    }

    private void recordStalls() {
        for (long previousNs = history.getTimeNs(); !isClosed; ) {
            Waits.sleepMs(STALL_CHECK_INTERVAL_MS);
            long nowNs = history.getTimeNs();
            if (nowNs - previousNs > MIN_STALL_NS) {
                history.recorderStalls.add(new Interval(previousNs, nowNs));
            }
            previousNs = nowNs;
        }
    }
}
