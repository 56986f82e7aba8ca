package com.dellwyn.skyline.cli.transfer;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV with one row per fix. The rows of an update can be anywhere in the file, as after a sort in a spreadsheet,
 * so the whole file is read before the first update is passed on. An update with a bad row is dropped whole: the rest
 * of its fixes would give wrong probabilities.
 */
final class CsvReader {
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    private final ImportOptions options;
    private final ColumnMapping mapping;
    private final UpdateSink sink;
    private final RowParser rowParser;
    private final Map<RowGroup.Key, RowGroup> groupsByKey = new HashMap<>();
    private final List<RowGroup> groups = new ArrayList<>();
    // Trucks with a bad row whose time is unknown, so that it may belong to any of their updates.
    private final Set<String> rejectedTruckIds = new HashSet<>();
    private Section section;
    private @Nullable RowGroup previousGroup;
    private long rowCount;

    /** The rows below one header. Concatenated files have several. */
    private record Section(
            CsvHeader header,
            CsvRowParser parser,
            SplitValueDetector splitValues,
            QualifierDetector qualifiers,
            TruncationDetector truncation,
            boolean isPossibleExport) {}

    CsvReader(CsvHeader header, ImportOptions options, RowParser rowParser, UpdateSink sink) {
        this.options = options;
        this.mapping = options.columns();
        this.rowParser = rowParser;
        this.sink = sink;
        section = startSection(header);
    }

    /**
     * Reads the rows below the header, and returns the number of those that hold data.
     *
     * @param hasFinalLineEnding is called once {@code reader} is at its end
     */
    long readRows(BufferedReader reader, BooleanSupplier hasFinalLineEnding) throws IOException {
        CsvHeader header = section.header;
        if (header.skippedLineCount() > 0) {
            sink.onNote("The header is at line " + header.lineNumber() + ". The lines above it were skipped.");
        }
        new CsvRows(reader, header, options.allowsLineBreaks())
                .forEachRow((cells, lineNumber, isLast) ->
                        readRow(cells, lineNumber, !isLast || hasFinalLineEnding.getAsBoolean()));

        passUpdates();
        return rowCount;
    }

    private Section startSection(CsvHeader header) {
        if (!header.listIgnoredNames().isEmpty()) {
            sink.onNote("Ignored columns: "
                    + header.listIgnoredNames().stream()
                            .map(BadValueException::quoteValue)
                            .collect(Collectors.joining(", "))
                    + ".");
        }
        var parser = new CsvRowParser(header, rowParser);
        return new Section(
                header,
                parser,
                new SplitValueDetector(header, parser),
                new QualifierDetector(header, options),
                new TruncationDetector(header),
                LegacyExports.matchesCsvHeader(header));
    }

    private void readRow(List<String> cells, long lineNumber, boolean hasLineEnding) {
        if (isBlank(cells) || section.header.isRepeatedBy(cells)) {
            return;
        }
        CsvHeader nextHeader = section.header.findNextHeader(
                cells,
                lineNumber,
                mapping,
                row -> section.parser.parseCells(row).failure() == null);
        if (nextHeader != null) {
            sink.onNote("The header at line " + lineNumber + " names the columns of the rows below it.");
            section = startSection(nextHeader);
            return;
        }
        rowCount++;
        BadValueException truncation = hasLineEnding ? null : section.truncation.findTruncation(cells);
        BadValueException ambiguity = truncation != null ? truncation : section.splitValues.findSplitValue(cells);
        CsvRowParser.Result row = section.parser.parseCells(cells);
        if ((row.failure() != null || cells.size() == 1)
                && section.header.mayHoldHeader(cells, mapping)
                && !resemblesData(cells, row.values().getTruckId())) {
            throw new IllegalArgumentException("line " + lineNumber + ": the row holds column names, but is no valid"
                    + " header; correct it, or import concatenated files separately; nothing was imported");
        }
        String truckId = row.values().getTruckId();
        boolean isIdComplete = section.header.columns().indexOf(Column.TRUCK_ID) < cells.size() - 1;
        if (truncation != null
                && previousGroup != null
                && (isIdComplete
                        ? previousGroup.key.truckId().equals(truckId)
                        : previousGroup.key.truckId().startsWith(truckId))) {
            // The row's id or time may be incomplete, so it may be another fix of the preceding update.
            previousGroup.rejected = true;
        }
        RowGroup group = findGroup(RowGroup.Key.of(row.values()), lineNumber);
        previousGroup = group;
        try {
            BadValueException failure = ambiguity != null ? ambiguity : row.failure();
            if (failure != null) {
                throw failure;
            }
            section.qualifiers.checkRow(cells);
            group.addRow(row.values());
            group.isPossibleExport &= section.isPossibleExport && LegacyExports.matchesCsvRow(section.header, cells);
            group.origin = rowParser.getOrigin() != null ? rowParser.getOrigin() : group.origin;
            if (group.ambiguousNumber == null) {
                group.ambiguousNumber = rowParser.getNumberParser().getAmbiguousNumber();
            }
            section.truncation.addCompleteRow(cells);
        } catch (BadValueException e) {
            group.rejected = true;
            if (row.isTimeUnknown()) {
                rejectedTruckIds.add(truckId);
            }
            sink.onError(lineNumber, e.getMessage() + describeSkip(truckId, row.isTimeUnknown()));
        }
    }

