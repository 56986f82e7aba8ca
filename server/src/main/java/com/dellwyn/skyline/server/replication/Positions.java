package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftPosition;
import java.util.Comparator;

/** Helpers for log positions. */
public final class Positions {
    /** Raft's order of logs: the one with the greater last position is more up to date. */
    public static final Comparator<RaftPosition> ORDER =
            Comparator.comparingInt(RaftPosition::getTerm).thenComparingLong(RaftPosition::getIndex);

    public static final RaftPosition ZERO = RaftPosition.getDefaultInstance();

    private Positions() {}

    public static RaftPosition of(int term, long index) {
        return RaftPosition.newBuilder().setTerm(term).setIndex(index).build();
    }

    public static boolean isBefore(RaftPosition first, RaftPosition second) {
        return ORDER.compare(first, second) < 0;
    }
}
