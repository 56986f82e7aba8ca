package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Why a truck has its probability for a query. The rivals are the zone's candidates that can dominate it; any other
 * truck that can is itself dominated with certainty by one of them.
 *
 * @param probability counts only the fixes within the query's radius, and ignores its other limits
 */
public record Explanation(
        double probability, boolean reachesThreshold, boolean hasFixWithinRadius, List<Rival> rivals) {
    /** A candidate, and the chance that it dominates the explained truck. */
    @SuppressWarnings("ArrayRecordComponent") // Rivals are never compared or modified.
    public record Rival(byte[] truck, double dominanceProbability) {}

    static Explanation compute(TruckStore trucks, byte[] truck, QueryParameters parameters) {
        Point pickup = parameters.pickup();
        Probability overall = new Probability();
        Probability pairwise = new Probability();
        overall.reset(truck, pickup, parameters.maxSquaredChord());
        boolean hasFixWithinRadius = overall.getValue() > 0;
        List<Rival> rivals = new ArrayList<>();
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            byte[] rival = trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null;
            if (rival != null
                    && Criteria.isNoWorse(TruckRecord.getCriteria(rival), TruckRecord.getCriteria(truck))
                    && !TruckRecord.hasSameId(rival, truck)) {
                pairwise.reset(truck, pickup, Long.MAX_VALUE);
                pairwise.addRival(rival);
                if (pairwise.getValue() < 1) {
                    overall.addRival(rival);
                    rivals.add(new Rival(trucks.copyTruck(slot), 1 - pairwise.getValue()));
                }
            }
        }
        double probability = overall.getValue();
        return new Explanation(probability, probability >= parameters.getCutoff(), hasFixWithinRadius, rivals);
    }
}
