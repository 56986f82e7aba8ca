package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.client.SkylineClient;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the export and the feed, a page at a time. Only a page's last change has the offset that follows the page. An
 * interrupted export starts again at a later cut, so it takes no truck back.
 */
final class FleetReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FleetReader.class);
    static final Map<String, String> SOURCE_PARTITION = Map.of("feed", "fleet");
    private static final String CUT_KEY = "after";
    private static final String TOPIC_KEY = "topic";
    private static final Duration FEED_WAIT = Duration.ofSeconds(1);
    private static final long RETRY_DELAY_MS = 1_000;
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);
    private static final String HEARTBEAT_TOPIC_SUFFIX = "-heartbeats";

    private final SkylineClient client;
    private final String topic;
    private final LongSupplier monotonicNanos;

    /** The topic has every change through this cut. It is empty until an export is complete. */
    private List<Long> cut = List.of();

    private @Nullable ExportReader export;
    private long lastRecordNanos;

    /** {@code offset} is the last one that the worker has stored for {@link #SOURCE_PARTITION}. That of another topic is ignored. */
    FleetReader(SkylineClient client, String topic, @Nullable Map<String, ?> offset, LongSupplier monotonicNanos) {
        this.client = client;
        this.topic = topic;
        this.monotonicNanos = monotonicNanos;
        lastRecordNanos = monotonicNanos.getAsLong();
        if (offset != null && (!offset.containsKey(TOPIC_KEY) || topic.equals(offset.get(TOPIC_KEY)))) {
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
            ChangePage page = cut.isEmpty() ? readExportPage() : client.readChanges(cut, FEED_WAIT);
            return createRecords(page.getChangesList(), page.getThroughList());
        } catch (StatusRuntimeException e) {
            closeExport();
            ConnectionSettings.checkTokenAccepted(e.getStatus().getCode().name(), e.getMessage());
            switch (e.getStatus().getCode()) {
                case OUT_OF_RANGE, INVALID_ARGUMENT ->
                    throw new ConnectException("the feed cannot continue at this connector's offset. The connector was"
                            + " further behind than policy.feed_retention_seconds, or the cluster was restored. To publish"
                            + " a new export, set a new topic, or stop the connector, delete its offsets, and resume it."
                            + " Cause: " + e.getMessage());
                default -> LOGGER.warn("Retrying after {}", e.getMessage());
            }
            Thread.sleep(RETRY_DELAY_MS);
            return List.of();
        }
    }

    private ChangePage readExportPage() {
        if (export == null) {
            export = new ExportReader(client, monotonicNanos);
        }
        ChangePage page = export.readPage();
        if (page.getThroughCount() > 0) {
            closeExport();
        }
        return page;
    }

    private void closeExport() {
        if (export != null) {
            export.close();
            export = null;
        }
    }

    private List<SourceRecord> createRecords(List<Change> changes, List<Long> nextCut) {
        Map<String, String> offset = createOffset(cut);
        Map<String, String> nextOffset = createOffset(nextCut);
        List<SourceRecord> records = new ArrayList<>(changes.size() + 1);
        for (Change change : changes) {
            boolean isLast = records.size() == changes.size() - 1;
            records.add(ChangeEncoder.createRecord(topic, change, SOURCE_PARTITION, isLast ? nextOffset : offset));
        }
        // The worker stores an offset only with a record. An idle fleet has none, and a transform may drop a tombstone.
        long nowNanos = monotonicNanos.getAsLong();
        if (changes.isEmpty()
                ? nowNanos - lastRecordNanos >= HEARTBEAT_INTERVAL.toNanos()
                : !changes.get(changes.size() - 1).hasTruck()) {
            records.add(ChangeEncoder.createHeartbeat(topic + HEARTBEAT_TOPIC_SUFFIX, SOURCE_PARTITION, nextOffset));
        }
        if (!records.isEmpty()) {
            lastRecordNanos = nowNanos;
        }
        cut = nextCut;
        return records;
    }

    private Map<String, String> createOffset(List<Long> cut) {
        return Map.of(CUT_KEY, Joiner.on(',').join(cut), TOPIC_KEY, topic);
    }
}
