package com.dellwyn.skyline.cli.output;

import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.google.protobuf.Message;
import java.nio.charset.StandardCharsets;

/** API messages as single lines of JSON, as the HTTP API prints them. */
public final class Json {
    private Json() {}

    public static String formatMessage(Message message) {
        // The writer escapes C0 controls only. An escape of another character is the same JSON string.
        return new String(JsonWriter.encodeMessage(message), StandardCharsets.UTF_8)
                .chars()
                .collect(StringBuilder::new, Json::appendEscaped, StringBuilder::append)
                .toString();
    }

    private static void appendEscaped(StringBuilder text, int character) {
        if (Character.isISOControl(character)) {
            text.append("\\u%04x".formatted(character));
        } else {
            text.append((char) character);
        }
    }
}
