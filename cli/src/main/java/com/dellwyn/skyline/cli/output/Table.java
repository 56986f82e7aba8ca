package com.dellwyn.skyline.cli.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A text table. Cells are escaped for a terminal. */
public final class Table {
    private static final String RIGHT_ALIGNMENT_PREFIX = ">";

    private final List<String> headers;
    private final List<List<String>> rows = new ArrayList<>();

    /** A header that starts with {@code >} aligns its column to the right. */
    public Table(String... headers) {
        this.headers = List.of(headers);
        rows.add(this.headers.stream()
                .map(header -> header.replace(RIGHT_ALIGNMENT_PREFIX, ""))
                .toList());
    }

    public void addRow(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> Terminal.escapeText(cell.toString()))
                .toList());
    }

    public List<String> formatLines() {
        int[] widths = new int[headers.size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        return rows.stream().map(row -> formatRow(row, widths)).toList();
    }

    private String formatRow(List<String> row, int[] widths) {
        var line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            String cell = row.get(column);
            String padding = " ".repeat(widths[column] - cell.length());
            line.append(headers.get(column).startsWith(RIGHT_ALIGNMENT_PREFIX) ? padding + cell : cell + padding);
            line.append("  ");
        }
        return line.toString().stripTrailing();
    }
}
