package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.util.ArrayList;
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
        return new ExpectedAnswer(new Probabilities(candidates, pickup, query), pickup, query.getThreshold());
    }
}
