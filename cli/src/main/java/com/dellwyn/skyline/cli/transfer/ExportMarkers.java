package com.dellwyn.skyline.cli.transfer;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks that a JSON Lines export of versions 0.3.0 to 0.6.0 has all its lines. Those marked each line as the last or not, with
 * white space before the closing brace. From 0.4.0 on, the last marker follows the number of lines in binary, with a space
 * for 0 and a tab for 1. Not thread-safe.
 */
final class ExportMarkers {
    private static final String CONTINUATION_SUFFIX = " \t}";
    private static final String END_SUFFIX = "\t }";
    private static final int MAX_COUNT_BITS = 40;
    private static final Pattern CUT_LINE = Pattern.compile("\\{\"cut\":\\[[0-9,]*+](?: \t)?+}");

    private long markedLineCount;
    private long expectedLineCount;
    private boolean hasEnd;

    /** Returns whether {@code line} is the first of {@code GET /v1/export?cut=body}, which holds no update. */
    static boolean isCutLine(String line) {
        return CUT_LINE.matcher(line).matches();
    }

    static boolean isMarked(String line) {
        return line.endsWith(CONTINUATION_SUFFIX) || line.endsWith(END_SUFFIX);
    }

    void addLine(String line) {
        markedLineCount += isMarked(line) ? 1 : 0;
        if (line.endsWith(END_SUFFIX)) {
            hasEnd = true;
            expectedLineCount += parseLineCount(line);
        }
    }

    boolean hasLineCount() {
        return expectedLineCount > 0;
    }

    Optional<String> findError() {
        if (markedLineCount > 0 && !hasEnd) {
            return Optional.of("the file is an export that lacks its last line, so it holds only part of the fleet");
        }
        if (hasLineCount() && markedLineCount != expectedLineCount) {
            return Optional.of("the file has %,d lines of an export, but its last line counts %,d"
                    .formatted(markedLineCount, expectedLineCount));
        }
        return Optional.empty();
    }

    /** Returns 0 for a line of version 0.3.0. */
    private static long parseLineCount(String lastLine) {
        long count = 0;
        int index = lastLine.length() - END_SUFFIX.length() - 1;
        for (int bit = 0; bit < MAX_COUNT_BITS && index >= 0; bit++, index--) {
            if (lastLine.charAt(index) == '\t') {
                count |= 1L << bit;
            } else if (lastLine.charAt(index) != ' ') {
                break;
            }
        }
        return count;
    }
}
