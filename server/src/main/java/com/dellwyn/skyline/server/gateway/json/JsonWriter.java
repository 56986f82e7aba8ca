package com.dellwyn.skyline.server.gateway.json;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Truck;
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

    interface Step {
        void writeTo(JsonGenerator json) throws IOException;
    }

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
        json.writeArrayFieldStart(hasCut ? "cut" : "cut_delta");
        for (int index = 0; index < (hasCut ? frame.getCutCount() : frame.getCutDeltaCount()); index++) {
            json.writeNumber(hasCut ? frame.getCut(index) : frame.getCutDelta(index));
        }
        json.writeEndArray();
        json.writeFieldName("answers");
    }

    /** The flag is last, because the gateway decides it after it has sent the answers. */
    static void writeFrameEnd(JsonGenerator json, WatchFrame frame) throws IOException {
        if (frame.hasSentAtMs()) {
            json.writeNumberField("sent_at_ms", frame.getSentAtMs());
        }
        json.writeBooleanField("stale", frame.getStale());
    }

    static byte[] encodeValues(Step step) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator json = createGenerator(bytes)) {
            step.writeTo(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static void writeStrings(JsonGenerator json, List<String> texts) throws IOException {
        json.writeStartArray();
        for (int index = 0; index < texts.size(); index++) {
            json.writeString(texts.get(index));
        }
        json.writeEndArray();
    }

    static void writeEquipment(JsonGenerator json, Truck truck) throws IOException {
        if (truck.hasEquipment()) {
            json.writeStringField("equipment", truck.getEquipment());
        }
    }

    static void writeLabels(JsonGenerator json, Truck truck) throws IOException {
        if (truck.hasCarrierId()) {
            json.writeStringField("carrier_id", truck.getCarrierId());
        }
        if (truck.hasTags()) {
            json.writeFieldName("tags");
            writeStrings(json, truck.getTags().getNamesList());
        }
    }

    static void writeAnswerStart(JsonGenerator json, Answer answer) throws IOException {
        json.writeStringField("query_id", answer.getQueryId());
        json.writeNumberField("revision", answer.getRevision());
        json.writeBooleanField("reset", answer.getReset());
        json.writeArrayFieldStart("upserts");
    }

    static void writeAnswerEnd(JsonGenerator json, Answer answer) throws IOException {
        if (answer.hasResumeToken()) {
            json.writeStringField("resume_token", answer.getResumeToken());
        }
        if (answer.hasTotalCount()) {
            json.writeNumberField("total_count", answer.getTotalCount());
        }
    }

    private static byte[] encodeAll(Iterable<? extends Message> messages, String terminator) {
        return encodeValues(json -> {
            for (Message message : messages) {
                writeMessage(json, message);
                json.writeRaw(terminator);
            }
        });
    }

    private static void writeAnswerFields(JsonGenerator json, Answer answer) throws IOException {
        writeAnswerStart(json, answer);
        for (int index = 0; index < answer.getUpsertsCount(); index++) {
            writeMessage(json, answer.getUpserts(index));
        }
        json.writeEndArray();
        json.writeFieldName("removals");
        writeStrings(json, answer.getRemovalsList());
        writeAnswerEnd(json, answer);
    }

    private static void writeMemberFields(JsonGenerator json, Member member) throws IOException {
        json.writeStringField("truck_id", member.getTruckId());
        json.writeNumberField("probability", member.getProbability());
        if (member.hasTruck()) {
            json.writeObjectFieldStart("truck");
            writeTruckFields(json, member.getTruck());
            json.writeEndObject();
            json.writeNumberField("expected_distance_miles", member.getExpectedDistanceMiles());
            json.writeNumberField("fixes_observed_at_ms", member.getFixesObservedAtMs());
        }
    }

    private static void writeTruckFields(JsonGenerator json, Truck truck) throws IOException {
        json.writeStringField("truck_id", truck.getTruckId());
        json.writeNumberField("price_per_mile", truck.getPricePerMile());
        json.writeNumberField("rating", truck.getRating());
        json.writeNumberField("hours_left", truck.getHoursLeft());
        json.writeArrayFieldStart("fixes");
        for (int index = 0; index < truck.getFixesCount(); index++) {
            Fix fix = truck.getFixes(index);
            json.writeStartObject();
            json.writeNumberField("lat", fix.getLat());
            json.writeNumberField("lon", fix.getLon());
            json.writeNumberField("weight", fix.getWeight());
            json.writeEndObject();
        }
        json.writeEndArray();
        writeEquipment(json, truck);
        // No other truck is a member.
        json.writeBooleanField("available", true);
        json.writeBooleanField("expired", false);
        writeLabels(json, truck);
    }

    private static void writeMessage(JsonGenerator json, Message message) throws IOException {
        json.writeStartObject();
        // Nearly all output is answers and their members, which reflection would write three times slower.
        if (message instanceof Member member) {
            writeMemberFields(json, member);
        } else if (message instanceof Answer answer) {
            writeAnswerFields(json, answer);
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
