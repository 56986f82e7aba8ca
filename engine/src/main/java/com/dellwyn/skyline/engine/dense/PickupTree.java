package com.dellwyn.skyline.engine.dense;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@link Cell}s that hold the current pickups, from which each dense truck selects its own. A cell outlasts its
 * pickups for a while, since proofs for it stay valid. Reads may be concurrent.
 */
final class PickupTree {
    /** A node with at most this many queries has no children. */
    private static final int MAX_LEAF_SIZE = 8;

    /** Ceilings are below this quantile of the cutoffs if they can be, so that they also cover most later queries. */
    private static final double LOW_CUTOFF_QUANTILE = 0.02;

    /** The queries at the positions [first, end). */
    record Node(Cell cell, int first, int end, double minCutoff, List<Node> children) {
        int getQueryCount() {
            return end - first;
        }
    }

    /** By position. */
    int[] handles = {};

    double[] cutoffs = {};
    double lowCutoff;
    List<Node> roots = List.of();

    private final QueryTable queries;
    private Long2ObjectOpenHashMap<Cell> cells = new Long2ObjectOpenHashMap<>();
    private int columnLength;
    private int nodeCount;
    private long builtVersion = -1;

    PickupTree(QueryTable queries) {
        this.queries = queries;
    }

    /** Must follow new indices of dense trucks, before any other call. */
    void reserveTrucks(int truckIndexLimit) {
        if (truckIndexLimit > columnLength) {
            columnLength = Math.ceilDiv(truckIndexLimit + truckIndexLimit / 8, Cell.COLUMN_STEP) * Cell.COLUMN_STEP;
            cells.values().forEach(cell -> cell.reserveTrucks(columnLength));
        }
    }

    /** Must follow changes of the queries, before any read of the nodes or the positions. */
    void refreshNodes() {
        if (builtVersion != queries.getVersion()) {
            builtVersion = queries.getVersion();
            buildNodes();
        }
    }

    /** Drops all cells. No truck may have a proof. */
    void clear() {
        cells = new Long2ObjectOpenHashMap<>();
        roots = List.of();
        columnLength = 0;
        builtVersion = -1;
    }

    /** Returns a bit set of the indices of the trucks that some cell excludes from the answer of {@code handle}. */
    long[] findExcludedTrucks(int handle) {
        long[] isExcluded = new long[columnLength / Long.SIZE];
        for (int level = 0; level <= Cell.MAX_LEVEL; level++) {
            Cell cell = cells.get(Cell.computeKey(queries.paths[handle], level));
            if (cell != null) {
                cell.markExcluded(queries.getRequest(handle).cutoff(), isExcluded);
            }
        }
        return isExcluded;
    }

    /** Counts the queries of {@code node} whose cutoff is below {@code ceiling}, and stops above {@code maxCount}. */
    int countBelow(Node node, double ceiling, int maxCount) {
        int count = 0;
        for (int position = node.first; position < node.end && count <= maxCount; position++) {
            count += cutoffs[position] < ceiling ? 1 : 0;
        }
        return count;
    }

    private void buildNodes() {
        long[] paths = queries.paths;
        handles = IntStream.range(0, queries.getHandleLimit())
                .filter(queries::contains)
                .toArray();
        IntArrays.quickSort(handles, (left, right) -> Long.compare(paths[left], paths[right]));
        cutoffs = new double[handles.length];
        Arrays.setAll(cutoffs, position -> queries.getRequest(handles[position]).cutoff());
        double[] sortedCutoffs = cutoffs.clone();
        Arrays.sort(sortedCutoffs);
        lowCutoff = cutoffs.length == 0 ? 1 : sortedCutoffs[(int) (LOW_CUTOFF_QUANTILE * cutoffs.length)];
        nodeCount = 0;
        roots = buildLevel(0, 0, handles.length);
        if (cells.size() > 2 * nodeCount + 64) {
            // A new map has only the current cells.
            Long2ObjectOpenHashMap<Cell> unusedCells = cells;
            cells = new Long2ObjectOpenHashMap<>();
            retainCells(roots, 0, unusedCells);
            unusedCells.values().forEach(Cell::dropCeilings);
        }
    }

    private List<Node> buildLevel(int level, int first, int end) {
        List<Node> nodes = new ArrayList<>(4);
        for (int position = first; position < end; position = nodes.getLast().end) {
            long path = queries.paths[handles[position]];
            long key = Cell.computeKey(path, level);
            int nodeEnd = position;
            double minCutoff = 1;
            for (; nodeEnd < end && Cell.computeKey(queries.paths[handles[nodeEnd]], level) == key; nodeEnd++) {
                minCutoff = cutoffs[nodeEnd] < minCutoff ? cutoffs[nodeEnd] : minCutoff;
            }
            Cell cell = cells.computeIfAbsent(key, _ -> new Cell(path, level));
            cell.reserveTrucks(columnLength);
            boolean isLeaf = nodeEnd - position <= MAX_LEAF_SIZE || level == Cell.MAX_LEVEL;
            nodes.add(new Node(
                    cell, position, nodeEnd, minCutoff, isLeaf ? List.of() : buildLevel(level + 1, position, nodeEnd)));
            nodeCount++;
        }
        return nodes;
    }

    private void retainCells(List<Node> nodes, int level, Long2ObjectOpenHashMap<Cell> unusedCells) {
        for (Node node : nodes) {
            long key = Cell.computeKey(queries.paths[handles[node.first]], level);
            cells.put(key, unusedCells.remove(key));
            retainCells(node.children, level + 1, unusedCells);
        }
    }
}
