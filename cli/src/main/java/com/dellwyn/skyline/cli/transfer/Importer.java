package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.UpdateWriter;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** Sends the updates of one file. It reports each bad row and continues, and stops at a failure of the cluster. */
public final class Importer {

    private final UpdateWriter writer;
    private final ProgressBar progress;
    private final @Nullable Boolean isOldExport;
    private final ImportSummary summary = new ImportSummary();

    /** The removals with a time that the cluster refused. */
    private final Queue<Submission> resubmissions = new ConcurrentLinkedQueue<>();

    /** Whether some update has {@code field_times_ms}, as in a backup. */
    private boolean isBackup;

    private volatile @Nullable Error clusterError;
    private long submittedCount;

    /** {@code isOldExport} states whether the updates without {@code field_times_ms} are exported ones, or is null if unknown. */
    public Importer(UpdateWriter writer, ProgressBar progress, @Nullable Boolean isOldExport) {
        this.isOldExport = isOldExport;
        this.writer = writer;
        this.progress = progress;
    }

    /** Imports {@code input}, whose size is {@code byteCount}, or 0 if unknown. */
    public ImportSummary importStream(FleetReader reader, InputStream input, long byteCount) throws IOException {
        var readByteCount = new AtomicLong();
        InputStream countedInput = BoundedInputStream.builder()
                .setInputStream(input)
                .setAfterRead(count -> {
                    readByteCount.addAndGet(Math.max(count, 0));
                    showReadProgress(readByteCount.get(), byteCount);
                })
                .get();
        summary.setRowCount(reader.readUpdates(countedInput, new Sender()));
        writer.flush();
        resubmitUpdates();
        throwClusterError();
        return summary;
    }

    /** A backup's times may be ahead of the cluster's clock, but only {@code field_times_ms} shows a removal to be of one. */
    private void resubmitUpdates() {
        for (Submission first : resubmissions) {
            Update.Builder update = first.update.toBuilder();
            if (isBackup) {
                update.setFieldTimesMs(FieldTimes.getDefaultInstance());
            }
            Submission second = new Submission(first.lineNumber, first.rowCount, update.build());
            second.isResubmission = true;
            second.submitUpdate();
        }
        writer.flush();
    }

    private void showReadProgress(long readByteCount, long byteCount) {
        double fraction = byteCount == 0 ? Double.NaN : (double) readByteCount / byteCount;
        if (submittedCount == 0) {
            progress.showProgress(fraction, readByteCount / 1_000_000, "MB read");
        } else {
            progress.showProgress(fraction, submittedCount, "updates sent");
        }
    }

    private void throwClusterError() {
        Error error = clusterError;
        if (error != null) {
            String message = "%s; the import stopped after %,d acknowledged updates, and can be repeated"
                    .formatted(error.getMessage(), summary.countAcknowledged());
            throw Status.fromCode(Status.Code.valueOf(error.getCode()))
                    .withDescription(message)
                    .asRuntimeException();
        }
    }

    private void reportError(long lineNumber, String message) {
        summary.addFailure();
        progress.printMessage("line " + lineNumber + ": " + message);
    }

    /** One update on its way to the cluster. The results of one truck arrive in the order of submission. */
    private final class Submission {
        final long lineNumber;
        final int rowCount;
        final Update update;
        private volatile boolean wasRetried;
        private boolean isResubmission;

        Submission(long lineNumber, int rowCount, Update update) {
            this.lineNumber = lineNumber;
            this.rowCount = rowCount;
            this.update = update;
        }

        void submitUpdate() {
            writer.submit(update, () -> wasRetried = true, this::recordResult);
        }

        private void recordResult(UpdateResult result) {
            if (result.hasError()) {
                recordError(result.getError());
                return;
            }
            summary.addAcknowledgement(result, rowCount, wasRetried);
        }

        private boolean isBareTimedRemoval() {
            return update.equals(Update.newBuilder()
                    .setTruckId(update.getTruckId())
                    .setRemove(true)
                    .setObservedAtMs(update.getObservedAtMs())
                    .build());
        }

        private void recordError(Error error) {
            boolean isInvalid = error.getCode().equals("INVALID_ARGUMENT");
            boolean isInvalidOnRetry =
                    error.getMessage().startsWith(UpdateWriter.REFUSED_RETRY_PREFIX + "INVALID_ARGUMENT");
            if ((isInvalid || isInvalidOnRetry) && !isResubmission && isBareTimedRemoval()) {
                resubmissions.add(this);
            } else if (isInvalidOnRetry) {
                reportError(lineNumber, error.getMessage());
            } else if (isInvalid) {
                reportError(
                        lineNumber,
                        (update.getMustBeNewest()
                                        ? LegacyExports.explainRefusal(error.getMessage())
                                        : error.getMessage())
                                + " (this update of truck " + BadValueException.quoteValue(update.getTruckId())
                                + " is skipped)");
            } else if (clusterError == null) {
                clusterError = error;
            }
        }
    }

    private final class Sender implements UpdateSink {
        @Override
        public void onUpdate(long lineNumber, int rowCount, Update update) {
            throwClusterError();
            submittedCount++;
            isBackup |= update.hasFieldTimesMs();
            new Submission(
                            lineNumber,
                            rowCount,
                            Boolean.TRUE.equals(isOldExport) ? LegacyExports.addFieldTimes(update) : update)
                    .submitUpdate();
        }

        /** Such rows have the same effect under both readings, unless their truck has reached their time. */
        @Override
        public void onPossibleExport(long lineNumber, int rowCount, Update update) {
            onUpdate(
                    lineNumber,
                    rowCount,
                    isOldExport == null
                            ? update.toBuilder().setMustBeNewest(true).build()
                            : update);
        }

        @Override
        public void onError(long lineNumber, String message) {
            reportError(lineNumber, message);
        }

        @Override
        public void onNote(String message) {
            progress.printMessage(message);
        }

        @Override
        public void onBufferedProgress(long count, long totalCount) {
            progress.showProgress((double) count / totalCount, count, "updates sent");
        }
    }
}
