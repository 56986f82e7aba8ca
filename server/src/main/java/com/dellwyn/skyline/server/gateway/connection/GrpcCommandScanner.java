package com.dellwyn.skyline.server.gateway.connection;

import com.linecorp.armeria.common.HttpData;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Finds the ends of the messages in the input of one gRPC watch call. Confined to the event loop. */
public final class GrpcCommandScanner {
    /** A flag byte and the message's length. */
    private final ByteBuffer prefix = ByteBuffer.allocate(1 + Integer.BYTES);

    private final PartialCommandBudget.Account account;
    private long remainingByteCount;

    public GrpcCommandScanner(PartialCommandBudget.Account account) {
        this.account = account;
    }

    /** Returns a copy of {@code chunk}. */
    public HttpData scanChunk(HttpData chunk) {
        try (chunk) {
            ByteBuf input = chunk.byteBuf().duplicate();
            while (input.isReadable()) {
                if (prefix.hasRemaining()) {
                    prefix.put(input.readByte());
                    remainingByteCount = Integer.toUnsignedLong(prefix.getInt(1));
                } else {
                    int byteCount = (int) Math.min(remainingByteCount, input.readableBytes());
                    input.skipBytes(byteCount);
                    remainingByteCount -= byteCount;
                }
                if (!prefix.hasRemaining() && remainingByteCount == 0) {
                    prefix.clear();
                    account.onCommandEnd();
                }
            }
            account.onChunkEnd(chunk.length(), prefix.position() > 0);
            return HttpData.copyOf(chunk.byteBuf()).withEndOfStream(chunk.isEndOfStream());
        }
    }
}
