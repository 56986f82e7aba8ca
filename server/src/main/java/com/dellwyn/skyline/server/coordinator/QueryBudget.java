package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the CPU time that a zone spends on queries with very low thresholds among overlapping clouds, or with private
 * selectors, so that they cannot delay its other queries, and applies the limit of its {@link ZoneAccount} to openings. Used on the zone's thread.
 */
final class QueryBudget {
    static final double MAX_EXTRA_CORES = 1.5;

    private final ToDoubleFunction<QueryParameters> extraCores;
    private final ZoneAccount memory;

    /** Only the queries that cost more than an ordinary one. */
    private final Map<ServedQuery, Double> coresByQuery = new HashMap<>();

    /** {@code extraCores} estimates the cores that a query takes beyond an ordinary one. */
    QueryBudget(ToDoubleFunction<QueryParameters> extraCores, ZoneAccount memory) {
        this.memory = memory;
        this.extraCores = extraCores;
    }

    /**
     * Returns why a query with {@code parameters} is refused, or null if it fits in place of {@code replaced}. One query
     * with a low threshold always fits.
     */
    @Nullable
    String findRefusal(QueryParameters parameters, @Nullable ServedQuery replaced) {
        String memoryRefusal = replaced == null ? memory.findRefusal() : null;
        if (memoryRefusal != null) {
            return memoryRefusal;
        }
        double cores = extraCores.applyAsDouble(parameters);
        if (cores == 0) {
            return null;
        }
        double usedCores = coresByQuery.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(replaced))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        if (!parameters.selector().selectsAll()) {
            return usedCores + cores <= MAX_EXTRA_CORES
                    ? null
                    : String.format(
                            Locale.ROOT,
                            "the filter (%s) takes about %.3f cores at this pickup, but private filters already take %.2f of the"
                                    + " %s cores that this area allows them; select fewer trucks with a lower max_distance_miles or"
                                    + " with limits on price, rating and hours, or retry later",
                            parameters.selector().formatFields(),
                            cores,
                            usedCores,
                            MAX_EXTRA_CORES);
        }
        return usedCores == 0 || usedCores + cores <= MAX_EXTRA_CORES
                ? null
                : String.format(
                        Locale.ROOT,
                        "threshold is %s, which takes about %.2f cores among the overlapping clouds at this pickup, but"
                                + " such queries already take %.2f of the %s cores that this area allows them; use a"
                                + " threshold of at least 0.01, or retry later",
                        parameters.threshold(),
                        cores,
                        usedCores,
                        MAX_EXTRA_CORES);
    }

    @Nullable
    String findMemoryRefusal() {
        return memory.findRefusal();
    }

    /** Counts a query with its new {@code parameters}, until the next call for it or {@link #releaseQuery}. */
    void chargeQuery(ServedQuery served, QueryParameters parameters) {
        double cores = extraCores.applyAsDouble(parameters);
        if (cores > 0) {
            coresByQuery.put(served, cores);
        } else {
            releaseQuery(served);
        }
    }

    void releaseQuery(ServedQuery served) {
        coresByQuery.remove(served);
    }
}
