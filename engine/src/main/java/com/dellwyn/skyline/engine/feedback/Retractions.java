package com.dellwyn.skyline.engine.feedback;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The filters that a zone has retracted, but that some partition may still use.
 *
 * <p>A hidden truck is covered by {@code depth} filters of one generation. If one of them is live, its supporter is a
 * witness. Otherwise the truck is covered by the worst of each field of {@code depth} retracted filters. So every hidden
 * truck has a witness if a live filter covers each such combination.
 */
final class Retractions {
    /** The result of {@link #findUncovered} if every hidden truck has a witness. */
    static final long ALL_COVERED = -1;

    /** The result of {@link #findUncovered} if there are too many combinations to tell. */
    static final long UNKNOWN = -2;

    private static final int MAX_RETRACTION_COUNT = 1 << 14;
    private static final int MAX_SEARCH_COUNT = 1 << 15;

    /** A filter, and the generations that hold it. */
    private record Retraction(long key, long firstGeneration, long lastGeneration) {}

    /** In the order of their last generations. */
    private final Deque<Retraction> retractions = new ArrayDeque<>();

    private final char[] foundCells = new char[1];

    /** The last generation of which some retractions are not listed. */
    private long untrackedGeneration = -1;

    private int searchCount;

    void addRetraction(long key, long firstGeneration, long lastGeneration) {
        if (retractions.size() == MAX_RETRACTION_COUNT) {
            retractGenerations(lastGeneration);
        } else if (firstGeneration <= lastGeneration && lastGeneration > untrackedGeneration) {
            retractions.add(new Retraction(key, firstGeneration, lastGeneration));
        }
    }

    /** Retracts every filter of the generations up to {@code lastGeneration}. */
    void retractGenerations(long lastGeneration) {
        untrackedGeneration = lastGeneration;
        retractions.clear();
    }

    /**
     * Returns a key that may hide a truck although no filter of {@code liveFilters} covers it, or one of the two constants.
     * No partition uses a generation before {@code oldestGeneration}, or a depth below {@code depth}, now or later.
     */
    long findUncovered(FilterCells liveFilters, long oldestGeneration, int depth) {
        if (oldestGeneration <= untrackedGeneration) {
            return UNKNOWN;
        }
        while (!retractions.isEmpty() && retractions.getFirst().lastGeneration() < oldestGeneration) {
            retractions.removeFirst();
        }
        searchCount = 0;
        List<Retraction> uncovered = retractions.stream()
                .filter(retraction -> !isCovered(liveFilters, retraction.key()))
                .toList();
        return searchCombinations(liveFilters, uncovered, 0, Long.MAX_VALUE, depth);
    }

    /** Extends the combination {@code key} by {@code missingCount} of {@code others} that are in {@code generation}. */
    private long searchCombinations(
            FilterCells liveFilters, List<Retraction> others, long key, long generation, int missingCount) {
        if (missingCount == 0) {
            return key;
        }
        for (int index = 0; index + missingCount <= others.size(); index++) {
            Retraction other = others.get(index);
            long combined = Keys.selectWorst(key, other.key());
            if (++searchCount > MAX_SEARCH_COUNT) {
                return UNKNOWN;
            }
            if (other.firstGeneration() <= generation && !isCovered(liveFilters, combined)) {
                long result = searchCombinations(
                        liveFilters,
                        others.subList(index + 1, others.size()),
                        combined,
                        Math.min(generation, other.lastGeneration()),
                        missingCount - 1);
                if (result != ALL_COVERED) {
                    return result;
                }
            }
        }
        return ALL_COVERED;
    }

    private boolean isCovered(FilterCells liveFilters, long key) {
        return liveFilters.findCovering(key, 1, foundCells) > 0;
    }
}
