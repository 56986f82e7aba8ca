package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.CriteriaColumns.Criterion;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The Poisson stream of {@link Profile.Updates}, with its bursts and its surge. It concerns every truck but the dominant
 * ones. The position reports of a provider's trucks have only fixes, and their virtual time as {@code observed_at_ms}.
 */
final class SteadyUpdates implements UpdateSource {
    private static final int RATE_GROUP_SIZE = 20;
    private static final int FEW_TRUCKS_INTERVAL = 1_000;
    private static final int STRONG_TOURNAMENT_SIZE = 100;
    private static final double BURST_SECONDS = 5;
    private static final double BURST_FACTOR = 5;
    private static final double LONG_BURST_SECONDS = 10;
    private static final double LONG_BURST_FACTOR = 2.5;

    private final Workload workload;
    private final Profile.Updates updates;
    private final Profile.Surge surge;
    private final FleetLayout layout;
    private final Fleet fleet;
    private final SplittableRandom random;
    private final int truckCount;
    private final BitSet removedTrucks = new BitSet();
    private final Queue<Integer> returnQueue = new ArrayDeque<>();

    /** The order of periodic reports. It is shuffled, so that a server does not access its rows sequentially. */
    private final int[] reportOrder;

    /** By the rank of a metro area, the driving trucks that are in the surge when it first arrives there. */
    private final List<int[]> surgeTrucks;

    private int reportIndex;
    private double nextSeconds;

    SteadyUpdates(Workload workload, Profile profile, FleetLayout layout, Fleet fleet, SplittableRandom random) {
        this.workload = workload;
        this.layout = layout;
        this.fleet = fleet;
        this.random = random;
        updates = profile.updates();
        surge = profile.surge();
        truckCount = layout.firstDominantTruck();
        reportOrder = IntArrays.shuffle(
                IntStream.range(0, updates.isPeriodic() ? truckCount : 0).toArray(), Random.from(random));
        surgeTrucks = IntStream.range(0, Profile.Surge.METRO_COUNT)
                .mapToObj(rank -> IntStream.range(0, layout.firstDepotTruck())
                        .filter(truck -> fleet.isInSurge(truck, rank * surge.periodSeconds()))
                        .toArray())
                .toList();
    }

    @Override
    public double getNextSeconds() {
        return nextSeconds;
    }

    @Override
    public Update createNextUpdate() {
        double seconds = nextSeconds;
        nextSeconds += random.nextExponential() / (workload.getUpdatesPerSecond() * getBurstFactor(seconds));
        if (surge.updateShare() > 0 && random.nextDouble() < surge.updateShare()) {
            int[] trucks = surgeTrucks.get(surge.getMetroRank(seconds));
            if (trucks.length > 0) {
                int truck = replaceIfRemoved(trucks[random.nextInt(trucks.length)]);
                return createReport(truck, seconds).build();
            }
        }
        return updates.isPeriodic() ? createPeriodicUpdate(seconds) : createRandomUpdate(seconds);
    }

    /** Returns {@code truck}, or a random present truck if it is removed. */
    int replaceIfRemoved(int truck) {
        return removedTrucks.get(truck) ? drawPresentTruck() : truck;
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

    private Update createPeriodicUpdate(double seconds) {
        int truck = reportOrder[reportIndex];
        reportIndex = (reportIndex + 1) % reportOrder.length;
        Update.Builder update = createReport(truck, seconds);
        if (random.nextDouble() < updates.priceShare() && !hasProvider(truck)) {
            fleet.redrawCriterion(truck, Criterion.PRICE, update);
        }
        return update.build();
    }

    private Update createRandomUpdate(double seconds) {
        int truck = drawPresentTruck();
        double draw = random.nextDouble();
        if (draw < updates.positionShare()) {
            return createReport(truck, seconds).build();
        }
        double commonShare = updates.positionShare() + updates.priceShare();
        if (draw < commonShare) {
            return fleet.redrawCriterion(truck, Criterion.PRICE);
        }
        double rareDraw = (draw - commonShare) / (1 - commonShare);
        if (rareDraw < 0.5) {
            return fleet.redrawCriterion(truck, rareDraw < 0.25 ? Criterion.RATING : Criterion.HOURS);
        }
        // Removals and returns alternate once 1 truck in 10,000 is removed.
        if (returnQueue.size() > layout.truckCount() / 10_000) {
            removedTrucks.clear(returnQueue.element());
            return fleet.createFullUpdate(returnQueue.remove(), seconds);
        }
        // The server assigns the time of a removal, so its order relative to a replayed report would be unknown. A
        // carrier reprices all of its trucks, so they stay present too.
        if (hasProvider(truck) || fleet.hasCarrier(truck)) {
            return createReport(truck, seconds).build();
        }
        removedTrucks.set(truck);
        returnQueue.add(truck);
        return fleet.createRemoval(truck);
    }

    private Update.Builder createReport(int truck, double seconds) {
        Update.Builder update = fleet.moveTruck(truck, seconds);
        return hasProvider(truck) ? update.setObservedAtMs((long) (1e3 * seconds)) : fleet.consumeHours(truck, update);
    }

    /** Whole rate groups belong to the provider, so its share of the trucks is also its share of the updates. */
    private boolean hasProvider(int truck) {
        return updates.providerInterval() > 0 && (truck / RATE_GROUP_SIZE) % updates.providerInterval() == 0;
    }

    private int drawPresentTruck() {
        double focusShare = updates.focusShare();
        while (true) {
            int truck = focusShare > 0 && random.nextDouble() < focusShare ? drawFocusTruck() : drawSkewedTruck();
            if (truck < truckCount && !removedTrucks.get(truck)) {
                return truck;
            }
        }
    }

    /** Of each 20 trucks, 1 gets 30% of the draws, 5 get 40% and 14 get 30%. The last group may pass the fleet's end. */
    private int drawSkewedTruck() {
        double draw = random.nextDouble();
        int offset = draw < 0.3 ? 0 : draw < 0.7 ? random.nextInt(1, 6) : random.nextInt(6, RATE_GROUP_SIZE);
        return RATE_GROUP_SIZE * random.nextInt(Math.ceilDiv(truckCount, RATE_GROUP_SIZE)) + offset;
    }

    private int drawFocusTruck() {
        return switch (updates.focus()) {
            case FEW -> random.nextInt(truckCount) / FEW_TRUCKS_INTERVAL * FEW_TRUCKS_INTERVAL;
            case DENSE ->
                random.nextInt(layout.firstDepotTruck() < truckCount ? layout.firstDepotTruck() : 0, truckCount);
            case STRONG ->
                random.ints(STRONG_TOURNAMENT_SIZE, 0, truckCount)
                        .reduce((best, other) -> fleet.getCostSum(other) < fleet.getCostSum(best) ? other : best)
                        .orElseThrow();
        };
    }
}
