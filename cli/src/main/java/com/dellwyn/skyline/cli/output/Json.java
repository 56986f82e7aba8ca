package com.dellwyn.skyline.cli.output;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;

/** API messages as single lines of JSON, with the field names of the HTTP API. */
public final class Json {
    private static final JsonFormat.Printer PRINTER = JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .omittingInsignificantWhitespace();

    private Json() {}

    public static String formatMessage(MessageOrBuilder message) {
        try {
            // The printer escapes C0 controls only. An escape of another character is the same JSON string.
            return PRINTER.print(message)
                    .chars()
                    .collect(StringBuilder::new, Json::appendEscaped, StringBuilder::append)
                    .toString();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a response cannot be printed as JSON", e);
        }
    }

    private static void appendEscaped(StringBuilder text, int character) {
        if (Character.isISOControl(character)) {
            text.append("\\u%04x".formatted(character));
        } else {
            text.append((char) character);
        }
    }
}
