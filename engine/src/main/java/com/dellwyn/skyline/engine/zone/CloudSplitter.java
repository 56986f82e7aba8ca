package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Divides a cloud into clusters where one ball around it would overlap many trucks that none of its fixes is near. Among
 * clouds as wide as itself it stays whole, since their parts would have no witnesses. Mutable and reused.
 */
final class CloudSplitter implements TruckIndex.GroupVisitor {
    /** A smaller cloud costs its neighbours less than its parts would, which are no witnesses. */
    private static final float MIN_RADIUS = (float) (1_500 * Direction.METRE);

    /** A larger ball is split wherever it is. */
    private static final float MAX_RADIUS = (float) (50_000 * Direction.METRE);

    /** A cluster's fixes are within this share of the cloud's radius from its first. A narrow cloud has such a radius. */
    private static final float CLUSTER_SHARE = 0.25f;

    private static final int SAMPLE_COUNT = 24;
    private static final int MAX_LEAF_COUNT = 64;

    /** The least ratio of narrow neighbours to wide ones. */
    private static final int MIN_NARROW_RATIO = 2;

    private final int minNeighboursPerPart;
    private final Frontier frontier = new Frontier();
    private final IntArrayList sample = new IntArrayList();
    private Point[] points = {};

    CloudSplitter(int minNeighboursPerPart) {
        this.minNeighboursPerPart = minNeighboursPerPart;
    }

    /** Returns whether a cloud in {@code ball} may be split. */
    static boolean isWide(Ball ball) {
        return ball.radius() > MIN_RADIUS;
    }

    static boolean isScattered(Ball ball) {
        return ball.radius() > MAX_RADIUS;
    }

    /** Sets {@code masks} to the fixes of each cluster of {@code truck}. The index may lag. */
    void splitCloud(byte[] truck, TruckIndex index, IntArrayList masks) {
        points = new Point[TruckRecord.getFixCount(truck)];
        Arrays.setAll(points, fix -> Candidate.getPoint(truck, fix));
        masks.clear();
        addClusters(-1 >>> (Integer.SIZE - points.length), Candidate.getBall(truck), index, masks);
    }

    /** Returns a ball around some fixes of the last split cloud. */
    Ball encloseFixes(int mask) {
        Point[] selected = new Point[Integer.bitCount(mask)];
        for (int rest = mask, count = 0; rest != 0; rest &= rest - 1) {
            selected[count++] = points[Integer.numberOfTrailingZeros(rest)];
        }
        return Ball.enclose(selected);
    }

    @Override
    public boolean visitDominators(int[] slots, int count) {
        sample.addElements(sample.size(), slots, 0, count);
        return true;
    }

    private void addClusters(int mask, Ball ball, TruckIndex index, IntArrayList masks) {
        int[] clusters = isWide(ball) ? findClusters(mask, ball.radius()) : new int[] {mask};
        if (clusters.length == 1 || !(isScattered(ball) || coversNarrowClouds(ball, clusters.length, index))) {
            masks.add(mask);
            return;
        }
        for (int cluster : clusters) {
            addClusters(cluster, encloseFixes(cluster), index, masks);
        }
    }

    private int[] findClusters(int mask, float radius) {
        double maxChordCm = CLUSTER_SHARE * radius * Point.EARTH_RADIUS_CM;
        IntArrayList clusters = new IntArrayList();
        for (int unassigned = mask; unassigned != 0; unassigned &= ~clusters.topInt()) {
            Point first = points[Integer.numberOfTrailingZeros(unassigned)];
            int cluster = 0;
            for (int rest = unassigned; rest != 0; rest &= rest - 1) {
                Point point = points[Integer.numberOfTrailingZeros(rest)];
                if ((double) first.computeSquaredChord(point.x(), point.y(), point.z()) <= maxChordCm * maxChordCm) {
                    cluster |= Integer.lowestOneBit(rest);
                }
            }
            clusters.add(cluster);
        }
        return clusters.toIntArray();
    }

    /** Estimates the neighbours from a sample of those that the index returns. */
    private boolean coversNarrowClouds(Ball ball, int clusterCount, TruckIndex index) {
        int minCount = minNeighboursPerPart * clusterCount;
        Box box = index.getPlane().enclose(ball);
        int matchCount = index.sampleDominators(frontier, Criteria.WORST, box, false, MAX_LEAF_COUNT);
        if (frontier.isSampled()) {
            // A full search for each truck of a port would be quadratic.
            if (matchCount >= SAMPLE_COUNT && countNarrowClouds(ball, index) < 0) {
                return false;
            }
            matchCount = index.searchDominators(frontier, Criteria.WORST, box, false);
        }
        return matchCount >= minCount
                && (long) countNarrowClouds(ball, index) * matchCount >= (long) minCount * sample.size();
    }

    /** Samples the last search, and returns the number of narrow clouds that meet {@code ball}, or -1 if many are wide. */
    private int countNarrowClouds(Ball ball, TruckIndex index) {
        sample.clear();
        frontier.sampleResult(SAMPLE_COUNT);
        index.visitDominatorGroups(frontier, Criteria.WORST, this);
        int narrowCount = 0;
        int wideCount = 0;
        for (int position = 0; position < sample.size(); position++) {
            Ball other = index.getTrucks().getBall(sample.getInt(position));
            if (other.computeChord(ball) < ball.radius() + other.radius()) {
                boolean isNarrow = other.radius() < CLUSTER_SHARE * ball.radius()
                        && !index.getTrucks().isPart(sample.getInt(position));
                narrowCount += isNarrow ? 1 : 0;
                wideCount += isNarrow ? 0 : 1;
            }
        }
        return narrowCount >= MIN_NARROW_RATIO * wideCount ? narrowCount : -1;
    }
}
