package com.dellwyn.skyline.server.control.view;

import com.google.common.base.Splitter;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Lists of ids in the form {@code 1-3,7}. */
public final class IdRanges {
    private static final Pattern RANGE = Pattern.compile("\\s*(\\d{1,6})(?:-(\\d{1,6}))?\\s*");

    private IdRanges() {}

    public static String formatIds(Collection<Integer> ids) {
        RangeSet<Integer> ranges = TreeRangeSet.create();
        ids.forEach(id -> ranges.add(Range.closedOpen(id, id + 1)));
        return ranges.asRanges().stream()
                .map(range -> ContiguousSet.create(range, DiscreteDomain.integers()))
                .map(run -> run.size() == 1 ? run.first().toString() : run.first() + "-" + run.last())
                .collect(Collectors.joining(","));
    }

    /** Throws {@link IllegalArgumentException} if {@code text} is invalid, or has over {@code maxCount} ids. */
    public static SortedSet<Integer> parseIds(String text, int maxCount) {
        SortedSet<Integer> ids = new TreeSet<>();
        for (String part : Splitter.on(',').split(text)) {
            Matcher matcher = RANGE.matcher(part);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("'%s' is not an id or a range such as 4-9".formatted(part));
            }
            int first = Integer.parseInt(matcher.group(1));
            int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
            if (last < first || ids.size() + last - first >= maxCount) {
                throw new IllegalArgumentException(
                        "'%s' must be an ascending range, and the list have at most %d ids".formatted(part, maxCount));
            }
            ids.addAll(ContiguousSet.closed(first, last));
        }
        return ids;
    }
}
