package com.dellwyn.skyline.cli.backup;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Writes one backup. It writes the footer only after all rows, so no failure leaves a file that a restore accepts. */
public final class BackupWriter {
    private static final int ENCODER_COUNT = 4;

    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    private record EncodedPage(BackupSummary summary, int rowCount, byte[] lines) {}

    private final ProgressBar progress;
    private BackupSummary summary = BackupSummary.getDefaultInstance();
    private long rowCount;

    public BackupWriter(ProgressBar progress) {
        this.progress = progress;
    }

    public BackupSummary getSummary() {
        return summary;
    }

    public void writeBackup(Stream<BackupPage> pages, OutputStream output) throws IOException {
        var hashedOutput = new HashingOutputStream(Hashing.sha256(), output);
        pages.gather(Gatherers.mapConcurrent(ENCODER_COUNT, BackupWriter::encodePage))
                .forEachOrdered(page -> writePage(page, hashedOutput));
        if (!summary.hasTakenAtMs() || rowCount != summary.getRowCount()) {
            throw new IOException("the backup has %,d rows; expected %,d".formatted(rowCount, summary.getRowCount()));
        }
        output.write(BackupFormat.formatFooter(hashedOutput.hash()));
    }

    /** JSON would silently omit the fields of a later release. */
    private static EncodedPage encodePage(BackupPage page) {
        for (TruckRow row : page.getRowsList()) {
            if (!row.getUnknownFields().isEmpty()
                    || !row.getUpdate().getUnknownFields().isEmpty()) {
                throw new UncheckedIOException(
                        new IOException(
                                "the cluster stores fields that this version of skyline does not know; use the cluster's version"));
            }
        }
        return new EncodedPage(page.getSummary(), page.getRowsCount(), JsonWriter.encodeLines(page.getRowsList()));
    }

    private void writePage(EncodedPage page, OutputStream output) {
        try {
            if (!summary.hasTakenAtMs()) {
                summary = page.summary();
                output.write(BackupFormat.formatHeader(summary));
            }
            output.write(page.lines());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rowCount += page.rowCount();
        progress.showProgress((double) rowCount / summary.getRowCount(), rowCount, "rows saved");
    }
}
