package com.dellwyn.skyline.server.gateway.watch;

/**
 * Whether a gateway reaches the leaders of all partitions. A client leaves an {@link #INCOMPLETE} gateway for a
 * {@link #COMPLETE} one. Gateways see an outage of a partition begin and end at slightly different times, and pass
 * through {@link #UNSETTLED} for longer than that, so such an outage moves no client. See journal/silent-failures.md.
 */
public enum Reachability {
    COMPLETE,
    UNSETTLED,
    INCOMPLETE
}
