package com.dellwyn.skyline.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.ExportPage;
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

    private static final byte[] CONTINUATION_BYTES = (CONTINUATION_SUFFIX + "\n").getBytes(UTF_8);

    private long lineCount;

    public byte[] encodePage(ExportPage page) {
        long totalCount = page.getTotalTruckCount() + page.getTotalAbsentTruckCount();
        byte[] plain = JsonWriter.encodeLines(Iterables.concat(page.getTrucksList(), page.getAbsentTrucksList()));
        ByteArrayOutputStream lines = new ByteArrayOutputStream(plain.length + plain.length / 16);
        int lineStart = 0;
        for (int index = 0; index < plain.length; index++) {
            if (plain[index] == '\n') {
                lines.write(plain, lineStart, index - 1 - lineStart);
                lines.writeBytes(++lineCount == totalCount ? encodeEnd(totalCount) : CONTINUATION_BYTES);
                lineStart = index + 1;
            }
        }
        return lines.toByteArray();
    }

    private static byte[] encodeEnd(long totalCount) {
        String bits = Long.toBinaryString(totalCount).replace('0', ' ').replace('1', '\t');
        return (bits + END_SUFFIX + "\n").getBytes(UTF_8);
    }
}
