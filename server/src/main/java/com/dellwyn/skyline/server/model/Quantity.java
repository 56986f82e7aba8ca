package com.dellwyn.skyline.server.model;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A decimal quantity of the API, with its range and its stored integer unit. */
public enum Quantity {
    PRICE(0, 1_000, 3),
    RATING(0, 5, 2),
    HOURS(0, 100, 2),
    LATITUDE(-90, 90, 7),
    LONGITUDE(-180, 180, 7);

    /** Exceeds the error of the floating-point scaling for every value in range. */
    private static final double TIE_TOLERANCE = 1e-4;

    private final double minimum;
    private final double maximum;
    private final int decimalCount;
    private final double scale;

    Quantity(double minimum, double maximum, int decimalCount) {
        this.minimum = minimum;
        this.maximum = maximum;
        this.decimalCount = decimalCount;
        this.scale = Math.pow(10, decimalCount);
    }

    /**
     * Rounds the shortest decimal form of {@code value} half-even to the stored unit.
     *
     * @throws io.grpc.StatusRuntimeException with INVALID_ARGUMENT, naming {@code field}, if the value is out of range
     */
    public int toStored(String field, double value) {
        double scaled = requireInRange(field, value, minimum, maximum) * scale;
        double rounded = Math.rint(scaled);
        if (Math.abs(scaled - rounded) < 0.5 - TIE_TOLERANCE) {
            return (int) rounded;
        }
        return BigDecimal.valueOf(value)
                .movePointRight(decimalCount)
                .setScale(0, RoundingMode.HALF_EVEN)
                .intValueExact();
    }

    /** Returns the highest stored value that is at most {@code limit}. Throws as {@link #toStored} does. */
    public int toStoredMaximum(String field, double limit) {
        int nearest = toStored(field, limit);
        return toDecimal(nearest) > limit ? nearest - 1 : nearest;
    }

    /** Returns the lowest stored value that is at least {@code limit}. Throws as {@link #toStored} does. */
    public int toStoredMinimum(String field, double limit) {
        int nearest = toStored(field, limit);
        return toDecimal(nearest) < limit ? nearest + 1 : nearest;
    }

    public boolean isInRange(double value) {
        return value >= minimum && value <= maximum;
    }

    public double toDecimal(int stored) {
        return stored / scale;
    }

    /** Returns {@code value}, or throws INVALID_ARGUMENT if it is NaN or outside [minimum, maximum]. */
    public static double requireInRange(String field, double value, double minimum, double maximum) {
        if (value >= minimum && value <= maximum) {
            return value;
        }
        throw Statuses.createInvalidArgument(
                "%s is %s, but must be in [%s, %s]".formatted(field, format(value), format(minimum), format(maximum)));
    }

    private static String format(double value) {
        return Double.toString(value).replace(".0E", "E").replaceFirst("\\.0$", "");
    }
}
