package com.dellwyn.skyline.api;

import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Marks each line of one JSON Lines export as the last or not, so that an incomplete copy is detected. The markers are
 * white space before the closing brace, so each line is still one update to any JSON parser. The last marker follows the
 * number of updates in binary, with a space for 0 and a tab for 1. Not thread-safe.
 */
public final class BackupMarkers {
    public static final String CONTINUATION_SUFFIX = " \t}";
    public static final String END_SUFFIX = "\t }";

    private static final int MAX_COUNT_BITS = 40;
    private static final Pattern CUT_LINE = Pattern.compile("\\{\"cut\":\\[[0-9,]*+](?: \t)?+}");

    private long lineCount;

    /** Marks {@code lines}, which are the updates of the export's next {@code page}, each followed by a line feed. */
    public String markLines(ExportPage page, String lines) {
        lineCount += page.getTrucksCount() + page.getAbsentTrucksCount();
        String marked = lines.replace("}\n", CONTINUATION_SUFFIX + "\n");
        if (lines.isEmpty() || lineCount < page.getTotalTruckCount() + page.getTotalAbsentTruckCount()) {
            return marked;
        }
        return marked.substring(0, marked.lastIndexOf(CONTINUATION_SUFFIX))
                + Long.toBinaryString(lineCount).replace('0', ' ').replace('1', '\t')
                + END_SUFFIX
                + "\n";
    }

    /** Returns the number of updates that {@code lastLine} states, which must end with {@link #END_SUFFIX}. */
    public static OptionalLong parseLineCount(String lastLine) {
        long count = 0;
        int index = lastLine.length() - END_SUFFIX.length() - 1;
        for (int bit = 0; bit < MAX_COUNT_BITS && index >= 0; bit++, index--) {
            if (lastLine.charAt(index) == '\t') {
                count |= 1L << bit;
            } else if (lastLine.charAt(index) != ' ') {
                break;
            }
        }
        return count == 0 ? OptionalLong.empty() : OptionalLong.of(count);
    }

    /** Returns the first line of an export that has its cut in the body, with its line feed. It is marked if updates follow. */
    public static String formatCutLine(ExportPage page) {
        String suffix = page.getTotalTruckCount() + page.getTotalAbsentTruckCount() > 0 ? CONTINUATION_SUFFIX : "}";
        return page.getCutList().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "{\"cut\":[", "]" + suffix + "\n"));
    }

    public static boolean isCutLine(String line) {
        return CUT_LINE.matcher(line).matches();
    }
}
