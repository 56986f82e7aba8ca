package com.dellwyn.skyline.server.router;

/** Per partition, a sequence that covers every update acknowledged before {@code timeNanos} on the monotonic clock. */
@SuppressWarnings("ArrayRecordComponent")
public record Confirmation(long timeNanos, long[] sequences) {}
