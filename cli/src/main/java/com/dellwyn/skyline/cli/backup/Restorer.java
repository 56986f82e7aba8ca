package com.dellwyn.skyline.cli.backup;

import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.cli.output.ProgressBar;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.cli.transfer.ExportReader;
import com.dellwyn.skyline.cli.transfer.InputFile;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.StatusRuntimeException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Restores one file: verifies all of it, and only then sends the first request. */
public final class Restorer {
    /** With {@code onlyMissing}, {@code changedRowCount} lacks the rows of requests that were applied and then retried. */
    public record Result(long rowCount, long changedRowCount, long refusedRowCount) {}

    /** Their rows stay below the updates that a gateway admits in any case. */
    private static final int CONCURRENT_REQUEST_COUNT = 24;

    private record PageResult(int rowCount, long changedRowCount, List<String> refusedTruckIds, boolean isFinished) {}

    private final Function<RestoreRequest, RestoreResponse> cluster;
    private final ProgressBar progress;
    private long sentRowCount;
    private long changedRowCount;
    private long refusedRowCount;

    /** {@code cluster} sends a request, and retries it until its timeout. */
    public Restorer(Function<RestoreRequest, RestoreResponse> cluster, ProgressBar progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Returns whether {@code input} is a backup, or a JSON Lines export, which was the backup before version 0.7.0. */
    public static boolean isBackup(InputFile input) throws IOException {
        String firstLine = input.peekFirstLine();
        return BackupFormat.isHeader(firstLine) || ExportReader.isJsonLinesExport(firstLine);
    }

    public Result restoreFile(InputFile input, boolean onlyMissing) throws IOException {
        try (var spool = new RowSpool()) {
            BackupSummary summary = verifyFile(input, spool);
            RestoreRequest request = RestoreRequest.newBuilder()
                    .setRestoreId(spool.finishRows())
                    .setSummary(summary)
                    .setOnlyMissing(onlyMissing)
                    .build();
            RestoreResponse response = cluster.apply(request.toBuilder()
                    .setBegin(RestoreRequest.Begin.getDefaultInstance())
                    .build());
            if (response.getFinished()) {
                return new Result(summary.getRowCount(), summary.getRowCount(), 0);
            }
            try {
                spool.readPages()
                        .gather(Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, page -> sendPage(request, page)))
                        .takeWhile(page -> !page.isFinished())
                        .forEachOrdered(page -> countPage(page, summary));
                var _ = cluster.apply(request.toBuilder()
                        .setFinish(RestoreRequest.Finish.newBuilder().setRefusedRowCount(refusedRowCount))
                        .build());
            } catch (StatusRuntimeException e) {
                throw e.getStatus()
                        .withDescription("%s; the restore stopped after %,d of %,d rows, and can be repeated%s"
                                .formatted(
                                        e.getStatus().getDescription(),
                                        sentRowCount,
                                        summary.getRowCount(),
                                        onlyMissing ? "" : "; until then the cluster serves nothing else"))
                        .asRuntimeException();
            }
            return new Result(
                    summary.getRowCount(), onlyMissing ? changedRowCount : summary.getRowCount(), refusedRowCount);
        }
    }

    private BackupSummary verifyFile(InputFile input, RowSpool spool) throws IOException {
        input.setReadListener(
                () -> progress.showProgress(input.getReadFraction(), input.getReadMegabytes(), "MB verified"));
        try {
            return BackupFormat.isHeader(input.peekFirstLine())
                    ? new BackupReader(input.getContent()).readRows(spool::addRow)
                    : readExport(input, spool);
        } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
            Throwable cause = e instanceof UncheckedIOException ? Objects.requireNonNull(e.getCause()) : e;
            throw new IOException(
                    "%s cannot be restored, and the cluster is unchanged: %s"
                            .formatted(
                                    input.getName(),
                                    cause instanceof EOFException ? "it is truncated" : cause.getMessage()),
                    e);
        }
    }

    private BackupSummary readExport(InputFile input, RowSpool spool) throws IOException {
        boolean isCsv = !input.peekFirstLine().startsWith("{");
        boolean isCountVerified = ExportReader.readExport(input.getContent(), update -> {
            TruckRow row = TruckRow.newBuilder().setUpdate(update).build();
            var _ = UpdateValidator.validateRow(row);
            spool.addRow(row);
        });
        if (spool.getRowCount() == 0) {
            throw new IllegalArgumentException("it has no rows");
        }
        if (!isCountVerified) {
            progress.printMessage("Note: %s is an export without a count, so it could not be verified to be complete.%s"
                    .formatted(input.getName(), isCsv ? " CSV also lacks the removed and the incomplete trucks." : ""));
        }
        return BackupSummary.newBuilder().setRowCount(spool.getRowCount()).build();
    }

    private PageResult sendPage(RestoreRequest request, byte[] page) {
        try {
            RestoreRequest.Rows rows = RestoreRequest.Rows.parseFrom(page);
            RestoreResponse response =
                    cluster.apply(request.toBuilder().setRows(rows).build());
            return new PageResult(
                    rows.getRowsCount(),
                    response.getChangedRowCount(),
                    response.getRefusedTruckIdsList(),
                    response.getFinished());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void countPage(PageResult page, BackupSummary summary) {
        sentRowCount += page.rowCount();
        changedRowCount += page.changedRowCount();
        refusedRowCount += page.refusedTruckIds().size();
        page.refusedTruckIds().forEach(truckId -> progress.printMessage("Refused: " + Terminal.escapeText(truckId)));
        progress.showProgress((double) sentRowCount / summary.getRowCount(), sentRowCount, "rows restored");
    }
}
