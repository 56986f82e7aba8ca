package com.dellwyn.skyline.server.gateway;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Divides the input of one WebSocket so that no chunk ends within a frame's length. Armeria 1.35.0 misreads a 16-bit length
 * that spans two chunks. Version 1.44.0 makes this class unnecessary: see journal/n53-websocket-split-length.md.
 */
final class WholeLengthFields {
    private static final int MASK_BYTES = 4;

    /** The current frame's bytes up to the end of its length, which are passed on once they are complete. */
    private final ByteBuffer header = ByteBuffer.allocate(2 + Long.BYTES);

    private long remainingFrameBytes;

    private WholeLengthFields() {}

    /** A decorator. */
    static HttpResponse serveWebSocket(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        HttpRequest aligned = request.mapData(new WholeLengthFields()::alignChunk);
        context.updateRequest(aligned);
        return delegate.serve(context, aligned);
    }

    private HttpData alignChunk(HttpData chunk) {
        try (chunk) {
            ByteBuf input = chunk.byteBuf().duplicate();
            ByteBuffer output = ByteBuffer.allocate(header.position() + input.readableBytes());
            while (input.isReadable()) {
                if (remainingFrameBytes > 0) {
                    int byteCount = (int) Math.min(remainingFrameBytes, input.readableBytes());
                    output.put(input.readSlice(byteCount).nioBuffer());
                    remainingFrameBytes -= byteCount;
                } else if (tryCompleteHeader(input.readByte())) {
                    output.put(header.flip());
                    header.clear();
                }
            }
            return HttpData.wrap(output.array(), 0, output.position());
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
