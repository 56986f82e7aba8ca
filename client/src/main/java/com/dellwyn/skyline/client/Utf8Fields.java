package com.dellwyn.skyline.client;

import com.google.common.base.Utf8;
import io.grpc.Status;

/** Protobuf encodes an unpaired surrogate as {@code ?}, so a gateway would get another truck's id or equipment. */
final class Utf8Fields {
    private Utf8Fields() {}

    /** Throws INVALID_ARGUMENT if {@code value} has no UTF-8 form. */
    static void requireEncodable(String field, String value) {
        try {
            int unused = Utf8.encodedLength(value);
        } catch (IllegalArgumentException e) {
            throw Status.INVALID_ARGUMENT
                    .withDescription(field + " has an unpaired surrogate, but must be valid UTF-8")
                    .withCause(e)
                    .asRuntimeException();
        }
    }
}
