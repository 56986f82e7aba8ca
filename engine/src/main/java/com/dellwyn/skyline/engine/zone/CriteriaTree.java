package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A k-d tree of trucks, divided by position down to the size of a city, and then also by criteria. A change never divides a leaf, and only widens the bounds
 * of nodes, so the tree is built again once many trucks have changed their leaves. Searches may be concurrent.
 */
final class CriteriaTree {
    /** A row with the slack of its leaf, and the two entries by slot. */
    static final int BYTES_PER_TRUCK = 64;

    private static final int SAMPLE_SIZE = 31;
    private static final int AXIS_COUNT = 3;

    /** The criteria by which the levels of a city divide in turn. -1 stands for the widest axis. */
    private static final int[] TURNS = {0, 1, 2, -1};

    /** Large nodes that are wider than this are divided only by position. */
    private static final float MIN_SPATIAL_EXTENT = (float) (100 / Point.EARTH_RADIUS_MILES);

    /** Selects trucks by their criteria, and by the chord from {@link #origin} to their nearest fixes. */
    interface Search {
        Ball origin();

        /** Returns false only if no truck is selected whose criteria and chord lie within the given bounds. */
        boolean maySelect(long bestCriteria, long worstCriteria, float minChord, float maxChord);

        /** No selected truck is better than this on any criterion. */
        long bestCriteria();

        /** Only slots without these bits are selected, which makes a sample. */
        int slotMask();

        void onTruck(int slot, long criteria, float minChord, float maxChord);
    }

    private static final class Node {
        long bestCriteria = Criteria.WORST;
        long worstCriteria;

        /** The least and then the greatest coordinates of the centres. */
        final float[] box = {2, 2, 2, -2, -2, -2};

        float maxRadius;

        /** An axis, or {@link #AXIS_COUNT} plus the index of a criterion. */
        int dimension;

        float splitValue;

        /** The children below and from {@link #splitValue}, or null in a leaf. */
        Node @Nullable [] children;

        int size;
        int[] slots = {};
        long[] criteria = {};

        /** The x, y, z and radius of each truck. */
        float[] balls = {};

        void widenBounds(long truckCriteria, Ball ball) {
            bestCriteria = Criteria.selectBest(bestCriteria, truckCriteria);
            worstCriteria = Criteria.selectWorst(worstCriteria, truckCriteria);
            maxRadius = Math.max(maxRadius, ball.radius());
            for (int axis = 0; axis < AXIS_COUNT; axis++) {
                float value = getValue(axis, truckCriteria, ball);
                box[axis] = Math.min(box[axis], value);
                box[AXIS_COUNT + axis] = Math.max(box[AXIS_COUNT + axis], value);
            }
        }

        Ball getBall(int row) {
            return new Ball(balls[4 * row], balls[4 * row + 1], balls[4 * row + 2], balls[4 * row + 3]);
        }

        float getExtent(int axis) {
            return box[AXIS_COUNT + axis] - box[axis];
        }

        void resizeRows(int capacity) {
            slots = Arrays.copyOf(slots, capacity);
            criteria = LongArrays.setLength(criteria, capacity);
            balls = Arrays.copyOf(balls, 4 * capacity);
        }
    }

    private final SizeLimits sizes;
    private Node root = new Node();
    private @Nullable Node[] leaves = {};
    private int[] rows = {};
    private int truckCount;

    /** The insertions into leaves since the last build, and the size of the tree then. */
    private int insertionCount;

    private int builtCount;

    CriteriaTree(SizeLimits sizes) {
        this.sizes = sizes;
    }

    /** Adds or replaces the truck in {@code slot}. */
    void putTruck(int slot, long criteria, Ball ball) {
        Node leaf = root;
        leaf.widenBounds(criteria, ball);
        for (Node[] children = leaf.children; children != null; children = leaf.children) {
            leaf = children[getValue(leaf.dimension, criteria, ball) < leaf.splitValue ? 0 : 1];
            leaf.widenBounds(criteria, ball);
        }
        leaves = ObjectArrays.grow(leaves, slot + 1);
        rows = IntArrays.grow(rows, slot + 1);
        if (leaf.equals(leaves[slot])) {
            writeRow(leaf, rows[slot], slot, criteria, ball);
        } else {
            removeTruck(slot);
            appendRow(leaf, slot, criteria, ball);
            truckCount++;
            insertionCount++;
        }
    }

    void removeTruck(int slot) {
        Node leaf = slot < leaves.length ? leaves[slot] : null;
        if (leaf != null) {
            int last = --leaf.size;
            writeRow(leaf, rows[slot], leaf.slots[last], leaf.criteria[last], leaf.getBall(last));
            leaves[slot] = null;
            truckCount--;
        }
    }

    void rebuildIfDegraded() {
        if (insertionCount <= builtCount + sizes.maxTreeLeafSize()) {
            return;
        }
        List<Node> pending = new ArrayList<>(List.of(root));
        root = new Node();
        root.resizeRows(truckCount);
        while (!pending.isEmpty()) {
            Node node = pending.removeLast();
            if (node.children != null) {
                pending.addAll(Arrays.asList(node.children));
            }
            for (int row = 0; row < node.size; row++) {
                copyRow(node, row, root);
            }
        }
        divideNode(root, 0);
        insertionCount = 0;
        builtCount = truckCount;
    }

    /** Visits better and nearer trucks first, as far as the nodes tell them apart. */
    void searchTrucks(Search search) {
        searchNode(root, search.origin(), search);
    }

    /** Returns a lower bound of the chord from {@code origin} to the nearest fix within {@code ball}. */
    static float measureMinChord(Ball origin, Ball ball) {
        return origin.computeChord(ball) - ball.radius() - Ball.MARGIN;
    }

