package com.dellwyn.skyline.cli.transfer;

import com.fasterxml.jackson.core.io.NumberInput;
import java.util.regex.Pattern;

/** Parses numbers as people and spreadsheets write them. The gateway checks their ranges. */
final class NumberParser {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++[.,]?\\d*+|[.,]\\d++)([eE][+-]?\\d{1,3})?");
    private static final Pattern ONE_THOUSANDS_GROUP = Pattern.compile("[1-9]\\d{0,2},\\d{3}");
    private static final Pattern GROUPED_DECIMAL = Pattern.compile("[1-9]\\d{0,2}(,\\d{3}){1,4}\\.\\d+");
    private static final Pattern CURRENCY = Pattern.compile("^(US\\$|USD|\\$)\\h*|\\h*(USD|\\$)$");

    private NumberParser() {}

    /** Parses trimmed, non-empty {@code text}. A comma is a decimal separator unless it can be a thousands separator. */
    static double parseNumber(Column column, String text) throws BadValueException {
        if (isPlainDecimal(text)) {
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
        // Only a weight, or a price of exactly 1,000, is in range under both readings.
        if (column == Column.WEIGHT
                ? ONE_THOUSANDS_GROUP.matcher(number).matches()
                : column == Column.PRICE_PER_MILE && number.equals("1,000")) {
            throw new BadValueException(
                    column.fieldName,
                    text,
                    "the comma is ambiguous: write " + number.replace(",", "") + " or " + number.replace(',', '.'));
        }
        return Double.parseDouble(number.replace(',', '.'));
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
