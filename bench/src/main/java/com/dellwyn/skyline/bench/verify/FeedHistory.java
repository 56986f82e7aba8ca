package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.client.SkylineClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The fleet according to an export and the change feeds after it. It is exact with other writers and with unknown
 * outcomes, but trusts the cluster's records and adds to its load.
 */
public final class FeedHistory implements FleetHistory {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_EMPTY_POLL_COUNT = 500;
    private static final int MAX_PENDING_PAGE_COUNT = 8;

    private final List<SkylineClient> clients;
    private Oracle oracle = new Oracle();
    private long[] cut = {};
    private boolean isConsistent;

    /** The partitions' feeds are divided among {@code clients}. */
    public FeedHistory(List<SkylineClient> clients) {
        this.clients = clients;
    }

    @Override
    public void initializeFleet() {
        Oracle target = new Oracle();
        oracle = target;
        Queue<CompletableFuture<Void>> pendingPages = new ArrayDeque<>();
        clients.getFirst().exportFleet(page -> {
            cut = Cuts.toArray(page.getCutList());
            pendingPages.add(
                    CompletableFuture.runAsync(() -> page.getTrucksList().forEach(target::addExportedRow)));
            if (pendingPages.size() > MAX_PENDING_PAGE_COUNT) {
                pendingPages.remove().join();
            }
        });
        pendingPages.forEach(CompletableFuture::join);
        isConsistent = true;
    }

    @Override
    public long[] getCut() {
        return cut.clone();
    }

    /** After a failure, the next call exports the fleet again and returns empty. */
    @Override
    public Optional<Oracle> advanceTo(long[] newCut) {
        if (!isConsistent) {
            initializeFleet();
            return Optional.empty();
        }
        isConsistent = false;
        // A truck that changed partition appears in several feeds, and its highest version counts.
        Map<String, Long> versions = new ConcurrentHashMap<>();
        Oracle target = oracle;
        IntStream.range(0, cut.length)
                .parallel()
                .forEach(partition -> applyFeed(partition, cut[partition], newCut[partition], versions, target));
        cut = newCut.clone();
        isConsistent = true;
        return Optional.of(oracle);
    }

    private void applyFeed(int partition, long from, long to, Map<String, Long> versions, Oracle target) {
        int emptyPollCount = 0;
        for (long after = from; after < to; ) {
            ChangesResponse page = clients.get(partition % clients.size()).getChanges(partition, after);
            for (Change change : page.getChangesList()) {
                if (change.getSequence() <= to) {
                    versions.compute(change.getTruckId(), (_, version) -> {
                        if (version != null && version > change.getVersion()) {
                            return version;
                        }
                        applyChange(change, target);
                        return change.getVersion();
                    });
                }
            }
            if (page.getThrough() > after) {
                after = page.getThrough();
            } else if (++emptyPollCount < MAX_EMPTY_POLL_COUNT) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            } else {
                throw new IllegalStateException("the feed of partition %d ends at sequence %d, but a cut names %d"
                        .formatted(partition, after, to));
            }
        }
    }

    private static void applyChange(Change change, Oracle target) {
        if (change.hasTruck()) {
            target.putTruck(change.getTruck());
        } else {
            target.removeTruck(change.getTruckId());
        }
    }
}
