package com.dellwyn.skyline.api.json;

import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.Utf8;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Reads request messages from JSON, and throws INVALID_ARGUMENT with the path of the offending field. Protobuf's own
 * JsonFormat accepts malformed JSON and names no path: see journal/gateway-json.md.
 */
public final class JsonReader {
    private static final int MAX_NESTING_DEPTH = 16;

    /** Exceeds the 2.8 million tokens of the largest valid request: 10,000 updates with 32 fixes each. */
    private static final int MAX_TOKEN_COUNT = 4_000_000;

    private static final int MAX_STRING_LENGTH = 1_000_000;

    /** From here on, a double may be the rounded form of another integer. */
    private static final double MIN_ROUNDED_INTEGER = 0x1p53;

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Pattern NUMBER =
            Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?|NaN|-?Infinity");

    /** The parts of Jackson's messages that describe its own API. */
    private static final Pattern PARSER_DETAILS =
            Pattern.compile(", from `[^`]*`|\\s*\\((start marker|for \\w+ starting) at .*|: enable .*");

    /** NaN and Infinity are tokens, so that they fail the range check of their field instead of the whole request. */
    private static final ObjectReader READER = new ObjectMapper(JsonFactory.builder()
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .maxTokenCount(MAX_TOKEN_COUNT)
                            .maxStringLength(MAX_STRING_LENGTH)
                            .build())
                    .build())
            .reader();

    private JsonReader() {}

    public static JsonNode parseTree(byte[] json) {
        return parseTree(json, Map.of());
    }

    /** Omits each top-level array that has a consumer, and passes it the elements one by one instead. */
    public static JsonNode parseTree(byte[] json, Map<String, Consumer<JsonNode>> consumersByField) {
        // Jackson decodes some invalid sequences, such as overlong ones, to other characters.
        if (!Utf8.isWellFormed(json)) {
            throw createInvalidArgument("malformed JSON: the bytes are not valid UTF-8");
        }
        try (BoundedTreeParser parser = new BoundedTreeParser(READER, json)) {
            return parser.readDocument(consumersByField);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position = location == null
                    ? ""
                    : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
            throw createInvalidArgument("malformed JSON%s: %s"
                    .formatted(
                            position,
                            PARSER_DETAILS.matcher(e.getOriginalMessage()).replaceAll("")));
        } catch (CharConversionException e) {
            throw createInvalidArgument("malformed JSON: " + e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the first value of {@code fieldName} at any depth, even if the rest is malformed, or the empty string. */
    public static String findText(byte[] json, String fieldName) {
        try (JsonParser parser = READER.createParser(json)) {
            while (parser.nextToken() != null) {
                if (parser.hasToken(JsonToken.FIELD_NAME) && fieldName.equals(parser.currentName())) {
                    parser.nextToken();
                    return parser.getValueAsString("");
                }
            }
            return "";
        } catch (IOException e) {
            return "";
        }
    }

    /** Sets the fields of {@code builder} from the object {@code node}. A null value leaves its field unset. */
    public static <B extends Message.Builder> B mergeObject(JsonNode node, B builder) {
        mergeObject(node, builder, "");
        return builder;
    }

    /** Like {@link #mergeObject}, but refuses an empty list of fixes, which protobuf cannot distinguish from an absent one. */
    public static Update.Builder readUpdate(JsonNode node) {
        Update.Builder update = mergeObject(node, Update.newBuilder());
        if (node.hasNonNull("fixes") && update.getFixesCount() == 0 && !update.getRemove()) {
            throw Status.INVALID_ARGUMENT
                    .withDescription("fixes has 0 entries, but must have 1 to 32")
                    .asRuntimeException();
        }
        return update;
    }

    private static void mergeObject(JsonNode node, Message.Builder builder, String path) {
        if (!node.isObject()) {
            throw createTypeError(path.isEmpty() ? "the JSON value" : path, node, "an object");
        }
        Descriptor type = builder.getDescriptorForType();
        String prefix = path.isEmpty() ? "" : path + ".";
        for (Map.Entry<String, JsonNode> property : node.properties()) {
            FieldDescriptor field = type.findFieldByName(property.getKey());
            if (field == null) {
                throw createInvalidArgument("%s%s is an unknown field; the fields are %s"
                        .formatted(
                                prefix,
                                truncateText(property.getKey()),
                                type.getFields().stream()
                                        .map(FieldDescriptor::getName)
                                        .toList()));
            }
            if (!property.getValue().isNull()) {
                mergeField(property.getValue(), builder, field, prefix + field.getName());
            }
        }
    }

    private static void mergeField(JsonNode node, Message.Builder builder, FieldDescriptor field, String path) {
        OneofDescriptor oneof = field.getRealContainingOneof();
        if (oneof != null && builder.hasOneof(oneof)) {
            throw createInvalidArgument("%s and %s are both set, but a %s must have only one"
                    .formatted(builder.getOneofFieldDescriptor(oneof).getName(), path, oneof.getName()));
        }
        if (!field.isRepeated()) {
            builder.setField(field, convertValue(node, builder, field, path));
            return;
        }
        if (!node.isArray()) {
            throw createTypeError(path, node, "an array");
        }
        for (int index = 0; index < node.size(); index++) {
            builder.addRepeatedField(field, convertValue(node.get(index), builder, field, path + "[" + index + "]"));
        }
    }

    private static Object convertValue(JsonNode node, Message.Builder parent, FieldDescriptor field, String path) {
        return switch (field.getJavaType()) {
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                // A NameList may also be the object that protobuf's own printers write. It needs its names, because
                // JavaScript prints a Set as {}.
                if (child instanceof NameList.Builder && !node.hasNonNull("names")) {
                    mergeField(
                            node, child, NameList.getDescriptor().findFieldByNumber(NameList.NAMES_FIELD_NUMBER), path);
                } else {
                    mergeObject(node, child, path);
                }
                yield child.build();
            }
            case STRING -> {
                if (!node.isTextual() || !StandardCharsets.UTF_8.newEncoder().canEncode(node.textValue())) {
                    throw createTypeError(path, node, "a string of valid Unicode");
                }
                yield node.textValue();
            }
            case BOOLEAN -> {
                if (!node.isBoolean()) {
                    throw createTypeError(path, node, "true or false");
                }
                yield node.booleanValue();
            }
            case DOUBLE -> node.isNumber() ? node.doubleValue() : Double.parseDouble(getNumberText(node, path));
            case LONG -> convertToLong(node, path);
            case INT -> convertToInt(node, path);
            default -> throw new IllegalArgumentException("field " + field.getFullName() + " has an unsupported type");
        };
    }

    private static int convertToInt(JsonNode node, String path) {
        try {
            return new BigDecimal(node.isNumber() ? node.asText() : getNumberText(node, path)).intValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw createTypeError(path, node, "a 32-bit integer");
        }
    }

    private static long convertToLong(JsonNode node, String path) {
        if (node.isIntegralNumber() && node.canConvertToLong()) {
            return node.longValue();
        }
        if (node.isFloatingPointNumber() && Math.abs(node.doubleValue()) >= MIN_ROUNDED_INTEGER) {
            throw createTypeError(path, node, "a 64-bit integer without a fraction or an exponent");
        }
        try {
            return new BigDecimal(node.isNumber() ? node.asText() : getNumberText(node, path)).longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw createTypeError(path, node, "a 64-bit integer");
        }
    }

    private static String getNumberText(JsonNode node, String path) {
        if (!node.isTextual() || !NUMBER.matcher(node.textValue()).matches()) {
            throw createTypeError(path, node, "a number");
        }
        return node.textValue();
    }

    private static StatusRuntimeException createTypeError(String path, JsonNode node, String expected) {
        String actual = node.isMissingNode() ? "empty" : truncateText(node.toString());
        return createInvalidArgument("%s is %s, but must be %s".formatted(path, actual, expected));
    }

    private static StatusRuntimeException createInvalidArgument(String description) {
        return Status.INVALID_ARGUMENT.withDescription(description).asRuntimeException();
    }

    private static String truncateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
