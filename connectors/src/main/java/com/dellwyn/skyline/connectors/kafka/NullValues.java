package com.dellwyn.skyline.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** Distinguishes a tombstone from the empty value and the text "null", which JsonConverter also converts to null. */
final class NullValues {
    private NullValues() {}

    /**
     * Throws DataException unless the null value of {@code record} certainly means a removal. Only the worker's own subclass of
     * SinkRecord has the bytes, so a worker without its methods needs another converter for removals.
     */
    static void checkRemoval(SinkRecord record) {
        byte[] bytes;
        try {
            Object context = record.getClass().getMethod("context").invoke(record);
            bytes = (byte[]) ((ConsumerRecord<?, ?>)
                            context.getClass().getMethod("original").invoke(context))
                    .value();
        } catch (ReflectiveOperationException e) {
            throw new DataException(
                    "the value is null or empty, which this worker's JsonConverter does not distinguish; use ByteArrayConverter",
                    e);
        }
        String text = bytes == null ? null : new String(bytes, UTF_8).strip();
        if ("".equals(text) || "null".equals(text)) {
            throw new DataException(
                    "the value is the text '" + text + "'; expected a JSON object, or no value for a removal");
        }
    }
}
