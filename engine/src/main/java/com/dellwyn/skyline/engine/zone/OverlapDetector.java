package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a pickup inside thousands of clouds with many fixes, from a sample of the index. Measuring that with
 * certificates would take a third of a second per query among 50,000 such trucks.
 */
final class OverlapDetector {
    /** Clouds with fewer fixes are not counted: their certificates are cheap. */
    private static final int MIN_FIXES_PER_CLOUD = 9;

    private static final int SAMPLE_SIZE = 48;

    /** The least share of the sampled clouds that is not delegated yet. */
    private static final double MIN_CERTIFIED_SHARE = 0.1;

    // In typical radii of those clouds.
    private static final float AREA_RADIUS = 3;
    private static final float MIN_CLOUD_RADIUS = 1 / 6f;

    /** The clouds that meet {@code area} and have at least {@code minRadius}. */
    record Overlap(Ball area, float minRadius) {}

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final int minFixCount;
    private final Frontier frontier = new Frontier();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    OverlapDetector(CertifiedFleet fleet, TruckOwners owners, PartTable parts, int minFixCount) {
        this.minFixCount = minFixCount;
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
    }

    /** Returns the overlap around the pickup of {@code query}, unless there is none or it is delegated. Call it between batches. */
    @Nullable
    Overlap findOverlap(Query query) {
        Ball pickup = Ball.encloseDirection(query.getDirection());
        double requiredFixCount = minFixCount / QueryCost.computeThresholdFactor(query.parameters);
        int matchCount = searchBall(pickup);
        if (matchCount < requiredFixCount / TruckRecord.MAX_FIX_COUNT) {
            return null;
        }
        frontier.sampleResult(SAMPLE_SIZE);
        IntArrayList sample = collectParts(pickup, 0);
        DoubleArrayList radii = new DoubleArrayList();
        long fixSum = 0;
        int certifiedCount = 0;
        for (int position = 0; position < sample.size(); position++) {
            int part = sample.getInt(position);
            int fixCount = TruckRecord.getFixCount(owners.readTruck(parts.getOwner(part), false, buffer));
            if (fixCount >= MIN_FIXES_PER_CLOUD) {
                radii.add(fleet.getTrucks().getBall(part).radius());
                fixSum += fixCount;
                certifiedCount += fleet.isDelegated(part) ? 0 : 1;
            }
        }
        if ((double) (fixSum * matchCount) < requiredFixCount * SAMPLE_SIZE
                || certifiedCount < MIN_CERTIFIED_SHARE * radii.size()) {
            return null;
        }
        radii.unstableSort(null);
        float radius = (float) radii.getDouble(radii.size() / 2);
        return new Overlap(pickup.withRadius(AREA_RADIUS * radius), MIN_CLOUD_RADIUS * radius);
    }

    /** Returns the slots of the single trucks of {@code overlap} that are not delegated. */
    int[] findSlots(Overlap overlap) {
        searchBall(overlap.area);
        return collectParts(overlap.area, overlap.minRadius)
                .intStream()
                .filter(part -> !fleet.isDelegated(part))
                .map(parts::getOwner)
                .toArray();
    }

    private int searchBall(Ball ball) {
        TruckIndex index = fleet.getIndex();
        return index.searchDominators(frontier, Criteria.WORST, index.getPlane().enclose(ball), false);
    }

    private IntArrayList collectParts(Ball area, float minRadius) {
        IntArrayList result = new IntArrayList();
        fleet.getIndex().visitDominators(frontier, Criteria.WORST, part -> {
            Ball ball = fleet.getTrucks().getBall(part);
            if (ball.radius() >= minRadius
                    && ball.computeChord(area) < ball.radius() + area.radius()
                    && !TruckOwners.isGroup(parts.getOwner(part))) {
                result.add(part);
            }
            return true;
        });
        return result;
    }
}
