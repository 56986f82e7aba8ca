package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.WatchFrame;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parses the frames of one WebSocket token by token, in either encoding. It must get all of them, in order. Protobuf's own JSON
 * parser first builds a tree, and converts each number through a BigDecimal, which made the driver the bottleneck.
 */
final class FrameParser {
    private static final double UNITS_PER_DEGREE = 1e7;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private final Predicate<String> readsChanges;

    /** The JSON of the trucks' details, by slot. It is parsed at each use by a query that reads its changes. */
    private final Int2ObjectMap<byte[]> detailsBySlot = new Int2ObjectOpenHashMap<>();

    /** Leaves out the upserts and removals of each query for whose id {@code readsChanges} is false. */
    FrameParser(Predicate<String> readsChanges) {
        this.readsChanges = readsChanges;
    }

    /** The answers of a compact frame lack their resume tokens, because the driver does not resume. */
    WatchFrame parseFrame(byte[] json) {
        try (JsonParser parser = FACTORY.createParser(json)) {
            parser.nextToken();
            WatchFrame.Builder frame = WatchFrame.newBuilder();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                switch (name) {
                    case "cut_delta" -> {
                        while (parser.nextToken() != JsonToken.END_ARRAY) {
                            frame.addCutDelta(parser.getValueAsLong());
                        }
                    }
                    case "answers" -> {
                        while (parser.nextToken() != JsonToken.END_ARRAY) {
                            frame.addAnswers(
                                    parser.isExpectedStartArrayToken()
                                            ? parseCompactAnswer(parser, json)
                                            : parseAnswer(parser));
                        }
                    }
                    case "sent_at_ms" -> frame.setSentAtMs(parser.getValueAsLong());
                    case "stale" -> frame.setStale(parser.getBooleanValue());
                    default -> mergeField(parser, frame, name);
                }
            }
            return frame.build();
        } catch (IOException e) {
            throw new IllegalArgumentException("frame is malformed: " + e.getMessage(), e);
        }
    }

    private Answer parseAnswer(JsonParser parser) throws IOException {
        Answer.Builder answer = Answer.newBuilder();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if ((name.equals("upserts") || name.equals("removals")) && !readsChanges.test(answer.getQueryId())) {
                parser.skipChildren();
            } else {
                mergeField(parser, answer, name);
            }
        }
        return answer.build();
    }

    private Answer parseCompactAnswer(JsonParser parser, byte[] json) throws IOException {
        Answer.Builder answer =
                Answer.newBuilder().setQueryId(parser.nextTextValue()).setRevision(parser.nextIntValue(0));
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
            answer.setTotalCount(parser.getIntValue());
        }
        if (parser.nextToken() == JsonToken.END_ARRAY) {
            return answer.build();
        }
        answer.setReset(parser.getBooleanValue());
        boolean isRead = readsChanges.test(answer.getQueryId());
        parser.nextToken();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            parseCompactMember(parser, json, isRead ? answer.addUpsertsBuilder() : null);
        }
        parser.nextToken();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (isRead) {
                answer.addRemovals(parser.getText());
            }
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            parser.skipChildren();
        }
        return answer.build();
    }

    /** Only updates the table if {@code member} is null. */
    private void parseCompactMember(JsonParser parser, byte[] json, Member.@Nullable Builder member)
            throws IOException {
        parser.nextToken();
        if (member == null) {
            parser.nextToken();
        } else {
            member.setTruckId(parser.getText()).setProbability(readNextDouble(parser));
        }
        if (parser.nextToken() == JsonToken.END_ARRAY) {
            return;
        }
        if (member != null) {
            member.setExpectedDistanceMiles(parser.getDoubleValue());
        }
        int slot = parser.nextIntValue(-1);
        if (parser.nextToken() != JsonToken.END_ARRAY) {
            int startOffset = (int) parser.currentTokenLocation().getByteOffset();
            parser.skipChildren();
            detailsBySlot.put(slot, Arrays.copyOfRange(json, startOffset, (int)
                    parser.currentLocation().getByteOffset()));
            parser.nextToken();
        }
        if (!detailsBySlot.containsKey(slot)) {
            throw new IOException("slot %d has no details".formatted(slot));
        }
        if (member != null) {
            parseDetails(detailsBySlot.get(slot), member);
        }
    }

    private static void parseDetails(byte[] json, Member.Builder member) throws IOException {
        try (JsonParser parser = FACTORY.createParser(json)) {
            parser.nextToken();
            Truck.Builder truck = member.getTruckBuilder()
                    .setTruckId(member.getTruckId())
                    .setPricePerMile(readNextDouble(parser))
                    .setRating(readNextDouble(parser))
                    .setHoursLeft(readNextDouble(parser))
                    .setAvailable(true);
            parser.nextToken();
            for (long latE7 = 0, lonE7 = 0; parser.nextToken() != JsonToken.END_ARRAY; ) {
                latE7 += parser.getLongValue();
                lonE7 += parser.nextLongValue(0);
                truck.addFixesBuilder()
                        .setLat(latE7 / UNITS_PER_DEGREE)
                        .setLon(lonE7 / UNITS_PER_DEGREE)
                        .setWeight(readNextDouble(parser));
            }
            member.setFixesObservedAtMs(parser.nextLongValue(0));
            parser.nextToken();
            mergeObject(parser, truck);
        }
    }

    private static double readNextDouble(JsonParser parser) throws IOException {
        parser.nextToken();
        return parser.getDoubleValue();
    }

    private static void mergeObject(JsonParser parser, Message.Builder message) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            // Nearly all fields of a frame are these two, so they bypass reflection.
            if (message instanceof Member.Builder member && name.equals("truck_id")) {
                member.setTruckId(parser.getText());
            } else if (message instanceof Member.Builder member && name.equals("probability")) {
                member.setProbability(parser.getDoubleValue());
            } else {
                mergeField(parser, message, name);
            }
        }
    }

    private static void mergeField(JsonParser parser, Message.Builder message, String name) throws IOException {
        FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
        if (field == null) {
            throw new IOException("%s is not a field of %s"
                    .formatted(name, message.getDescriptorForType().getName()));
        }
        if (field.isRepeated()) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                message.addRepeatedField(field, parseValue(parser, message, field));
            }
        } else if (parser.currentToken() != JsonToken.VALUE_NULL) {
            message.setField(field, parseValue(parser, message, field));
        }
    }

    private static Object parseValue(JsonParser parser, Message.Builder parent, FieldDescriptor field)
            throws IOException {
        return switch (field.getJavaType()) {
            case STRING -> parser.getText();
            case BOOLEAN -> parser.getBooleanValue();
            case INT -> parser.getIntValue();
            case LONG -> parser.getValueAsLong();
            case DOUBLE -> parser.getDoubleValue();
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                if (child instanceof NameList.Builder) {
                    mergeField(parser, child, "names");
                } else {
                    mergeObject(parser, child);
                }
                yield child.build();
            }
            case FLOAT, BYTE_STRING, ENUM -> throw new IOException(field.getFullName() + " has an unsupported type");
        };
    }
}
