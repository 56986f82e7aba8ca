package com.dellwyn.skyline.server.gateway.watch;

/** The latest cut of one zone instance on one stream. Its queries read it here, so a cut costs nothing per query. */
final class ZoneProgress {
    final long zoneInstance;
    volatile Cut cut = Cut.EMPTY;
    int openingCount;

    ZoneProgress(long zoneInstance) {
        this.zoneInstance = zoneInstance;
    }
}
