package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.SplittableRandom;

/** The removals, returns and price changes of the dominant trucks, which are numbered from 0 here. */
final class DominantUpdates implements UpdateSource {
    private static final double CYCLE_INTERVAL_SECONDS = 5;
    private static final double CHURN_INTERVAL_SECONDS = 2;

    private final Profile.Dominants profile;
    private final Fleet fleet;
    private final SplittableRandom random;
    private final int firstTruck;
    private final int truckCount;
    private final BitSet removedIndexes = new BitSet();
    private final BitSet repricedIndexes = new BitSet();
    /** The trucks that are due at {@link #nextSeconds}. */
    private final Queue<Integer> dueIndexes = new ArrayDeque<>();

    private double nextSeconds = Double.POSITIVE_INFINITY;
    private int eventCount;

    DominantUpdates(Profile.Dominants profile, FleetLayout layout, Fleet fleet, SplittableRandom random) {
        this.profile = profile;
        this.fleet = fleet;
        this.random = random;
        firstTruck = layout.firstDominantTruck();
        truckCount = layout.truckCount() - firstTruck;
        if (truckCount > 0) {
            scheduleEvent();
        }
    }

    @Override
    public double getNextSeconds() {
        return nextSeconds;
    }

    @Override
    public Update createNextUpdate() {
        Update update = createUpdate(dueIndexes.remove());
        if (dueIndexes.isEmpty()) {
            scheduleEvent();
        }
        return update;
    }

    /** With churn, a truck either vanishes or takes the highest price, and its next update undoes that. */
    private Update createUpdate(int index) {
        int truck = firstTruck + index;
        if (repricedIndexes.get(index)
                || (profile.isChurning() && !removedIndexes.get(index) && random.nextBoolean())) {
            repricedIndexes.flip(index);
            return fleet.changePriceCost(truck, repricedIndexes.get(index) ? 1 : profile.cost());
        }
        removedIndexes.flip(index);
        return removedIndexes.get(index) ? fleet.createRemoval(truck) : fleet.createFullUpdate(truck, nextSeconds);
    }

    /**
     * With churn, each event concerns all trucks. Otherwise events come in pairs, a removal and a return: two pairs
     * concern one truck each, and the third all of them.
     */
    private void scheduleEvent() {
        int pairIndex = eventCount++ / 2;
        nextSeconds = eventCount * (profile.isChurning() ? CHURN_INTERVAL_SECONDS : CYCLE_INTERVAL_SECONDS);
        for (int index = 0; index < truckCount; index++) {
            if (profile.isChurning() || pairIndex % 3 == 2 || pairIndex % truckCount == index) {
                dueIndexes.add(index);
            }
        }
    }
}
