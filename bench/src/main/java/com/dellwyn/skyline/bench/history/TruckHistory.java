package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole input of a {@link TruckCheck}. Its file is JSON, with each message in protobuf's text format.
 *
 * @param entries the truck's changes in the order of their versions
 * @param maxExpiredSentNs a position that was sent later cannot have expired
 */
public record TruckHistory(
        String truckId, List<Feed.Entry> entries, List<Write> writes, List<Read> reads, long maxExpiredSentNs) {
    private static final String ABSENT = "absent";

    public void writeFile(Path path) throws IOException {
        var mapper = new ObjectMapper();
        ObjectNode root =
                mapper.createObjectNode().put("truck_id", truckId).put("max_expired_sent_ns", maxExpiredSentNs);
        ArrayNode entryNodes = root.putArray("feed");
        for (Feed.Entry entry : entries) {
            entryNodes
                    .addObject()
                    .put("partition", entry.partition())
                    .put("sequence", entry.sequence())
                    .put("version", entry.version())
                    .put("truck", formatMessage(entry.getRecord()));
        }
        ArrayNode writeNodes = root.putArray("writes");
        for (Write write : writes) {
            writeNodes
                    .addObject()
                    .put("sent_ns", write.sentNs())
                    .put("end_ns", write.endNs())
                    .put("update", formatMessage(write.parseUpdate()))
                    .put("result", formatMessage(write.toResult()));
        }
        ArrayNode readNodes = root.putArray("reads");
        for (Read read : reads) {
            readNodes
                    .addObject()
                    .put("sent_ns", read.sentNs())
                    .put("end_ns", read.endNs())
                    .put("response", formatMessage(read.response()));
        }
        mapper.writerWithDefaultPrettyPrinter().writeValue(path.toFile(), root);
    }

    public static TruckHistory readFile(Path path) throws IOException {
        JsonNode root = new ObjectMapper().readTree(Files.readAllBytes(path));
        String truckId = root.required("truck_id").asText();
        List<Feed.Entry> entries = new ArrayList<>();
        for (JsonNode node : root.required("feed")) {
            String truck = node.required("truck").asText();
            entries.add(new Feed.Entry(
                    node.required("partition").asInt(),
                    node.required("sequence").asLong(),
                    truckId,
                    node.required("version").asLong(),
                    truck.equals(ABSENT) ? null : PackedRecords.packTruck(TextFormat.parse(truck, Truck.class))));
        }
        List<Write> writes = new ArrayList<>();
        for (JsonNode node : root.required("writes")) {
            writes.add(new Write(
                    TextFormat.parse(node.required("update").asText(), Update.class),
                    node.required("sent_ns").asLong(),
                    node.required("end_ns").asLong(),
                    TextFormat.parse(node.required("result").asText(), UpdateResult.class)));
        }
        List<Read> reads = new ArrayList<>();
        for (JsonNode node : root.required("reads")) {
            String response = node.required("response").asText();
            reads.add(new Read(
                    truckId,
                    node.required("sent_ns").asLong(),
                    node.required("end_ns").asLong(),
                    response.equals(ABSENT) ? null : TextFormat.parse(response, GetTruckResponse.class)));
        }
        return new TruckHistory(
                truckId,
                entries,
                writes,
                reads,
                root.required("max_expired_sent_ns").asLong());
    }

    static String formatMessage(@Nullable Message message) {
        return message == null
                ? ABSENT
                : TextFormat.printer()
                        .emittingSingleLine(true)
                        .printToString(message)
                        .strip();
    }
}
