package com.dellwyn.skyline.cli.transfer;

/** A fault of one row. The other rows of the file can still be imported. */
class BadValueException extends Exception {
    private static final int MAX_QUOTED_LENGTH = 80;

    BadValueException(String message) {
        super(message, null, false, false);
    }

    BadValueException(String field, String value, String expectation) {
        this(field + " is " + quoteValue(value) + "; " + expectation);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    static String quoteValue(String value) {
        return '"' + (value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value) + '"';
    }
}
