package com.dellwyn.skyline.cli.output;

import java.util.Locale;

/** Properties of the standard streams, which the launcher passes as system properties, and safe text for them. */
public final class Terminal {
    private Terminal() {}

    /** Returns the height of the terminal on standard output, or 0 if standard output is not a terminal. */
    public static int getRowCount() {
        return Integer.getInteger("skyline.terminal.rows", 0);
    }

    public static boolean isStandardError() {
        return Boolean.getBoolean("skyline.terminal.stderr");
    }

    /** Replaces each control, format and line separator character of {@code text} with its Unicode escape. */
    public static String escapeText(String text) {
        var escaped = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            switch (Character.getType(codePoint)) {
                case Character.CONTROL,
                        Character.FORMAT,
                        Character.SURROGATE,
                        Character.LINE_SEPARATOR,
                        Character.PARAGRAPH_SEPARATOR ->
                    escaped.append(String.format(Locale.ROOT, "\\u%04x", codePoint));
                default -> escaped.appendCodePoint(codePoint);
            }
        });
        return escaped.toString();
    }
}
