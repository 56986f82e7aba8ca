package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.CriteriaColumns.Criterion;

/** Periodic rounds, each of which gives equally many trucks a new price at even intervals. */
final class RepricingRounds implements UpdateSource {
    private static final double FLEET_ROUND_SECONDS = 10;
    private static final double CARRIER_ROUND_SECONDS = 0.25;
    /** 25 cents per mile. */
    private static final float CARRIER_DISCOUNT = 0.1f;

    private interface Repricer {
        Update repriceTruck(long round, int indexInRound);
    }

    private final double startSeconds;
    private final double periodSeconds;
    private final double roundSeconds;
    private final int roundSize;
    private final Repricer repricer;
    private long updateCount;

    private RepricingRounds(
            double startSeconds, double periodSeconds, double roundSeconds, int roundSize, Repricer repricer) {
        this.startSeconds = startSeconds;
        this.periodSeconds = periodSeconds;
        this.roundSeconds = roundSeconds;
        this.roundSize = roundSize;
        this.repricer = repricer;
    }

    /** Each round redraws the price of every truck. */
    static RepricingRounds createForFleet(FleetLayout layout, Fleet fleet, SteadyUpdates steadyUpdates) {
        return new RepricingRounds(
                STRESS_START_SECONDS,
                STRESS_PERIOD_SECONDS,
                FLEET_ROUND_SECONDS,
                layout.firstDominantTruck(),
                (_, truck) -> fleet.redrawCriterion(steadyUpdates.replaceIfRemoved(truck), Criterion.PRICE));
    }

    /** The carriers take turns. One round gives a discount on all parked trucks of one, and the next round ends it. */
    static RepricingRounds createForCarriers(Profile.Depots depots, FleetLayout layout, Fleet fleet) {
        return new RepricingRounds(
                depots.repricingSeconds(),
                depots.repricingSeconds(),
                CARRIER_ROUND_SECONDS,
                (layout.firstPortTruck() - layout.firstDepotTruck()) / depots.carrierCount(),
                (round, index) -> {
                    int carrier = (int) (round / 2 % depots.carrierCount());
                    int truck = layout.firstDepotTruck() + index * depots.carrierCount() + carrier;
                    return fleet.changePriceCost(
                            truck, fleet.getListPriceCost(truck) - (round % 2 == 0 ? CARRIER_DISCOUNT : 0));
                });
    }

    @Override
    public double getNextSeconds() {
        if (roundSize == 0) {
            return Double.POSITIVE_INFINITY;
        }
        long round = updateCount / roundSize;
        return startSeconds + periodSeconds * round + roundSeconds * (updateCount % roundSize) / roundSize;
    }

    @Override
    public Update createNextUpdate() {
        Update update = repricer.repriceTruck(updateCount / roundSize, (int) (updateCount % roundSize));
        updateCount++;
        return update;
    }
}
