package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A segment tree over query indices. Each range of queries is stored at the fewest nodes that cover it exactly, so the entries of
 * a query are those of its leaf and the leaf's ancestors. Node 1 is the root, and the parent of a node is {@code node / 2}.
 */
final class IntervalIndex {
    /** A range is an entry, its first query index and the end of its query indices. */
    static final int RANGE_SIZE = 3;

    private final int queryCount;
    private final int leafCount;

    /** By node, the end of its part of {@link #entries}. */
    private final int[] ends;

    private final int[] entries;

    IntervalIndex(IntArrayList ranges, int queryCount) {
        this.queryCount = queryCount;
        leafCount = Integer.highestOneBit(Math.max(1, 2 * queryCount - 1));
        ends = new int[2 * leafCount];
        int[] nodes = new int[2 * Integer.SIZE];
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            for (int rank = findNodes(ranges, offset, nodes) - 1; rank >= 0; rank--) {
                ends[nodes[rank]]++;
            }
        }
        int entryCount = 0;
        for (int node = 0; node < ends.length; node++) {
            int start = entryCount;
            entryCount = Math.addExact(entryCount, ends[node]);
            ends[node] = start;
        }
        entries = new int[entryCount];
        for (int offset = 0; offset < ranges.size(); offset += RANGE_SIZE) {
            for (int rank = findNodes(ranges, offset, nodes) - 1; rank >= 0; rank--) {
                entries[ends[nodes[rank]]++] = ranges.getInt(offset);
            }
        }
    }

    int getLeaf(int queryIndex) {
        return leafCount + queryIndex;
    }

    /** The nodes below this number are not leaves. */
    int getInnerNodeCount() {
        return leafCount;
    }

    int getStart(int node) {
        return ends[node - 1];
    }

    int getEnd(int node) {
        return ends[node];
    }

    int getEntry(int position) {
        return entries[position];
    }

    /** Stores the nodes of the range at {@code offset} in {@code nodes}, and returns their number. */
    private int findNodes(IntArrayList ranges, int offset, int[] nodes) {
        int endQuery = ranges.getInt(offset + 2);
        int first = leafCount + ranges.getInt(offset + 1);
        // The unused leaves let a range that includes the last query take larger nodes.
        int end = leafCount + (endQuery == queryCount ? leafCount : endQuery);
        int nodeCount = 0;
        for (; first < end; first = (first + 1) >> 1, end >>= 1) {
            nodes[nodeCount] = first;
            nodeCount += first & 1;
            nodes[nodeCount] = end - 1;
            nodeCount += end & 1;
        }
        return nodeCount;
    }
}
