package com.dellwyn.skyline.server.gateway.watch;

/** An acknowledged update whose delivery is timed. The times are values of the gateway's monotonic clock. */
public record SampledUpdate(int partition, long sequence, long firstAttemptNs, long responseNs) {}
