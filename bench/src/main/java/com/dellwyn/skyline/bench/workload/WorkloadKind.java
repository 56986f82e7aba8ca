package com.dellwyn.skyline.bench.workload;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Locale;

/** The named workloads. */
public enum WorkloadKind {
    /** Price, rating and hours are independent. */
    INDEPENDENT,
    /** Price, rating and hours trade off. */
    ANTICORRELATED,
    /** Anti-correlated, plus dominant trucks that are removed and return. */
    RESURFACE,
    /** Anti-correlated, plus many trucks and pickups within 2 km of one port. */
    HOTSPOT,
    /** Like {@link #HOTSPOT}, with clouds of 1 to 5 km at the port, and as many trucks there at every scale. */
    OVERLAP,
    /** Few, dense metro areas and highways, with heavy-tailed cloud widths. */
    METRO,
    /** Like {@link #METRO}, with a third of the fleet parked on shared fixes, and some clouds with a distant fix. */
    DEPOT,
    /** Independent criteria, trucks on roads and at truck stops, clouds that are lines, and pickups that follow them. */
    HIGHWAY,
    /** Anti-correlated trucks in countries on six continents whose prices differ, and many pickups at a port's gates. */
    WORLD,
    /** Anti-correlated, with 2.5 times the trucks, each of which reports every 5 s, and 5 times the queries. */
    REALTIME,
    /** Anti-correlated, with every query a window of 20 trucks, whose first trucks are booked. */
    DISPATCH,
    /** Every distribution is itself drawn from the seed. */
    RANDOM;

    /** The names on the command line, for help texts. */
    public static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(values()).map(WorkloadKind::toString).iterator();
        }
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
