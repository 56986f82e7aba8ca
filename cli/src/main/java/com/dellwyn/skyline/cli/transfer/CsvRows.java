package com.dellwyn.skyline.cli.transfer;

import com.google.common.base.CharMatcher;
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

/**
 * Splits the text below a header into rows. It works one batch ahead of the caller on another thread, because the
 * splitting takes as long as the parsing of the cells: see journal/import-grouping.md.
 */
final class CsvRows {
    private static final int BATCH_CHARACTER_COUNT = 1 << 18;
    private static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");

    interface RowConsumer {
        void acceptRow(List<String> cells, long lineNumber, boolean isLast);
    }

    private record Row(CSVRecord cells, long lineNumber, boolean isLast) {}

    private final CSVParser parser;
    private final PeekingIterator<CSVRecord> records;
    private final long headerLineNumber;
    private final boolean allowsLineBreaks;
    private long nextLineNumber;

    CsvRows(Reader reader, CsvHeader header, boolean allowsLineBreaks) throws IOException {
        this.allowsLineBreaks = allowsLineBreaks;
        parser = CSVParser.parse(reader, header.format());
        records = Iterators.peekingIterator(parser.iterator());
        headerLineNumber = header.lineNumber();
        nextLineNumber = headerLineNumber + 1;
    }

    /** A cell with a line break has the same text as rows between two stray quotes, so only the user can tell which it is. */
    static IllegalArgumentException createLineBreakError(long lineNumber) {
        return new IllegalArgumentException(
                "line " + lineNumber + ": a quoted cell holds a line break; delete the stray"
                        + " quotes, or pass --multiline-cells if the line break is part of the text; nothing was imported");
    }

    /** Passes each row and its first line's number to {@code consumer}, on the calling thread. */
    void forEachRow(RowConsumer consumer) {
        List<Row> batch = readBatch();
        while (!batch.isEmpty()) {
            CompletableFuture<List<Row>> nextBatch = CompletableFuture.supplyAsync(this::readBatch);
            batch.forEach(
                    row -> consumer.acceptRow(Arrays.asList(row.cells().values()), row.lineNumber(), row.isLast()));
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
            if (!allowsLineBreaks && cells.stream().anyMatch(LINE_BREAKS::matchesAnyOf)) {
                throw createLineBreakError(lineNumber);
            }
            batch.add(new Row(cells, lineNumber, isLast));
        }
        return batch;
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
