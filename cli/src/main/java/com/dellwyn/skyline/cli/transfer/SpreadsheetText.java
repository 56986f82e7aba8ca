package com.dellwyn.skyline.cli.transfer;

import java.util.Set;
import java.util.regex.Pattern;

/**
 * A reversible escape for text cells. A leading apostrophe keeps a spreadsheet from evaluating a cell as a formula or
 * converting it to a number or a date, and keeps the importer from trimming it or refusing it as a placeholder.
 */
final class SpreadsheetText {
    private static final String FORMULA_PREFIXES = "=+-@\uff1d\uff0b\uff0d\uff20";
    private static final Pattern NUMBER_OR_DATE = Pattern.compile("[0-9.$(][0-9.,:/eE%+) -]*");
    // A spreadsheet saves such an integer as it was.
    private static final Pattern SHORT_INTEGER = Pattern.compile("0|[1-9][0-9]{0,10}");

    /** What databases, data frames and spreadsheets write in place of a value. */
    private static final Set<String> PLACEHOLDERS = Set.of(
            "NULL", "null", "\\N", "NaN", "nan", "<NA>", "#N/A", "#REF!", "#VALUE!", "#NAME?", "#NUM!", "#NULL!",
            "#DIV/0!");

    private SpreadsheetText() {}

    static boolean isPlaceholder(String text) {
        return PLACEHOLDERS.contains(text);
    }

    static String escapeCell(String text) {
        return needsEscape(text) ? "'" + text : text;
    }

    /** Reverses {@link #escapeCell}. A cell that is not escaped is trimmed. */
    static String unescapeCell(String cell) {
        return cell.startsWith("'") && needsEscape(cell) ? cell.substring(1) : trimCell(cell);
    }

    static String trimCell(String cell) {
        int start = 0;
        int end = cell.length();
        while (start < end && isPadding(cell.charAt(start))) {
            start++;
        }
        while (start < end && isPadding(cell.charAt(end - 1))) {
            end--;
        }
        return cell.substring(start, end);
    }

    /** Leading apostrophes do not change the result, which makes the escape reversible. */
    private static boolean needsEscape(String text) {
        int start = 0;
        while (start < text.length() && text.charAt(start) == '\'') {
            start++;
        }
        if (start == text.length()) {
            return false;
        }
        String body = text.substring(start);
        return FORMULA_PREFIXES.indexOf(body.charAt(0)) >= 0
                || isPlaceholder(body)
                || isPadding(body.charAt(0))
                || isPadding(body.charAt(body.length() - 1))
                || (body.charAt(0) <= '9'
                        && NUMBER_OR_DATE.matcher(body).matches()
                        && !SHORT_INTEGER.matcher(body).matches());
    }

    private static boolean isPadding(char character) {
        return character <= ' ' || character == '\ufeff' || Character.isSpaceChar(character);
    }
}
