package com.dellwyn.skyline.cli.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Turns the bytes of a file into updates and errors. A fault of the whole file is an IllegalArgumentException. */
public final class FleetReader {
    /** Replaces undecodable bytes. Valid text has no lone surrogate, so the row that holds it can be named. */
    static final String MALFORMED_INPUT_MARKER = "\udc00";

    private static final int BUFFER_LENGTH = 1 << 16;
    private static final int LOOKAHEAD_LENGTH = 1 << 12;

    private final ImportOptions options;
    private final RowParser rowParser;

    public FleetReader(ImportOptions options) {
        this.options = options;
        rowParser = new RowParser(options);
    }

    /** Returns the number of rows that hold data. */
    long readUpdates(InputStream input, UpdateSink sink) throws IOException {
        LineLimitReader text = openText(input);
        var reader = new BufferedReader(text, BUFFER_LENGTH);
        FileFormat format = options.format() != null
                ? options.format()
                : options.hasHeader() ? detectFormat(reader) : FileFormat.CSV;
        if (format == FileFormat.JSONL && !options.hasHeader()) {
            throw new IllegalArgumentException("--no-header has no effect on a JSON Lines file; it applies to CSV");
        }
        return switch (format) {
            case CSV ->
                new CsvReader(
                                options.hasHeader()
                                        ? CsvHeader.readHeader(reader, options)
                                        : CsvHeader.createPositional(reader, options.columns()),
                                options,
                                rowParser,
                                sink)
                        .readRows(reader, text::isAtLineStart);
            case JSONL -> new JsonLinesReader(options.columns(), rowParser, sink).readLines(reader);
        };
    }

    private LineLimitReader openText(InputStream input) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        CharsetDecoder decoder = (bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : options.encoding())
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(MALFORMED_INPUT_MARKER);
        return new LineLimitReader(new InputStreamReader(bytes, decoder));
    }

    private static FileFormat detectFormat(BufferedReader reader) throws IOException {
        reader.mark(LOOKAHEAD_LENGTH);
        int character = reader.read();
        for (int count = 1;
                count < LOOKAHEAD_LENGTH && (character == '[' || Character.isWhitespace(character));
                count++) {
            character = reader.read();
        }
        reader.reset();
        return character == '{' ? FileFormat.JSONL : FileFormat.CSV;
    }
}
