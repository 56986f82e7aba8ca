package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Member;
import java.util.List;

/**
 * The net difference between two consecutive answers of a query. No truck is in both lists, and both are empty if only
 * the cut, the revision, the count or the stale flag was reported.
 *
 * @param totalCount the size of the whole answer, which exceeds that of a window
 */
public record AnswerChange(
        int revision, List<Long> cut, boolean stale, List<Member> upserts, List<String> removals, int totalCount) {}
