package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.bench.workload.Profile.Country;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** The area that a terrain covers: its countries, or the continental US if it has none. */
final class Land {
    private static final Position US_CENTER = new Position(39, -96);
    /** A coarse outline of the continental US, as latitude and longitude. */
    private static final double[][] US_OUTLINE = {
        {48.5, -124.5}, {49, -95}, {46.5, -85}, {42, -83}, {43.3, -79}, {45, -74.5}, {47.3, -68.5}, {44.7, -67},
        {41.5, -70.5}, {40.5, -74}, {35.3, -75.7}, {31, -81.4}, {26.8, -80}, {25.3, -80.7}, {30, -84}, {29.5, -94},
        {26, -97.3}, {29.5, -101.5}, {31.6, -106.5}, {31.4, -111}, {32.6, -117.1}, {34.6, -120.6}, {40.3, -124.3}
    };

    private final List<Country> countries;
    private final WeightedIndexes countryIndexes;
    private final double sizeFactor;

    Land(Profile.Terrain terrain) {
        countries = terrain.countries();
        countryIndexes = new WeightedIndexes(
                countries.stream().mapToDouble(Country::weight).toArray());
        sizeFactor = terrain.landFactor();
    }

    /** Returns a point that is uniform within its country. */
    Position drawPosition(SplittableRandom random) {
        if (!countries.isEmpty()) {
            return drawWithin(countries.get(countryIndexes.drawIndex(random)), random);
        }
        Position position;
        do {
            position = new Position(random.nextDouble(25, 49), random.nextDouble(-125, -67));
        } while (!isInsideUs(position));
        return sizeFactor == 1 ? position : US_CENTER.interpolateTo(position, sizeFactor);
    }

    /** Returns a uniform point in the country of {@code position}. */
    Position drawInSameCountry(Position position, SplittableRandom random) {
        return countries.isEmpty() ? drawPosition(random) : drawWithin(findCountry(position), random);
    }

    boolean isSameCountry(Position first, Position second) {
        return countries.isEmpty() || findCountry(first).equals(findCountry(second));
    }

    double findPriceFactor(Position position) {
        return countries.isEmpty() ? 1 : findCountry(position).priceFactor();
    }

    /** Returns the country whose centre is nearest, relative to its radius. */
    private Country findCountry(Position position) {
        return countries.stream()
                .min(Comparator.comparingDouble(
                        country -> getCenter(country).getMetersTo(position) / country.radiusMeters()))
                .orElseThrow();
    }

    private Position drawWithin(Country country, SplittableRandom random) {
        return getCenter(country).drawWithin(country.radiusMeters() * sizeFactor, random);
    }

    private static Position getCenter(Country country) {
        return new Position(country.lat(), country.lon());
    }

    /** Counts the outline's crossings of the ray that runs east from {@code position}. */
    private static boolean isInsideUs(Position position) {
        boolean isInside = false;
        for (int i = 0; i < US_OUTLINE.length; i++) {
            double[] from = US_OUTLINE[i];
            double[] to = US_OUTLINE[(i + 1) % US_OUTLINE.length];
            if ((from[0] > position.lat()) != (to[0] > position.lat())) {
                double fraction = (position.lat() - from[0]) / (to[0] - from[0]);
                isInside ^= position.lon() < from[1] + fraction * (to[1] - from[1]);
            }
        }
        return isInside;
    }
}
