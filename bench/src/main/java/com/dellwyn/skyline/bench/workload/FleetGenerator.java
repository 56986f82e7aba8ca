package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.CriteriaColumns.Criterion;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates the initial fleet and an endless stream of updates on a virtual clock that starts at 0. Updates have no
 * {@code observed_at_ms}, and each is valid after those before it. Not thread-safe.
 *
 * <p>Truck indexes are ordered: driving trucks, trucks in depots, trucks at the port, trucks in the yard, identical
 * trucks, dominant trucks.
 */
public final class FleetGenerator {
    private static final double METRO_RANGE_METERS = 8_000;
    private static final double RURAL_RANGE_METERS = 50_000;
    private static final double HIGHWAY_RANGE_METERS = 10_000;
    private static final int YARD_SIZE = 5_000;
    private static final int IDENTICAL_TRUCK_COUNT = 20_000;
    private static final float IDENTICAL_COST = 0.5f;
    private static final int RATE_GROUP_SIZE = 20;
    private static final int FEW_TRUCKS_INTERVAL = 1_000;
    private static final int STRONG_TOURNAMENT_SIZE = 100;

    private static final double STRESS_PERIOD_SECONDS = 60;
    private static final double STRESS_START_SECONDS = 20;
    private static final double BURST_SECONDS = 5;
    private static final double BURST_FACTOR = 5;
    private static final double LONG_BURST_SECONDS = 10;
    private static final double LONG_BURST_FACTOR = 2.5;
    private static final double REPRICING_SECONDS = 10;

    private final Workload workload;
    private final Profile profile;
    private final Geography geography;
    private final SplittableRandom random;
    private final int truckCount;
    private final int firstDepotTruck;
    private final int firstPortTruck;
    private final int firstYardTruck;
    private final int firstIdenticalTruck;
    private final int firstDominantTruck;
    private final CriteriaColumns criteria;
    private final MotionColumns motion;
    private final DominantSchedule dominantSchedule;
    private final BitSet removedTrucks = new BitSet();
    private final BitSet repricedDominants = new BitSet();
    private final Queue<Integer> returnQueue = new ArrayDeque<>();

    /** The order of periodic reports. It is shuffled, so that a server does not access its rows sequentially. */
    private final int[] reportOrder;

    private int reportIndex;
    private double nextSteadySeconds;
    private double nextRepricingSeconds = Double.POSITIVE_INFINITY;
    private long repricedCount;

    public FleetGenerator(Workload workload) {
        this.workload = workload;
        profile = workload.createProfile();
        geography = new Geography(workload.seed(), profile);
        random = workload.createRandom(0);
        firstPortTruck = workload.getBaseTruckCount();
        firstDepotTruck =
                firstPortTruck - (int) (firstPortTruck * profile.depots().parkedShare());
        firstYardTruck = firstPortTruck + profile.port().truckCount();
        firstIdenticalTruck = firstYardTruck + (workload.hasVariant(Variant.YARD) ? workload.scaleCount(YARD_SIZE) : 0);
        firstDominantTruck = firstIdenticalTruck
                + (workload.hasVariant(Variant.IDENTICAL) ? workload.divideAmongShards(IDENTICAL_TRUCK_COUNT) : 0);
        int dominantCount = workload.shardIndex() == 0 ? profile.dominants().truckCount() : 0;
        truckCount = firstDominantTruck + dominantCount;
        criteria = new CriteriaColumns(profile.criteria(), truckCount, random);
        motion = new MotionColumns(truckCount, profile.updates().maxStepMeters());
        dominantSchedule =
                new DominantSchedule(dominantCount, profile.dominants().isChurning());
        for (int truck = 0; truck < truckCount; truck++) {
            initializeTruck(truck);
        }
        reportOrder = IntArrays.shuffle(
                IntStream.range(0, profile.updates().isPeriodic() ? firstDominantTruck : 0)
                        .toArray(),
                Random.from(random));
        if (workload.hasVariant(Variant.REPRICING)) {
            nextRepricingSeconds = STRESS_START_SECONDS;
        }
    }

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns an update with all fields of a truck. The initial fleet is this for each index, in order. */
    public Update createFullUpdate(int truckIndex) {
        Update.Builder update = createBuilder(truckIndex);
        writeFixes(truckIndex, update);
        writeCriteria(truckIndex, update, Criterion.values());
        if (workload.hasVariant(Variant.LIMITS)) {
            update.setEquipment(Workload.EQUIPMENT_TYPES.get(truckIndex % Workload.EQUIPMENT_TYPES.size()));
        }
        return update.build();
    }

    /** Returns the virtual time at which the next update is due. It never decreases. */
    public double getNextUpdateSeconds() {
        return Math.min(nextSteadySeconds, Math.min(dominantSchedule.getNextSeconds(), nextRepricingSeconds));
    }

