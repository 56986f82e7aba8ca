package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.CriteriaColumns.Criterion;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Generates the initial fleet and an endless stream of updates on a virtual clock that starts at 0. Updates have no
 * {@code observed_at_ms}, and each is valid after those before it. Not thread-safe.
 *
 * <p>Truck indexes are ordered: ordinary trucks, trucks at the port, trucks in the yard, dominant trucks.
 */
public final class FleetGenerator {
    private static final double METRO_SHARE = 0.7;
    private static final double METRO_RANGE_METERS = 8_000;
    private static final double RURAL_RANGE_METERS = 50_000;
    private static final int YARD_SIZE = 5_000;
    private static final int RATE_GROUP_SIZE = 20;

    private static final int DOMINANT_TRUCK_COUNT = 5;
    private static final float DOMINANT_COST = 0.1f;
    private static final double DOMINANT_INTERVAL_SECONDS = 5;

    private static final double STRESS_PERIOD_SECONDS = 60;
    private static final double STRESS_START_SECONDS = 20;
    private static final double BURST_SECONDS = 5;
    private static final double BURST_FACTOR = 5;
    private static final double REPRICING_SECONDS = 10;

    private final Workload workload;
    private final SplittableRandom random;
    private final int truckCount;
    private final int firstDominantTruck;
    private final CriteriaColumns criteria;
    private final MotionColumns motion;
    private final BitSet removedTrucks = new BitSet();
    private final Queue<Integer> returnQueue = new ArrayDeque<>();
    /** Updates of dominant trucks that are due at {@link #nextDominantSeconds}. */
    private final Queue<Integer> dominantQueue = new ArrayDeque<>();

    private double nextSteadySeconds;
    private double nextDominantSeconds = Double.POSITIVE_INFINITY;
    private double nextRepricingSeconds = Double.POSITIVE_INFINITY;
    private int dominantEventCount;
    private long repricedCount;

    public FleetGenerator(Workload workload) {
        this.workload = workload;
        random = workload.createRandom(0);
        int firstPortTruck = workload.scaleCount(2_000_000);
        int firstYardTruck = firstPortTruck
                + (workload.kind() == WorkloadKind.HOTSPOT ? workload.scaleCount(workload.hotspotSize()) : 0);
        firstDominantTruck = firstYardTruck + (workload.hasVariant(Variant.YARD) ? workload.scaleCount(YARD_SIZE) : 0);
        boolean hasDominantTrucks = workload.kind() == WorkloadKind.RESURFACE && workload.shardIndex() == 0;
        truckCount = firstDominantTruck + (hasDominantTrucks ? DOMINANT_TRUCK_COUNT : 0);
        criteria = new CriteriaColumns(workload, truckCount, random);
        motion = new MotionColumns(workload, truckCount);

        Geography geography = new Geography(workload.seed());
        for (int truck = 0; truck < truckCount; truck++) {
            if (truck >= firstDominantTruck) {
                motion.initializeTruck(truck, geography.getMetroCenter(truck - firstDominantTruck), 0, random);
                criteria.setAllCosts(truck, DOMINANT_COST);
            } else if (truck >= firstYardTruck) {
                motion.initializeTruck(truck, geography.getYard(), 0, random);
            } else if (truck >= firstPortTruck) {
                motion.initializeTruck(truck, geography.getPort(), Geography.PORT_RADIUS_METERS, random);
            } else if (random.nextDouble() < METRO_SHARE) {
                motion.initializeTruck(truck, geography.drawMetroPosition(random), METRO_RANGE_METERS, random);
            } else {
                motion.initializeTruck(truck, Geography.drawUniformPosition(random), RURAL_RANGE_METERS, random);
            }
        }
        if (hasDominantTrucks) {
            scheduleDominantEvent();
        }
        if (workload.hasVariant(Variant.REPRICING)) {
            nextRepricingSeconds = STRESS_START_SECONDS;
        }
    }

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns an update with all fields of a truck. The initial fleet is this for each index, in order. */
    public Update createFullUpdate(int truckIndex) {
        Update.Builder update = motion.writeFixes(truckIndex, random, createBuilder(truckIndex));
        for (Criterion criterion : Criterion.values()) {
            criteria.writeField(truckIndex, criterion, update);
        }
        if (workload.hasVariant(Variant.LIMITS)) {
            update.setEquipment(Workload.EQUIPMENT_TYPES.get(truckIndex % Workload.EQUIPMENT_TYPES.size()));
        }
        return update.build();
    }

