package com.dellwyn.skyline.server.gateway.admission;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * Charges the objects of a request message to the {@link RequestBudget} before it parses them. Two bytes on the wire
 * can become an object of a hundred.
 */
public final class MeteredMarshaller<T> implements Marshaller<T> {
    private static final int OBJECT_BYTES = 32;
    private static final int VALUE_BYTES = 8;
    private static final int UNKNOWN_FIELD_BYTES = 512;
    private static final int MIN_CHUNK_BYTES = 1 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final PrototypeMarshaller<T> delegate;
    private final Message prototype;

    private MeteredMarshaller(PrototypeMarshaller<T> delegate) {
        this.delegate = delegate;
        prototype = (Message) Objects.requireNonNull(delegate.getMessagePrototype());
    }

    public static <Q, R> ServerMethodDefinition<Q, R> meterRequests(ServerMethodDefinition<Q, R> method) {
        PrototypeMarshaller<Q> marshaller =
                (PrototypeMarshaller<Q>) method.getMethodDescriptor().getRequestMarshaller();
        return ServerMethodDefinition.create(
                method.getMethodDescriptor().toBuilder()
                        .setRequestMarshaller(new MeteredMarshaller<>(marshaller))
                        .build(),
                method.getServerCallHandler());
    }

    @Override
    public InputStream stream(T message) {
        return delegate.stream(message);
    }

    @Override
    public T parse(InputStream stream) {
        try {
            ByteString bytes =
                    ByteString.readFrom(stream, Math.clamp(stream.available(), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
            RequestBudget.addDecodedBytes(
                    ServiceRequestContext.current(),
                    estimateHeapBytes(bytes.newCodedInput(), prototype.getDescriptorForType()));
            return delegate.getMessageClass().cast(prototype.getParserForType().parseFrom(bytes));
        } catch (IOException e) {
            throw Status.INTERNAL
                    .withDescription("Invalid protobuf byte sequence")
                    .withCause(e)
                    .asRuntimeException();
        }
    }

    /** Stops early above {@link BodyBudget#MAX_DECODED_REQUEST_BYTES}. {@code type} must not contain itself. */
    private static long estimateHeapBytes(CodedInputStream input, Descriptor type) throws IOException {
        long byteCount = OBJECT_BYTES + (long) VALUE_BYTES * type.getFieldCount();
        while (byteCount <= BodyBudget.MAX_DECODED_REQUEST_BYTES && !input.isAtEnd()) {
            int tag = input.readTag();
            int wireType = WireFormat.getTagWireType(tag);
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            boolean isDelimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            if (field != null && isDelimited && field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                byteCount += estimateHeapBytes(input, field.getMessageType());
                input.popLimit(outerLimit);
                continue;
            }
            int startOffset = input.getTotalBytesRead();
            input.skipField(tag);
            long wireByteCount = (long) input.getTotalBytesRead() - startOffset;
            if (field != null && field.isPackable() && isDelimited) {
                byteCount += 2L * VALUE_BYTES * wireByteCount;
            } else if (wireType == WireFormat.WIRETYPE_START_GROUP) {
                byteCount += UNKNOWN_FIELD_BYTES * wireByteCount;
            } else if (field == null || wireType != field.getLiteType().getWireType()) {
                byteCount += UNKNOWN_FIELD_BYTES + wireByteCount;
            } else if (isDelimited || field.isRepeated()) {
                byteCount += OBJECT_BYTES + 2 * wireByteCount;
            }
        }
        return byteCount;
    }
}
