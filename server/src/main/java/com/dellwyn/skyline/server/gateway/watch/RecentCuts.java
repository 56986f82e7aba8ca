package com.dellwyn.skyline.server.gateway.watch;

import java.util.ArrayDeque;
import java.util.Deque;

/** Gives the zones of one event loop one instance of each cut, so that their queries share a frame. Confined to that event loop. */
final class RecentCuts {
    private static final int MAX_CUT_COUNT = 8;

    /** Newest first. */
    private final Deque<Cut> cuts = new ArrayDeque<>();

    Cut internCut(Cut cut) {
        for (Cut known : cuts) {
            if (known.getPartitionCount() == cut.getPartitionCount() && known.hasSameSequences(cut)) {
                return known;
            }
        }
        if (cuts.size() == MAX_CUT_COUNT) {
            cuts.removeLast();
        }
        cuts.addFirst(cut);
        return cut;
    }
}
