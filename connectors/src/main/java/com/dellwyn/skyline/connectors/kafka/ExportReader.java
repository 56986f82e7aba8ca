package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.client.SkylineClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Reads one export as changes, and the feed in between, so that the export may take longer than the feed's retention.
 *
 * <p>Invariant: no exported truck follows one of its changes.
 */
final class ExportReader implements AutoCloseable {
    private static final Duration FEED_INTERVAL = Duration.ofSeconds(2);

    /** The feed is read only between pages, so they shrink while Kafka takes longer than this for one. */
    private static final Duration TARGET_PAGE_DURATION = Duration.ofMillis(500);

    private static final int MIN_PAGE_CHANGE_COUNT = 100;

    /** A page of the feed with this many changes shows a backlog. */
    private static final int MAX_PAGE_CHANGE_COUNT = 2_000;

    private final SkylineClient client;
    private final LongSupplier monotonicNanos;
    private final Stream<ExportPage> export;
    private final Iterator<ExportPage> exportPages;
    private final Queue<Change> unpublishedTrucks = new ArrayDeque<>();
    private final Set<String> changedTruckIds = new HashSet<>();
    private List<Long> cut = List.of();
    private long receivedCount;
    private boolean hasAllPages;
    private boolean mayReadFeed;
    private long nextFeedReadNanos;
    private int pageChangeCount = MIN_PAGE_CHANGE_COUNT;
    private long lastPageNanos;

    ExportReader(SkylineClient client, LongSupplier monotonicNanos) {
        this.client = client;
        this.monotonicNanos = monotonicNanos;
        export = client.exportFleet();
        exportPages = export.iterator();
        lastPageNanos = monotonicNanos.getAsLong();
        nextFeedReadNanos = lastPageNanos + FEED_INTERVAL.toNanos();
    }

    /** Only the last page has {@code through}. */
    ChangePage readPage() {
        // The feed gets at most every second page, so that the export ends at any rate of changes.
        if (mayReadFeed && monotonicNanos.getAsLong() - nextFeedReadNanos >= 0) {
            mayReadFeed = false;
            return readFeedPage();
        }
        mayReadFeed = true;
        resizePage();
        if (unpublishedTrucks.isEmpty()) {
            receiveExportPage();
        }
        ChangePage.Builder page = ChangePage.newBuilder();
        while (!unpublishedTrucks.isEmpty() && page.getChangesCount() < pageChangeCount) {
            Change truck = unpublishedTrucks.remove();
            if (!changedTruckIds.remove(truck.getTruckId())) {
                page.addChanges(truck);
            }
        }
        return (hasAllPages && unpublishedTrucks.isEmpty() ? page.addAllThrough(cut) : page).build();
    }

    @Override
    public void close() {
        export.close();
    }

    /** It grows slowly, because a quota admits a burst before it throttles. */
    private void resizePage() {
        long nowNanos = monotonicNanos.getAsLong();
        pageChangeCount = nowNanos - lastPageNanos > TARGET_PAGE_DURATION.toNanos()
                ? Math.max(MIN_PAGE_CHANGE_COUNT, pageChangeCount / 4)
                : Math.min(MAX_PAGE_CHANGE_COUNT, pageChangeCount + MIN_PAGE_CHANGE_COUNT / 4);
        lastPageNanos = nowNanos;
    }

    private ChangePage readFeedPage() {
        ChangePage page = client.readChanges(cut, Duration.ZERO);
        cut = page.getThroughList();
        page.getChangesList().forEach(change -> changedTruckIds.add(change.getTruckId()));
        if (page.getChangesCount() < MAX_PAGE_CHANGE_COUNT) {
            nextFeedReadNanos = monotonicNanos.getAsLong() + FEED_INTERVAL.toNanos();
        }
        return page.toBuilder().clearThrough().build();
    }

    private void receiveExportPage() {
        ExportPage page = exportPages.next();
        if (cut.isEmpty()) {
            cut = page.getCutList();
        }
        page.getTrucksList().forEach(truck -> unpublishedTrucks.add(ChangeEncoder.convertExportedTruck(truck)));
        // An earlier attempt may have published a truck that has been removed since.
        page.getAbsentTrucksList()
                .forEach(truck -> unpublishedTrucks.add(
                        Change.newBuilder().setTruckId(truck.getTruckId()).build()));
        receivedCount += unpublishedTrucks.size();
        hasAllPages = receivedCount >= page.getTotalTruckCount() + page.getTotalAbsentTruckCount();
    }
}