    /** Returns whether a row is numbered like the preceding one, or has a digit in its id and a number in another column. */
    private boolean resemblesData(List<String> cells, String truckId) {
        if (cells.size() != section.header.names().size() || !DIGITS.matchesAnyOf(truckId)) {
            return false;
        }
        int idIndex = section.header.columns().indexOf(Column.TRUCK_ID);
        if (idIndex < 0
                || cells.stream()
                        .anyMatch(cell -> cell.endsWith(section.header.names().get(idIndex)))) {
            // A short row without a line ending may be joined to the next header.
            return false;
        }
        String idLetters = DIGITS.removeFrom(truckId);
        return (!idLetters.isEmpty()
                        && previousGroup != null
                        && idLetters.equals(DIGITS.removeFrom(previousGroup.key.truckId())))
                || IntStream.range(0, cells.size()).anyMatch(index -> {
                    Column column = section.header.getColumn(index);
                    return column != null && !column.isText() && Doubles.tryParse(cells.get(index)) != null;
                });
    }

    /** The result must not depend on whether the number precedes the file's first decimal comma. */
    private void rejectAmbiguousNumber(RowGroup group) {
        if (group.ambiguousNumber != null && rowParser.getNumberParser().hasSeenDecimalComma()) {
            rejectGroup(group, group.ambiguousNumber.createError());
        }
    }

    private void rejectGroup(RowGroup group, BadValueException cause) {
        if (!group.rejected && !rejectedTruckIds.contains(group.key.truckId())) {
            sink.onError(group.lineNumber, cause.getMessage() + describeSkip(group.key.truckId(), false));
        }
        group.rejected = true;
    }

    /** A row without a time is stamped now, so it would silently replace the truck's rows that have one. */
    private void rejectMixedTimes() {
        Map<String, RowGroup> untimedGroups = new HashMap<>();
        for (RowGroup group : groups.reversed()) {
            String truckId = group.key.truckId();
            if (group.key.timeMs() == RowGroup.NO_TIME) {
                if (group.rowCount > 0) {
                    untimedGroups.put(truckId, group);
                }
            } else if (untimedGroups.containsKey(truckId) && rejectedTruckIds.add(truckId)) {
                sink.onError(
                        untimedGroups.get(truckId).lineNumber,
                        "the time is missing, but line " + group.lineNumber + " has one" + describeSkip(truckId, true));
            }
        }
    }

    private static String describeSkip(String truckId, boolean skipsAllUpdates) {
        String subject = skipsAllUpdates ? " (truck " : " (this update of truck ";
        return truckId.isEmpty() ? "" : subject + BadValueException.quoteValue(truckId) + " is skipped)";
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
        groups.forEach(this::rejectAmbiguousNumber);
        new ExportedRows(groupsByKey, this::rejectGroup).reassembleTrucks(groups);
        groupsByKey.clear();
        // The feed and the summary then do not depend on the order of the rows.
        groups.sort(Comparator.comparingLong(group -> group.key.timeMs()));
        rejectMixedTimes();
        for (int index = 0; index < groups.size(); index++) {
            RowGroup group = groups.get(index);
            sink.onBufferedProgress(index, groups.size());
            if (group.rejected || rejectedTruckIds.contains(group.key.truckId())) {
                continue;
            }
            if (group.isPossibleExport) {
                sink.onPossibleExport(group.lineNumber, group.rowCount, group.toUpdate());
            } else {
                sink.onUpdate(group.lineNumber, group.rowCount, group.toUpdate());
            }
        }
    }

    private static boolean isBlank(List<String> row) {
        for (int index = 0; index < row.size(); index++) {
            if (!SpreadsheetText.trimCell(row.get(index)).isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
