package com.dellwyn.skyline.server.gateway.json;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.api.WatchFrame;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Writes response messages as JSON with snake_case names, default values, and 64-bit integers as numbers. A field with
 * presence is omitted when unset, except that the truck of a removal is null.
 */
public final class JsonWriter {
    private static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .rootValueSeparator("")
            .build();

    private JsonWriter() {}

    public static byte[] encodeMessage(Message message) {
        return encodeAll(List.of(message), "");
    }

    /** Returns JSON Lines. */
    public static byte[] encodeLines(Iterable<? extends Message> messages) {
        return encodeAll(messages, "\n");
    }

    /** Returns an object whose only field is {@code error}. */
    public static byte[] encodeError(Error error) {
        return encodeMessage(WatchFrame.newBuilder().setError(error).build());
    }

    static JsonGenerator createGenerator(ByteArrayOutputStream bytes) {
        try {
            return FACTORY.createGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the fields of {@code frame} up to the value of its answers. */
    static void writeFrameStart(JsonGenerator json, WatchFrame frame) throws IOException {
        boolean hasCut = frame.getCutCount() > 0;
        json.writeFieldName(hasCut ? "cut" : "cut_delta");
        writeValue(json, hasCut ? frame.getCutList() : frame.getCutDeltaList());
        json.writeFieldName("answers");
    }

    /** The flag is last, because the gateway decides it after it has sent the answers. */
    static void writeFrameEnd(JsonGenerator json, WatchFrame frame) throws IOException {
        if (frame.hasSentAtMs()) {
            json.writeNumberField("sent_at_ms", frame.getSentAtMs());
        }
        json.writeBooleanField("stale", frame.getStale());
    }

    private static byte[] encodeAll(Iterable<? extends Message> messages, String terminator) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = createGenerator(bytes)) {
            for (Message message : messages) {
                writeMessage(json, message);
                json.writeRaw(terminator);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static void writeMessage(JsonGenerator json, Message message) throws IOException {
        json.writeStartObject();
        if (message instanceof Member member && !member.hasTruck()) {
            // Nearly all output is of this form, which needs no reflection.
            json.writeStringField("truck_id", member.getTruckId());
            json.writeNumberField("probability", member.getProbability());
        } else if (message instanceof WatchFrame frame && frame.hasError()) {
            json.writeFieldName("error");
            writeMessage(json, frame.getError());
        } else if (message instanceof WatchFrame frame) {
            writeFrameStart(json, frame);
            writeValue(json, frame.getAnswersList());
            writeFrameEnd(json, frame);
        } else {
            for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
                if (isPrinted(message, field)) {
                    json.writeFieldName(field.getName());
                    writeField(json, field, message.getField(field));
                } else if (message instanceof Change) {
                    json.writeNullField(field.getName());
                }
            }
        }
        json.writeEndObject();
    }

    /** An empty list is omitted in an update, which may not have one, and in the result of a failed update. */
    private static boolean isPrinted(Message message, FieldDescriptor field) {
        if (field.isRepeated()
                && (message instanceof Update || (message instanceof UpdateResult result && result.hasError()))) {
            return message.getRepeatedFieldCount(field) > 0;
        }
        return !field.hasPresence() || message.hasField(field);
    }

    private static void writeField(JsonGenerator json, FieldDescriptor field, Object value) throws IOException {
        if (field.isMapField()) {
            List<FieldDescriptor> entryFields = field.getMessageType().getFields();
            json.writeStartObject();
            for (Object element : (List<?>) value) {
                Message entry = (Message) element;
                json.writeFieldName(entry.getField(entryFields.get(0)).toString());
                writeValue(json, entry.getField(entryFields.get(1)));
            }
            json.writeEndObject();
        } else {
            writeValue(json, value);
        }
    }

    static void writeValue(JsonGenerator json, Object value) throws IOException {
        switch (value) {
            case NameList list -> writeValue(json, list.getNamesList());
            case Message message -> writeMessage(json, message);
            case List<?> elements -> {
                json.writeStartArray();
                for (Object element : elements) {
                    writeValue(json, element);
                }
                json.writeEndArray();
            }
            case String text -> json.writeString(text);
            case Boolean flag -> json.writeBoolean(flag);
            case Double decimal -> json.writeNumber(decimal);
            case Number integer -> json.writeNumber(integer.longValue());
            default -> throw new IllegalArgumentException("value has the unsupported " + value.getClass());
        }
    }
}
