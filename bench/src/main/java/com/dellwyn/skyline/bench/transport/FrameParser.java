package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.WatchFrame;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.function.Predicate;

/**
 * Parses watch frames token by token. Protobuf's own JSON parser first builds a tree, and converts each number through
 * a BigDecimal, which made the driver the bottleneck of a WebSocket run.
 */
final class FrameParser {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .build();

    private FrameParser() {}

    /** Leaves out the upserts and removals of each query for whose id {@code readsChanges} is false. */
    static WatchFrame parseFrame(byte[] json, Predicate<String> readsChanges) {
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
                            frame.addAnswers(parseAnswer(parser, readsChanges));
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

    private static Answer parseAnswer(JsonParser parser, Predicate<String> readsChanges) throws IOException {
        Answer.Builder answer = Answer.newBuilder();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            switch (name) {
                case "query_id" -> answer.setQueryId(parser.getText());
                case "revision" -> answer.setRevision(parser.getIntValue());
                case "reset" -> answer.setReset(parser.getBooleanValue());
                case "total_count" -> answer.setTotalCount(parser.getIntValue());
                case "upserts", "removals" -> {
                    if (readsChanges.test(answer.getQueryId())) {
                        mergeField(parser, answer, name);
                    } else {
                        parser.skipChildren();
                    }
                }
                default -> mergeField(parser, answer, name);
            }
        }
        return answer.build();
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
