package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A fleet, and the answer to a query computed from scratch by the definition. It shares no code with the engine or the
 * server. Different trucks may change concurrently, and answers may be computed concurrently while none changes.
 */
public final class Oracle {
    private final Map<String, OracleTruck> trucks = new ConcurrentHashMap<>();

    /** Adds or replaces a truck. */
    public void putTruck(Truck truck) {
        trucks.computeIfAbsent(truck.getTruckId(), OracleTruck::new).setState(truck);
    }

    public void removeTruck(String truckId) {
        trucks.remove(truckId);
    }

    /**
     * Applies a removal or the fields that {@code update} sets, ignoring {@code observed_at_ms}.
     *
     * @return false, with no change, for a partial update of an unknown truck
     */
    public boolean applyUpdate(Update update) {
        if (update.getRemove()) {
            removeTruck(update.getTruckId());
            return true;
        }
        OracleTruck truck = trucks.get(update.getTruckId());
        if (truck == null) {
            if (!(update.hasPricePerMile() && update.hasRating() && update.hasHoursLeft())
                    || update.getFixesCount() == 0) {
                return false;
            }
            truck = trucks.computeIfAbsent(update.getTruckId(), OracleTruck::new);
        }
        truck.setFields(update);
        return true;
    }

    public int getTruckCount() {
        return trucks.size();
    }

    /** Computes the answer for the pickup, threshold, limits and equipment of {@code query}. It is valid until a truck changes. */
    public ExpectedAnswer computeAnswer(Subscribe query) {
        return prepareAnswer(query).get();
    }

    /** Captures the fleet for a later {@link #computeAnswer}. Until then, trucks may be removed and added, but not changed. */
    public Supplier<ExpectedAnswer> prepareAnswer(Subscribe query) {
        List<OracleTruck> fleet = new ArrayList<>(trucks.values());
        return () -> computeAnswer(query, fleet);
    }

    private static ExpectedAnswer computeAnswer(Subscribe query, List<OracleTruck> eligible) {
        int[] pickup = new int[3];
        Units.writeCoordinates(query.getPickup().getLat(), query.getPickup().getLon(), pickup, 0);
        String equipment = Units.normalizeEquipment(query.getEquipment());
        if (!equipment.isEmpty()) {
            eligible.removeIf(truck -> !truck.equipment.equals(equipment));
        }
        List<OracleTruck> candidates = WitnessSweep.dropDominatedTrucks(eligible, pickup);
        candidates.sort(Comparator.comparingInt(truck -> truck.price));

        Map<String, ExpectedAnswer.Entry> entries = new HashMap<>();
        for (OracleTruck truck : candidates) {
            if (isWithinLimits(truck, query)) {
                double probability = computeProbability(truck, candidates, pickup, query);
                entries.put(truck.id, new ExpectedAnswer.Entry(truck, probability));
            }
        }
        return new ExpectedAnswer(entries, pickup, query.getThreshold());
    }

    private static boolean isWithinLimits(OracleTruck truck, Subscribe query) {
        return (!query.hasMaxPricePerMile()
                        || truck.price <= Units.round(query.getMaxPricePerMile(), Units.PRICE_DECIMALS))
                && (!query.hasMinRating() || truck.rating >= Units.round(query.getMinRating(), Units.RATING_DECIMALS))
                && (!query.hasMinHoursLeft()
                        || truck.hours >= Units.round(query.getMinHoursLeft(), Units.HOURS_DECIMALS));
    }

    private static double computeProbability(
            OracleTruck truck, List<OracleTruck> rivalsByPrice, int[] pickup, Subscribe query) {
        long[] distances = new long[truck.fixCount];
        Arrays.setAll(distances, fix -> truck.getSquaredDistance(fix, pickup));
        double[] terms = Arrays.copyOf(truck.weights, truck.fixCount);
        for (OracleTruck rival : rivalsByPrice) {
            if (rival.price > truck.price) {
                break;
            }
            if (rival.rating >= truck.rating && rival.hours >= truck.hours && !rival.id.equals(truck.id)) {
                boolean isBetter =
                        rival.price < truck.price || rival.rating > truck.rating || rival.hours > truck.hours;
                for (int fix = 0; fix < terms.length; fix++) {
                    terms[fix] *= sumNonDominatingWeights(rival, isBetter, distances[fix], pickup);
                }
            }
        }
        double probability = 0;
        for (int fix = 0; fix < terms.length; fix++) {
            if (!query.hasMaxDistanceMiles() || Units.toMiles(distances[fix]) <= query.getMaxDistanceMiles()) {
                probability += terms[fix];
            }
        }
        return probability;
    }

    /** The rival is no worse on the static criteria; {@code isBetter} says that it is better on at least one. */
    private static double sumNonDominatingWeights(OracleTruck rival, boolean isBetter, long distance, int[] pickup) {
        double sum = 0;
        boolean canDominate = false;
        for (int fix = 0; fix < rival.fixCount; fix++) {
            long rivalDistance = rival.getSquaredDistance(fix, pickup);
            if (rivalDistance < distance || (rivalDistance == distance && isBetter)) {
                canDominate = true;
            } else {
                sum += rival.weights[fix];
            }
        }
        return canDominate ? sum : 1;
    }
}
