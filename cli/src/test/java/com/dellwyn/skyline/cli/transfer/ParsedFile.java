package com.dellwyn.skyline.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.Update;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the importer would send and report for a file. */
record ParsedFile(List<Update> updates, List<String> errors) implements UpdateSink {
    static final ImportOptions DEFAULT_OPTIONS =
            new ImportOptions(null, UTF_8, null, null, true, false, new ColumnMapping(List.of(), List.of(), null));

    static final ImportOptions MULTILINE_OPTIONS =
            new ImportOptions(null, UTF_8, null, null, true, true, DEFAULT_OPTIONS.columns());

    static ParsedFile parseMultilineText(String text) throws IOException {
        return parseBytes(text.getBytes(UTF_8), MULTILINE_OPTIONS);
    }

    static ParsedFile parseText(String text) throws IOException {
        return parseBytes(text.getBytes(UTF_8), DEFAULT_OPTIONS);
    }

    static ParsedFile parseBytes(byte[] bytes, ImportOptions options) throws IOException {
        var file = new ParsedFile(new ArrayList<>(), new ArrayList<>());
        new FleetReader(options).readUpdates(new ByteArrayInputStream(bytes), file);
        return file;
    }

    List<String> getTruckIds() {
        return updates.stream().map(Update::getTruckId).toList();
    }

    @Override
    public void onUpdate(long lineNumber, int rowCount, Update update) {
        updates.add(update);
    }

    @Override
    public void onError(long lineNumber, String message) {
        errors.add("line " + lineNumber + ": " + message);
    }
}
