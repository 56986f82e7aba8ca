package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Member;
import java.util.List;
import java.util.Map;

/**
 * The exact answer of a query at {@code cut}. Immutable.
 *
 * @param revision 1 for the subscription plus the number of moves that the answer reflects
 * @param stale whether the gateway marked the answer stale, its next frame is overdue, or the connection has been lost
 * @param members the members by truck id; for a window, the map iterates in its order
 * @param totalCount the size of the whole answer, which exceeds that of a window
 */
public record AnswerSnapshot(
        int revision, List<Long> cut, boolean stale, Map<String, Member> members, int totalCount) {}
