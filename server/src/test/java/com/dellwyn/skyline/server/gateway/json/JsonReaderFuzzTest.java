package com.dellwyn.skyline.server.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class JsonReaderFuzzTest {
    private static final List<Message> PROTOTYPES = List.of(
            UpdateRequest.getDefaultInstance(),
            SkylineRequest.getDefaultInstance(),
            ExplainRequest.getDefaultInstance(),
            GetTruckRequest.getDefaultInstance(),
            WatchCommand.getDefaultInstance());
    private static final List<String> TEXT_FRAGMENTS = List.of("T", "\"", "\\", "\n", "\0", "é", "🚚", "<", "%s", "7");
    private static final List<String> VALUES = List.of(
            "null",
            "true",
            "[]",
            "{}",
            "[null]",
            "\"\"",
            "\"x\"",
            "\"\\ud800\"",
            "-0",
            "1.5",
            "1e2",
            "\"1e2\"",
            "NaN",
            "\"NaN\"",
            "-Infinity",
            "1e999",
            "1e999999999",
            "\"1e999\"",
            "1e-999",
            "9223372036854775808",
            "9007199254740993.0",
            "1.0000000000000000001",
            "9".repeat(2_000),
            "[".repeat(100),
            "{\"a\":".repeat(100));
    private static final String FRACTION_ERROR = "Not an int64 value: ";
    private static final Pattern SCALAR = Pattern.compile("(?<=[:\\[,])(\"[^\"]*\"(?!:)|[-\\w.]+)");

    @Test
    void readsWhatProtobufPrints() {
        Fuzz.runSeeds(3_000, random -> {
            Message message = createRequest(random);

            assertThat(readMessage(printMessage(message).getBytes(UTF_8), message))
                    .isEqualTo(message);
        });
    }

    @Test
    void otherValueIsRefusedOrReadAsProtobufReadsIt() {
        Fuzz.runSeeds(10_000, random -> {
            Message message = createRequest(random);
            String json = SCALAR.matcher(printMessage(message))
                    .replaceAll(scalar -> Matcher.quoteReplacement(
                            random.nextInt(8) == 0 ? VALUES.get(random.nextInt(VALUES.size())) : scalar.group()));
            checkResult(json.getBytes(UTF_8), message);
        });
    }

    @Test
    void corruptBytesAreRefusedOrReadAsProtobufReadsThem() {
        Fuzz.runSeeds(10_000, random -> {
            Message message = createRequest(random);
            checkResult(Fuzz.corruptBytes(printMessage(message).getBytes(UTF_8), random), message);
        });
    }

    private static void checkResult(byte[] json, Message prototype) {
        Message actual;
        try {
            actual = readMessage(json, prototype);
        } catch (StatusRuntimeException e) {
            assertThat(e.getStatus().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
            assertThat(e.getStatus().getDescription()).hasSizeBetween(10, 1_000);
            return;
        }
        String text = new String(json, UTF_8);
        Message.Builder expected = prototype.newBuilderForType();
        try {
            JsonFormat.parser().merge(text, expected);
        } catch (InvalidProtocolBufferException e) {
            if (e.getMessage().replace("int32", "int64").startsWith(FRACTION_ERROR)) {
                // The reader takes a fraction that a double cannot hold as zero.
                double value = Double.parseDouble(e.getMessage().substring(FRACTION_ERROR.length()));
                assertThat(value).as(text).isEqualTo(Math.rint(value)).isStrictlyBetween(-0x1p53, 0x1p53);
                return;
            }
            // The reader leaves a double that overflows to the range check of its field.
            assertThat(actual.toString()).as("%s in %s", e, text).contains("Infinity");
            return;
        }
        // JsonFormat drops the sign of zero.
        assertThat(actual.toString().replaceAll("(?m)-0\\.0$", "0.0"))
                .as(text)
                .isEqualTo(expected.build().toString());
    }

    private static Message readMessage(byte[] json, Message prototype) {
        return JsonReader.mergeObject(JsonReader.parseTree(json), prototype.newBuilderForType())
                .build();
    }

    private static String printMessage(Message message) throws InvalidProtocolBufferException {
        return JsonFormat.printer()
                .includingDefaultValueFields(Set.copyOf(NameList.getDescriptor().getFields()))
                .preservingProtoFieldNames()
                .omittingInsignificantWhitespace()
                .print(message);
    }

    private static Message createRequest(Random random) {
        return fillFields(PROTOTYPES.get(random.nextInt(PROTOTYPES.size())).newBuilderForType(), random);
    }

    private static Message fillFields(Message.Builder builder, Random random) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            for (int count = random.nextInt(3); count > 0; count--) {
                Object value = switch (field.getJavaType()) {
                    case MESSAGE -> fillFields(builder.newBuilderForField(field), random);
                    case STRING ->
                        random.ints(random.nextInt(5), 0, TEXT_FRAGMENTS.size())
                                .mapToObj(TEXT_FRAGMENTS::get)
                                .collect(Collectors.joining());
                    case BOOLEAN -> random.nextBoolean();
                    case INT -> random.nextInt() >> random.nextInt(Integer.SIZE);
                    case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
                    default -> random.nextGaussian() * Math.pow(10, random.nextInt(-13, 13));
                };
                if (field.isRepeated()) {
                    builder.addRepeatedField(field, value);
                } else {
                    builder.setField(field, value);
                }
            }
        }
        return builder.build();
    }
}
