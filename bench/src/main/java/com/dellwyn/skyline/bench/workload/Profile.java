package com.dellwyn.skyline.bench.workload;

import java.util.List;

/** The distributions from which the generators draw a fleet, its updates and its queries. Shares are in [0, 1]. */
public record Profile(
        Terrain terrain,
        Roads roads,
        Clouds clouds,
        Criteria criteria,
        Port port,
        Depots depots,
        Dominants dominants,
        Surge surge,
        Updates updates,
        Pickups pickups) {
    /**
     * Where the trucks drive that are not on {@link Roads}: near a home in a metro area, on a straight highway, or
     * anywhere on the land.
     *
     * @param sizeFactor multiplies the width of every metro area; at 1 their standard deviations are 4 to 36 km
     * @param countries the land; empty for the continental US
     * @param landFactor multiplies the width of the US, or of each country
     */
    public record Terrain(
            int metroCount,
            Range zipfExponent,
            double sizeFactor,
            double metroShare,
            double highwayShare,
            List<Country> countries,
            double landFactor) {}

    /**
     * A disc of land.
     *
     * @param weight is proportional to its expected number of metro areas and rural trucks
     * @param priceFactor multiplies the prices of its trucks
     */
    public record Country(double lat, double lon, double radiusMeters, double weight, double priceFactor) {}

    /**
     * The trucks on the {@link RoadNetwork}.
     *
     * @param truckShare their share of the trucks that are at no port and in no yard
     * @param stopShare the share of them that is parked at truck stops
     * @param trailMeters the length of a moving truck's cloud, which is a line; if 0, it is a disc like the others
     * @param followerShare the share of pickups that follow one of these trucks each
     */
    public record Roads(
            double truckShare, double stopShare, double stopSpacingMeters, Range trailMeters, double followerShare) {}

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
     * @param gateCount unless 0, those pickups are exactly at this many points on the port's edge
     */
    public record Port(int truckCount, double radiusMeters, Clouds clouds, int pickupInterval, int gateCount) {}

    /**
     * The part of the fleet that is parked in depot yards.
     *
     * @param cloudCount the distinct clouds per yard, each a subset of the yard's shared fixes
     * @param tariffCount the distinct values of each criterion of a parked truck, besides the best rating and hours
     * @param pickupInterval one pickup in this many is at a yard; 0 for none
     * @param carrierCount unless 0, the parked trucks belong to this many carriers and have their criteria instead of
     *     {@code tariffCount} values, and the pickups of a yard are exactly at its gate
     * @param repricingSeconds the time between two repricings, each of all parked trucks of one carrier
     */
    public record Depots(
            double parkedShare,
            int yardCount,
            int cloudCount,
            int tariffCount,
            int pickupInterval,
            int carrierCount,
            double repricingSeconds) {}

    /**
     * Parked trucks at the centres of the largest metro areas, with all three costs at {@code cost}.
     *
     * @param isChurning whether each one vanishes, returns or reprices every 2 s, instead of a fixed cycle of 30 s
     * @param pickupShare the share of pickups that stay within 2 km of one of them
     */
    public record Dominants(int truckCount, float cost, boolean isChurning, double pickupShare) {}

    /**
     * A disc around the centre of a metro area, which moves to the next of the largest ones every {@code periodSeconds}.
     * The trucks stay where they are.
     *
     * @param clouds those of the trucks that report from within the disc
     * @param updateShare the share of the steady updates that are position reports from there; 0 for no surge
     * @param pickupShare the share of pickups that move along with the disc
     */
    public record Surge(
            double radiusMeters, double periodSeconds, Clouds clouds, double updateShare, double pickupShare) {
        static final int METRO_COUNT = 6;

        int getMetroRank(double seconds) {
            return (int) (seconds / periodSeconds) % METRO_COUNT;
        }
    }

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
     * @param providerInterval one truck in this many reports through a provider with outages; 0 for none
     */
    public record Updates(
            double positionShare,
            double priceShare,
            double maxStepMeters,
            double jumpShare,
            boolean changesHours,
            Focus focus,
            double focusShare,
            boolean isPeriodic,
            int providerInterval) {
        Updates withProvider(int interval) {
            return new Updates(
                    positionShare,
                    priceShare,
                    maxStepMeters,
                    jumpShare,
                    changesHours,
                    focus,
                    focusShare,
                    isPeriodic,
                    interval);
        }
    }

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
