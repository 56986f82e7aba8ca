package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.UpdateWriter;
import io.grpc.Status;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Sends the updates of one file. It reports each bad row and continues, and stops at a failure of the cluster. */
public final class Importer {

    private final UpdateWriter writer;
    private final ProgressBar progress;
    private final boolean mayBeOldExport;
    private final ImportSummary summary = new ImportSummary();
    private volatile @Nullable Error clusterError;
    private long submittedCount;

    public Importer(UpdateWriter writer, ProgressBar progress, boolean mayBeOldExport) {
        this.mayBeOldExport = mayBeOldExport;
        this.writer = writer;
        this.progress = progress;
    }

    public ImportSummary importFile(FleetReader reader, InputFile input) throws IOException {
        input.setReadListener(() -> showReadProgress(input));
        summary.setRowCount(reader.readUpdates(input.getContent(), new Sender()));
        writer.flush();
        throwClusterError();
        return summary;
    }

    private void showReadProgress(InputFile input) {
        if (submittedCount == 0) {
            progress.showProgress(input.getReadFraction(), input.getReadMegabytes(), "MB read");
        } else {
            progress.showProgress(input.getReadFraction(), submittedCount, "updates sent");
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

        private void recordError(Error error) {
            boolean isInvalid = error.getCode().equals("INVALID_ARGUMENT");
            boolean isInvalidOnRetry =
                    error.getMessage().startsWith(UpdateWriter.REFUSED_RETRY_PREFIX + "INVALID_ARGUMENT");
            if (isInvalidOnRetry) {
                reportError(lineNumber, error.getMessage());
            } else if (isInvalid) {
                reportError(
                        lineNumber,
                        (error.getMessage().startsWith("must_be_newest") ? LegacyExports.REFUSAL : error.getMessage())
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
            new Submission(lineNumber, rowCount, update).submitUpdate();
        }

        /** The row has the same effect as an export's and as an update, unless its truck has reached its time. */
        @Override
        public void onPossibleExport(long lineNumber, int rowCount, Update update) {
            onUpdate(
                    lineNumber,
                    rowCount,
                    mayBeOldExport && update.hasObservedAtMs()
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
