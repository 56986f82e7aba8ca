package com.dellwyn.skyline.server.gateway.json;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.security.KeyedHash;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Writes the frames of one WebSocket in the compact encoding of docs/dev/wire-protocol.md, in sending order. Answers and
 * members are arrays, and a value that the client's table still holds is only named by its slot. See journal/compact-frames.md.
 */
public final class CompactFrameWriter {
    private static final int SLOT_COUNT = 1_024;
    private static final double UNITS_PER_DEGREE = 1e7;

    /** Covers the digest of a window, which is the last field of a resume token and changes with its trucks. */
    private static final int TOKEN_SUFFIX_LENGTH = 8;

    /** By slot, the hash of the value that the client has there. It is keyed, so that no writer can make its truck pass for another. */
    private final long[] valueHashes = new long[SLOT_COUNT];

    public byte[] encodeFrame(WatchFrame frame) {
        if (frame.hasError()) {
            return JsonWriter.encodeMessage(frame);
        }
        return JsonWriter.encodeValues(json -> {
            json.writeStartObject();
            JsonWriter.writeFrameStart(json, frame);
            json.writeStartArray();
            for (int index = 0; index < frame.getAnswersCount(); index++) {
                writeAnswer(json, frame.getAnswers(index));
            }
            json.writeEndArray();
            JsonWriter.writeFrameEnd(json, frame);
            json.writeEndObject();
        });
    }

    private void writeAnswer(JsonGenerator json, Answer answer) throws IOException {
        json.writeStartArray();
        json.writeString(answer.getQueryId());
        json.writeNumber(answer.getRevision());
        if (answer.hasTotalCount()) {
            json.writeNumber(answer.getTotalCount());
        } else {
            json.writeNull();
        }
        if (answer.getReset() || answer.hasResumeToken() || answer.getUpsertsCount() + answer.getRemovalsCount() > 0) {
            json.writeBoolean(answer.getReset());
            json.writeStartArray();
            for (int index = 0; index < answer.getUpsertsCount(); index++) {
                writeMember(json, answer.getUpserts(index));
            }
            json.writeEndArray();
            JsonWriter.writeStrings(json, answer.getRemovalsList());
        }
        if (answer.hasResumeToken()) {
            String token = answer.getResumeToken();
            String prefix = token.substring(0, Math.max(0, token.length() - TOKEN_SUFFIX_LENGTH));
            json.writeString(token.substring(prefix.length()));
            if (writeSlot(json, answer.getQueryId(), KeyedHash.hashBytes(prefix.getBytes(StandardCharsets.UTF_8)))) {
                json.writeString(prefix);
            }
        }
        json.writeEndArray();
    }

    private void writeMember(JsonGenerator json, Member member) throws IOException {
        json.writeStartArray();
        json.writeString(member.getTruckId());
        json.writeNumber(member.getProbability());
        if (member.hasTruck()) {
            json.writeNumber(member.getExpectedDistanceMiles());
            long truckHash = KeyedHash.hashBytes(member.getTruck().toByteArray());
            if (writeSlot(json, member.getTruckId(), truckHash + member.getFixesObservedAtMs())) {
                writeDetails(json, member.getTruck(), member.getFixesObservedAtMs());
            }
        }
        json.writeEndArray();
    }

    /** Writes the slot of {@code key}, and returns whether the value must follow because the client has another there. */
    private boolean writeSlot(JsonGenerator json, String key, long valueHash) throws IOException {
        int slot =
                Math.floorMod(Hashing.murmur3_32_fixed().hashInt(key.hashCode()).asInt(), SLOT_COUNT);
        json.writeNumber(slot);
        boolean isMissing = valueHashes[slot] != valueHash;
        valueHashes[slot] = valueHash;
        return isMissing;
    }

    private static void writeDetails(JsonGenerator json, Truck truck, long fixesObservedAtMs) throws IOException {
        json.writeStartArray();
        json.writeNumber(truck.getPricePerMile());
        json.writeNumber(truck.getRating());
        json.writeNumber(truck.getHoursLeft());
        json.writeStartArray();
        long previousLatE7 = 0;
        long previousLonE7 = 0;
        for (int index = 0; index < truck.getFixesCount(); index++) {
            Fix fix = truck.getFixes(index);
            long latE7 = Math.round(fix.getLat() * UNITS_PER_DEGREE);
            long lonE7 = Math.round(fix.getLon() * UNITS_PER_DEGREE);
            json.writeNumber(latE7 - previousLatE7);
            json.writeNumber(lonE7 - previousLonE7);
            json.writeNumber(fix.getWeight());
            previousLatE7 = latE7;
            previousLonE7 = lonE7;
        }
        json.writeEndArray();
        json.writeNumber(fixesObservedAtMs);
        json.writeStartObject();
        JsonWriter.writeEquipment(json, truck);
        JsonWriter.writeLabels(json, truck);
        json.writeEndObject();
        json.writeEndArray();
    }
}
