package com.dellwyn.skyline.engine.geometry;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/** The vector shape of the loops over groups of 16 floats. */
public final class Species {
    /** The lane count of {@link #FLOATS} divides this. */
    public static final int MAX_FLOAT_COUNT = 16;

    public static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > MAX_FLOAT_COUNT
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;

    /** Has as many lanes as {@link #FLOATS}. */
    public static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    /** These have half as many. */
    public static final VectorSpecies<Double> DOUBLES = FLOATS.withLanes(double.class);

    public static final VectorSpecies<Long> LONGS = FLOATS.withLanes(long.class);

    private Species() {}

    /** Returns the bits of the first {@code count} lanes of {@link #FLOATS}, or of all lanes if there are fewer. */
    public static long maskLanes(int count) {
        return (1L << Math.min(count, FLOATS.length())) - 1;
    }
}