    public Update createNextUpdate() {
        double seconds = getNextUpdateSeconds();
        if (seconds == dominantSchedule.getNextSeconds()) {
            return createDominantUpdate();
        }
        if (seconds == nextRepricingSeconds) {
            return createRepricingUpdate();
        }
        nextSteadySeconds += random.nextExponential() / (workload.getUpdatesPerSecond() * getBurstFactor(seconds));
        return profile.updates().isPeriodic() ? createPeriodicUpdate() : createSteadyUpdate();
    }

    private double getBurstFactor(double seconds) {
        double stressSeconds = seconds % STRESS_PERIOD_SECONDS - STRESS_START_SECONDS;
        if (stressSeconds < 0 || stressSeconds >= LONG_BURST_SECONDS) {
            return 1;
        }
        if (stressSeconds < BURST_SECONDS && workload.hasVariant(Variant.BURST)) {
            return BURST_FACTOR;
        }
        return workload.hasVariant(Variant.LONG_BURST) ? LONG_BURST_FACTOR : 1;
    }

    private void initializeTruck(int truck) {
        if (truck >= firstDominantTruck) {
            motion.initializeTruck(truck, geography.getMetroCenter(truck - firstDominantTruck), 0, random);
            criteria.setAllCosts(truck, profile.dominants().cost());
        } else if (truck >= firstIdenticalTruck) {
            motion.initializeTruck(truck, geography.getIdenticalSite(), 0, random);
            criteria.setAllCosts(truck, IDENTICAL_COST);
        } else if (truck >= firstYardTruck) {
            motion.initializeTruck(truck, geography.getYard(), 0, random);
        } else if (truck >= firstPortTruck) {
            motion.initializeTruck(truck, geography.getPort(), profile.port().radiusMeters(), random);
        } else if (truck >= firstDepotTruck) {
            motion.initializeTruck(truck, geography.drawDepotYard(random), 0, random);
        } else {
            drawHome(truck);
        }
    }

    private void drawHome(int truck) {
        Profile.Terrain terrain = profile.terrain();
        double draw = random.nextDouble();
        if (draw < terrain.metroShare()) {
            double range = METRO_RANGE_METERS * terrain.sizeFactor();
            motion.initializeTruck(truck, geography.drawMetroPosition(random), range, random);
        } else if (draw < terrain.metroShare() + terrain.highwayShare()) {
            motion.initializeHighwayTruck(truck, geography.drawHighwayPoint(random), HIGHWAY_RANGE_METERS);
        } else {
            motion.initializeTruck(truck, Geography.drawUniformPosition(random), RURAL_RANGE_METERS, random);
        }
    }

    private Update createPeriodicUpdate() {
        int truck = reportOrder[reportIndex];
        reportIndex = (reportIndex + 1) % reportOrder.length;
        Update.Builder update = createPositionUpdate(truck);
        if (random.nextDouble() < profile.updates().priceShare()) {
            redrawCriterion(truck, Criterion.PRICE);
            writeCriteria(truck, update, Criterion.PRICE);
        }
        return update.build();
    }

    private Update createSteadyUpdate() {
        Profile.Updates updates = profile.updates();
        int truck = drawPresentTruck();
        double draw = random.nextDouble();
        if (draw < updates.positionShare()) {
            return createPositionUpdate(truck).build();
        }
        double commonShare = updates.positionShare() + updates.priceShare();
        if (draw < commonShare) {
            return changeCriterion(truck, Criterion.PRICE);
        }
        double rareDraw = (draw - commonShare) / (1 - commonShare);
        if (rareDraw < 0.5) {
            return changeCriterion(truck, rareDraw < 0.25 ? Criterion.RATING : Criterion.HOURS);
        }
        // Removals and returns alternate once 1 truck in 10,000 is removed.
        if (returnQueue.size() > truckCount / 10_000) {
            return toggleTruck(returnQueue.remove());
        }
        returnQueue.add(truck);
        return toggleTruck(truck);
    }

    private Update.Builder createPositionUpdate(int truck) {
        Profile.Updates updates = profile.updates();
        if (truck < firstDepotTruck && updates.jumpShare() > 0 && random.nextDouble() < updates.jumpShare()) {
            drawHome(truck);
        } else {
            motion.driveTruck(truck, random);
        }
        Update.Builder update = createBuilder(truck);
        writeFixes(truck, update);
        if (updates.changesHours() && !motion.isParked(truck)) {
            if (criteria.consumeHours(truck)) {
                writeCriteria(truck, update, Criterion.PRICE, Criterion.RATING);
            }
            writeCriteria(truck, update, Criterion.HOURS);
        }
        return update;
    }

    private int drawPresentTruck() {
        double focusShare = profile.updates().focusShare();
        while (true) {
            int truck = focusShare > 0 && random.nextDouble() < focusShare ? drawFocusTruck() : drawSkewedTruck();
            if (truck < firstDominantTruck && !removedTrucks.get(truck)) {
                return truck;
            }
        }
    }

