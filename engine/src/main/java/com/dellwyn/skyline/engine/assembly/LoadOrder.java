package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.stream.PartitionSummary;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Admits the partitions of an empty zone in waves, the nearest first. The filters from one wave hide most trucks of the
 * next, so the zone never holds what all partitions would ship without filters.
 */
final class LoadOrder {
    /** Each wave has this many times the trucks of all before it. */
    private static final int WAVE_GROWTH = 4;

    private int partitionCount;
    private final int firstWaveTruckCount;
    private final Map<Integer, PartitionSummary> waitingPartitions = new HashMap<>();
    private final BitSet isAdmitted = new BitSet();
    private long admittedTruckCount;

    LoadOrder(int partitionCount, int firstWaveTruckCount) {
        this.partitionCount = partitionCount;
        this.firstWaveTruckCount = firstWaveTruckCount;
    }

    boolean isAdmitted(int partition) {
        return isAdmitted.get(partition);
    }

    /** The new partitions are admitted at once. */
    void growPartitionCount(int newCount) {
        isAdmitted.set(partitionCount, newCount);
        partitionCount = newCount;
    }

    void addPartition(int partition, PartitionSummary summary) {
        if (!isAdmitted.get(partition)) {
            waitingPartitions.put(partition, summary);
        }
    }

    /** Admits the next wave if every partition has announced itself, and those admitted so far have their snapshots. */
    void advanceWave(IntPredicate hasSnapshot) {
        if (waitingPartitions.isEmpty()
                || waitingPartitions.size() + isAdmitted.cardinality() < partitionCount
                || !isAdmitted.stream().allMatch(hasSnapshot)) {
            return;
        }
        long endTruckCount = admittedTruckCount + Math.max(firstWaveTruckCount, WAVE_GROWTH * admittedTruckCount);
        for (var waiting : Map.copyOf(waitingPartitions).entrySet().stream()
                .sorted(Map.Entry.<Integer, PartitionSummary>comparingByValue(
                                Comparator.comparingDouble(PartitionSummary::chord))
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList()) {
            if (admittedTruckCount < endTruckCount) {
                admittedTruckCount += waiting.getValue().truckCount();
                isAdmitted.set(waiting.getKey());
                waitingPartitions.remove(waiting.getKey());
            }
        }
    }
}
