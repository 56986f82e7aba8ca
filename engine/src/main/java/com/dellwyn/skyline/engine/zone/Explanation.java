package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Why a truck has its probability for a pickup. The rivals are the zone's candidates that can dominate it; any other
 * truck that can is itself dominated with certainty by one of them.
 */
public record Explanation(double probability, List<Rival> rivals) {
    /** A candidate, and the chance that it dominates the explained truck. */
    @SuppressWarnings("ArrayRecordComponent") // Rivals are never compared or modified.
    public record Rival(byte[] truck, double dominanceProbability) {}

    static Explanation compute(CertifiedFleet fleet, byte[] truck, Point pickup) {
        Probability overall = new Probability();
        Probability pairwise = new Probability();
        overall.reset(truck, pickup, Long.MAX_VALUE);
        List<Rival> rivals = new ArrayList<>();
        for (int slot = 0; slot < fleet.getSlotLimit(); slot++) {
            byte[] rival = fleet.getTruck(slot);
            if (rival != null
                    && Criteria.isNoWorse(TruckRecord.getCriteria(rival), TruckRecord.getCriteria(truck))
                    && !TruckRecord.hasSameId(rival, truck)) {
                pairwise.reset(truck, pickup, Long.MAX_VALUE);
                pairwise.addRival(rival);
                if (pairwise.getValue() < 1) {
                    overall.addRival(rival);
                    rivals.add(new Rival(rival, 1 - pairwise.getValue()));
                }
            }
        }
        return new Explanation(overall.getValue(), rivals);
    }
}
