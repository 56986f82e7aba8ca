package com.dellwyn.skyline.bench.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ForkJoinTask;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Drops each truck that has a witness for one pickup: another truck that is no worse in price, rating and hours, and
 * whose farthest fix is strictly nearer than the truck's nearest fix. Such a truck has probability 0, and whatever it
 * dominates, the witness dominates with certainty, so dropping it changes no other probability.
 */
final class WitnessSweep {
    private static final int MIN_PARALLEL_TRUCK_COUNT = 100_000;

    private final int[] ratings;
    private final int[] hours;
    /** Entry [r][h] is the lowest price of the witnesses with at least ratings[r] and hours[h]. */
    private final int[][] lowestPrices;

    private WitnessSweep(List<OracleTruck> trucks) {
        ratings = getDistinctValues(trucks, truck -> truck.rating);
        hours = getDistinctValues(trucks, truck -> truck.hours);
        lowestPrices = new int[ratings.length][hours.length];
        for (int[] row : lowestPrices) {
            Arrays.fill(row, Integer.MAX_VALUE);
        }
    }

    /** Returns the trucks that remain. Distances are rounded down to centimetres, which can only keep more. */
    static List<OracleTruck> dropDominatedTrucks(List<OracleTruck> trucks, int[] pickup) {
        // A key is a distance in the upper 32 bits and an index into trucks in the lower 32 bits.
        long[] nearestKeys = new long[trucks.size()];
        long[] farthestKeys = new long[trucks.size()];
        // A caller opts in to more threads by running in a fork/join pool.
        boolean isParallel = trucks.size() >= MIN_PARALLEL_TRUCK_COUNT && ForkJoinTask.inForkJoinPool();
        IntStream indexes = IntStream.range(0, trucks.size());
        (isParallel ? indexes.parallel() : indexes).forEach(index -> {
            OracleTruck truck = trucks.get(index);
            long nearest = Long.MAX_VALUE;
            long farthest = 0;
            for (int fix = 0; fix < truck.fixCount; fix++) {
                long squaredDistance = truck.getSquaredDistance(fix, pickup);
                nearest = Math.min(nearest, squaredDistance);
                farthest = Math.max(farthest, squaredDistance);
            }
            nearestKeys[index] = (long) Math.sqrt((double) nearest) << 32 | index;
            farthestKeys[index] = (long) Math.sqrt((double) farthest) << 32 | index;
        });
        if (isParallel) {
            Arrays.parallelSort(nearestKeys);
        } else {
            Arrays.sort(nearestKeys);
        }

        WitnessSweep sweep = new WitnessSweep(trucks);
        PriorityQueue<Long> pendingWitnessKeys = new PriorityQueue<>();
        List<OracleTruck> remaining = new ArrayList<>();
        for (long key : nearestKeys) {
            while (!pendingWitnessKeys.isEmpty() && (pendingWitnessKeys.element() >> 32) < (key >> 32)) {
                sweep.addWitness(trucks.get(pendingWitnessKeys.remove().intValue()));
            }
            OracleTruck truck = trucks.get((int) key);
            if (!sweep.hasWitness(truck)) {
                remaining.add(truck);
                pendingWitnessKeys.add(farthestKeys[(int) key]);
            }
        }
        return remaining;
    }

    private boolean hasWitness(OracleTruck truck) {
        return lowestPrices[Arrays.binarySearch(ratings, truck.rating)][Arrays.binarySearch(hours, truck.hours)]
                <= truck.price;
    }

    /** Entries never increase toward index 0, so each loop ends at the first entry that is low enough. */
    private void addWitness(OracleTruck truck) {
        int hoursIndex = Arrays.binarySearch(hours, truck.hours);
        int ratingIndex = Arrays.binarySearch(ratings, truck.rating);
        for (int r = ratingIndex; r >= 0 && lowestPrices[r][hoursIndex] > truck.price; r--) {
            for (int h = hoursIndex; h >= 0 && lowestPrices[r][h] > truck.price; h--) {
                lowestPrices[r][h] = truck.price;
            }
        }
    }

    private static int[] getDistinctValues(List<OracleTruck> trucks, ToIntFunction<OracleTruck> criterion) {
        BitSet values = new BitSet();
        trucks.forEach(truck -> values.set(criterion.applyAsInt(truck)));
        return values.stream().toArray();
    }
}
