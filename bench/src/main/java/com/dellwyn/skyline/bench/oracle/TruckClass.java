package com.dellwyn.skyline.bench.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Trucks with equal criteria, and equal distances and weights as seen from one pickup. They have equal probabilities. */
final class TruckClass {
    /** Orders by price first. Two classes compare as equal if their trucks belong in one class. */
    static final Comparator<TruckClass> ORDER = Comparator.<TruckClass>comparingInt(each -> each.price)
            .thenComparingInt(each -> each.rating)
            .thenComparingInt(each -> each.hours)
            .thenComparing(each -> each.squaredDistances, Arrays::compare)
            .thenComparing(each -> each.weights, Arrays::compare);

    final List<OracleTruck> trucks = new ArrayList<>(1);
    final int price;
    final int rating;
    final int hours;

    /** The fixes, nearest first. */
    final long[] squaredDistances;

    final double[] weights;

    /** Entry i is the sum of the weights from index i on. */
    private final double[] tailWeights;

    TruckClass(OracleTruck truck, int[] pickup) {
        trucks.add(truck);
        price = truck.price;
        rating = truck.rating;
        hours = truck.hours;
        long[] unsorted = new long[truck.fixCount];
        Arrays.setAll(unsorted, fix -> truck.getSquaredDistance(fix, pickup));
        List<Integer> order = IntStream.range(0, truck.fixCount)
                .boxed()
                .sorted(Comparator.comparingLong(fix -> unsorted[fix]))
                .toList();
        squaredDistances = new long[truck.fixCount];
        weights = new double[truck.fixCount];
        tailWeights = new double[truck.fixCount + 1];
        for (int index = truck.fixCount - 1; index >= 0; index--) {
            squaredDistances[index] = unsorted[order.get(index)];
            weights[index] = truck.weights[order.get(index)];
            tailWeights[index] = tailWeights[index + 1] + weights[index];
        }
    }

    /**
     * Multiplies the term of each fix of {@code target} by the probability that no truck of this class dominates it. This
     * class must be no worse on the static criteria. It may be {@code target}: a truck is no rival of itself.
     */
    void multiplyTerms(TruckClass target, double[] terms) {
        int rivalCount = equals(target) ? trucks.size() - 1 : trucks.size();
        boolean isBetter = price < target.price || rating > target.rating || hours > target.hours;
        int dominatingCount = 0;
        for (int fix = 0; fix < terms.length; fix++) {
            long distance = target.squaredDistances[fix];
            while (dominatingCount < squaredDistances.length
                    && (squaredDistances[dominatingCount] < distance
                            || (isBetter && squaredDistances[dominatingCount] == distance))) {
                dominatingCount++;
            }
            if (dominatingCount > 0) {
                double factor = tailWeights[dominatingCount];
                terms[fix] *= rivalCount == 1 ? factor : Math.pow(factor, rivalCount);
            }
        }
    }
}
