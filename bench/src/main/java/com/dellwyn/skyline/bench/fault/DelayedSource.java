package com.dellwyn.skyline.bench.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Delivers the bytes of a stream, and its end, after a fixed delay. It reads ahead, so the delay limits no bandwidth. */
final class DelayedSource extends InputStream {
    private static final int MAX_CHUNK_COUNT = 1_024;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** An empty chunk is the end of the stream. */
    private record Chunk(ByteString bytes, long dueNs) {}

    private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_CHUNK_COUNT);
    private final Thread reader;
    private InputStream dueBytes = InputStream.nullInputStream();
    private boolean hasEnded;

    DelayedSource(InputStream source, Duration delay) {
        reader = Thread.ofPlatform().daemon().name("fault-proxy-delay").start(() -> readAhead(source, delay));
    }

    @Override
    public int read() throws IOException {
        return awaitDueBytes().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return awaitDueBytes().read(buffer, offset, length);
    }

    /** The owner of the source closes it. */
    @Override
    public void close() {
        reader.interrupt();
    }

    private InputStream awaitDueBytes() throws IOException {
        if (dueBytes.available() == 0 && !hasEnded) {
            Chunk chunk = Uninterruptibles.takeUninterruptibly(chunks);
            Uninterruptibles.sleepUninterruptibly(chunk.dueNs() - System.nanoTime(), TimeUnit.NANOSECONDS);
            hasEnded = chunk.bytes().isEmpty();
            dueBytes = hasEnded ? InputStream.nullInputStream() : chunk.bytes().newInput();
        }
        return dueBytes;
    }

    private void readAhead(InputStream source, Duration delay) {
        byte[] buffer = new byte[MAX_CHUNK_BYTES];
        try {
            ByteString bytes;
            do {
                bytes = readChunk(source, buffer);
                chunks.put(new Chunk(bytes, System.nanoTime() + delay.toNanos()));
            } while (!bytes.isEmpty());
        } catch (InterruptedException _) {
            // This stream is closed, so nothing reads the remaining chunks.
        }
    }

    /** A failure ends the stream. */
    private static ByteString readChunk(InputStream source, byte[] buffer) {
        try {
            return ByteString.copyFrom(buffer, 0, Math.max(0, source.read(buffer)));
        } catch (IOException e) {
            return ByteString.EMPTY;
        }
    }
}
