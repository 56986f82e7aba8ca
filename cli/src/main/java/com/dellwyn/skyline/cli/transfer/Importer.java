package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.client.UpdateWriter;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** Sends the updates of one file. It reports each bad row and continues, and stops at a failure of the cluster. */
public final class Importer {

    private final UpdateWriter writer;
    private final ProgressBar progress;
    private final AtomicLong appliedCount = new AtomicLong();
    private final AtomicLong unchangedCount = new AtomicLong();
    private final AtomicLong failedCount = new AtomicLong();
    private volatile @Nullable Error clusterError;
    private long submittedCount;

    /** Counts of updates. {@code failedCount} counts the errors that were printed. */
    public record Summary(long appliedCount, long unchangedCount, long failedCount) {}

    public Importer(UpdateWriter writer, ProgressBar progress) {
        this.writer = writer;
        this.progress = progress;
    }

    /** Imports {@code input}, whose size is {@code byteCount}, or 0 if unknown. */
    public Summary importStream(FleetReader reader, InputStream input, long byteCount) throws IOException {
        var readByteCount = new AtomicLong();
        InputStream countedInput = BoundedInputStream.builder()
                .setInputStream(input)
                .setAfterRead(count -> {
                    readByteCount.addAndGet(Math.max(count, 0));
                    showReadProgress(readByteCount.get(), byteCount);
                })
                .get();
        reader.readUpdates(countedInput, new Sender());
        writer.flush();
        throwClusterError();
        return new Summary(appliedCount.get(), unchangedCount.get(), failedCount.get());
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
                    .formatted(error.getMessage(), appliedCount.get() + unchangedCount.get());
            throw Status.fromCode(Status.Code.valueOf(error.getCode()))
                    .withDescription(message)
                    .asRuntimeException();
        }
    }

    private final class Sender implements UpdateSink {
        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The future never fails, and flush waits for it.
        public void onUpdate(long lineNumber, Update update) {
            throwClusterError();
            submittedCount++;
            writer.submit(update).thenAccept(result -> recordResult(lineNumber, result));
        }

        @Override
        public void onError(long lineNumber, String message) {
            failedCount.incrementAndGet();
            progress.printMessage("line " + lineNumber + ": " + message);
        }

        @Override
        public void onNote(String message) {
            progress.printMessage(message);
        }

        @Override
        public void onBufferedProgress(long count, long totalCount) {
            progress.showProgress((double) count / totalCount, count, "updates sent");
        }

        private void recordResult(long lineNumber, UpdateResult result) {
            if (!result.hasError()) {
                (result.getApplied() ? appliedCount : unchangedCount).incrementAndGet();
            } else if (result.getError().getCode().equals("INVALID_ARGUMENT")) {
                String truck = BadValueException.quoteValue(result.getTruckId());
                onError(lineNumber, result.getError().getMessage() + " (truck " + truck + " is skipped)");
            } else if (clusterError == null) {
                clusterError = result.getError();
            }
        }
    }
}
