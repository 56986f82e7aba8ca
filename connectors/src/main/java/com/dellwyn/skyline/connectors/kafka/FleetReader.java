package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.client.SkylineClient;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the export and then the feed, a page at a time. Only a page's last record has the offset that follows the page. An
 * interrupted export starts again at a later cut, so it takes no truck back.
 */
final class FleetReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FleetReader.class);
    static final Map<String, String> SOURCE_PARTITION = Map.of("feed", "fleet");
    private static final String CUT_KEY = "after";
    private static final Duration FEED_WAIT = Duration.ofSeconds(1);
    private static final long RETRY_DELAY_MS = 1_000;
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);
    private static final String HEARTBEAT_TOPIC_SUFFIX = "-heartbeats";

    private final SkylineClient client;
    private final String topic;

    /** The topic has every change through this cut. It is empty until an export is complete. */
    private List<Long> cut = List.of();

    private @Nullable Stream<ExportPage> export;
    private Iterator<ExportPage> exportPages = Collections.emptyIterator();
    private long exportedCount;
    private long lastRecordNanos = System.nanoTime();

    /** {@code offset} is the last one that the worker has stored for {@link #SOURCE_PARTITION}. */
    FleetReader(SkylineClient client, String topic, @Nullable Map<String, Object> offset) {
        this.client = client;
        this.topic = topic;
        if (offset != null) {
            cut = Splitter.on(',')
                    .omitEmptyStrings()
                    .splitToStream(String.valueOf(offset.get(CUT_KEY)))
                    .map(Long::valueOf)
                    .toList();
        }
    }

    /** Returns no records while the cluster is unavailable, and at most a heartbeat while it is idle. */
    List<SourceRecord> readPage() throws InterruptedException {
        try {
            if (cut.isEmpty()) {
                return readExportPage();
            }
            ChangePage page = client.readChanges(cut, FEED_WAIT);
            return createRecords(page.getChangesList(), page.getThroughList());
        } catch (StatusRuntimeException e) {
            closeExport();
            switch (e.getStatus().getCode()) {
                case PERMISSION_DENIED, UNAUTHENTICATED ->
                    throw new ConnectException("the cluster refuses skyline.token: " + e.getMessage());
                case OUT_OF_RANGE, INVALID_ARGUMENT ->
                    throw new ConnectException("the feed cannot continue at this connector's offset. To publish a new"
                            + " export, stop the connector, delete its offsets, and resume it. Cause: "
                            + e.getMessage());
                default -> LOGGER.warn("Retrying after {}", e.getMessage());
            }
            Thread.sleep(RETRY_DELAY_MS);
            return List.of();
        }
    }

    private List<SourceRecord> readExportPage() {
        if (export == null) {
            export = client.exportFleet();
            exportPages = export.iterator();
            exportedCount = 0;
        }
        ExportPage page = exportPages.next();
        List<Change> changes = new ArrayList<>();
        page.getTrucksList().forEach(truck -> changes.add(ChangeEncoder.convertExportedTruck(truck)));
        // An earlier attempt may have published a truck that has been removed since.
        page.getAbsentTrucksList()
                .forEach(truck -> changes.add(
                        Change.newBuilder().setTruckId(truck.getTruckId()).build()));
        exportedCount += changes.size();
        if (exportedCount < page.getTotalTruckCount() + page.getTotalAbsentTruckCount()) {
            return createRecords(changes, cut);
        }
        closeExport();
        return createRecords(changes, page.getCutList());
    }

    private void closeExport() {
        if (export != null) {
            export.close();
            export = null;
        }
    }

    private List<SourceRecord> createRecords(List<Change> changes, List<Long> nextCut) {
        Map<String, String> offset = createOffset(cut);
        List<SourceRecord> records = new ArrayList<>(changes.size());
        for (Change change : changes) {
            boolean isLast = records.size() == changes.size() - 1;
            records.add(ChangeEncoder.createRecord(
                    topic, change, SOURCE_PARTITION, isLast ? createOffset(nextCut) : offset));
        }
        if (records.isEmpty() && System.nanoTime() - lastRecordNanos >= HEARTBEAT_INTERVAL.toNanos()) {
            // The worker stores an offset only with a record, and an idle fleet's last offset would leave the feed.
            records.add(ChangeEncoder.createRecord(
                    topic + HEARTBEAT_TOPIC_SUFFIX,
                    Change.getDefaultInstance(),
                    SOURCE_PARTITION,
                    createOffset(nextCut)));
        }
        if (!records.isEmpty()) {
            lastRecordNanos = System.nanoTime();
        }
        cut = nextCut;
        return records;
    }

    private static Map<String, String> createOffset(List<Long> cut) {
        return Map.of(CUT_KEY, Joiner.on(',').join(cut));
    }
}
