package com.dellwyn.skyline.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Update;
import com.google.common.collect.Iterables;
import java.io.ByteArrayOutputStream;

/**
 * Encodes the pages of one export as JSON Lines. White space before each closing brace marks the line as the last or not, so
 * a reader can detect missing lines, and every line remains a plain update. Not thread-safe.
 */
public final class ExportEncoder {
    public static final String CONTINUATION_SUFFIX = " \t\t}";

    /** Follows the number of lines in binary, with a space for 0 and a tab for 1. */
    public static final String END_SUFFIX = "\t\t\t}";

    private long lineCount;

    public byte[] encodePage(ExportPage page) {
        long totalCount = page.getTotalTruckCount() + page.getTotalAbsentTruckCount();
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Update update : Iterables.concat(page.getTrucksList(), page.getAbsentTrucksList())) {
            byte[] object = JsonWriter.encodeMessage(update);
            String suffix = ++lineCount == totalCount
                    ? Long.toBinaryString(totalCount).replace('0', ' ').replace('1', '\t') + END_SUFFIX
                    : CONTINUATION_SUFFIX;
            lines.write(object, 0, object.length - 1);
            lines.writeBytes(suffix.getBytes(UTF_8));
            lines.write('\n');
        }
        return lines.toByteArray();
    }
}
