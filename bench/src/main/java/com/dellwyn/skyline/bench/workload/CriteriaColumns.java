package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.Profile.Correlation;
import java.util.SplittableRandom;

/**
 * The price, rating and hours of each truck, as costs in [0, 1] where lower is better. Costs are uniform, conditioned on
 * the profile's {@link Correlation}. A change redraws one cost from its distribution given the other two (a Gibbs step),
 * so the joint distribution is stationary.
 */
final class CriteriaColumns {
    enum Criterion {
        PRICE,
        RATING,
        HOURS
    }

    private static final double MEAN_SUM = 1.5;
    private static final double MIN_PRICE = 0.1;
    private static final double MAX_HOURS = 14;
    private static final Range HOURS_PER_STEP = new Range(0.01, 0.05);

    private final float[] priceCosts;
    private final float[] ratingCosts;
    private final float[] hoursCosts;
    private final Profile.Criteria profile;
    private final SplittableRandom random;

    CriteriaColumns(Profile.Criteria profile, int truckCount, SplittableRandom random) {
        this.priceCosts = new float[truckCount];
        this.ratingCosts = new float[truckCount];
        this.hoursCosts = new float[truckCount];
        this.profile = profile;
        this.random = random;
        for (int truck = 0; truck < truckCount; truck++) {
            do {
                ratingCosts[truck] = random.nextFloat();
                hoursCosts[truck] = profile.correlation() == Correlation.POSITIVE
                        ? drawCost(2 * ratingCosts[truck])
                        : random.nextFloat();
                priceCosts[truck] = drawCost(ratingCosts[truck] + hoursCosts[truck]);
            } while (!isValidCost(priceCosts[truck]) || !isValidCost(hoursCosts[truck]));
        }
    }

    float getCostSum(int truck) {
        return priceCosts[truck] + ratingCosts[truck] + hoursCosts[truck];
    }

    float getPriceCost(int truck) {
        return priceCosts[truck];
    }

    void copyCosts(int truck, CriteriaColumns source, int sourceIndex) {
        for (Criterion criterion : Criterion.values()) {
            getCosts(criterion)[truck] = source.getCosts(criterion)[sourceIndex];
        }
    }

    void setPriceCost(int truck, float cost) {
        priceCosts[truck] = cost;
    }

    /**
     * Lowers the hours by a few minutes. Returns true if they ran out: the truck then has the best hours again, and a new
     * price and rating that keep the correlation.
     */
    boolean consumeHours(int truck) {
        hoursCosts[truck] += (float) (HOURS_PER_STEP.drawUniform(random) / MAX_HOURS);
        if (hoursCosts[truck] <= 1) {
            return false;
        }
        hoursCosts[truck] -= 1;
        redrawCost(truck, Criterion.PRICE);
        redrawCost(truck, Criterion.RATING);
        return true;
    }

    void setAllCosts(int truck, float cost) {
        priceCosts[truck] = cost;
        ratingCosts[truck] = cost;
        hoursCosts[truck] = cost;
    }

    void redrawCost(int truck, Criterion criterion) {
        float[] costs = getCosts(criterion);
        float otherCostSum = getCostSum(truck) - costs[truck];
        // Ending the rejection sampling early keeps the current cost, which is a sample of the same distribution.
        for (int attempt = 0; attempt < 100; attempt++) {
            float cost = drawCost(otherCostSum);
            if (isValidCost(cost)) {
                costs[truck] = cost;
                return;
            }
        }
    }

    /**
     * Sets a price of 1.50 to 4.00 dollars times {@code priceFactor}, a rating of 5 to 1, or 14 to 0 hours. Unless {@code tariffCount} is 0, a
     * positive cost is first replaced by the centre of one of that many equal intervals.
     */
    void writeField(int truck, Criterion criterion, int tariffCount, double priceFactor, Update.Builder update) {
        double cost = getCosts(criterion)[truck];
        if (criterion != Criterion.PRICE) {
            cost = Math.max(0, (cost - profile.bestShare()) / (1 - profile.bestShare()));
        }
        if (tariffCount > 0 && cost > 0) {
            cost = (Math.ceil(cost * tariffCount) - 0.5) / tariffCount;
        }
        switch (criterion) {
            case PRICE ->
                update.setPricePerMile(
                        Math.max(MIN_PRICE, round((1.5 + 2.5 * cost) * priceFactor, profile.priceStepCount())));
            case RATING -> update.setRating(round(5 - 4.0 * cost, profile.otherStepCount()));
            case HOURS -> update.setHoursLeft(round(MAX_HOURS - MAX_HOURS * cost, profile.otherStepCount()));
        }
    }

    private float[] getCosts(Criterion criterion) {
        return switch (criterion) {
            case PRICE -> priceCosts;
            case RATING -> ratingCosts;
            case HOURS -> hoursCosts;
        };
    }

    private float drawCost(float otherCostSum) {
        return switch (profile.correlation()) {
            case NONE -> random.nextFloat();
            case NEGATIVE -> (float) random.nextGaussian(MEAN_SUM - otherCostSum, profile.sigma());
            case POSITIVE -> (float) random.nextGaussian(otherCostSum / 2, profile.sigma());
        };
    }

    private static boolean isValidCost(float cost) {
        return cost >= 0 && cost <= 1;
    }

    private static double round(double value, int stepsPerUnit) {
        return Math.rint(value * stepsPerUnit) / stepsPerUnit;
    }
}
