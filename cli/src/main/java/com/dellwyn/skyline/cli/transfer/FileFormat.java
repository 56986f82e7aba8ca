package com.dellwyn.skyline.cli.transfer;

import java.nio.file.Path;

/** A format of import and export. */
public enum FileFormat {
    CSV,
    JSONL;

    public static FileFormat ofName(Path file) {
        return file.toString().matches("(?is).*\\.(jsonl|ndjson|json)") ? JSONL : CSV;
    }
}
