package com.dellwyn.skyline.cli.transfer;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads a carrier id or a tag that may have been copied from a cell of a CSV file. */
public final class NameText {
    private static final Pattern QUOTED_CELL = Pattern.compile("\"(?:[^\"]++|\"\")*+\"");

    /** In a name such as {@code Bolt, LLC}, a space follows the separator. */
    private static final Pattern CELL_SEPARATOR = Pattern.compile("[,;](?! )|\t");

    private NameText() {}

    /** Throws if {@code line} of {@code file} may be a row of several cells, which as one id would match no carrier. */
    public static void checkIsOneCell(Path file, String line) {
        String text = SpreadsheetText.trimCell(line);
        if (!QUOTED_CELL.matcher(text).matches() && CELL_SEPARATOR.matcher(text).find()) {
            throw new IllegalArgumentException(
                    "%s has the line %s; expected one id per line: delete the other cells, or put double quotes around the id"
                            .formatted(file, BadValueException.quoteValue(text)));
        }
    }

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
