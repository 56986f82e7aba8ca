package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Update;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Reads an export of any release, in CSV or JSON Lines, as one update with {@code field_times_ms} per truck. */
public final class ExportReader implements UpdateSink {
    private static final ImportOptions OPTIONS =
            new ImportOptions(null, UTF_8, null, null, true, true, new ColumnMapping(List.of(), List.of(), null));

    private final Consumer<Update> consumer;
    private final Set<String> truckIds = new HashSet<>();
    private boolean isCountVerified;

    private ExportReader(Consumer<Update> consumer) {
        this.consumer = consumer;
    }

    /** Returns whether only a JSON Lines export starts with {@code firstLine}. One of 0.1.0 looks like any file of updates. */
    public static boolean isJsonLinesExport(String firstLine) {
        return firstLine.startsWith("{")
                && (firstLine.contains("\"field_times_ms\"")
                        || ExportMarkers.isMarked(firstLine)
                        || ExportMarkers.isCutLine(firstLine));
    }

    /**
     * Returns whether the export has a line count, which then matches. Throws IllegalArgumentException at the first error, and
     * if {@code consumer} throws INVALID_ARGUMENT.
     */
    public static boolean readExport(InputStream input, Consumer<Update> consumer) throws IOException {
        var reader = new ExportReader(consumer);
        new FleetReader(OPTIONS).readUpdates(input, reader);
        return reader.isCountVerified;
    }

    @Override
    public void onUpdate(long lineNumber, int rowCount, Update update) {
        if (!truckIds.add(update.getTruckId())) {
            onError(
                    lineNumber,
                    "truck " + BadValueException.quoteValue(update.getTruckId())
                            + " is repeated, but an export has each truck once");
        }
        try {
            consumer.accept(update.hasFieldTimesMs() ? update : addFieldTimes(update));
        } catch (StatusRuntimeException e) {
            onError(lineNumber, String.valueOf(e.getStatus().getDescription()));
        }
    }

    @Override
    public void onError(long lineNumber, String message) {
        throw new IllegalArgumentException("line " + lineNumber + ": " + message);
    }

    @Override
    public void onCountVerified() {
        isCountVerified = true;
    }

    /** A truck of version 0.1.0, or in CSV of 0.2.0, has only its newest time. So has a bare removal before 0.4.0. */
    private static Update addFieldTimes(Update update) {
        Update.Builder row = update.toBuilder()
                .setFieldTimesMs(
                        update.getRemove()
                                ? FieldTimes.newBuilder()
                                : FieldTimes.newBuilder().setFullUpdate(update.getObservedAtMs()));
        FieldTimesText.clearUnusedTimes(row);
        return row.build();
    }
}
