package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.google.common.util.concurrent.AtomicDouble;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits the CPU time that a zone spends on queries with very low thresholds among overlapping clouds, or with private
 * selectors, so that they cannot delay its other queries, and applies the limit of its {@link ZoneAccount} to openings. Used on the zone's thread.
 */
public final class QueryBudget {
    static final double MAX_EXTRA_CORES = 1.5;

    /** The share of a node's cores that its zones together allow private selectors. */
    private static final double MAX_NODE_SHARE = 0.5;

    /** A private selector that moves has this multiple of the limits, so that newer ones cannot end it by filling them. */
    private static final double MOVE_LIMIT_FACTOR = 2;

    private final ToDoubleFunction<QueryParameters> extraCores;
    private final NodeShare node;
    private final ZoneAccount memory;

    /** Only the queries that cost more than an ordinary one. */
    private final Map<ServedQuery, Double> coresByQuery = new HashMap<>();

    /** What the budgets of all zones of a node have charged. Thread-safe. */
    public static final class NodeShare {
        private final double maxCores;
        private final AtomicDouble usedCores = new AtomicDouble();

        public NodeShare(int coreCount) {
            maxCores = MAX_NODE_SHARE * coreCount;
        }
    }

    /** {@code extraCores} estimates the cores that a query takes beyond an ordinary one. */
    public QueryBudget(ToDoubleFunction<QueryParameters> extraCores, ZoneAccount memory, NodeShare node) {
        this.node = node;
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
            double factor = replaced == null ? 1 : MOVE_LIMIT_FACTOR;
            double nodeCores = node.usedCores.get() - coresByQuery.getOrDefault(replaced, 0.0);
            String zoneRefusal = findFilterRefusal(parameters, cores, usedCores, factor * MAX_EXTRA_CORES, "this area");
            return zoneRefusal != null
                    ? zoneRefusal
                    : findFilterRefusal(parameters, cores, nodeCores, factor * node.maxCores, "the node of this area");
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
            node.usedCores.addAndGet(cores - Objects.requireNonNullElse(coresByQuery.put(served, cores), 0.0));
        } else {
            releaseQuery(served);
        }
    }

    void releaseQuery(ServedQuery served) {
        Double cores = coresByQuery.remove(served);
        if (cores != null) {
            node.usedCores.addAndGet(-cores);
        }
    }

    /** Must follow the end of the zone. */
    public void releaseAllQueries() {
        List.copyOf(coresByQuery.keySet()).forEach(this::releaseQuery);
    }

    /** Returns null if {@code cores} fit beside {@code usedCores}. {@code owner} has the limit {@code maxCores}. */
    private static @Nullable String findFilterRefusal(
            QueryParameters parameters, double cores, double usedCores, double maxCores, String owner) {
        return usedCores + cores <= maxCores
                ? null
                : String.format(
                        Locale.ROOT,
                        "the filter (%s) takes about %.3f cores at this pickup, but private filters already take %.2f of the"
                                + " %s cores that %s allows them; select fewer trucks with a lower max_distance_miles or"
                                + " with limits on price, rating and hours, or retry later",
                        parameters.selector().formatFields(),
                        cores,
                        usedCores,
                        maxCores,
                        owner);
    }
}
