package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The committed logs of all partitions, with updates and four-step handoffs, and the fleet that each cut stands for.
 */
final class SimulatedLogs {
    /** The copy of a truck that a partition shows after an entry, or null if it shows none. */
    record Copy(String truckId, @Nullable Truck truck) {}

    /** The entry at index i of a log has the sequence i + 1. */
    record Entry(List<Copy> copies, Map<Integer, Long> dependencies) {}

    private record Change(int partition, long sequence, Copy copy) {}

    /** {@code step} counts the entries so far: freeze, adopt, release, and last settle. */
    private record Handoff(int source, int target, int step, long lastSequence) {}

    private final SplittableRandom random;
    private final Scenario scenario;
    private final List<List<Entry>> logs = new ArrayList<>();

    /** In version order. */
    private final List<Change> changes = new ArrayList<>();

    private final Map<String, Truck> trucks = new HashMap<>();
    private final Map<String, Integer> owners = new HashMap<>();
    private final Map<String, Handoff> handoffs = new LinkedHashMap<>();
    private final int idCount;

    SimulatedLogs(SplittableRandom random, Scenario scenario, int partitionCount, int idCount) {
        this.random = random;
        this.scenario = scenario;
        this.idCount = idCount;
        for (int partition = 0; partition < partitionCount; partition++) {
            logs.add(new ArrayList<>());
        }
    }

    int getPartitionCount() {
        return logs.size();
    }

    List<Entry> getLog(int partition) {
        return logs.get(partition);
    }

    /** Commits {@code updateCount} random updates, one entry per partition. */
    void commitUpdates(int updateCount) {
        Map<Integer, List<Copy>> copiesByPartition = new HashMap<>();
        for (int count = 0; count < updateCount; count++) {
            String truckId = "T" + random.nextInt(idCount);
            if (handoffs.containsKey(truckId)) {
                continue;
            }
            int owner = owners.computeIfAbsent(truckId, unused -> random.nextInt(logs.size()));
            Truck truck = trucks.compute(truckId, (id, previous) -> {
                if (previous == null) {
                    return scenario.drawTruck(id);
                }
                return random.nextInt(6) == 0 ? null : scenario.drawChange(previous);
            });
            Copy copy = new Copy(truckId, truck);
            copiesByPartition
                    .computeIfAbsent(owner, unused -> new ArrayList<>())
                    .add(copy);
            changes.add(new Change(owner, getLog(owner).size() + 1L, copy));
        }
        copiesByPartition.forEach((partition, copies) -> appendEntry(partition, copies, Map.of()));
    }

    void startHandoff() {
        String truckId = "T" + random.nextInt(idCount);
        int source = owners.getOrDefault(truckId, -1);
        int target = random.nextInt(logs.size());
        if (trucks.containsKey(truckId) && !handoffs.containsKey(truckId) && source != target) {
            handoffs.put(truckId, new Handoff(source, target, 1, appendEntry(source, List.of(), Map.of())));
        }
    }

    void advanceHandoff() {
        if (handoffs.isEmpty()) {
            return;
        }
        String truckId = List.copyOf(handoffs.keySet()).get(random.nextInt(handoffs.size()));
        handoffs.computeIfPresent(truckId, this::commitHandoffStep);
    }

    /** Returns the highest-version state of each truck within {@code cut}. */
    Oracle createOracle(long[] cut) {
        Map<String, Copy> latest = new HashMap<>();
        for (Change change : changes) {
            if (change.sequence() <= cut[change.partition()]) {
                latest.put(change.copy().truckId(), change.copy());
            }
        }
        Oracle oracle = new Oracle();
        for (Copy copy : latest.values()) {
            if (copy.truck() != null) {
                oracle.putTruck(copy.truck());
            }
        }
        return oracle;
    }

    private @Nullable Handoff commitHandoffStep(String truckId, Handoff handoff) {
        boolean isRelease = handoff.step() == 2;
        int partition = isRelease ? handoff.source() : handoff.target();
        Map<Integer, Long> dependency = Map.of(isRelease ? handoff.target() : handoff.source(), handoff.lastSequence());
        if (handoff.step() == 3) {
            appendEntry(partition, List.of(), dependency);
            owners.put(truckId, partition);
            return null;
        }
        long sequence =
                appendEntry(partition, List.of(new Copy(truckId, isRelease ? null : trucks.get(truckId))), dependency);
        return new Handoff(handoff.source(), handoff.target(), handoff.step() + 1, sequence);
    }

    private long appendEntry(int partition, List<Copy> copies, Map<Integer, Long> dependencies) {
        getLog(partition).add(new Entry(copies, dependencies));
        return getLog(partition).size();
    }
}
