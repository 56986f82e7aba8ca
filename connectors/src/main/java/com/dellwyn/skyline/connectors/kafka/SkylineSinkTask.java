package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends records without waiting for their results, and commits an offset only when all records before it are finished. Every
 * update has a time, so retries and repeated deliveries may arrive in any order. Only {@link #results} is shared between threads.
 */
@SuppressWarnings("NullAway.Init")
public final class SkylineSinkTask extends SinkTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(SkylineSinkTask.class);

    /** Half of what the writer takes without blocking. */
    private static final int MAX_PENDING_COUNT = 50_000;

    private static final long RESULT_POLL_INTERVAL_MS = 100;

    private record Submission(SinkRecord record, Update update, PartitionProgress.Entry entry) {}

    private record Result(Submission submission, UpdateResult result) {}

    private final Map<TopicPartition, PartitionProgress> progressByPartition = new HashMap<>();
    private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
    private SkylineClient client;
    private UpdateWriter writer;
    private boolean toleratesErrors;
    private boolean usesJsonConverter;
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
        client = ConnectionSettings.createClient(properties);
        writer = client.openWriter();
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        // The worker then calls this method also while the topics are idle.
        context.timeout(RESULT_POLL_INTERVAL_MS);
        handleResults(new ArrayList<>());
        if (!records.isEmpty()) {
            awaitCapacity();
        }
        long nowMs = System.currentTimeMillis();
        records.forEach(record -> submitRecord(record, nowMs));
    }

    /** After a rebalance, {@code consumedOffsets} can be past records that this task has refused or never received. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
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
            writer.close();
            client.close();
        }
    }

    private void submitRecord(SinkRecord record, long nowMs) {
        long offset = record.originalKafkaOffset();
        // The worker can seek back without closing the partition.
        PartitionProgress progress = progressByPartition.compute(
                new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
                (partition, known) -> known == null || known.hasReceived(offset) ? new PartitionProgress() : known);
        PartitionProgress.Entry entry = progress.addRecord(offset, record.timestamp(), nowMs);
        Update update;
        try {
            if (usesJsonConverter && record.value() == null) {
                NullValues.checkRemoval(record);
            }
            update = UpdateDecoder.decodeUpdate(record.key(), record.value());
            if (!update.hasObservedAtMs()) {
                long timeMs = entry.assignTimeMs(update.getTruckId());
                update = update.toBuilder().setObservedAtMs(timeMs).build();
            }
        } catch (DataException e) {
            reportBadRecord(record, entry, e);
            return;
        }
        submitUpdate(new Submission(record, update, entry));
    }

    private void submitUpdate(Submission submission) {
        pendingCount++;
        writer.submit(submission.update, () -> {}, result -> results.add(new Result(submission, result)));
    }

    /** Returns to the worker in time for it to stay in its consumer group. It then delivers the same records again. */
    private void awaitCapacity() {
        long deadlineMs = getMonotonicTimeMs() + ConnectionSettings.CALL_TIMEOUT.toMillis();
        while (pendingCount >= MAX_PENDING_COUNT) {
            try {
                long timeoutMs = deadlineMs - getMonotonicTimeMs();
                Result first = timeoutMs > 0 ? results.poll(timeoutMs, TimeUnit.MILLISECONDS) : null;
                if (first == null) {
                    throw new RetriableException(pendingCount + " updates are not acknowledged yet");
                }
                handleResults(new ArrayList<>(List.of(first)));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new RetriableException(e);
            }
        }
    }

    /** Handles {@code batch} and the results that have arrived. */
    private void handleResults(List<Result> batch) {
        results.drainTo(batch);
        pendingCount -= batch.size();
        var emptyUpdateError = Suppliers.memoize(() ->
                client.applyUpdates(List.of(Update.getDefaultInstance())).get(0).getError());
        for (Result result : batch) {
            if (result.result.hasError()) {
                handleError(result.submission, result.result.getError(), emptyUpdateError::get);
            } else {
                result.submission.entry.markFinished();
            }
        }
    }

    private void handleError(Submission submission, Error error, Supplier<Error> emptyUpdateError) {
        // The same code refuses another carrier's truck, and a token that may not write. Only the second fails an empty
        // update.
        Error cause = error.getCode().equals("PERMISSION_DENIED") ? emptyUpdateError.get() : error;
        switch (cause.getCode()) {
            case "INVALID_ARGUMENT" ->
                reportBadRecord(submission.record, submission.entry, new DataException(error.getMessage()));
            case "PERMISSION_DENIED", "UNAUTHENTICATED" ->
                throw new ConnectException("the cluster refuses skyline.token: " + cause.getMessage());
            default -> {
                long nowMs = getMonotonicTimeMs();
                if (nowMs >= nextWarningMs) {
                    nextWarningMs = nowMs + ConnectionSettings.CALL_TIMEOUT.toMillis();
                    LOGGER.warn("Retrying updates after {}: {}", cause.getCode(), cause.getMessage());
                }
                submitUpdate(submission);
            }
        }
    }

    /** The worker commits no offset before the dead-letter topic has the reported records. */
    private void reportBadRecord(SinkRecord record, PartitionProgress.Entry entry, DataException cause) {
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
        entry.markFinished();
    }

    private static long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
