package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Update;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with one row per fix. The rows of an update can be anywhere in the file, as after a sort in a spreadsheet,
 * so the whole file is read before the first update is passed on. An update with a bad row is dropped whole: the rest
 * of its fixes would give wrong probabilities.
 */
final class CsvReader {
    private final CsvHeader header;
    private final UpdateSink sink;
    private final RowParser rowParser;
    private final @Nullable Column[] columnsByIndex;
    private final Map<RowGroup.Key, RowGroup> groupsByKey = new HashMap<>();
    private final List<RowGroup> groups = new ArrayList<>();
    // Trucks with a bad row whose time is unknown, so that it may belong to any of their updates.
    private final Set<String> rejectedTruckIds = new HashSet<>();
    private long rowCount;

    CsvReader(CsvHeader header, RowParser rowParser, UpdateSink sink) {
        this.header = header;
        this.rowParser = rowParser;
        this.sink = sink;
        columnsByIndex = header.columns().toArray(new Column[0]);
    }

    /** Reads the rows below the header, and returns the number of those that hold data. */
    long readRows(BufferedReader reader) throws IOException {
        if (!header.listIgnoredNames().isEmpty()) {
            sink.onNote("Ignored columns: "
                    + header.listIgnoredNames().stream()
                            .map(BadValueException::quoteValue)
                            .collect(Collectors.joining(", "))
                    + ".");
        }
        if (header.skippedLineCount() > 0) {
            sink.onNote("The header is at line " + header.lineNumber() + ". The lines above it were skipped.");
        }
        new CsvRows(reader, header).forEachRow(this::readRow);

        passUpdates();
        return rowCount;
    }

    private void readRow(CSVRecord row, long lineNumber) {
        if (isBlank(row) || header.isRepeatedBy(row)) {
            return;
        }
        rowCount++;
        rowParser.startRow();
        BadValueException failure = null;
        boolean isTimeUnknown = false;
        // Parsing continues after a bad cell, to find the update that the row belongs to.
        for (int index = 0; index < row.size(); index++) {
            Column column = index < columnsByIndex.length ? columnsByIndex[index] : null;
            try {
                readCell(column, index, row.get(index));
            } catch (BadValueException e) {
                failure = failure == null ? e : failure;
                isTimeUnknown |= column == null || column.getField() == Column.OBSERVED_AT;
            }
        }
        Update.Builder values = rowParser.getPartialRow();
        RowGroup group = findGroup(RowGroup.Key.of(values), lineNumber);
        try {
            if (failure != null) {
                throw failure;
            }
            group.addRow(rowParser.finishRow());
        } catch (BadValueException e) {
            group.rejected = true;
            if (isTimeUnknown || !values.hasObservedAtMs()) {
                rejectedTruckIds.add(values.getTruckId());
            }
            sink.onError(lineNumber, e.getMessage() + describeSkip(values.getTruckId()));
        }
    }

    private void readCell(@Nullable Column column, int index, String cell) throws BadValueException {
        boolean isText = column == Column.TRUCK_ID || column == Column.EQUIPMENT;
        String text = isText ? SpreadsheetText.unescapeCell(cell) : SpreadsheetText.trimCell(cell);
        if (text.isEmpty()) {
            return;
        }
        if (column == Column.TRUCK_ID && !cell.startsWith("'")) {
            RowParser.checkIdIsExact(text);
        }
        if (column != null) {
            rowParser.setValue(column, text);
        } else if (!header.isIgnored(index)) {
            throw new BadValueException(
                    "cell " + (index + 1), text, "the header names no column for it: is a separator unquoted?");
        }
    }

    /** A row without a time is stamped now, so it would silently replace the truck's rows that have one. */
    private void rejectMixedTimes() {
        Map<String, RowGroup> untimedGroups = new HashMap<>();
        for (RowGroup group : groups.reversed()) {
            String truckId = group.key.truckId();
            if (group.key.timeMs() == RowGroup.NO_TIME) {
                untimedGroups.put(truckId, group);
            } else if (untimedGroups.containsKey(truckId) && rejectedTruckIds.add(truckId)) {
                sink.onError(
                        untimedGroups.get(truckId).lineNumber,
                        "the time is missing, but line " + group.lineNumber + " has one" + describeSkip(truckId));
            }
        }
    }

    private static String describeSkip(String truckId) {
        return truckId.isEmpty() ? "" : " (truck " + BadValueException.quoteValue(truckId) + " is skipped)";
    }

    private RowGroup findGroup(RowGroup.Key key, long lineNumber) {
        if (!groups.isEmpty() && groups.getLast().key.equals(key)) {
            return groups.getLast();
        }
        return groupsByKey.computeIfAbsent(key, _ -> {
            groups.add(new RowGroup(key, lineNumber));
            return groups.getLast();
        });
    }

    private void passUpdates() {
        groupsByKey.clear();
        // The feed and the summary then do not depend on the order of the rows.
        groups.sort(Comparator.comparingLong(group -> group.key.timeMs()));
        rejectMixedTimes();
        for (int index = 0; index < groups.size(); index++) {
            RowGroup group = groups.get(index);
            sink.onBufferedProgress(index, groups.size());
            if (!group.rejected && !rejectedTruckIds.contains(group.key.truckId())) {
                sink.onUpdate(group.lineNumber, group.rowCount, group.toUpdate());
            }
        }
    }

    private static boolean isBlank(CSVRecord row) {
        for (int index = 0; index < row.size(); index++) {
            if (!SpreadsheetText.trimCell(row.get(index)).isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
