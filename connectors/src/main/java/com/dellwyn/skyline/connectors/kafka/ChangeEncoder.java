package com.dellwyn.skyline.connectors.kafka;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.header.ConnectHeaders;
import org.apache.kafka.connect.source.SourceRecord;

/** Converts changes to records. The value's schema is derived from the API's, so it has the field names of the HTTP API. */
final class ChangeEncoder {
    private static final String VERSION_HEADER = "skyline.version";
    private static final Schema VALUE_SCHEMA =
            createSchema(Change.getDescriptor()).optional().build();

    private ChangeEncoder() {}

    /** Returns the change of an exported truck, with the fields that the feed would give it. Its version, partition and sequence are 0. */
    static Change convertExportedTruck(Update update) {
        Truck.Builder truck = Truck.newBuilder().setAvailable(true);
        update.getAllFields().forEach((field, value) -> {
            FieldDescriptor target = Truck.getDescriptor().findFieldByName(field.getName());
            if (target != null && !value.equals("") && !value.equals(NameList.getDefaultInstance())) {
                truck.setField(target, value);
            }
        });
        return Change.newBuilder()
                .setTruckId(update.getTruckId())
                .setTruck(truck)
                .build();
    }

    /** A change without a truck has a null value, so that compaction deletes its key. */
    static SourceRecord createRecord(String topic, Change change, Map<String, ?> partition, Map<String, ?> offset) {
        return new SourceRecord(
                partition,
                offset,
                topic,
                null,
                Schema.STRING_SCHEMA,
                change.getTruckId(),
                change.hasTruck() ? VALUE_SCHEMA : null,
                change.hasTruck() ? convertValue(change, VALUE_SCHEMA) : null,
                null,
                new ConnectHeaders().addLong(VERSION_HEADER, change.getVersion()));
    }

    /** Its value is not null, so that a transform that drops tombstones keeps it. */
    static SourceRecord createHeartbeat(String topic, Map<String, ?> partition, Map<String, ?> offset) {
        Change change = Change.newBuilder().setTruck(Truck.getDefaultInstance()).build();
        return createRecord(topic, change, partition, offset);
    }

    private static SchemaBuilder createSchema(Descriptor type) {
        if (type.equals(NameList.getDescriptor())) {
            return SchemaBuilder.array(Schema.STRING_SCHEMA);
        }
        SchemaBuilder struct = SchemaBuilder.struct().name(type.getFullName());
        for (FieldDescriptor field : type.getFields()) {
            SchemaBuilder schema = switch (field.getJavaType()) {
                case MESSAGE -> createSchema(field.getMessageType());
                case STRING -> SchemaBuilder.string();
                case BOOLEAN -> SchemaBuilder.bool();
                case DOUBLE -> SchemaBuilder.float64();
                case LONG -> SchemaBuilder.int64();
                case INT -> SchemaBuilder.int32();
                default -> throw new IllegalArgumentException(field.getFullName() + " has an unsupported type");
            };
            if (field.isRepeated()) {
                schema = SchemaBuilder.array(schema.build());
            }
            struct.field(field.getName(), (field.hasPresence() ? schema.optional() : schema).build());
        }
        return struct;
    }

    private static Object convertValue(Object value, Schema schema) {
        if (value instanceof NameList list) {
            return list.getNamesList();
        }
        if (value instanceof List<?> elements) {
            return elements.stream()
                    .map(element -> convertValue(element, schema.valueSchema()))
                    .toList();
        }
        if (!(value instanceof Message message)) {
            return value;
        }
        var struct = new Struct(schema);
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (!field.hasPresence() || message.hasField(field)) {
                Field target = schema.fields().get(field.getIndex());
                struct.put(target, convertValue(message.getField(field), target.schema()));
            }
        }
        return struct;
    }
}
