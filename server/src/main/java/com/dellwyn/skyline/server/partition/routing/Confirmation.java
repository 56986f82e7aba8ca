package com.dellwyn.skyline.server.partition.routing;

/** Per partition, a sequence that covers every update acknowledged before {@code timeNanos} on the monotonic clock. */
@SuppressWarnings("ArrayRecordComponent")
public record Confirmation(long timeNanos, long[] sequences) {}
