package com.dellwyn.skyline.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.gateway.json.JsonWriter;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;

/** The first and the last line of a backup. Each line between them is a {@code TruckRow} in the JSON of the HTTP API. */
final class BackupFormat {
    private static final int VERSION = 1;
    private static final String VERSION_KEY = "skyline_backup";
    private static final String HEADER_PREFIX = "{\"" + VERSION_KEY + "\":";
    private static final String FOOTER_PREFIX = "{\"sha256\":\"";

    private BackupFormat() {}

    static boolean isHeader(String line) {
        return line.startsWith(HEADER_PREFIX);
    }

    static boolean isFooter(String line) {
        return line.startsWith(FOOTER_PREFIX);
    }

    static byte[] formatHeader(BackupSummary summary) {
        String json = new String(JsonWriter.encodeMessage(summary), UTF_8);
        return (HEADER_PREFIX + VERSION + ",\"summary\":" + json + "}\n").getBytes(UTF_8);
    }

    static BackupSummary parseHeader(byte[] line) {
        JsonNode header = JsonReader.parseTree(line);
        if (header.path(VERSION_KEY).intValue() != VERSION) {
            throw new IllegalArgumentException("%s is %s, but this version of skyline reads only %d"
                    .formatted(VERSION_KEY, header.path(VERSION_KEY), VERSION));
        }
        return JsonReader.mergeObject(header.path("summary"), BackupSummary.newBuilder())
                .build();
    }

    /** {@code checksum} is the SHA-256 of all bytes before the footer. */
    static byte[] formatFooter(HashCode checksum) {
        return (FOOTER_PREFIX + checksum + "\"}\n").getBytes(UTF_8);
    }
}
