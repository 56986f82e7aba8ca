package com.dellwyn.skyline.cli.transfer;

import java.io.IOException;
import java.io.Reader;

/** Refuses an oversized line before it is buffered. */
final class LineLimitReader extends Reader {
    static final int MAX_LINE_LENGTH = 1 << 20;

    private final Reader source;
    private long lineNumber = 1;
    private int lineLength;
    private char previous;

    LineLimitReader(Reader source) {
        this.source = source;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = source.read(buffer, offset, length);
        for (int index = offset; index < offset + count; index++) {
            char character = buffer[index];
            if (character == '\r' || character == '\n') {
                lineNumber += character == '\n' && previous == '\r' ? 0 : 1;
                lineLength = 0;
            } else if (++lineLength > MAX_LINE_LENGTH) {
                throw new IllegalArgumentException(
                        "line " + lineNumber + " is too long; expected at most " + MAX_LINE_LENGTH + " characters");
            }
            previous = character;
        }
        return count;
    }

    /** Returns whether the text so far ends with a line ending. */
    boolean isAtLineStart() {
        return lineLength == 0;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
