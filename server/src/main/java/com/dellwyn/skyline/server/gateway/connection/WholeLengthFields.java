package com.dellwyn.skyline.server.gateway.connection;

import com.linecorp.armeria.common.HttpData;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Divides the input of one WebSocket so that no chunk ends within a frame's length. Armeria 1.35.0 misreads a 16-bit length
 * that spans two chunks. Version 1.44.0 makes that unnecessary: see journal/bugs/websocket-split-length.md. It also reports
 * the ends of messages to the {@link PartialCommandBudget}.
 */
public final class WholeLengthFields {
    private static final int MASK_BYTES = 4;
    private static final int FINAL_FLAG = 0x80;
    private static final int CONTROL_FLAG = 0x08;

    /** The current frame's bytes up to the end of its length, which are passed on once they are complete. */
    private final ByteBuffer header = ByteBuffer.allocate(2 + Long.BYTES);

    private final PartialCommandBudget.Account account;
    private long remainingFrameBytes;

    /** Whether a fragment has ended, and the last fragment of its message has not. */
    private boolean isWithinMessage;

    public WholeLengthFields(PartialCommandBudget.Account account) {
        this.account = account;
    }

    public HttpData alignChunk(HttpData chunk) {
        try (chunk) {
            ByteBuf input = chunk.byteBuf().duplicate();
            ByteBuffer output = ByteBuffer.allocate(header.position() + input.readableBytes());
            while (input.isReadable()) {
                if (remainingFrameBytes > 0) {
                    int byteCount = (int) Math.min(remainingFrameBytes, input.readableBytes());
                    output.put(input.readSlice(byteCount).nioBuffer());
                    remainingFrameBytes -= byteCount;
                    if (remainingFrameBytes == 0) {
                        onFrameEnd(header.get(0));
                    }
                } else if (tryCompleteHeader(input.readByte())) {
                    output.put(header.flip());
                    header.clear();
                }
            }
            account.onChunkEnd(output.capacity(), isWithinMessage || remainingFrameBytes > 0);
            return HttpData.wrap(output.array(), 0, output.position());
        }
    }

    /** A control frame may come between the fragments of a message. */
    private void onFrameEnd(byte firstByte) {
        if ((firstByte & CONTROL_FLAG) == 0) {
            isWithinMessage = (firstByte & FINAL_FLAG) == 0;
        }
        if (isWithinMessage) {
            account.onFragmentEnd();
        } else {
            account.onCommandEnd();
        }
    }

    private boolean tryCompleteHeader(byte nextByte) {
        if (header.put(nextByte).position() < 2) {
            return false;
        }
        int lengthCode = header.get(1) & 0x7F;
        int extendedByteCount = lengthCode == 127 ? Long.BYTES : lengthCode == 126 ? Short.BYTES : 0;
        if (header.position() < 2 + extendedByteCount) {
            return false;
        }
        // Armeria ends a stream at a frame without a mask, or with too large a length.
        remainingFrameBytes = MASK_BYTES
                + (lengthCode == 127 ? header.getLong(2) : lengthCode == 126 ? header.getChar(2) : lengthCode);
        return true;
    }
}
