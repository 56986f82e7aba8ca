package com.dellwyn.skyline.bench.workload;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Locale;

/** Stress modifiers. Any set of them applies to any workload. */
public enum Variant {
    /** Prices in steps of 5 cents, ratings in half stars, hours in half hours. */
    COARSE,
    /** 5,000 more trucks at scale 1.0 have identical fixes in one yard, and one pickup in 30 is within 2 km of it. */
    YARD,
    /** Every cloud has 32 fixes spread over 1 to 5 km. */
    WIDE_CLOUDS,
    /** All pickups start at one point, and move within 50 m of it. */
    DOCK,
    /** Every threshold is 1e-6. */
    THRESHOLD_MIN,
    /** Every threshold is 1. */
    THRESHOLD_MAX,
    /** In seconds 20 to 30 of each minute, every truck gets a new price, in addition to the steady load. */
    REPRICING,
    /** In seconds 20 to 25 of each minute, the update rate is 5 times the steady rate. */
    BURST,
    /** In seconds 20 to 30 of each minute, the update rate is 2.5 times the steady rate. */
    LONG_BURST,
    /** Trucks have one of three equipment types. Half of the queries name one, and half have limits. */
    LIMITS,
    /** Trucks have equipment, a carrier and tags, and half of the queries have one of 64 filters. */
    SHARED_FILTERS,
    /** Trucks have the same, and one query in 30 has its own list of up to 1,000 excluded carriers, within 50 to 150 miles. */
    PRIVATE_FILTERS,
    /** 20,000 more trucks at every scale have equal criteria and one equal fix, and one pickup in 300 is next to it. */
    IDENTICAL,
    /** 1% of the clouds have one fix 7,000 to 15,000 km from their others. */
    FAR_FIXES,
    /** The same for 10% of the clouds. */
    MANY_FAR_FIXES,
    /** Each of 8 trucks with the best criteria vanishes, returns or reprices every 2 s. */
    DOMINANT_CHURN,
    /** 40% of the pickups stay within 2 km of dominant trucks: those of the workload, or else those of resurface. */
    DOMINANT_PICKUPS,
    /** An area with wide clouds, a quarter of the updates and 15% of the pickups moves every 20 s. */
    SURGE,
    /** A quarter of the trucks report through a provider that is silent for 15 s of each minute, and then replays. */
    REPLAY,
    /** Six carriers park 15% of the fleet in 12 yards with pickups at their gates. Every 10 s one reprices its trucks. */
    CARRIER_REPRICING,
    /** The geography shrinks with the scale, so that trucks and pickups are locally as dense as at scale 1.0. */
    FULL_DENSITY;

    /** The names on the command line, for help texts. */
    public static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(values()).map(Variant::toString).iterator();
        }
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
