package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Why a truck has its probability for a query. The rivals are the zone's candidates that can dominate it; any other
 * truck that can is itself dominated with certainty by one of them.
 *
 * @param probability counts only the fixes within the query's radius, and ignores its other limits
 * @param rivals the most likely ones, and of equally likely ones the nearest, in that order
 * @param rivalCount the number of all rivals
 */
public record Explanation(
        double probability, boolean reachesThreshold, boolean hasFixWithinRadius, List<Rival> rivals, int rivalCount) {
    private static final int MAX_LISTED_RIVAL_COUNT = 100;
    private static final Comparator<Rival> ORDER =
            (left, right) -> left.compareWith(right.dominanceProbability, right.chord);

    /** A candidate, the chance that it dominates the explained truck, and the chord from its cloud to the pickup. */
    @SuppressWarnings("ArrayRecordComponent") // Rivals are never tested for equality or modified.
    public record Rival(byte[] truck, double dominanceProbability, double chord) {
        /** Returns a negative number if this rival precedes one with the given values. */
        private int compareWith(double otherProbability, double otherChord) {
            int order = Double.compare(otherProbability, dominanceProbability);
            return order != 0 ? order : Double.compare(chord, otherChord);
        }
    }

    static Explanation compute(TruckStore trucks, byte[] truck, QueryParameters parameters) {
        Point pickup = parameters.pickup();
        Probability overall = new Probability();
        Probability pairwise = new Probability();
        overall.reset(truck, pickup, parameters.maxSquaredChord());
        boolean hasFixWithinRadius = overall.getValue() > 0;
        Ball pickupBall = Ball.encloseDirection(pickup.toDirection());
        Queue<Rival> listedRivals = new PriorityQueue<>(ORDER.reversed());
        int rivalCount = 0;
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            byte[] rival = trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null;
            if (rival != null
                    && Criteria.isNoWorse(TruckRecord.getCriteria(rival), TruckRecord.getCriteria(truck))
                    && !TruckRecord.hasSameId(rival, truck)
                    && parameters.selector().matchesTruck(rival)) {
                pairwise.reset(truck, pickup, Long.MAX_VALUE);
                pairwise.addRival(rival);
                if (pairwise.getValue() < 1) {
                    rivalCount++;
                    if (overall.getValue() > 0) {
                        overall.addRival(rival);
                    }
                    double chance = 1 - pairwise.getValue();
                    double chord = Candidate.getBall(rival).computeChord(pickupBall);
                    if (listedRivals.size() == MAX_LISTED_RIVAL_COUNT
                            && listedRivals.element().compareWith(chance, chord) > 0) {
                        listedRivals.remove();
                    }
                    if (listedRivals.size() < MAX_LISTED_RIVAL_COUNT) {
                        listedRivals.add(new Rival(trucks.copyTruck(slot), chance, chord));
                    }
                }
            }
        }
        double probability = overall.getValue();
        return new Explanation(
                probability,
                parameters.reachesThreshold(probability),
                hasFixWithinRadius,
                listedRivals.stream().sorted(ORDER).toList(),
                rivalCount);
    }
}
