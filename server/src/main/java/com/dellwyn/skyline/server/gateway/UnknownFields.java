package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.model.Statuses;
import com.google.protobuf.Message;

/** Refuses protobuf fields that this version does not know: ignoring a newer client's limit would change the answer. */
final class UnknownFields {
    /** A status must fit in the client's limit on headers. */
    private static final int MAX_LISTED_COUNT = 20;

    private UnknownFields() {}

    /** Checks {@code message} and the messages in its singular fields, and returns it. */
    static <T extends Message> T requireNone(T message) {
        requireNoneAtTopLevel(message);
        for (Object value : message.getAllFields().values()) {
            if (value instanceof Message child) {
                requireNone(child);
            }
        }
        return message;
    }

    static void requireNoneAtTopLevel(Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            throw Statuses.createInvalidArgument("%s has unknown fields with the numbers %s"
                    .formatted(
                            message.getDescriptorForType().getName(),
                            message.getUnknownFields().asMap().keySet().stream()
                                    .limit(MAX_LISTED_COUNT)
                                    .toList()));
        }
    }
}
