package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Subscribe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The definition of a truck's probability, for one query and a fixed set of trucks. */
final class Probabilities {
    private final Subscribe query;

    /** In ascending order of price. The two arrays repeat their criteria, so that the scan for rivals is sequential. */
    private final List<TruckClass> classes = new ArrayList<>();

    private final int[] ratings;
    private final int[] hours;

    /** By class index, the highest index with the same price. */
    private final int[] lastIndexesOfPrice;

    Probabilities(List<OracleTruck> trucks, int[] pickup, Subscribe query) {
        this.query = query;
        for (TruckClass next : trucks.stream()
                .map(truck -> new TruckClass(truck, pickup))
                .sorted(TruckClass.ORDER)
                .toList()) {
            if (!classes.isEmpty() && TruckClass.ORDER.compare(classes.getLast(), next) == 0) {
                classes.getLast().trucks.addAll(next.trucks);
            } else {
                classes.add(next);
            }
        }
        ratings = classes.stream().mapToInt(each -> each.rating).toArray();
        hours = classes.stream().mapToInt(each -> each.hours).toArray();
        lastIndexesOfPrice = new int[classes.size()];
        for (int index = classes.size() - 1; index >= 0; index--) {
            boolean isLast = index + 1 == classes.size() || classes.get(index + 1).price > classes.get(index).price;
            lastIndexesOfPrice[index] = isLast ? index : lastIndexesOfPrice[index + 1];
        }
    }

    List<TruckClass> getClasses() {
        return classes;
    }

    /**
     * Returns the probability of each truck of a class if it is at least {@code cutoff}, and otherwise some value below
     * {@code cutoff}: every further rival could only lower it.
     */
    double computeProbability(int classIndex, double cutoff) {
        TruckClass target = classes.get(classIndex);
        double[] terms = Arrays.copyOf(target.weights, countFixesWithinLimits(target));
        double probability = sumTerms(terms);
        for (int rival = lastIndexesOfPrice[classIndex]; rival >= 0 && probability >= cutoff; rival--) {
            if (Math.min(ratings[rival] - target.rating, hours[rival] - target.hours) >= 0) {
                classes.get(rival).multiplyTerms(target, terms);
                probability = sumTerms(terms);
            }
        }
        return probability;
    }

    private int countFixesWithinLimits(TruckClass target) {
        if ((query.hasMaxPricePerMile()
                        && Units.toDecimal(target.price, Units.PRICE_DECIMALS) > query.getMaxPricePerMile())
                || (query.hasMinRating()
                        && Units.toDecimal(target.rating, Units.RATING_DECIMALS) < query.getMinRating())
                || (query.hasMinHoursLeft()
                        && Units.toDecimal(target.hours, Units.HOURS_DECIMALS) < query.getMinHoursLeft())) {
            return 0;
        }
        return (int) Arrays.stream(target.squaredDistances)
                .filter(distance ->
                        !query.hasMaxDistanceMiles() || Units.toMiles(distance) <= query.getMaxDistanceMiles())
                .count();
    }

    private static double sumTerms(double[] terms) {
        double sum = 0;
        for (double term : terms) {
            sum += term;
        }
        return sum;
    }
}
