package com.dellwyn.skyline.bench.measure;

import com.dellwyn.skyline.server.node.NodeConfig;
import java.util.Arrays;
import java.util.List;

/** Comparisons of cuts. A missing entry is 0, as in a cut from before partitions were added. */
public final class Cuts {
    private Cuts() {}

    public static long[] toArray(List<Long> cut) {
        return cut.stream().mapToLong(Long::longValue).toArray();
    }

    /** Returns the cut that includes every sequence. */
    static long[] createUnbounded() {
        long[] cut = new long[NodeConfig.MAX_PARTITION_COUNT];
        Arrays.fill(cut, Long.MAX_VALUE);
        return cut;
    }

    public static boolean includesSequence(long[] cut, int partition, long sequence) {
        return sequence <= (partition < cut.length ? cut[partition] : 0);
    }

    /** Raises one entry to at least {@code sequence}, and returns {@code cut}, or a longer copy if it lacks that entry. */
    public static long[] raiseSequence(long[] cut, int partition, long sequence) {
        long[] raised = partition < cut.length ? cut : Arrays.copyOf(cut, partition + 1);
        raised[partition] = Math.max(raised[partition], sequence);
        return raised;
    }

    /** Returns whether no component of {@code cut} is below that of {@code other}. */
    public static boolean includesCut(long[] cut, long[] other) {
        for (int partition = 0; partition < other.length; partition++) {
            if (!includesSequence(cut, partition, other[partition])) {
                return false;
            }
        }
        return true;
    }
}
