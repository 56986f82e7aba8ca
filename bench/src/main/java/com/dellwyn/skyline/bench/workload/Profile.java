package com.dellwyn.skyline.bench.workload;

/** The distributions from which the generators draw a fleet, its updates and its queries. Shares are in [0, 1]. */
public record Profile(
        Terrain terrain,
        Clouds clouds,
        Criteria criteria,
        Port port,
        Depots depots,
        Dominants dominants,
        Updates updates,
        Pickups pickups) {
    /**
     * Where trucks drive. Those that are neither in a metro area nor on a highway are uniform over the land.
     *
     * @param sizeFactor multiplies the width of every metro area; at 1 their standard deviations are 4 to 36 km
     */
    public record Terrain(
            int metroCount, Range zipfExponent, double sizeFactor, double metroShare, double highwayShare) {}

    /**
     * The fixes of a truck, which are uniform in a disc.
     *
     * @param tailSigma the standard deviation of the logarithm of a factor on the diameter
     * @param strayShare the share of clouds whose last fix is {@code strayMeters} from the others
     */
    public record Clouds(
            int minFixCount,
            int maxFixCount,
            Range diameterMeters,
            double tailSigma,
            double strayShare,
            Range strayMeters) {
        Clouds withStrays(double share, Range meters) {
            return new Clouds(minFixCount, maxFixCount, diameterMeters, tailSigma, share, meters);
        }
    }

    public enum Correlation {
        NONE,
        /** The three costs sum to 1.5 + N(0, sigma). */
        NEGATIVE,
        /** Each cost is the mean of the other two + N(0, sigma). */
        POSITIVE
    }

    /**
     * Price, rating and hours.
     *
     * @param bestShare the share of trucks at the best rating, and the share at the best hours
     * @param priceStepCount the distinct prices per dollar
     * @param otherStepCount the distinct ratings per star, and the distinct hours per hour
     */
    public record Criteria(
            Correlation correlation, double sigma, double bestShare, int priceStepCount, int otherStepCount) {}

    /**
     * Further trucks that stay within {@code radiusMeters} of one point.
     *
     * @param truckCount their number in one shard
     * @param pickupInterval one pickup in this many is among them; 0 for none
     */
    public record Port(int truckCount, double radiusMeters, Clouds clouds, int pickupInterval) {}

    /**
     * The part of the fleet that is parked in depot yards.
     *
     * @param cloudCount the distinct clouds per yard, each a subset of the yard's shared fixes
     * @param tariffCount the distinct values of each criterion of a parked truck, besides the best rating and hours
     * @param pickupInterval one pickup in this many is at a yard; 0 for none
     */
    public record Depots(double parkedShare, int yardCount, int cloudCount, int tariffCount, int pickupInterval) {}

    /**
     * Parked trucks at the centres of the largest metro areas, with all three costs at {@code cost}.
     *
     * @param isChurning whether each one vanishes, returns or reprices every 2 s, instead of a fixed cycle of 30 s
     */
    public record Dominants(int truckCount, float cost, boolean isChurning) {}

    /** A set of trucks that gets a share of the updates, in addition to its part of the rest. */
    public enum Focus {
        /** One truck in 1,000. */
        FEW,
        /** Trucks whose criteria are better than most. */
        STRONG,
        /** The trucks at the port and in depots, or all if there are none. */
        DENSE
    }

    /**
     * The steady updates. Of those that change neither position nor price, a quarter change the rating, a quarter the
     * hours, and half are removals and returns.
     *
     * @param jumpShare the share of position updates that put a truck anywhere in the terrain
     * @param changesHours whether the hours of a truck fall with each position update that moves it
     * @param isPeriodic whether all trucks report their positions in turn, instead of at random and with skewed rates.
     *     {@code priceShare} of those reports then also have a new price, and there are no other steady updates.
     */
    public record Updates(
            double positionShare,
            double priceShare,
            double maxStepMeters,
            double jumpShare,
            boolean changesHours,
            Focus focus,
            double focusShare,
            boolean isPeriodic) {}

    /**
     * The queries that are at no port or yard, and the thresholds of all.
     *
     * @param dockShare the share of pickups that are exactly at one of {@code dockCount} points in the metro areas
     * @param shortMoveMeters the limit of a short move; a tenth of the moves that are no jump go up to 50 km instead
     * @param jumpShare the share of moves that draw a new pickup
     * @param thresholds uniform in hundredths if {@code min} is at least 0.01, otherwise log-uniform
     */
    public record Pickups(
            double metroShare,
            double dockShare,
            int dockCount,
            double shortMoveMeters,
            double jumpShare,
            Range thresholds) {}
}
