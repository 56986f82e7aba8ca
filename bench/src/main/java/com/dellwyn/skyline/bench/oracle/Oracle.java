package com.dellwyn.skyline.bench.oracle;

import static java.util.Objects.requireNonNull;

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

    /** Adds a row of an export. Unlike an update, it says whether the truck is held. */
    public void addExportedRow(Update row) {
        if (applyUpdate(row) && row.getHeld()) {
            requireNonNull(trucks.get(row.getTruckId())).markHeld();
        }
    }

    public void removeTruck(String truckId) {
        trucks.remove(truckId);
    }

    /**
     * Applies a removal or the fields that {@code update} sets. The updates of a truck must come in the order of their
     * times, which are not read.
     *
     * @return false if the update sets fields of a truck that is then still incomplete or removed
     */
    public boolean applyUpdate(Update update) {
        if (update.getRemove()) {
            trucks.put(update.getTruckId(), OracleTruck.createRemoved(update.getTruckId()));
            return true;
        }
        OracleTruck truck = trucks.computeIfAbsent(update.getTruckId(), OracleTruck::new);
        truck.setFields(update);
        return truck.exists();
    }

    public int getTruckCount() {
        return (int) trucks.values().stream().filter(OracleTruck::exists).count();
    }

    /** Computes the answer for the pickup, threshold, limits, filters and window of {@code query}. It is valid until a truck changes. */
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
        QueryFilter filter = new QueryFilter(query);
        eligible.removeIf(truck -> !truck.isActive() || !filter.test(truck));
        List<OracleTruck> candidates = WitnessSweep.dropDominatedTrucks(eligible, pickup);
        return new ExpectedAnswer(new Probabilities(candidates, pickup, query), pickup, query);
    }
}
