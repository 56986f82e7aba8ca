package com.dellwyn.skyline.server.gateway.watch;

/**
 * Upper bounds on the ages of the cuts that a gateway holds.
 *
 * @param medianNs the age in the median zone
 * @param pacingNs the age by which bursts are paced; see {@link WatchedZones#measureAges}
 */
public record CutAges(long medianNs, long pacingNs) {}
