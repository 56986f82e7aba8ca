package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.server.gateway.json.ExportEncoder;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks that a JSON Lines export has all its lines, by the markers of {@link ExportEncoder}. Versions 0.3.0 to 0.6.0 wrote
 * other suffixes, and 0.3.0 no number of lines. Not thread-safe.
 */
final class ExportMarkers {
    private static final String LEGACY_CONTINUATION_SUFFIX = " \t}";
    private static final String LEGACY_END_SUFFIX = "\t }";
    private static final String FILTER_ADVICE =
            "; if you have selected its lines yourself, pass them through 'jq -c .'";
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
        return line.endsWith(LEGACY_CONTINUATION_SUFFIX)
                || line.endsWith(LEGACY_END_SUFFIX)
                || hasSuffix(line, ExportEncoder.CONTINUATION_SUFFIX)
                || hasSuffix(line, ExportEncoder.END_SUFFIX);
    }

    /** A line whose {@code field_times_ms} has been deleted is an ordinary update. */
    private static boolean hasSuffix(String line, String suffix) {
        return line.endsWith(suffix) && line.contains("\"field_times_ms\"");
    }

    void addLine(String line) {
        markedLineCount += isMarked(line) ? 1 : 0;
        boolean isLegacyEnd = line.endsWith(LEGACY_END_SUFFIX);
        if (isLegacyEnd || hasSuffix(line, ExportEncoder.END_SUFFIX)) {
            hasEnd = true;
            expectedLineCount += parseLineCount(line, isLegacyEnd ? LEGACY_END_SUFFIX : ExportEncoder.END_SUFFIX);
        }
    }

    boolean hasLineCount() {
        return expectedLineCount > 0;
    }

    Optional<String> findError() {
        if (markedLineCount > 0 && !hasEnd) {
            return Optional.of("the file is an export that lacks its last line, so it holds only part of the fleet"
                    + FILTER_ADVICE);
        }
        if (hasLineCount() && markedLineCount != expectedLineCount) {
            return Optional.of("the file has %,d lines of an export, but its last line counts %,d%s"
                    .formatted(markedLineCount, expectedLineCount, FILTER_ADVICE));
        }
        return Optional.empty();
    }

    /** Returns 0 for a line of version 0.3.0. */
    private static long parseLineCount(String lastLine, String suffix) {
        long count = 0;
        int index = lastLine.length() - suffix.length() - 1;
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
