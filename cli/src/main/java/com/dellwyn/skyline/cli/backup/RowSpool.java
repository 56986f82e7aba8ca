package com.dellwyn.skyline.cli.backup;

import com.dellwyn.skyline.api.RestoreRequest.Rows;
import com.dellwyn.skyline.api.TruckRow;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Holds the rows of a restore in a temporary file from their verification until they are sent. So the source is parsed once,
 * may be a pipe, and cannot change in between. Not thread-safe.
 */
final class RowSpool implements Closeable {
    private static final int PAGE_ROW_COUNT = 1_000;

    /** A page ends with the row that reaches this size. Proxies commonly limit a request to 1 MiB. */
    private static final int PAGE_BYTES = 256 << 10;

    private final Path directory =
            Path.of(Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir")));
    private final FileChannel file;
    private final Hasher checksum = Hashing.sha256().newHasher();
    private final Rows.Builder page = Rows.newBuilder();
    private final List<Integer> pageLengths = new ArrayList<>();
    private long rowCount;
    private int pageByteCount;

    RowSpool() throws IOException {
        file = FileChannel.open(
                Files.createTempFile(directory, "skyline-restore", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    void addRow(TruckRow row) {
        rowCount++;
        pageByteCount += row.getSerializedSize();
        if (page.addRows(row).getRowsCount() == PAGE_ROW_COUNT || pageByteCount >= PAGE_BYTES) {
            writePage();
        }
    }

    long getRowCount() {
        return rowCount;
    }

    /** Must follow the last row. Returns a checksum of all rows. */
    String finishRows() {
        if (page.getRowsCount() > 0) {
            writePage();
        }
        return checksum.hash().toString();
    }

    /** Returns each page as a serialized {@link Rows}. */
    Stream<byte[]> readPages() throws IOException {
        var input = Channels.newInputStream(file.position(0));
        return pageLengths.stream().map(length -> {
            try {
                return input.readNBytes(length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writePage() {
        byte[] bytes = page.build().toByteArray();
        page.clear();
        pageByteCount = 0;
        checksum.putBytes(bytes);
        pageLengths.add(bytes.length);
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                file.write(buffer);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException(
                    "cannot write a temporary file in %s: %s; set TMPDIR to another directory"
                            .formatted(directory, e.getMessage()),
                    e));
        }
    }
}
