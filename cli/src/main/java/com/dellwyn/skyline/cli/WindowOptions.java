package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.SkylineRequest;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that rank an answer and select a part of it. */
final class WindowOptions {
    /** A table with more rows is selected from the whole answer. */
    private static final int MAX_WINDOW_LIMIT = 1_000;

    private static final Map<String, String> FULL_NAMES = Map.of("price", "price_per_mile", "hours", "hours_left");

    @Option(
            names = {"--order-by", "--sort"},
            paramLabel = "KEY",
            description = "The order, best first: distance (default), probability, price, rating, hours or score.")
    @Nullable
    String orderName;

    @Option(
            names = "--score-weights",
            paramLabel = "KEY=WEIGHT",
            split = ",",
            description =
                    "For the order score: the weights of price, rating, hours and distance, such as price=1,distance=0.01.")
    Map<String, Double> weightsByName = Map.of();

    @Option(
            names = {"--limit", "--rows"},
            paramLabel = "COUNT",
            description = "The most trucks to print, also in JSON.")
    @Nullable
    Integer limit;

    @Option(names = "--offset", paramLabel = "COUNT", description = "How many trucks to skip. Requires --limit.")
    @Nullable
    Integer offset;

    boolean isRanked() {
        return orderName != null || limit != null || offset != null || !weightsByName.isEmpty();
    }

    int getLimit(int defaultLimit) {
        if (limit != null && limit < 1) {
            throw new IllegalArgumentException("--limit (or --rows) is " + limit + "; expected at least 1");
        }
        return limit == null ? defaultLimit : limit;
    }

    Comparator<Member> createComparator() {
        return parseOrder().createComparator(parseWeights());
    }

    /** Asks for a window of {@code rowLimit} members, or for the details by which the caller selects more than a window has. */
    SkylineRequest.Builder addSelection(SkylineRequest.Builder request, int rowLimit) {
        boolean needsWindow = offset != null || parseOrder() == MemberOrder.SCORE || !weightsByName.isEmpty();
        return rowLimit <= MAX_WINDOW_LIMIT || needsWindow
                ? addWindow(request, rowLimit)
                : request.setIncludeDetails(true);
    }

    /** The gateway validates the window. A {@code rowLimit} of {@link Integer#MAX_VALUE} is none, and is refused. */
    SkylineRequest.Builder addWindow(SkylineRequest.Builder request, int rowLimit) {
        if (rowLimit == Integer.MAX_VALUE) {
            String option =
                    offset != null ? "--offset" : orderName != null ? "--order-by " + orderName : "--score-weights";
            throw new IllegalArgumentException(option + " requires --limit, from 1 to " + MAX_WINDOW_LIMIT);
        }
        request.setLimit(rowLimit);
        Optional.ofNullable(offset).ifPresent(request::setOffset);
        if (!weightsByName.isEmpty()) {
            request.setScoreWeights(parseWeights());
        }
        return request.setOrderBy(parseOrder().getName());
    }

    private MemberOrder parseOrder() {
        return orderName == null ? MemberOrder.DISTANCE : MemberOrder.parseName(expandName(orderName));
    }

    private ScoreWeights parseWeights() {
        ScoreWeights.Builder weights = ScoreWeights.newBuilder();
        weightsByName.forEach((name, weight) -> {
            String fieldName = expandName(name).replaceFirst("^distance$", "distance_miles");
            FieldDescriptor field = ScoreWeights.getDescriptor().findFieldByName(fieldName);
            if (field == null) {
                throw new IllegalArgumentException(
                        "--score-weights has the key \"" + name + "\"; expected price, rating, hours or distance");
            }
            weights.setField(field, weight);
        });
        return weights.build();
    }

    private static String expandName(String name) {
        String normalized = name.strip().toLowerCase(Locale.ROOT).replace('-', '_');
        return FULL_NAMES.getOrDefault(normalized, normalized);
    }
}
