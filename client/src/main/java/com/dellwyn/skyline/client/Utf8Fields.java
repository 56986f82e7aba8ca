package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.NameList;
import com.google.common.base.Utf8;
import com.google.protobuf.Message;
import io.grpc.Status;

/** Protobuf encodes an unpaired surrogate as {@code ?}, so a gateway would get another truck's id or equipment. */
final class Utf8Fields {
    private Utf8Fields() {}

    /** Checks each string and each list of names of {@code query}. */
    static void requireEncodable(Message query) {
        query.getAllFields().forEach((field, value) -> {
            if (value instanceof String text) {
                requireEncodable(field.getName(), text);
            } else if (value instanceof NameList list) {
                list.getNamesList().forEach(name -> requireEncodable(field.getName(), name));
            }
        });
    }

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
