package com.dellwyn.skyline.api;

import java.util.Comparator;
import java.util.Locale;

/** The values of {@code order_by}. */
public enum MemberOrder {
    PRICE_PER_MILE,
    DISTANCE,
    RATING,
    HOURS_LEFT,
    PROBABILITY,
    SCORE;

    /** Breaks ties: the nearer truck comes first, and then the lower id in UTF-8 order. */
    public static final Comparator<Member> TIE_ORDER = Comparator.comparingDouble(Member::getExpectedDistanceMiles)
            .thenComparing(Member::getTruckId, MemberOrder::compareIds);

    /** Returns the order with the API's {@code name}, or the default if it is empty. Throws IllegalArgumentException otherwise. */
    public static MemberOrder parseName(String name) {
        for (MemberOrder order : values()) {
            if (order.getName().equals(name) || (name.isEmpty() && order == PROBABILITY)) {
                return order;
            }
        }
        throw new IllegalArgumentException(
                "order_by is \"%.40s\", but must be price_per_mile, distance, rating, hours_left, probability or score"
                        .formatted(name));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the order of a window's members, best first. {@code weights} apply only to {@link #SCORE}. */
    public Comparator<Member> createComparator(ScoreWeights weights) {
        return Comparator.<Member>comparingDouble(member -> computeKey(member, weights))
                .thenComparing(TIE_ORDER);
    }

    /** Lower is better. {@code member} needs details. */
    public static double computeScore(Member member, ScoreWeights weights) {
        return weights.getPricePerMile() * member.getTruck().getPricePerMile()
                + weights.getDistanceMiles() * member.getExpectedDistanceMiles()
                - weights.getRating() * member.getTruck().getRating()
                - weights.getHoursLeft() * member.getTruck().getHoursLeft();
    }

    /** Rounds as the server does, so that values which differ only by a rounding error are ties. */
    private double computeKey(Member member, ScoreWeights weights) {
        return switch (this) {
            case PRICE_PER_MILE -> member.getTruck().getPricePerMile();
            case DISTANCE -> member.getExpectedDistanceMiles();
            case RATING -> -member.getTruck().getRating();
            case HOURS_LEFT -> -member.getTruck().getHoursLeft();
            case PROBABILITY -> -Math.floor(member.getProbability() * 1e12 + 0.5);
            case SCORE -> Math.floor(computeScore(member, weights) * 1e9 + 0.5);
        };
    }

    /** Compares code points, which is the order of UTF-8. {@link String#compareTo} compares UTF-16 units, which is not. */
    private static int compareIds(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
