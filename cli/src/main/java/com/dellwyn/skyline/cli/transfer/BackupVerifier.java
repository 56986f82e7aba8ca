package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.BackupMarkers;
import java.util.Optional;
import java.util.OptionalLong;

/** Checks by their {@link BackupMarkers} that the lines of a file are whole exports, in any order. Not thread-safe. */
final class BackupVerifier {
    private long markedLineCount;
    private long expectedLineCount;
    private long markedCutLineCount;
    private long endCount;

    /** Version 0.3.0 wrote no line count. */
    private boolean hasEndWithoutCount;

    void addLine(String line) {
        if (BackupMarkers.isCutLine(line)) {
            markedCutLineCount += line.endsWith(BackupMarkers.CONTINUATION_SUFFIX) ? 1 : 0;
        } else if (line.endsWith(BackupMarkers.CONTINUATION_SUFFIX)) {
            markedLineCount++;
        } else if (line.endsWith(BackupMarkers.END_SUFFIX)) {
            markedLineCount++;
            endCount++;
            OptionalLong lineCount = BackupMarkers.parseLineCount(line);
            expectedLineCount += lineCount.orElse(0);
            hasEndWithoutCount |= lineCount.isEmpty();
        }
    }

    boolean hasMarkers() {
        return markedLineCount > 0;
    }

    Optional<String> findError() {
        if ((markedLineCount > 0 && endCount == 0) || endCount < markedCutLineCount) {
            return Optional.of(
                    "the file is an export that lacks its last line, so it holds only part of the fleet; import a complete copy");
        }
        if (markedLineCount < expectedLineCount || (markedLineCount > expectedLineCount && !hasEndWithoutCount)) {
            return Optional.of(
                    "the file has %,d lines of exports, but their last lines count %,d, so an export is incomplete; import a complete copy"
                            .formatted(markedLineCount, expectedLineCount));
        }
        return Optional.empty();
    }
}
