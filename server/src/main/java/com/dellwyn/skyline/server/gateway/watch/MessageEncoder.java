package com.dellwyn.skyline.server.gateway.watch;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Encodes the batches of one stream, in order. */
public abstract sealed class MessageEncoder permits PackedEncoder, PlainEncoder {
    /** A gRPC message starts with a compression flag and its length. */
    static final int GRPC_PREFIX_BYTES = 5;

    /**
     * Passes the messages of {@code batch} to {@code output}. Frames share a message only if it is the batch's only one
     * and has at most {@code maxSharedBytes}. Any other message ends with its flag.
     */
    abstract void encodeBatch(FrameBatch batch, int maxSharedBytes, Consumer<OutboundMessage> output);

    /** Returns an uncompressed gRPC message whose payload is still to be written. */
    static byte[] allocateGrpcMessage(int payloadByteCount) {
        return ByteBuffer.allocate(GRPC_PREFIX_BYTES + payloadByteCount)
                .putInt(1, payloadByteCount)
                .array();
    }
}
