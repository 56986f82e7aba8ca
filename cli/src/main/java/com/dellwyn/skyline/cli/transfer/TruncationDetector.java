package com.dellwyn.skyline.cli.transfer;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Many complete CSV files have no final line ending, so a last row counts as truncated only if it is also unusually short. */
final class TruncationDetector {
    private static final int MIN_SAMPLE_COUNT = 3;

    private final CsvHeader header;
    private final Map<Column, IntSummaryStatistics> decimalCounts =
            new EnumMap<>(Map.of(Column.LAT, new IntSummaryStatistics(), Column.LON, new IntSummaryStatistics()));
    private final BitSet indexesWithEmptyCell = new BitSet();
    private int minCellCount;
    private long completeRowCount;

    TruncationDetector(CsvHeader header) {
        this.header = header;
        minCellCount = header.names().size();
        while (header.names().get(minCellCount - 1).isEmpty()) {
            minCellCount--;
        }
    }

    void addCompleteRow(List<String> cells) {
        minCellCount = Math.min(minCellCount, cells.size());
        completeRowCount++;
        for (int index = 0; index < cells.size(); index++) {
            if (cells.get(index).isEmpty()) {
                indexesWithEmptyCell.set(index);
            }
            IntSummaryStatistics counts = decimalCounts.get(header.getColumn(index));
            if (counts != null && !cells.get(index).isEmpty()) {
                counts.accept(countDecimals(cells.get(index)));
            }
        }
    }

    /** Returns an error if {@code cells}, a last row without a line ending, is shorter than all complete rows. */
    @Nullable
    BadValueException findTruncation(List<String> cells) {
        if (cells.size() < minCellCount) {
            return createError("it has %d of %d cells".formatted(cells.size(), minCellCount));
        }
        Column column = header.getColumn(cells.size() - 1);
        String lastCell = cells.getLast();
        if (column == null) {
            return null;
        }
        if (lastCell.isEmpty() && isAlwaysFilled(cells.size() - 1, column)) {
            return createError("its last cell is empty, unlike all cells above it");
        }
        if (!column.isText() && lastCell.endsWith(".")) {
            return createError(BadValueException.quoteValue(lastCell) + " ends in a decimal point");
        }
        IntSummaryStatistics counts = decimalCounts.get(column);
        if (counts != null
                && counts.getCount() >= MIN_SAMPLE_COUNT
                && !lastCell.isEmpty()
                && countDecimals(lastCell) < counts.getMin()) {
            return createError(BadValueException.quoteValue(lastCell) + " has fewer decimals than all values above it");
        }
        return null;
    }

    /** Only a missing time or weight has a default. One row is enough for a time, which replaces newer values. */
    private boolean isAlwaysFilled(int index, Column column) {
        return index < minCellCount
                && !indexesWithEmptyCell.get(index)
                && (column == Column.WEIGHT
                        ? completeRowCount >= MIN_SAMPLE_COUNT
                        : column.getField() == Column.OBSERVED_AT && completeRowCount > 0);
    }

    private static BadValueException createError(String evidence) {
        return new BadValueException("the file may be truncated inside this row: " + evidence
                + ", and no line ending follows; copy the file again, or add a line ending if the row is complete");
    }

    private static int countDecimals(String cell) {
        int pointIndex = Math.max(cell.lastIndexOf('.'), cell.lastIndexOf(','));
        return pointIndex < 0 ? 0 : cell.length() - pointIndex - 1;
    }
}
