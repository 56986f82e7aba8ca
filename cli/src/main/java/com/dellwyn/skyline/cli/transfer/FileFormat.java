package com.dellwyn.skyline.cli.transfer;

/** A format of import and export. */
public enum FileFormat {
    CSV,
    JSONL
}
