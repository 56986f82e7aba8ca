package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.proto.partition.Capture;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether one capture per partition forms a causally closed cut, and which copy of a truck counts in it. */
public final class ExportCut {
    private final List<Capture> captures;

    public ExportCut(List<Capture> captures) {
        this.captures = List.copyOf(captures);
    }

    /** Returns the partitions whose capture is older than another capture requires. */
    public Set<Integer> findLaggingPartitions() {
        Set<Integer> lagging = new TreeSet<>();
        for (Capture capture : captures) {
            capture.getDependenciesMap().forEach((partition, sequence) -> {
                if (partition >= captures.size()) {
                    throw Statuses.createUnknownPartition(partition);
                }
                if (captures.get(partition).getSequence() < sequence) {
                    lagging.add(partition);
                }
            });
        }
        return lagging;
    }

    /** Returns the captures by partition. */
    public List<Capture> getCaptures() {
        return captures;
    }

    /** Returns whether the cut may hold only a part of a restore. */
    public boolean hasLockedPartition() {
        return captures.stream().anyMatch(capture -> RestoreGate.isLocked(capture.getRestore()));
    }

    public List<Long> getSequences() {
        return captures.stream().map(Capture::getSequence).toList();
    }

    /** Returns the targets that have adopted trucks which {@code source} still holds. The target's copy counts. */
    public List<Integer> listExcludedTargets(int source) {
        return streamAdopted(source).map(Capture.FrozenTrucks::getTarget).toList();
    }

    public long countTrucks() {
        return countRows(Capture::getTruckCount, Capture.FrozenTrucks::getTruckCount);
    }

    public long countAbsentTrucks() {
        return countRows(Capture::getAbsentTruckCount, Capture.FrozenTrucks::getAbsentTruckCount);
    }

    private long countRows(ToLongFunction<Capture> storedCount, ToLongFunction<Capture.FrozenTrucks> frozenCount) {
        return IntStream.range(0, captures.size())
                .mapToLong(source -> storedCount.applyAsLong(captures.get(source))
                        - streamAdopted(source).mapToLong(frozenCount).sum())
                .sum();
    }

    private Stream<Capture.FrozenTrucks> streamAdopted(int source) {
        return captures.get(source).getFrozenList().stream()
                .filter(frozen -> captures.get(frozen.getTarget()).getAdoptedFreezeSequencesOrDefault(source, 0)
                        >= frozen.getFreezeSequence());
    }
}
