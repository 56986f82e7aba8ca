package com.dellwyn.skyline.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;

/** Converts between the messages that describe a query, which give its fields the same names and types. */
public final class MessageFields {
    private MessageFields() {}

    /** Copies each field that is set in {@code source} and whose name exists in {@code target}. Returns the target. */
    public static <B extends Message.Builder> B copyCommonFields(Message source, B target) {
        source.getAllFields().forEach((field, value) -> {
            FieldDescriptor targetField = target.getDescriptorForType().findFieldByName(field.getName());
            if (targetField != null) {
                target.setField(targetField, value);
            }
        });
        return target;
    }
}
