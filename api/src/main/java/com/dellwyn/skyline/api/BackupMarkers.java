package com.dellwyn.skyline.api;

/**
 * Marks each line of one JSON Lines export as the last or not, so that a truncated copy is detected. The markers are
 * white space before the closing brace, so each line is still one update to any JSON parser. Not thread-safe.
 */
public final class BackupMarkers {
    public static final String CONTINUATION_SUFFIX = " \t}";
    public static final String END_SUFFIX = "\t }";

    private long lineCount;

    /** Marks {@code lines}, which are the updates of the export's next {@code page}, each followed by a line feed. */
    public String markLines(ExportPage page, String lines) {
        lineCount += page.getTrucksCount() + page.getAbsentTrucksCount();
        String marked = lines.replace("}\n", CONTINUATION_SUFFIX + "\n");
        if (lines.isEmpty() || lineCount < page.getTotalTruckCount() + page.getTotalAbsentTruckCount()) {
            return marked;
        }
        return marked.substring(0, marked.lastIndexOf(CONTINUATION_SUFFIX)) + END_SUFFIX + "\n";
    }
}
