package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.Subscribe;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Decides whether some order that the API's tolerances allow puts given members at the positions of a query's window. */
final class WindowCheck {
    private static final double PROBABILITY_TOLERANCE = 1e-9;
    private static final double TOLERANCE = 1e-6;

    /** A member with its sort key, of which lower is better. */
    record Ranked(OracleTruck truck, double key, double miles) {}

    private final Subscribe query;
    private final int[] pickup;
    private final double keyTolerance;

    WindowCheck(Subscribe query, int[] pickup) {
        this.query = query;
        this.pickup = pickup;
        keyTolerance = switch (query.getOrderBy()) {
            case "", "probability" -> PROBABILITY_TOLERANCE;
            case "distance", "score" -> TOLERANCE;
            default -> 0;
        };
    }

    Ranked rankTruck(OracleTruck truck, double probability) {
        double miles = truck.getExpectedMiles(pickup);
        ScoreWeights weights = query.getScoreWeights();
        double key = switch (query.getOrderBy()) {
            case "", "probability" -> -probability;
            case "price_per_mile" -> truck.price;
            case "distance" -> miles;
            case "rating" -> -truck.rating;
            case "hours_left" -> -truck.hours;
            case "score" ->
                weights.getPricePerMile() * Units.toDecimal(truck.price, Units.PRICE_DECIMALS)
                        + weights.getDistanceMiles() * miles
                        - weights.getRating() * Units.toDecimal(truck.rating, Units.RATING_DECIMALS)
                        - weights.getHoursLeft() * Units.toDecimal(truck.hours, Units.HOURS_DECIMALS);
            default -> throw new IllegalArgumentException("order_by is " + query.getOrderBy());
        };
        return new Ranked(truck, key, miles);
    }

    /** {@code omitted} are the trucks that the whole answer must hold, and that are not in {@code window}. */
    List<String> findDifferences(List<Ranked> window, List<Ranked> omitted, int totalCount) {
        int expectedSize = Math.clamp((long) totalCount - query.getOffset(), 0, query.getLimit());
        if (window.size() != expectedSize) {
            return List.of("the window has %d members, expected %d".formatted(window.size(), expectedSize));
        }
        List<String> differences = new ArrayList<>();
        int freePositionsBefore = query.getOffset();
        int freePositionsAfter = totalCount - query.getOffset() - window.size();
        for (Ranked other : omitted) {
            boolean isBefore = window.stream().anyMatch(member -> mustPrecede(other, member));
            boolean isAfter = window.stream().anyMatch(member -> mustPrecede(member, other));
            if ((isBefore && (isAfter || --freePositionsBefore < 0)) || (isAfter && --freePositionsAfter < 0)) {
                differences.add("truck %s, with key %s at %s miles, has no position outside the window"
                        .formatted(other.truck.id, other.key, other.miles));
            }
        }
        return differences;
    }

    /** Returns whether no tolerance allows {@code second} before {@code first}. */
    boolean mustPrecede(Ranked first, Ranked second) {
        if (Math.abs(first.key - second.key) > keyTolerance) {
            return first.key < second.key;
        }
        if (keyTolerance > 0) {
            return false;
        }
        if (Math.abs(first.miles - second.miles) > TOLERANCE) {
            return first.miles < second.miles;
        }
        return first.truck.hasSameFixes(second.truck)
                && Arrays.compareUnsigned(
                                first.truck.id.getBytes(StandardCharsets.UTF_8),
                                second.truck.id.getBytes(StandardCharsets.UTF_8))
                        < 0;
    }
}
