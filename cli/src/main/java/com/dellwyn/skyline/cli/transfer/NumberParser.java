package com.dellwyn.skyline.cli.transfer;

import com.fasterxml.jackson.core.io.NumberInput;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses one file's numbers as people and spreadsheets write them. The gateway checks their ranges. Not thread-safe.
 */
final class NumberParser {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++[.,]?\\d*+|[.,]\\d++)([eE][+-]?\\d{1,3})?");
    private static final Pattern ONE_THOUSANDS_GROUP = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern GROUPED_DECIMAL = Pattern.compile("[1-9]\\d{0,2}(,\\d{3}){1,4}\\.\\d+");
    // Without the lookbehind, the search takes quadratic time in a run of spaces.
    private static final Pattern CURRENCY = Pattern.compile("^(US\\$|USD|\\$)\\h*|(?<!\\h)\\h*+(USD|\\$)$");

    /** A number whose point is a thousands separator if the file has decimal commas. */
    record AmbiguousNumber(Column column, String text) {
        BadValueException createError() {
            String number = CURRENCY.matcher(text).replaceAll("");
            return new BadValueException(
                    column.fieldName,
                    text,
                    "its separator is ambiguous: write " + number.replaceAll("[.,]", "") + " or "
                            + number.replace(',', '.') + "0");
        }
    }

    private boolean hasSeenDecimalComma;
    private @Nullable AmbiguousNumber ambiguousNumber;

    void startRow() {
        ambiguousNumber = null;
    }

    boolean hasSeenDecimalComma() {
        return hasSeenDecimalComma;
    }

    /** Returns a number of the row that was accepted only because no decimal comma had preceded it, or null. */
    @Nullable
    AmbiguousNumber getAmbiguousNumber() {
        return ambiguousNumber;
    }

    /**
     * Parses trimmed, non-empty {@code text}. A comma is a decimal separator unless it can be a thousands separator.
     */
    double parseNumber(Column column, String text) throws BadValueException {
        if (!hasSeenDecimalComma && isPlainDecimal(text)) {
            if (text.lastIndexOf('.') == text.length() - 4 && canBeGrouped(column, text)) {
                ambiguousNumber = new AmbiguousNumber(column, text);
            }
            return NumberInput.parseDouble(text, true);
        }
        String number = text.replace('\u2212', '-');
        if (column == Column.PRICE_PER_MILE) {
            number = CURRENCY.matcher(number).replaceAll("");
        }
        if (GROUPED_DECIMAL.matcher(number).matches()) {
            return Double.parseDouble(number.replace(",", ""));
        }
        if (!DECIMAL.matcher(number).matches()) {
            throw new BadValueException(column.fieldName, text, "expected a decimal number");
        }
        boolean hasComma = number.indexOf(',') >= 0;
        if (hasComma != hasSeenDecimalComma && canBeGrouped(column, number)) {
            throw new AmbiguousNumber(column, text).createError();
        }
        hasSeenDecimalComma |= hasComma;
        return NumberInput.parseDouble(number.replace(',', '.'), true);
    }

    /** Only a weight, an accuracy, or a price of exactly 1,000, is in range if its separator is read as a thousands separator. */
    private static boolean canBeGrouped(Column column, String number) {
        return (column == Column.WEIGHT || column == Column.ACCURACY_METERS)
                ? ONE_THOUSANDS_GROUP.matcher(number).matches()
                : column == Column.PRICE_PER_MILE && number.replace('.', ',').equals("1,000");
    }

    /** The fast path: an optional minus sign, then digits with at most one point. */
    private static boolean isPlainDecimal(String text) {
        int digitCount = 0;
        int pointCount = 0;
        for (int index = text.charAt(0) == '-' ? 1 : 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= '0' && character <= '9') {
                digitCount++;
            } else if (character != '.' || ++pointCount > 1) {
                return false;
            }
        }
        return digitCount > 0;
    }
}
