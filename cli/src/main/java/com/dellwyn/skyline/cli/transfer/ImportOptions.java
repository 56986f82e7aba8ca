package com.dellwyn.skyline.cli.transfer;

import java.nio.charset.Charset;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about a file.
 *
 * @param format null to decide by the first character
 * @param encoding applies unless the file has a byte order mark
 * @param timeZone the zone of times without an offset, which are errors if it is null
 * @param timeFormat a {@link java.time.format.DateTimeFormatter} pattern that replaces RFC 3339
 * @param allowsLineBreaks whether a quoted CSV cell may span lines, as in RFC 4180
 */
public record ImportOptions(
        @Nullable FileFormat format,
        Charset encoding,
        @Nullable ZoneId timeZone,
        @Nullable String timeFormat,
        boolean hasHeader,
        boolean allowsLineBreaks,
        ColumnMapping columns) {}
