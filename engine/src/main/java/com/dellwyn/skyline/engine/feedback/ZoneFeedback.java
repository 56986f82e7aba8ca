package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Direction;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A zone's side of feedback: it publishes generations of filters, and decides whether every truck that they hide has a
 * witness. If not, the cut waits until the partitions have applied the retractions, which is a <em>refetch</em>.
 *
 * <p>A <em>round</em> is a refetch that the partitions have answered, only for the next check to fail too. Rounds raise
 * the depth, which makes a failure rarer by orders of magnitude, and at last suspend all filters. So a cut always follows.
 */
public final class ZoneFeedback {
    /** With three filters per hidden truck, the loss of two trucks in one tick delays no cut; see journal/shared-feedback.md. */
    public static final int DEFAULT_DEPTH = 3;

    private static final int ROUNDS_PER_DEPTH_STEP = 2;
    private static final int MAX_ROUND_COUNT = 8;

    /** After this many cuts, a raised depth falls by one or a suspension ends. */
    private static final int RECOVERY_CUT_COUNT = 200;

    /** The depth of the generations from {@code firstGeneration} on. */
    private record DepthChange(long firstGeneration, int depth) {}

    private final Area area;
    private final int baseDepth;
    private final Retractions retractions = new Retractions();
    private final FilterPool pool = new FilterPool(retractions);
    private final Deque<DepthChange> depthChanges = new ArrayDeque<>();
    private DistanceScale scale;
    private FilterSet published = FilterSet.EMPTY;

    /** 0 while the filters are suspended. */
    private int depth;

    private int remainingCutCount;
    private int roundCount;
    private long suspensionCount;

    /** While a refetch lasts: the oldest generation at its last check, and the generation that ends its round. */
    private long checkedGeneration = -1;

    private long awaitedGeneration;

    /** A {@code baseDepth} of 0 turns feedback off. */
    public ZoneFeedback(Area area, int baseDepth) {
        if (baseDepth < 0 || baseDepth > FilterSet.MAX_DEPTH) {
            throw new IllegalArgumentException(
                    "the depth is %d, but must be in [0, %d]".formatted(baseDepth, FilterSet.MAX_DEPTH));
        }
        this.area = area;
        this.baseDepth = baseDepth;
        depth = baseDepth;
        scale = new DistanceScale(area, area.getCentre());
    }

    public FilterSet getFilters() {
        return published;
    }

    public Direction getReference() {
        return scale.getReference();
    }

    public int getFilterCount() {
        return pool.getFilterCount();
    }

    /** Returns whether the last check failed. */
    public boolean isRefetching() {
        return checkedGeneration >= 0;
    }

    /** Returns how often refetches followed each other for so long that all filters were suspended. */
    public long getSuspensionCount() {
        return suspensionCount;
    }

    /** Sets the candidate in {@code slot}, or removes it if {@code truck} is null. */
    public void putTruck(int slot, byte @Nullable [] truck) {
        if (baseDepth > 0) {
            pool.setSupportKey(slot, truck == null ? Keys.NONE : scale.computeSupportKey(truck));
        }
    }

    /** Retracts all filters and changes the scale. The caller must then put every candidate again. */
    public void replaceReference(Direction reference) {
        scale = new DistanceScale(area, reference);
        // Without feedback, no partition would confirm a retraction.
        if (baseDepth > 0) {
            pool.clearFilters();
        }
    }

    /** Brings the filters up to date with the candidates, and publishes them if they changed. */
    public void updateFilters() {
        pool.reviewSlots(depth);
        publishFilters(false);
    }

    /**
     * Does what {@link #updateFilters} does, and returns whether every hidden truck has a witness among the candidates.
     * No partition may use a generation before {@code oldestGeneration}, now or later.
     */
    public boolean checkSupport(long oldestGeneration) {
        pool.reviewSlots(depth);
        // While the slowest partition is silent, retractions only accumulate.
        if (oldestGeneration != checkedGeneration) {
            if (isSupported(oldestGeneration)) {
                onSupported();
            } else {
                onUnsupported(oldestGeneration);
            }
        }
        publishFilters(false);
        return !isRefetching();
    }

    private boolean isSupported(long oldestGeneration) {
        int lowestDepth = findLowestDepth(oldestGeneration);
        long key = retractions.findUncovered(pool.getCells(), oldestGeneration, lowestDepth);
        if (key < 0) {
            return key == Retractions.ALL_COVERED;
        }
        // A candidate without a filter may cover the gap, or may now hide trucks that partitions would otherwise ship.
        pool.queueSlots(other -> Keys.covers(other, key) || Keys.covers(key, other));
        pool.reviewSlots(depth);
        return retractions.findUncovered(pool.getCells(), oldestGeneration, lowestDepth) == Retractions.ALL_COVERED;
    }

    private void onSupported() {
        checkedGeneration = -1;
        roundCount = 0;
        if (depth != baseDepth && --remainingCutCount == 0) {
            changeDepth(depth == 0 ? FilterSet.MAX_DEPTH : depth - 1);
        }
    }

    private void onUnsupported(long oldestGeneration) {
        if (isRefetching() && oldestGeneration >= awaitedGeneration && depth > 0) {
            roundCount++;
            if (roundCount >= MAX_ROUND_COUNT) {
                suspensionCount++;
                pool.clearFilters();
                changeDepth(0);
            } else if (roundCount % ROUNDS_PER_DEPTH_STEP == 1) {
                changeDepth(Math.min(depth + 1, FilterSet.MAX_DEPTH));
            }
        }
        if (!isRefetching() || oldestGeneration >= awaitedGeneration) {
            publishFilters(true);
            awaitedGeneration = published.getGeneration();
        }
        checkedGeneration = oldestGeneration;
    }

    private void changeDepth(int newDepth) {
        remainingCutCount = RECOVERY_CUT_COUNT;
        if (newDepth != depth) {
            depth = newDepth;
            pool.queueSlots(_ -> true);
            pool.reviewSlots(depth);
        }
    }

    private void publishFilters(boolean isAwaited) {
        boolean hasNewDepth = depth > 0 && depth != published.getDepth() && pool.getFilterCount() > 0;
        FilterCells cells = pool.publishCells(hasNewDepth || isAwaited);
        if (cells != null) {
            int newDepth = depth > 0 ? depth : FilterSet.MAX_DEPTH;
            published = new FilterSet(pool.getPublishedGeneration(), newDepth, isAwaited, scale.getReference(), cells);
            if (depthChanges.isEmpty() || depthChanges.getLast().depth() != newDepth) {
                depthChanges.add(new DepthChange(published.getGeneration(), newDepth));
            }
        }
    }

    private int findLowestDepth(long oldestGeneration) {
        while (depthChanges.stream().skip(1).anyMatch(change -> change.firstGeneration() <= oldestGeneration)) {
            depthChanges.removeFirst();
        }
        return depthChanges.stream().mapToInt(DepthChange::depth).min().orElse(FilterSet.MAX_DEPTH);
    }
}
