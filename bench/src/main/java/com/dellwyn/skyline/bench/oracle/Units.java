package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.NameList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Conversions from API values to stored units and to integer Cartesian coordinates. */
public final class Units {
    public static final int PRICE_DECIMALS = 3;
    public static final int RATING_DECIMALS = 2;
    public static final int HOURS_DECIMALS = 2;
    public static final int DEGREE_DECIMALS = 7;

    private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7};
    private static final double EARTH_RADIUS_CM = 637_100_880;
    private static final double CM_PER_MILE = 160_934.4;

    private Units() {}

    /** Rounds the shortest decimal form of {@code value} half-even, and returns it in units of 10^-decimalCount. */
    public static int round(double value, int decimalCount) {
        long nearest = Math.round(value * POWERS_OF_TEN[decimalCount]);
        if (nearest / POWERS_OF_TEN[decimalCount] == value) {
            return Math.toIntExact(nearest);
        }
        return BigDecimal.valueOf(value)
                .setScale(decimalCount, RoundingMode.HALF_EVEN)
                .unscaledValue()
                .intValueExact();
    }

    static double toDecimal(int unitCount, int decimalCount) {
        return unitCount / POWERS_OF_TEN[decimalCount];
    }

    /** Writes x, y and z in centimetres to {@code coordinates}, starting at {@code offset}. */
    static void writeCoordinates(double latDegrees, double lonDegrees, int[] coordinates, int offset) {
        double lat = Math.toRadians(round(latDegrees, DEGREE_DECIMALS) / 1e7);
        double lon = Math.toRadians(round(lonDegrees, DEGREE_DECIMALS) / 1e7);
        double parallelRadius = EARTH_RADIUS_CM * StrictMath.cos(lat);
        coordinates[offset] = (int) StrictMath.rint(parallelRadius * StrictMath.cos(lon));
        coordinates[offset + 1] = (int) StrictMath.rint(parallelRadius * StrictMath.sin(lon));
        coordinates[offset + 2] = (int) StrictMath.rint(EARTH_RADIUS_CM * StrictMath.sin(lat));
    }

    /** Returns the great-circle distance of a chord whose squared length is given in square centimetres. */
    static double toMiles(long squaredChord) {
        double sine = Math.min(1, Math.sqrt((double) squaredChord) / (2 * EARTH_RADIUS_CM));
        return 2 * EARTH_RADIUS_CM * StrictMath.asin(sine) / CM_PER_MILE;
    }

    static Set<String> normalizeTags(NameList tags) {
        return tags.getNamesList().stream().map(Units::normalizeEquipment).collect(Collectors.toUnmodifiableSet());
    }

    static String normalizeEquipment(String name) {
        return name.isEmpty() ? "" : name.strip().toLowerCase(Locale.ROOT).replaceAll("[\\s_-]+", "_");
    }
}