    /** Returns the virtual time at which the next update is due. It never decreases. */
    public double getNextUpdateSeconds() {
        return Math.min(nextSteadySeconds, Math.min(nextDominantSeconds, nextRepricingSeconds));
    }

    public Update createNextUpdate() {
        double seconds = getNextUpdateSeconds();
        if (seconds == nextDominantSeconds) {
            return createDominantUpdate();
        }
        if (seconds == nextRepricingSeconds) {
            return createRepricingUpdate();
        }
        double stressSeconds = seconds % STRESS_PERIOD_SECONDS - STRESS_START_SECONDS;
        boolean isBurst = workload.hasVariant(Variant.BURST) && stressSeconds >= 0 && stressSeconds < BURST_SECONDS;
        nextSteadySeconds += random.nextExponential() / (workload.getUpdatesPerSecond() * (isBurst ? BURST_FACTOR : 1));
        return createSteadyUpdate();
    }

    private Update createSteadyUpdate() {
        int truck = drawPresentTruck();
        double draw = random.nextDouble();
        if (draw < 0.8) {
            motion.driveTruck(truck, random);
            return motion.writeFixes(truck, random, createBuilder(truck)).build();
        }
        if (draw < 0.995) {
            return changeCriterion(
                    truck, draw < 0.99 ? Criterion.PRICE : draw < 0.9925 ? Criterion.RATING : Criterion.HOURS);
        }
        // Removals and returns alternate once 1 truck in 10,000 is removed.
        if (returnQueue.size() > truckCount / 10_000) {
            return toggleTruck(returnQueue.remove());
        }
        returnQueue.add(truck);
        return toggleTruck(truck);
    }

    /** Of each 20 trucks, 1 gets 30% of the updates, 5 get 40% and 14 get 30%. */
    private int drawPresentTruck() {
        while (true) {
            double draw = random.nextDouble();
            int offset = draw < 0.3 ? 0 : draw < 0.7 ? random.nextInt(1, 6) : random.nextInt(6, RATE_GROUP_SIZE);
            int truck = RATE_GROUP_SIZE * random.nextInt(Math.ceilDiv(firstDominantTruck, RATE_GROUP_SIZE)) + offset;
            if (truck < firstDominantTruck && !removedTrucks.get(truck)) {
                return truck;
            }
        }
    }

    private Update createRepricingUpdate() {
        int truck = (int) (repricedCount++ % firstDominantTruck);
        long completedRoundCount = repricedCount / firstDominantTruck;
        nextRepricingSeconds = STRESS_START_SECONDS
                + STRESS_PERIOD_SECONDS * completedRoundCount
                + REPRICING_SECONDS * (repricedCount % firstDominantTruck) / firstDominantTruck;
        return changeCriterion(removedTrucks.get(truck) ? drawPresentTruck() : truck, Criterion.PRICE);
    }

    private Update createDominantUpdate() {
        Update update = toggleTruck(dominantQueue.remove());
        if (dominantQueue.isEmpty()) {
            scheduleDominantEvent();
        }
        return update;
    }

    /** Events come in pairs, a removal and a return. Two pairs concern one truck each, and the third all of them. */
    private void scheduleDominantEvent() {
        int pairIndex = dominantEventCount++ / 2;
        nextDominantSeconds = dominantEventCount * DOMINANT_INTERVAL_SECONDS;
        for (int i = 0; i < DOMINANT_TRUCK_COUNT; i++) {
            if (pairIndex % 3 == 2 || pairIndex % DOMINANT_TRUCK_COUNT == i) {
                dominantQueue.add(firstDominantTruck + i);
            }
        }
    }

    /** Removes a present truck, or returns a removed one with its former criteria and position. */
    private Update toggleTruck(int truck) {
        removedTrucks.flip(truck);
        return removedTrucks.get(truck) ? createBuilder(truck).setRemove(true).build() : createFullUpdate(truck);
    }

    private Update changeCriterion(int truck, Criterion criterion) {
        criteria.redrawCost(truck, criterion);
        return criteria.writeField(truck, criterion, createBuilder(truck)).build();
    }

    private Update.Builder createBuilder(int truck) {
        return Update.newBuilder().setTruckId("T" + workload.toGlobalIndex(truck));
    }
}
