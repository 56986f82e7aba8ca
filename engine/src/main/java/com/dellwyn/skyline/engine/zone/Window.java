package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Criteria;

/**
 * The positions [offset, offset + limit) of an answer that is sorted by {@link #computeKey}, then by expected distance, and
 * then by id. The weights apply only to {@link Order#SCORE}.
 *
 * @param slack how many members behind the window a scan keeps at least; it changes no result, and must be positive
 */
public record Window(Order order, Weights weights, int offset, int limit, int slack) {
    /** Probabilities and scores are rounded, so that values which differ only by a rounding error are ties. */
    private static final double PROBABILITY_SCALE = 1e12;

    private static final double SCORE_SCALE = 1e9;

    public enum Order {
        PRICE_PER_MILE,
        DISTANCE,
        RATING,
        HOURS_LEFT,
        PROBABILITY,
        SCORE
    }

    /** Per dollar, rating point, hour and mile. None is negative. */
    public record Weights(double price, double rating, double hours, double distance) {}

    /** The number of members within a fixed bound varies by about its square root. See journal/windows.md. */
    public Window(Order order, Weights weights, int offset, int limit) {
        this(order, weights, offset, limit, 12 + 2 * (int) Math.sqrt(offset + limit));
    }

    public Window withSlack(int newSlack) {
        return new Window(order, weights, offset, limit, newSlack);
    }

    int getEnd() {
        return offset + limit;
    }

    /** Lower is better. The key never falls as {@code miles} rises or {@code probability} falls. */
    double computeKey(long criteria, double probability, double miles) {
        return switch (order) {
            case PRICE_PER_MILE -> Criteria.getPrice(criteria);
            case DISTANCE -> miles;
            case RATING -> -Criteria.getRating(criteria);
            case HOURS_LEFT -> -Criteria.getHours(criteria);
            case PROBABILITY -> -Math.floor(probability * PROBABILITY_SCALE + 0.5);
            case SCORE -> Math.floor(computeScore(criteria, miles) * SCORE_SCALE + 0.5);
        };
    }

    private double computeScore(long criteria, double miles) {
        return weights.price * (Criteria.getPrice(criteria) / 1000.0)
                + weights.distance * miles
                - weights.rating * (Criteria.getRating(criteria) / 100.0)
                - weights.hours * (Criteria.getHours(criteria) / 100.0);
    }
}
