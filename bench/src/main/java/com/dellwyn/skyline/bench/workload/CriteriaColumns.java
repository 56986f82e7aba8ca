package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import java.util.SplittableRandom;

/**
 * The price, rating and hours of each truck, as costs in [0, 1] where lower is better. Independent costs are uniform.
 * Anti-correlated costs are uniform, conditioned on a sum of 1.5 + N(0, 0.08). A change redraws one cost from its
 * distribution given the other two (a Gibbs step), so the joint distribution is stationary.
 */
final class CriteriaColumns {
    enum Criterion {
        PRICE,
        RATING,
        HOURS
    }

    private static final double MEAN_SUM = 1.5;
    private static final double SUM_SIGMA = 0.08;

    private final float[] priceCosts;
    private final float[] ratingCosts;
    private final float[] hoursCosts;
    private final boolean isIndependent;
    private final boolean isCoarse;
    private final SplittableRandom random;

    CriteriaColumns(Workload workload, int truckCount, SplittableRandom random) {
        this.priceCosts = new float[truckCount];
        this.ratingCosts = new float[truckCount];
        this.hoursCosts = new float[truckCount];
        this.isIndependent = workload.kind() == WorkloadKind.INDEPENDENT;
        this.isCoarse = workload.hasVariant(Variant.COARSE);
        this.random = random;
        for (int truck = 0; truck < truckCount; truck++) {
            do {
                ratingCosts[truck] = random.nextFloat();
                hoursCosts[truck] = random.nextFloat();
                priceCosts[truck] = drawCost(ratingCosts[truck] + hoursCosts[truck]);
            } while (priceCosts[truck] < 0 || priceCosts[truck] > 1);
        }
    }

    void setAllCosts(int truck, float cost) {
        priceCosts[truck] = cost;
        ratingCosts[truck] = cost;
        hoursCosts[truck] = cost;
    }

    void redrawCost(int truck, Criterion criterion) {
        float[] costs = switch (criterion) {
            case PRICE -> priceCosts;
            case RATING -> ratingCosts;
            case HOURS -> hoursCosts;
        };
        float otherCostSum = priceCosts[truck] + ratingCosts[truck] + hoursCosts[truck] - costs[truck];
        // Ending the rejection sampling early keeps the current cost, which is a sample of the same distribution.
        for (int attempt = 0; attempt < 100; attempt++) {
            float cost = drawCost(otherCostSum);
            if (cost >= 0 && cost <= 1) {
                costs[truck] = cost;
                return;
            }
        }
    }

    /** Sets a price of 1.50 to 4.00 dollars, a rating of 5 to 1, or 14 to 0 hours. */
    Update.Builder writeField(int truck, Criterion criterion, Update.Builder update) {
        return switch (criterion) {
            case PRICE -> update.setPricePerMile(round(1.5 + 2.5 * priceCosts[truck], isCoarse ? 20 : 1_000));
            case RATING -> update.setRating(round(5 - 4.0 * ratingCosts[truck], isCoarse ? 2 : 100));
            case HOURS -> update.setHoursLeft(round(14 - 14.0 * hoursCosts[truck], isCoarse ? 2 : 100));
        };
    }

    private float drawCost(float otherCostSum) {
        return isIndependent ? random.nextFloat() : (float) random.nextGaussian(MEAN_SUM - otherCostSum, SUM_SIGMA);
    }

    private static double round(double value, int stepsPerUnit) {
        return Math.rint(value * stepsPerUnit) / stepsPerUnit;
    }
}
