package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.Update;

/** Receives what a file holds. Line numbers start at 1. */
interface UpdateSink {
    /** Receives an update of {@code rowCount} rows, the first of which is at {@code lineNumber}. */
    void onUpdate(long lineNumber, int rowCount, Update update);

    /** Receives an update whose text {@link LegacyExports} matches. */
    default void onPossibleExport(long lineNumber, int rowCount, Update update) {
        onUpdate(lineNumber, rowCount, update);
    }

    void onError(long lineNumber, String message);

    /** Reports that the file is an export with a line count, which matches. */
    default void onCountVerified() {}

    /** Receives a remark that is not an error. */
    default void onNote(String message) {}

    /** Reports that {@code count} of the {@code totalCount} updates of a file that was read whole have been passed. */
    default void onBufferedProgress(long count, long totalCount) {}
}
