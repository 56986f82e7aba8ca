package com.dellwyn.skyline.cli.transfer;

/** Reads a carrier id or a tag that may have been copied from a cell of a CSV file. */
public final class NameText {
    private NameText() {}

    /** Undoes the quotes and the leading apostrophe of an export. Throws if another program has replaced the name. */
    public static String parseCarrierId(String text) {
        return parseName(Column.CARRIER_ID, text);
    }

    /** See {@link #parseCarrierId}. */
    public static String parseTag(String text) {
        return parseName(Column.TAGS, text);
    }

    private static String parseName(Column column, String text) {
        String cell = SpreadsheetText.trimCell(text);
        if (cell.length() > 1 && cell.startsWith("\"") && cell.endsWith("\"")) {
            cell = cell.substring(1, cell.length() - 1).replace("\"\"", "\"");
        }
        String name = SpreadsheetText.unescapeCell(cell);
        try {
            if (!name.isEmpty() && !cell.startsWith("'")) {
                RowParser.checkNameIsExact(column, name);
            }
        } catch (BadValueException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return name;
    }
}
