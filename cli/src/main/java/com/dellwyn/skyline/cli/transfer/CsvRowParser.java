package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Update;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the cells of a CSV row under one header. Not thread-safe. */
final class CsvRowParser {
    /**
     * One parsed row.
     *
     * @param values those of the valid cells, until the next row is parsed
     * @param isTimeUnknown whether a row with a failure may belong to any update of its truck
     */
    record Result(Update.Builder values, @Nullable BadValueException failure, boolean isTimeUnknown) {}

    private static final Pattern SUMMARY_LABEL =
            Pattern.compile("(grand |sub-?)?totals?:?|(sum|average|avg|mean):?", Pattern.CASE_INSENSITIVE);

    private final CsvHeader header;
    private final RowParser rowParser;

    CsvRowParser(CsvHeader header, RowParser rowParser) {
        this.header = header;
        this.rowParser = rowParser;
    }

    Result parseCells(List<String> cells) {
        rowParser.startRow();
        BadValueException failure = null;
        boolean hasExtraCell = false;
        boolean hasDistinctTime = false;
        // Parsing continues after a bad cell, to find the update that the row belongs to.
        for (int index = 0; index < cells.size(); index++) {
            Column column = header.getColumn(index);
            try {
                readCell(column, index, cells.get(index));
            } catch (BadValueException e) {
                failure = failure == null ? e : failure;
                hasExtraCell |= column == null;
                hasDistinctTime |= e instanceof TimeParser.DistinctTimeException;
            }
        }
        try {
            checkIsNoSummary(rowParser.finishRow());
        } catch (BadValueException e) {
            failure = failure == null ? e : failure;
        }
        Update.Builder values = rowParser.getPartialRow();
        FieldTimesText.keepFieldsWithoutColumn(values, header.columns());
        return new Result(values, failure, hasExtraCell || !(values.hasObservedAtMs() || hasDistinctTime));
    }

    /** A spreadsheet's row of totals or averages has no time, unlike every row of an export. */
    private static void checkIsNoSummary(Update.Builder row) throws BadValueException {
        if (!row.hasObservedAtMs() && SUMMARY_LABEL.matcher(row.getTruckId()).matches()) {
            throw new BadValueException(
                    Column.TRUCK_ID.fieldName,
                    row.getTruckId(),
                    "the row may summarize the others: delete it, or give it a time if it is a truck");
        }
    }

    private void readCell(@Nullable Column column, int index, String cell) throws BadValueException {
        boolean isText = column != null && column.isText();
        String text = isText ? SpreadsheetText.unescapeCell(cell) : SpreadsheetText.trimCell(cell);
        if (text.isEmpty()) {
            return;
        }
        if (column != null && isText && !cell.startsWith("'")) {
            RowParser.checkNameIsExact(column, text);
        }
        if (column == Column.OBSERVED_AT_MS) {
            TimeParser.checkIsNoDate(text);
        }
        if (column != null) {
            rowParser.setValue(column, text);
        } else if (!header.isIgnored(index)) {
            throw new BadValueException(
                    "cell " + (index + 1), text, "the header names no column for it: is a separator unquoted?");
        }
    }
}
