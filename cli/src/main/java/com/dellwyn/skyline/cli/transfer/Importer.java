package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.client.UpdateWriter;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** Sends the updates of one file. It reports each bad row and continues, and stops at a failure of the cluster. */
public final class Importer {

    private final SkylineClient client;
    private final UpdateWriter writer;
    private final ProgressBar progress;
    private final ImportSummary summary = new ImportSummary();

    /** By truck, the removal without a time that lost to a newer update, unless a later row brought the truck back. */
    private final Map<String, Submission> lostRemovals = new ConcurrentHashMap<>();

    private volatile @Nullable Error clusterError;
    private long submittedCount;

    public Importer(SkylineClient client, UpdateWriter writer, ProgressBar progress) {
        this.client = client;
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
        repeatLostRemovals();
        throwClusterError();
        return summary;
    }

    /**
     * The writer stamps a removal with this machine's clock, which may be behind the truck's. No full update is newer than
     * the truck's fixes, and a removal wins a tie, so one with their time applies.
     */
    private void repeatLostRemovals() {
        for (Submission lost : List.copyOf(lostRemovals.values())) {
            long timeMs = client.getTruck(lost.update.getTruckId())
                    .map(GetTruckResponse::getFixesObservedAtMs)
                    .orElse(0L);
            new Submission(
                            lost.lineNumber,
                            lost.rowCount,
                            lost.update.toBuilder().setObservedAtMs(timeMs).build())
                    .submitUpdate();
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
            Submission replaced = null;
            if (update.getRemove() && !update.hasObservedAtMs() && !result.getRemoved()) {
                replaced = lostRemovals.put(update.getTruckId(), this);
            } else {
                summary.addAcknowledgement(result, rowCount, wasRetried);
                if (update.hasPricePerMile()
                        && update.hasRating()
                        && update.hasHoursLeft()
                        && update.getFixesCount() > 0) {
                    replaced = lostRemovals.remove(update.getTruckId());
                }
            }
            if (replaced != null) {
                summary.addAcknowledgement(result.toBuilder().setApplied(false).build(), replaced.rowCount, false);
            }
        }

        private void recordError(Error error) {
            if (error.getCode().equals("INVALID_ARGUMENT")) {
                reportError(
                        lineNumber,
                        error.getMessage() + " (this update of truck "
                                + BadValueException.quoteValue(update.getTruckId()) + " is skipped)");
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
