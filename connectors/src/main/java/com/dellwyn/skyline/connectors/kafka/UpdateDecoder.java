package com.dellwyn.skyline.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.json.JsonReader;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the key and the value of a record as an update, by the rules of the HTTP API. */
final class UpdateDecoder {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().registerModule(new SimpleModule().addSerializer(Struct.class, new StructSerializer()));

    /** A JSON string, object or array, or the control characters and invalid UTF-8 of a binary number or an Avro record. */
    private static final Pattern SERIALIZED_KEY = Pattern.compile("^\\s*(\".*\"|\\{.*}|\\[.*])\\s*$|[\\p{Cc}\\uFFFD]");

    private static final int MAX_QUOTED_KEY_LENGTH = 80;

    private static final class StructSerializer extends JsonSerializer<Struct> {
        @Override
        public void serialize(Struct struct, JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeStartObject();
            for (Field field : struct.schema().fields()) {
                // A schema's default would turn a partial update into one that overwrites the other fields.
                provider.defaultSerializeField(field.name(), struct.getWithoutDefault(field.name()), json);
            }
            json.writeEndObject();
        }
    }

    private UpdateDecoder() {}

    /**
     * A null {@code value} removes the truck. {@code key} is the truck's id if {@code value} has none.
     *
     * @throws DataException with the field and the cause
     */
    static Update decodeUpdate(@Nullable Object key, @Nullable Object value) {
        Update.Builder update = Update.newBuilder();
        try {
            if (value == null) {
                update.setRemove(true);
            } else if (value instanceof Struct) {
                // Some schemas have no absent list, so an empty one keeps the stored fixes.
                JsonReader.mergeObject(convertToTree(value), update);
            } else {
                update = JsonReader.readUpdate(convertToTree(value));
            }
        } catch (StatusRuntimeException e) {
            throw new DataException(e.getStatus().getDescription());
        } catch (IllegalArgumentException e) {
            throw new DataException("the value has no JSON form: " + e.getMessage(), e);
        }
        if (update.getTruckId().isEmpty()) {
            update.setTruckId(decodeTruckId(key));
        }
        return update.build();
    }

    private static JsonNode convertToTree(Object value) {
        if (value instanceof byte[] bytes) {
            return JsonReader.parseTree(bytes);
        }
        return value instanceof String text ? JsonReader.parseTree(text.getBytes(UTF_8)) : MAPPER.valueToTree(value);
    }

    private static String decodeTruckId(@Nullable Object key) {
        if (key instanceof byte[] bytes && ByteString.copyFrom(bytes).isValidUtf8()) {
            return decodeTruckId(new String(bytes, UTF_8));
        }
        if (key instanceof String || key instanceof Integer || key instanceof Long) {
            String truckId = key.toString();
            if (SERIALIZED_KEY.matcher(truckId).find()) {
                throw new DataException(("the value has no truck_id, and the key %s looks like JSON or binary data;"
                                + " expected the id as plain text, or a key.converter that reads this format")
                        .formatted(new TextNode(Ascii.truncate(truckId, MAX_QUOTED_KEY_LENGTH, "..."))));
            }
            return truckId;
        }
        throw new DataException("the value has no truck_id, and the key is %s; expected an integer or UTF-8 text"
                .formatted(key == null ? "null" : "a " + key.getClass().getSimpleName()));
    }
}
