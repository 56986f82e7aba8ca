package com.dellwyn.skyline.server.partition.state;

/** Format 4 has the current rows, and no ids of expired removals. Its updates replay with {@link UpdateRules#applyUpdate}. */
final class FormatFour {
    static final int VERSION = 4;

    private FormatFour() {}
}
