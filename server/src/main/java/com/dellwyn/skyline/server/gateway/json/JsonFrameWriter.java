package com.dellwyn.skyline.server.gateway.json;

import com.dellwyn.skyline.api.Answer;
import com.dellwyn.skyline.api.WatchFrame;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Writes a watch frame with one large answer in fragments, whose concatenation is what {@link JsonWriter} writes at once. The
 * order of the calls is {@link #startFrame}, {@link #addElements} with upserts, {@link #startRemovals}, {@link #addElements} with
 * truck ids, and {@link #endFrame}.
 */
public final class JsonFrameWriter {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator generator = JsonWriter.createGenerator(bytes);
    private final WatchFrame frame;
    private final Answer answer;

    /** {@code frame} has one answer, whose upserts and removals are ignored. */
    public JsonFrameWriter(WatchFrame frame) {
        this.frame = frame;
        answer = frame.getAnswers(0);
    }

    public void startFrame() {
        runStep(json -> {
            json.writeStartObject();
            JsonWriter.writeFrameStart(json, frame);
            json.writeStartArray();
            json.writeStartObject();
            JsonWriter.writeAnswerStart(json, answer);
        });
    }

    public void addElements(List<?> elements) {
        runStep(json -> {
            for (Object element : elements) {
                JsonWriter.writeValue(json, element);
            }
        });
    }

    public void startRemovals() {
        runStep(json -> {
            json.writeEndArray();
            json.writeArrayFieldStart("removals");
        });
    }

    public void endFrame() {
        runStep(json -> {
            json.writeEndArray();
            JsonWriter.writeAnswerEnd(json, answer);
            json.writeEndObject();
            json.writeEndArray();
            JsonWriter.writeFrameEnd(json, frame);
            json.writeEndObject();
            json.close();
        });
    }

    /** Returns the bytes since the last call. */
    public byte[] drainFragment() {
        runStep(JsonGenerator::flush);
        byte[] fragment = bytes.toByteArray();
        bytes.reset();
        return fragment;
    }

    private void runStep(JsonWriter.Step step) {
        try {
            step.writeTo(generator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
