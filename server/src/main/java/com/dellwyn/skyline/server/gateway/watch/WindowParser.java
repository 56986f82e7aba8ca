package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.WindowSpec;

/** Validates the fields of a query's window. */
final class WindowParser {
    private static final int MAX_LIMIT = 1_000;
    private static final int MAX_OFFSET = 10_000;

    /** Keeps every score finite. */
    private static final double MAX_WEIGHT = 1e12;

    private WindowParser() {}

    /** Applies the window's fields of {@code move} to {@code spec}, or throws INVALID_ARGUMENT. */
    static void applyMove(QuerySpec.Builder spec, Move move) {
        if (move.getClearWindow()) {
            spec.clearWindow();
        }
        if (!spec.hasWindow() && !move.hasLimit()) {
            requireAbsent(move.hasOrderBy(), "order_by");
            requireAbsent(move.hasOffset(), "offset");
            requireAbsent(move.hasScoreWeights(), "score_weights");
            return;
        }
        WindowSpec.Builder window = spec.getWindowBuilder();
        if (move.hasLimit()) {
            window.setLimit((int) Quantity.requireInRange("limit", move.getLimit(), 1, MAX_LIMIT));
        }
        if (move.hasOffset()) {
            window.setOffset((int) Quantity.requireInRange("offset", move.getOffset(), 0, MAX_OFFSET));
        }
        MemberOrder order = parseOrder(move.hasOrderBy() ? move.getOrderBy() : window.getOrderBy());
        window.setOrderBy(order.getName());
        if (move.hasScoreWeights()) {
            if (order != MemberOrder.SCORE) {
                throw Statuses.createInvalidArgument(
                        "score_weights requires the order_by \"score\", but that is \"%s\"".formatted(order.getName()));
            }
            window.setScoreWeights(parseWeights(move.getScoreWeights()));
        }
        if (order == MemberOrder.SCORE && !window.hasScoreWeights()) {
            throw Statuses.createInvalidArgument("score_weights is missing, but order_by \"score\" requires it");
        }
    }

    private static MemberOrder parseOrder(String name) {
        try {
            return MemberOrder.parseName(name);
        } catch (IllegalArgumentException e) {
            throw Statuses.createInvalidArgument(String.valueOf(e.getMessage()));
        }
    }

    /** The copy has no unknown fields, which would make equal specs differ and lengthen resume tokens. */
    private static ScoreWeights.Builder parseWeights(ScoreWeights weights) {
        return ScoreWeights.newBuilder()
                .setPricePerMile(requireWeight("price_per_mile", weights.getPricePerMile()))
                .setRating(requireWeight("rating", weights.getRating()))
                .setHoursLeft(requireWeight("hours_left", weights.getHoursLeft()))
                .setDistanceMiles(requireWeight("distance_miles", weights.getDistanceMiles()));
    }

    private static double requireWeight(String field, double weight) {
        return Quantity.requireInRange("score_weights." + field, weight, 0, MAX_WEIGHT);
    }

    private static void requireAbsent(boolean isPresent, String field) {
        if (isPresent) {
            throw Statuses.createInvalidArgument(
                    "limit is missing, but %s requires it to be a number in [1, %d]".formatted(field, MAX_LIMIT));
        }
    }
}
