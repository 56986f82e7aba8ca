package com.dellwyn.skyline.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads one backup. Any damage is an IllegalArgumentException, which may follow the last row. */
final class BackupReader {
    /** Also the limit on the length of a line. The header of 1,024 partitions takes 20 KB. */
    private static final int BLOCK_BYTES = 512 << 10;

    private static final int PARSER_COUNT = 8;

    private record Block(long firstLineNumber, List<byte[]> lines) {}

    private final InputStream input;
    private final Hasher checksum = Hashing.sha256().newHasher();

    /** The last line that has been read, which is the footer if the input ends here. */
    private byte[] lastLine = {};

    private long lineCount;
    private volatile BackupSummary summary = BackupSummary.getDefaultInstance();

    BackupReader(InputStream input) {
        this.input = input;
    }

    /** Passes the rows in their order. Each is valid, but the file is whole only if this returns. */
    BackupSummary readRows(Consumer<TruckRow> consumer) {
        Stream.generate(this::readBlock)
                .takeWhile(block -> block.firstLineNumber() > 0)
                .gather(Gatherers.mapConcurrent(PARSER_COUNT, this::parseBlock))
                .forEachOrdered(rows -> rows.forEach(consumer));
        if (!BackupFormat.isFooter(new String(lastLine, UTF_8))) {
            throw new IllegalArgumentException(
                    "it ends after line %,d without its checksum, so it is truncated or has other text at its end"
                            .formatted(lineCount + 1));
        }
        if (!Arrays.equals(lastLine, BackupFormat.formatFooter(checksum.hash()))) {
            throw new IllegalArgumentException("its content does not match the checksum in its last line");
        }
        if (lineCount - 1 != summary.getRowCount()) {
            throw new IllegalArgumentException(
                    "it has %,d rows, but its row_count is %,d".formatted(lineCount - 1, summary.getRowCount()));
        }
        return summary;
    }

    /** Returns the next lines that are not the file's last, or a block with the line number 0 at the end. */
    private Block readBlock() {
        byte[] bytes;
        try {
            bytes = Bytes.concat(lastLine, input.readNBytes(BLOCK_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (bytes.length == lastLine.length) {
            return new Block(0, List.of());
        }
        List<byte[]> lines = new ArrayList<>();
        int lineStart = 0;
        for (int index = 0; index < bytes.length - 1; index++) {
            if (bytes[index] == '\n') {
                lines.add(Arrays.copyOfRange(bytes, lineStart, index));
                lineStart = index + 1;
            }
        }
        checksum.putBytes(bytes, 0, lineStart);
        lastLine = Arrays.copyOfRange(bytes, lineStart, bytes.length);
        Block block = new Block(lineCount + 1, lines);
        lineCount += lines.size();
        if (lastLine.length > BLOCK_BYTES) {
            throw new IllegalArgumentException("line %,d has over %,d bytes".formatted(lineCount + 1, BLOCK_BYTES));
        }
        return block;
    }

    private List<TruckRow> parseBlock(Block block) {
        List<TruckRow> rows = new ArrayList<>();
        long lineNumber = block.firstLineNumber();
        for (byte[] line : block.lines()) {
            try {
                if (lineNumber == 1) {
                    summary = BackupFormat.parseHeader(line);
                } else {
                    rows.add(JsonReader.mergeObject(JsonReader.parseTree(line), TruckRow.newBuilder())
                            .build());
                    var _ = UpdateValidator.validateRow(rows.getLast());
                }
            } catch (StatusRuntimeException e) {
                throw new IllegalArgumentException(
                        "line " + lineNumber + ": " + e.getStatus().getDescription(), e);
            }
            lineNumber++;
        }
        return rows;
    }
}
