package com.dellwyn.skyline.bench.workload;

import java.util.ArrayDeque;
import java.util.Queue;

/** When each dominant truck gets an update. Trucks are numbered from 0. */
final class DominantSchedule {
    private static final double CYCLE_INTERVAL_SECONDS = 5;
    private static final double CHURN_INTERVAL_SECONDS = 2;

    private final int truckCount;
    private final boolean isChurning;
    /** The trucks that are due at {@link #nextSeconds}. */
    private final Queue<Integer> dueTrucks = new ArrayDeque<>();

    private double nextSeconds = Double.POSITIVE_INFINITY;
    private int eventCount;

    DominantSchedule(int truckCount, boolean isChurning) {
        this.truckCount = truckCount;
        this.isChurning = isChurning;
        if (truckCount > 0) {
            scheduleEvent();
        }
    }

    double getNextSeconds() {
        return nextSeconds;
    }

    int removeNextTruck() {
        int truck = dueTrucks.remove();
        if (dueTrucks.isEmpty()) {
            scheduleEvent();
        }
        return truck;
    }

    /**
     * With churn, each event concerns all trucks. Otherwise events come in pairs, a removal and a return: two pairs
     * concern one truck each, and the third all of them.
     */
    private void scheduleEvent() {
        int pairIndex = eventCount++ / 2;
        nextSeconds = eventCount * (isChurning ? CHURN_INTERVAL_SECONDS : CYCLE_INTERVAL_SECONDS);
        for (int truck = 0; truck < truckCount; truck++) {
            if (isChurning || pairIndex % 3 == 2 || pairIndex % truckCount == truck) {
                dueTrucks.add(truck);
            }
        }
    }
}
