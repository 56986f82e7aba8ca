package com.dellwyn.skyline.connectors.kafka;

/** The records of a topic partition from one that raised the watermark until the next. No offset after its first is committed while it is in use. */
final class Segment {
    final long firstOffset;
    int referenceCount;

    Segment(long firstOffset) {
        this.firstOffset = firstOffset;
    }
}
