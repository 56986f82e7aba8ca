package com.dellwyn.skyline.cli.transfer;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.TeeReader;
import org.apache.commons.io.output.StringBuilderWriter;

/**
 * Splits the text below a header into rows. It works one batch ahead of the caller on another thread, because the
 * splitting takes as long as the parsing of the cells: see journal/import-grouping.md.
 */
final class CsvRows {
    private static final int BATCH_CHARACTER_COUNT = 1 << 18;

    interface RowConsumer {
        /** {@code source} is the unparsed text of a row that spans lines, and otherwise may be empty. */
        void acceptRow(List<String> cells, String source, long lineNumber, boolean isLast);
    }

    private record Row(CSVRecord cells, String source, long lineNumber, boolean isLast) {}

    private final CSVParser parser;
    private final PeekingIterator<CSVRecord> records;
    // The characters that the parser has read, from position sourceOffset on.
    private final StringBuilder sourceBuffer = new StringBuilder();
    private final long headerLineNumber;
    private long nextLineNumber;
    private long sourceOffset;

    CsvRows(Reader reader, CsvHeader header) throws IOException {
        parser = CSVParser.parse(new TeeReader(reader, new StringBuilderWriter(sourceBuffer)), header.format());
        records = Iterators.peekingIterator(parser.iterator());
        headerLineNumber = header.lineNumber();
        nextLineNumber = headerLineNumber + 1;
    }

    /** Passes each row and its first line's number to {@code consumer}, on the calling thread. */
    void forEachRow(RowConsumer consumer) {
        List<Row> batch = readBatch();
        while (!batch.isEmpty()) {
            CompletableFuture<List<Row>> nextBatch = CompletableFuture.supplyAsync(this::readBatch);
            batch.forEach(row -> consumer.acceptRow(
                    Arrays.asList(row.cells().values()), row.source(), row.lineNumber(), row.isLast()));
            try {
                batch = nextBatch.join();
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
                throw e;
            }
        }
    }

    private List<Row> readBatch() {
        List<Row> batch = new ArrayList<>();
        int endIndex = 0;
        while (batch.isEmpty()
                || batch.getLast().cells().getCharacterPosition()
                                - batch.getFirst().cells().getCharacterPosition()
                        < BATCH_CHARACTER_COUNT) {
            long lineNumber = nextLineNumber;
            if (!hasNextRecord(lineNumber)) {
                break;
            }
            CSVRecord cells = Objects.requireNonNull(records.next());
            nextLineNumber = headerLineNumber + parser.getCurrentLineNumber() + 1;
            boolean isLast = !hasNextRecord(nextLineNumber);
            endIndex = isLast ? sourceBuffer.length() : getSourceIndex(Objects.requireNonNull(records.peek()));
            String source = isLast || nextLineNumber > lineNumber + 1
                    ? sourceBuffer.substring(getSourceIndex(cells), endIndex)
                    : "";
            batch.add(new Row(cells, source, lineNumber, isLast));
        }
        sourceBuffer.delete(0, endIndex);
        sourceOffset += endIndex;
        return batch;
    }

    private int getSourceIndex(CSVRecord record) {
        return Math.toIntExact(record.getCharacterPosition() - sourceOffset);
    }

    private boolean hasNextRecord(long lineNumber) {
        try {
            return records.hasNext();
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException) {
                throw new IllegalArgumentException(
                        "line " + lineNumber + ": a quoted cell has no closing quote, or has text after it;"
                                + " nothing was imported",
                        e);
            }
            throw e;
        }
    }
}