    private static void searchNode(Node node, Ball origin, Search search) {
        float minSquare = 0;
        float maxSquare = 0;
        for (int axis = 0; axis < AXIS_COUNT; axis++) {
            float value = getValue(axis, 0, origin);
            float below = node.box[axis] - value;
            float above = value - node.box[AXIS_COUNT + axis];
            float gap = below > 0 ? below : above > 0 ? above : 0;
            float span = below < above ? below : above;
            minSquare += gap * gap;
            maxSquare += span * span;
        }
        float margin = node.maxRadius + Ball.MARGIN;
        float minChord = (float) Math.sqrt(minSquare) - margin;
        if (!search.maySelect(node.bestCriteria, node.worstCriteria, minChord, (float) Math.sqrt(maxSquare) + margin)) {
            return;
        }
        Node[] children = node.children;
        if (children != null) {
            int first = node.dimension < AXIS_COUNT && getValue(node.dimension, 0, origin) >= node.splitValue ? 1 : 0;
            searchNode(children[first], origin, search);
            searchNode(children[1 - first], origin, search);
            return;
        }
        long bestCriteria = search.bestCriteria();
        int slotMask = search.slotMask();
        for (int row = 0; row < node.size; row++) {
            long criteria = node.criteria[row];
            if ((node.slots[row] & slotMask) == 0 && Criteria.isNoWorse(bestCriteria, criteria)) {
                float chord =
                        origin.computeChord(node.balls[4 * row], node.balls[4 * row + 1], node.balls[4 * row + 2]);
                float radius = node.balls[4 * row + 3] + Ball.MARGIN;
                search.onTruck(node.slots[row], criteria, chord - radius, chord + radius);
            }
        }
    }

    private void divideNode(Node node, int turn) {
        if (node.size <= sizes.maxTreeLeafSize()) {
            return;
        }
        int axis = node.getExtent(0) > node.getExtent(1) ? 0 : 1;
        axis = node.getExtent(2) > node.getExtent(axis) ? 2 : axis;
        if (node.size >= sizes.minSpatialNodeSize() && node.getExtent(axis) > MIN_SPATIAL_EXTENT) {
            // The middle separates a city from the land around it, where the median would divide the city.
            if (tryDivide(node, axis, node.box[axis] + node.getExtent(axis) / 2, turn)) {
                return;
            }
        }
        for (int index = turn; index < turn + TURNS.length; index++) {
            int criterion = TURNS[index % TURNS.length];
            int dimension = criterion < 0 ? axis : AXIS_COUNT + criterion;
            float median = estimateMedian(node, dimension);
            if (tryDivide(node, dimension, median, index + 1)
                    || tryDivide(node, dimension, Math.nextUp(median), index + 1)) {
                return;
            }
        }
    }

    private static float estimateMedian(Node node, int dimension) {
        float[] sample = new float[SAMPLE_SIZE];
        for (int index = 0; index < SAMPLE_SIZE; index++) {
            int row = (int) ((long) index * node.size / SAMPLE_SIZE);
            sample[index] = getValue(dimension, node.criteria[row], node.getBall(row));
        }
        Arrays.sort(sample);
        return sample[SAMPLE_SIZE / 2];
    }

    /** Returns false, and changes nothing, if a child would be empty. */
    private boolean tryDivide(Node node, int dimension, float splitValue, int nextTurn) {
        int lowCount = 0;
        for (int row = 0; row < node.size; row++) {
            lowCount += getValue(dimension, node.criteria[row], node.getBall(row)) < splitValue ? 1 : 0;
        }
        if (lowCount == 0 || lowCount == node.size) {
            return false;
        }
        Node[] children = {new Node(), new Node()};
        children[0].resizeRows(lowCount);
        children[1].resizeRows(node.size - lowCount);
        for (int row = 0; row < node.size; row++) {
            copyRow(
                    node,
                    row,
                    children[getValue(dimension, node.criteria[row], node.getBall(row)) < splitValue ? 0 : 1]);
        }
        node.size = 0;
        node.resizeRows(0);
        node.dimension = dimension;
        node.splitValue = splitValue;
        node.children = children;
        divideNode(children[0], nextTurn);
        divideNode(children[1], nextTurn);
        return true;
    }

    private void copyRow(Node source, int row, Node target) {
        Ball ball = source.getBall(row);
        target.widenBounds(source.criteria[row], ball);
        appendRow(target, source.slots[row], source.criteria[row], ball);
    }

    private void appendRow(Node leaf, int slot, long criteria, Ball ball) {
        if (leaf.size == leaf.slots.length) {
            leaf.resizeRows(leaf.size + leaf.size / 4 + 8);
        }
        writeRow(leaf, leaf.size++, slot, criteria, ball);
    }

    private void writeRow(Node leaf, int row, int slot, long criteria, Ball ball) {
        leaves[slot] = leaf;
        rows[slot] = row;
        leaf.slots[row] = slot;
        leaf.criteria[row] = criteria;
        leaf.balls[4 * row] = ball.x();
        leaf.balls[4 * row + 1] = ball.y();
        leaf.balls[4 * row + 2] = ball.z();
        leaf.balls[4 * row + 3] = ball.radius();
    }

    long getCriteria(int slot) {
        return Objects.requireNonNull(leaves[slot]).criteria[rows[slot]];
    }

    /** Returns the ball of a present truck. */
    Ball getBall(int slot) {
        return Objects.requireNonNull(leaves[slot]).getBall(rows[slot]);
    }

    private static float getValue(int dimension, long criteria, Ball ball) {
        return switch (dimension) {
            case 0 -> ball.x();
            case 1 -> ball.y();
            case 2 -> ball.z();
            default -> Criteria.getCost(criteria, dimension - AXIS_COUNT);
        };
    }
}
