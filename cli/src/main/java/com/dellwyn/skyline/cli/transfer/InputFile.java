package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** The source of an import or a restore: a file or standard input, which may be compressed with gzip. It is read once. */
public final class InputFile implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final String name;
    private final long byteCount;
    private final BoundedInputStream rawBytes;
    private final InputStream content;
    private Runnable readListener = () -> {};

    /** {@code path} is {@code -} for standard input. Throws if it is an empty file, which a failed command leaves behind. */
    public InputFile(Path path) throws IOException {
        boolean isStandardInput = path.toString().equals("-");
        name = isStandardInput ? "standard input" : path.toString();
        if (Files.isDirectory(path)) {
            throw new IllegalArgumentException(name + " is a directory; expected a file");
        }
        boolean isRegularFile = !isStandardInput && Files.isRegularFile(path);
        byteCount = isRegularFile ? Files.size(path) : 0;
        if (isRegularFile && byteCount == 0) {
            throw new IllegalArgumentException(name + " is empty");
        }
        rawBytes = BoundedInputStream.builder()
                .setInputStream(isStandardInput ? System.in : Files.newInputStream(path))
                .setAfterRead(_ -> readListener.run())
                .get();
        var buffered = new BufferedInputStream(rawBytes, BUFFER_BYTES);
        buffered.mark(2);
        boolean isCompressed = (buffered.read() | buffered.read() << Byte.SIZE) == GZIPInputStream.GZIP_MAGIC;
        buffered.reset();
        try {
            content = isCompressed ? new BufferedInputStream(openGzip(buffered), BUFFER_BYTES) : buffered;
        } catch (EOFException e) {
            throw createTruncationError();
        }
    }

    public String getName() {
        return name;
    }

    public InputStream getContent() {
        return content;
    }

    public void setReadListener(Runnable listener) {
        readListener = listener;
    }

    /** Returns the share of the file that has been read, or NaN if its size is unknown. */
    public double getReadFraction() {
        return byteCount == 0 ? Double.NaN : (double) rawBytes.getCount() / byteCount;
    }

    public long getReadMegabytes() {
        return rawBytes.getCount() / 1_000_000;
    }

    /** Returns the start of the first line that is not blank, and does not consume it. Only its ASCII characters are exact. */
    public String peekFirstLine() throws IOException {
        var line = new ByteArrayOutputStream();
        content.mark(BUFFER_BYTES);
        for (int index = 0; index < BUFFER_BYTES; index++) {
            int value = content.read();
            if (value < 0 || (value == '\n' && line.size() > 0)) {
                break;
            }
            // This skips a byte order mark, and the zeros of UTF-16.
            if (value > 0 && value < Byte.MAX_VALUE && (value > ' ' || line.size() > 0)) {
                line.write(value);
            }
        }
        content.reset();
        return line.toString(ISO_8859_1).strip();
    }

    private InputStream openGzip(InputStream compressed) throws IOException {
        return new ProxyInputStream(new GZIPInputStream(compressed, BUFFER_BYTES)) {
            @Override
            protected void handleIOException(IOException e) throws IOException {
                throw e instanceof EOFException ? createTruncationError() : e;
            }
        };
    }

    private EOFException createTruncationError() {
        return new EOFException(name + " is truncated");
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
