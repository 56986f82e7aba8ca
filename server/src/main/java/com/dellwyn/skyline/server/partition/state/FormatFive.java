package com.dellwyn.skyline.server.partition.state;

/** Format 5 has the current rows. Its directories evict expired removals beyond the limit of {@link ExpiredRemovals}. */
final class FormatFive {
    static final int VERSION = 5;

    private FormatFive() {}
}
