package com.dellwyn.skyline.bench.transport;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.json.JsonReader;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;

/** Conversions between the two messages that describe a query, and to and from JSON. */
public final class Requests {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final JsonFormat.Printer PRINTER =
            JsonFormat.printer().preservingProtoFieldNames().omittingInsignificantWhitespace();

    private Requests() {}

    public static SkylineRequest toRequest(Subscribe query) {
        return copyCommonFields(query, SkylineRequest.newBuilder()).build();
    }

    static Subscribe toSubscribe(SkylineRequest request, String queryId) {
        return copyCommonFields(request, Subscribe.newBuilder())
                .setQueryId(queryId)
                .build();
    }

    public static String printJson(Message message) {
        try {
            return PRINTER.print(message);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("message cannot be printed as JSON", e);
        }
    }

    static <B extends Message.Builder> B parseJson(String json, B builder) {
        try {
            return JsonReader.mergeObject(MAPPER.readTree(json), builder);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("response is malformed: " + e.getMessage(), e);
        }
    }

    private static <B extends Message.Builder> B copyCommonFields(Message source, B target) {
        source.getAllFields().forEach((field, value) -> {
            FieldDescriptor targetField = target.getDescriptorForType().findFieldByName(field.getName());
            if (targetField != null) {
                target.setField(targetField, value);
            }
        });
        return target;
    }
}
