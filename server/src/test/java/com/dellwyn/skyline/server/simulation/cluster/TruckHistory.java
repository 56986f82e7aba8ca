package com.dellwyn.skyline.server.simulation.cluster;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The updates of one truck, and the states in which a read may find it. Updates are numbered, and a higher number has a
 * later time, so each field is a register that keeps the highest number. Such a register is linearizable if a read
 * returns at least every number that was acknowledged or read before it began.
 *
 * <p>A truck takes either complete updates and removals, or partial updates after its first complete one.
 */
final class TruckHistory {
    /** The numbers of the updates that set the price and the position. */
    record State(int priceNumber, int positionNumber) {
        State merge(State other) {
            return new State(Math.max(priceNumber, other.priceNumber), Math.max(positionNumber, other.positionNumber));
        }
    }

    /** One update. A field that it does not set has the number 0. */
    record Write(TruckHistory truck, int number, Update update, State state) {}

    private static final long FIRST_TIME_MS = 1_800_000_000_000L;
    private static final double PRICE_UNIT = 0.001;

    final String truckId;

    private final Simulation simulation;
    private final boolean isRemovable;
    private final Map<Integer, Write> writes = new HashMap<>();
    private final NavigableSet<Integer> removalNumbers = new TreeSet<>(List.of(0));
    private final Set<Integer> refusedNumbers = new HashSet<>();
    private final Set<Integer> observedNumbers = new HashSet<>();
    private State floor = new State(0, 0);

    TruckHistory(Simulation simulation, int index) {
        this.simulation = simulation;
        truckId = "truck-" + index;
        isRemovable = index % 2 == 0;
    }

    /** Returns the oldest state that a read which begins now may return. */
    State getFloor() {
        return floor;
    }

    /** Most positions are in another region than the last, so the truck changes partition all the time. */
    Write createWrite() {
        int number = writes.size() + 1;
        Update.Builder update = Update.newBuilder().setTruckId(truckId).setObservedAtMs(FIRST_TIME_MS + number);
        boolean isComplete = isRemovable || floor.priceNumber() == 0 || simulation.drawBoolean(0.2);
        boolean setsPrice = isComplete || simulation.drawBoolean(0.5);
        boolean setsPosition = isComplete || !setsPrice;
        if (isRemovable && simulation.drawBoolean(0.15)) {
            update.setRemove(true);
            removalNumbers.add(number);
        } else {
            if (isComplete) {
                update.setRating(4).setHoursLeft(8);
            }
            if (setsPrice) {
                update.setPricePerMile(number * PRICE_UNIT);
            }
            if (setsPosition) {
                update.addFixes(Fix.newBuilder()
                        .setLat(simulation.getRandom().nextDouble(30, 47))
                        .setLon(simulation.getRandom().nextDouble(-120, -75)));
            }
        }
        Write write =
                new Write(this, number, update.build(), new State(setsPrice ? number : 0, setsPosition ? number : 0));
        writes.put(number, write);
        return write;
    }

    void onAcknowledged(Write write) {
        floor = floor.merge(write.state());
    }

    void onRefused(Write write) {
        refusedNumbers.add(write.number());
        checkRefusal(write.number());
    }

    static int toPriceNumber(double pricePerMile) {
        return (int) Math.round(pricePerMile / PRICE_UNIT);
    }

    /** Checks a read that began at {@code startFloor}. */
    void onFound(String source, State startFloor, double pricePerMile, long positionTimeMs) {
        State state = new State(toPriceNumber(pricePerMile), (int) (positionTimeMs - FIRST_TIME_MS));
        simulation.check(
                state.merge(startFloor).equals(state),
                "stale read: %s has %s at %s, after %s",
                source,
                truckId,
                state,
                startFloor);
        for (int number : List.of(state.priceNumber(), state.positionNumber())) {
            simulation.check(
                    writes.containsKey(number) && !removalNumbers.contains(number),
                    "invented value: %s has %s at %s",
                    source,
                    truckId,
                    state);
            observedNumbers.add(number);
            checkRefusal(number);
        }
        floor = floor.merge(state);
    }

    /** Checks a read that began at {@code startFloor}. */
    void onAbsent(String source, State startFloor) {
        Integer number = removalNumbers.ceiling(startFloor.priceNumber());
        simulation.check(number != null, "lost truck: %s has no %s, after %s", source, truckId, startFloor);
        if (number != null) {
            floor = floor.merge(new State(number, number));
        }
    }

    private void checkRefusal(int number) {
        simulation.check(
                !(refusedNumbers.contains(number) && observedNumbers.contains(number)),
                "refused update: %s has update %d",
                truckId,
                number);
    }
}
