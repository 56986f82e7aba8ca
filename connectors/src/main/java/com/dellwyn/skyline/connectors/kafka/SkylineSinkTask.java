package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.CarrierRefusals;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.SourcePosition;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends records without waiting for their results, and commits an offset only when all records before it are finished. Each
 * update has its record's offset as its position, so a repeated delivery changes nothing. Only {@link #results} is shared between
 * threads.
 */
@SuppressWarnings("NullAway.Init")
public final class SkylineSinkTask extends SinkTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(SkylineSinkTask.class);

    /** Half of what the writer takes without blocking. */
    private static final int MAX_PENDING_COUNT = 50_000;

    private static final long RESULT_POLL_INTERVAL_MS = 100;

    /** The writer keeps a truck's order as long as it retries, so it must not time out. */
    private static final Duration WRITER_TIMEOUT = Duration.ofDays(3_650);

    private static final Duration COMMIT_WAIT = Duration.ofSeconds(1);
    private static final long PROBE_INTERVAL_MS = 1_000;

    private record Submission(SinkRecord record, Update update, PartitionProgress progress) {}

    private record Result(Submission submission, UpdateResult result) {}

    private final Map<TopicPartition, PartitionProgress> progressByPartition = new HashMap<>();
    private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    private SkylineClient client;
    private UpdateWriter writer;
    private ClusterProbe probe;
    private String connectorName;
    private boolean storesPositions;
    private boolean toleratesErrors;
    private boolean usesJsonConverter;

    /** The worker only logs an exception of {@link #preCommit}, so {@link #put} throws it. */
    private @Nullable ConnectException commitFailure;

    private int pendingCount;
    private long nextWarningMs = Long.MIN_VALUE;

    @Override
    public String version() {
        return ConnectionSettings.getVersion();
    }

    @Override
    public void start(Map<String, String> properties) {
        SinkSettings.checkSettings(properties);
        usesJsonConverter = SinkSettings.usesJsonConverter(properties);
        toleratesErrors = "all".equalsIgnoreCase(properties.get("errors.tolerance"));
        connectorName = String.valueOf(properties.get("name"));
        client = ConnectionSettings.createClient(properties, WRITER_TIMEOUT);
        writer = client.openWriter();
        probe = new ClusterProbe(writer);
    }

    /** Returns to the worker in time for it to stay in its consumer group. After a RetriableException it repeats the records. */
    @Override
    public void put(Collection<SinkRecord> records) {
        if (commitFailure != null) {
            throw commitFailure;
        }
        // The worker then calls this method also while the topics are idle.
        context.timeout(RESULT_POLL_INTERVAL_MS);
        handleResults(new ArrayList<>());
        if (records.isEmpty()) {
            return;
        }
        storesPositions = storesPositions || probe.acceptsUpdates();
        if (!storesPositions) {
            context.timeout(PROBE_INTERVAL_MS);
            throw new RetriableException("the cluster is unavailable, or its upgrade to 0.8.0 is not finalized");
        }
        if (!awaitResults(MAX_PENDING_COUNT - 1, ConnectionSettings.CALL_TIMEOUT)) {
            throw new RetriableException(pendingCount + " updates are not acknowledged yet");
        }
        records.forEach(this::submitRecord);
    }

    /** After a rebalance, {@code consumedOffsets} can be past records that this task has refused or never received. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
        // A task that is about to stop then leaves no acknowledged record to its successor.
        try {
            var unused = awaitResults(0, COMMIT_WAIT);
        } catch (ConnectException e) {
            commitFailure = e;
        }
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        progressByPartition.forEach(
                (partition, progress) -> offsets.put(partition, new OffsetAndMetadata(progress.findRestartOffset())));
        offsets.keySet().retainAll(consumedOffsets.keySet());
        return offsets;
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        partitions.forEach(progressByPartition::remove);
    }

    @Override
    public void stop() {
        if (writer != null) {
            // The pending updates then fail at once. Their offsets are not committed.
            client.close();
            writer.close();
        }
    }

    private void submitRecord(SinkRecord record) {
        long offset = record.originalKafkaOffset();
        // The worker can seek back without closing the partition.
        PartitionProgress progress = progressByPartition.compute(
                new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
                (partition, known) -> known == null || known.hasReceived(offset)
                        ? new PartitionProgress(connectorName, partition)
                        : known);
        progress.addRecord(offset);
        Update update;
        try {
            update = convertRecord(record, progress.source);
        } catch (DataException e) {
            reportBadRecord(record, progress, e);
            return;
        }
        submitUpdate(new Submission(record, update, progress));
    }

    private Update convertRecord(SinkRecord record, int source) {
        if (usesJsonConverter && record.value() == null) {
            NullValues.checkRemoval(record);
        }
        Update.Builder update = UpdateDecoder.decodeUpdate(record.key(), record.value()).toBuilder();
        update.setSourcePosition(SourcePosition.newBuilder()
                .setSource(source)
                .setPosition(record.originalKafkaOffset())
                .setOrderedByPosition(!update.hasObservedAtMs()));
        if (!update.hasObservedAtMs()) {
            if (record.timestamp() == null) {
                throw new DataException("the record has neither observed_at_ms nor a timestamp");
            }
            update.setObservedAtMs(record.timestamp());
        }
        return update.build();
    }

    private void submitUpdate(Submission submission) {
        pendingCount++;
        writer.submit(submission.update, () -> {}, result -> results.add(new Result(submission, result)));
    }

    /** Returns whether at most {@code maxPendingCount} updates are pending within {@code timeout}. */
    private boolean awaitResults(int maxPendingCount, Duration timeout) {
        long deadlineMs = getMonotonicTimeMs() + timeout.toMillis();
        while (pendingCount > maxPendingCount) {
            try {
                long timeoutMs = deadlineMs - getMonotonicTimeMs();
                Result first = timeoutMs > 0 ? results.poll(timeoutMs, TimeUnit.MILLISECONDS) : null;
                if (first == null) {
                    warnOfRetry(pendingCount + " updates are not acknowledged yet");
                    return false;
                }
                handleResults(new ArrayList<>(List.of(first)));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
        return true;
    }

    /** Handles {@code batch} and the results that have arrived. */
    private void handleResults(List<Result> batch) {
        results.drainTo(batch);
        pendingCount -= batch.size();
        for (Result result : batch) {
            Submission submission = result.submission;
            if (result.result.hasError()) {
                handleError(submission, result.result.getError());
            } else {
                submission.progress.markFinished(submission.record.originalKafkaOffset());
            }
        }
    }

    private void handleError(Submission submission, Error error) {
        String code = error.getCode();
        if (code.equals("INVALID_ARGUMENT")
                || (code.equals("PERMISSION_DENIED") && CarrierRefusals.refusesOneUpdate(error.getMessage()))) {
            reportBadRecord(submission.record, submission.progress, new DataException(error.getMessage()));
        } else {
            ConnectionSettings.checkTokenAccepted(code, error.getMessage());
            warnOfRetry(code + ": " + error.getMessage());
            submitUpdate(submission);
        }
    }

    private void warnOfRetry(String cause) {
        long nowMs = getMonotonicTimeMs();
        if (nowMs >= nextWarningMs) {
            nextWarningMs = nowMs + ConnectionSettings.CALL_TIMEOUT.toMillis();
            LOGGER.warn("Retrying updates after {}", cause);
        }
    }

    /** The worker commits no offset before the dead-letter topic has the reported records. */
    private void reportBadRecord(SinkRecord record, PartitionProgress progress, DataException cause) {
        String message = "offset %d of %s-%d is not a valid update: %s"
                .formatted(
                        record.originalKafkaOffset(),
                        record.originalTopic(),
                        record.originalKafkaPartition(),
                        cause.getMessage());
        if (!toleratesErrors) {
            throw new DataException(
                    message + ". To continue past it, set errors.tolerance=all and errors.deadletterqueue.topic.name");
        }
        ErrantRecordReporter reporter = context.errantRecordReporter();
        if (reporter == null) {
            LOGGER.warn("Skipping a record: {}", message);
        } else {
            var unused = reporter.report(record, cause);
        }
        progress.markFinished(record.originalKafkaOffset());
    }

    private static long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