    /** Of each 20 trucks, 1 gets 30% of the draws, 5 get 40% and 14 get 30%. The last group may pass the fleet's end. */
    private int drawSkewedTruck() {
        double draw = random.nextDouble();
        int offset = draw < 0.3 ? 0 : draw < 0.7 ? random.nextInt(1, 6) : random.nextInt(6, RATE_GROUP_SIZE);
        return RATE_GROUP_SIZE * random.nextInt(Math.ceilDiv(firstDominantTruck, RATE_GROUP_SIZE)) + offset;
    }

    private int drawFocusTruck() {
        return switch (profile.updates().focus()) {
            case FEW -> random.nextInt(firstDominantTruck) / FEW_TRUCKS_INTERVAL * FEW_TRUCKS_INTERVAL;
            case DENSE ->
                random.nextInt(firstDepotTruck < firstDominantTruck ? firstDepotTruck : 0, firstDominantTruck);
            case STRONG ->
                random.ints(STRONG_TOURNAMENT_SIZE, 0, firstDominantTruck)
                        .reduce((best, other) -> criteria.getCostSum(other) < criteria.getCostSum(best) ? other : best)
                        .orElseThrow();
        };
    }

    private Update createRepricingUpdate() {
        int truck = (int) (repricedCount++ % firstDominantTruck);
        long completedRoundCount = repricedCount / firstDominantTruck;
        nextRepricingSeconds = STRESS_START_SECONDS
                + STRESS_PERIOD_SECONDS * completedRoundCount
                + REPRICING_SECONDS * (repricedCount % firstDominantTruck) / firstDominantTruck;
        return changeCriterion(removedTrucks.get(truck) ? drawPresentTruck() : truck, Criterion.PRICE);
    }

    /** With churn, a truck either vanishes or takes the highest price, and its next update undoes that. */
    private Update createDominantUpdate() {
        int truck = firstDominantTruck + dominantSchedule.removeNextTruck();
        if (repricedDominants.get(truck)
                || (profile.dominants().isChurning() && !removedTrucks.get(truck) && random.nextBoolean())) {
            repricedDominants.flip(truck);
            criteria.setPriceCost(
                    truck,
                    repricedDominants.get(truck) ? 1 : profile.dominants().cost());
            return createCriterionUpdate(truck, Criterion.PRICE);
        }
        return toggleTruck(truck);
    }

    /** Removes a present truck, or returns a removed one with its former criteria and position. */
    private Update toggleTruck(int truck) {
        removedTrucks.flip(truck);
        return removedTrucks.get(truck) ? createBuilder(truck).setRemove(true).build() : createFullUpdate(truck);
    }

    private Update changeCriterion(int truck, Criterion criterion) {
        redrawCriterion(truck, criterion);
        return createCriterionUpdate(truck, criterion);
    }

    /** An identical truck keeps its value, so that its update changes only a time. */
    private void redrawCriterion(int truck, Criterion criterion) {
        if (truck < firstIdenticalTruck) {
            criteria.redrawCost(truck, criterion);
        }
    }

    private Update createCriterionUpdate(int truck, Criterion criterion) {
        Update.Builder update = createBuilder(truck);
        writeCriteria(truck, update, criterion);
        return update.build();
    }

    private void writeCriteria(int truck, Update.Builder update, Criterion... fields) {
        for (Criterion criterion : fields) {
            criteria.writeField(
                    truck, criterion, isInDepot(truck) ? profile.depots().tariffCount() : 0, update);
        }
    }

    /** A driving truck gets a new cloud each time. A parked truck gets the same one. */
    private void writeFixes(int truck, Update.Builder update) {
        Position center = motion.getPosition(truck);
        if (isInDepot(truck)) {
            SplittableRandom truckRandom = new SplittableRandom(workload.toGlobalIndex(truck));
            CloudWriter.writeYardCloud(
                    center, truckRandom.nextInt(profile.depots().cloudCount()), update);
            CloudWriter.drawStray(center, profile.clouds(), truckRandom, update);
        } else if (truck >= firstIdenticalTruck && truck < firstDominantTruck) {
            CloudWriter.writeFix(center, new SplittableRandom(0), update);
        } else if (motion.isParked(truck)) {
            CloudWriter.writeCloud(center, profile.clouds(), new SplittableRandom(0), update);
        } else {
            CloudWriter.writeCloud(
                    center, truck >= firstPortTruck ? profile.port().clouds() : profile.clouds(), random, update);
        }
    }

    private boolean isInDepot(int truck) {
        return truck >= firstDepotTruck && truck < firstPortTruck;
    }

    private Update.Builder createBuilder(int truck) {
        return Update.newBuilder().setTruckId("T" + workload.toGlobalIndex(truck));
    }
}
