package com.dellwyn.skyline.server.partition.handoff;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TombstoneExpiry;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the rows that belong elsewhere, by a cyclic scan that covers both moving trucks and a redrawn region map. A
 * truck belongs to the region of its first fix, and a tombstone past retention to its directory. Not thread-safe.
 */
public final class HandoffPlanner {
    /** Trucks for one target. */
    public record Plan(int target, List<Ownership> trucks) {}

    private record WaitingTrucks(Set<Ownership> trucks, long firstScanNumber) {}

    private record Scan(RowRange rows, int slotCount, int truckCount, TombstoneExpiry expiry) {}

    /** Bounds the size of an entry, the trucks that are locked at once, and the engine's work per batch. */
    private static final int MAX_BATCH_TRUCK_COUNT = 500;

    /** A batch locks at most 1% of a partition's trucks, so that few requests wait for it, unless that is fewer. */
    private static final int MIN_BATCH_TRUCK_COUNT = 64;

    /**
     * A handoff costs four commits whatever its size, so a batch waits until it has this share of the partition's trucks,
     * or for {@link #MAX_WAIT_SCAN_COUNT} scans.
     */
    private static final double DUE_TRUCK_SHARE = 0.002;

    private static final int MAX_WAIT_SCAN_COUNT = 30;

    private static final int MAX_WAITING_TRUCK_COUNT = 4 * MAX_BATCH_TRUCK_COUNT;
    private static final int MIN_SCAN_SLOT_COUNT = 2_000;
    private static final int MAX_SCANS_PER_CYCLE = 30;

    /** A truck stays while its owner's region is this close along either axis of the cube face. */
    private static final double HYSTERESIS = 500 * Direction.METRE;

    private final LedPartition source;
    private final Duration tombstoneRetention;

    /** By target, in the order in which targets are served. */
    private final Map<Integer, WaitingTrucks> waitingTrucks = new LinkedHashMap<>();

    private Set<Integer> fullTargets = Set.of();
    private long scanNumber;
    private int nextSlot;
    private int lastFoundCount;
    private int cycleFoundCount;
    private int lastCycleFoundCount;
    private int truckCount;
    private long misplacedCount;

    public HandoffPlanner(LedPartition source, Duration tombstoneRetention) {
        this.tombstoneRetention = tombstoneRetention;
        this.source = source;
    }

    /** Scans the next rows, and returns the longest-waiting batch that is due for a target not in {@code busyTargets}. */
    public Optional<Plan> planHandoff(ClusterView view, Set<Integer> busyTargets) {
        scanNumber++;
        Scan scan = readScan();
        scanRows(scan, view);
        truckCount = scan.truckCount();
        cycleFoundCount += lastFoundCount;
        if (nextSlot == 0) {
            lastCycleFoundCount = cycleFoundCount;
            cycleFoundCount = 0;
        }
        misplacedCount = (long) lastFoundCount
                * scan.slotCount()
                / Math.max(MIN_SCAN_SLOT_COUNT, scan.rows().getSlotCount());
        return takeDueBatch(busyTargets);
    }

    /** Extrapolates the last scan to the whole partition, unless a cycle has found more, as when the rows are adjacent. */
    long estimateMisplacedCount() {
        return Math.max(misplacedCount, countFoundInCycle());
    }

    /** Like {@link #planHandoff}, but without a scan. */
    Optional<Plan> takeDueBatch(Set<Integer> busyTargets) {
        int maxBatchSize = Math.clamp(truckCount / 100, MIN_BATCH_TRUCK_COUNT, MAX_BATCH_TRUCK_COUNT);
        double dueTruckCount = Math.min(truckCount * DUE_TRUCK_SHARE, maxBatchSize);
        Optional<Integer> next = waitingTrucks.entrySet().stream()
                .filter(entry -> entry.getValue().trucks().size() >= dueTruckCount
                        || scanNumber - entry.getValue().firstScanNumber() >= MAX_WAIT_SCAN_COUNT)
                .map(Map.Entry::getKey)
                .filter(target -> !busyTargets.contains(target))
                .findFirst();
        return next.map(target -> {
            List<Ownership> trucks =
                    List.copyOf(requireNonNull(waitingTrucks.remove(target)).trucks());
            int batchSize = Math.min(trucks.size(), maxBatchSize);
            trucks.subList(batchSize, trucks.size()).forEach(truck -> addWaitingTruck(target, truck));
            return new Plan(target, trucks.subList(0, batchSize));
        });
    }

    /** Makes the next scans find only tombstones for {@code targets}. */
    void setFullTargets(Set<Integer> targets) {
        fullTargets = targets;
    }

    /** Returns those of {@code rows} that are not trucks. Thread-safe. */
    List<Ownership> selectTombstones(List<Ownership> rows) {
        return source.readState(state -> rows.stream()
                .filter(row -> {
                    int slot = state.getTrucks().findSlot(row.getTruckId());
                    return slot != RowTable.NO_SLOT
                            && !Rows.isTruck(state.getTrucks().getRow(slot));
                })
                .toList());
    }

    /** Returns whether the current or the last cycle of scans has found at least a small batch of rows that belong elsewhere. */
    public boolean hasBacklog() {
        return countFoundInCycle() >= MIN_BATCH_TRUCK_COUNT;
    }

    private int countFoundInCycle() {
        return Math.max(cycleFoundCount, lastCycleFoundCount);
    }

    private Scan readScan() {
        int firstSlot = nextSlot;
        Scan scan = source.readState(state -> {
            RowTable trucks = state.getTrucks();
            int scanCount = Math.max(MIN_SCAN_SLOT_COUNT, trucks.getSlotCount() / MAX_SCANS_PER_CYCLE);
            return new Scan(
                    trucks.copyRange(firstSlot, scanCount),
                    trucks.getSlotCount(),
                    trucks.getTruckCount(),
                    state.createTombstoneExpiry(tombstoneRetention.toMillis()));
        });
        int endSlot = firstSlot + scan.rows().getSlotCount();
        nextSlot = endSlot < scan.slotCount() ? endSlot : 0;
        return scan;
    }

    private void scanRows(Scan scan, ClusterView view) {
        lastFoundCount = 0;
        for (int index = 0; index < scan.rows().getSlotCount(); index++) {
            byte[] row = scan.rows().getRow(index);
            int target = row == null ? source.getPartition() : selectOwner(row, view, scan.expiry());
            if (target != source.getPartition()) {
                lastFoundCount++;
                addWaitingTruck(target, scan.rows().toOwnership(index));
            }
        }
    }

    private void addWaitingTruck(int target, Ownership truck) {
        Set<Ownership> trucks = waitingTrucks
                .computeIfAbsent(target, _ -> new WaitingTrucks(new LinkedHashSet<>(), scanNumber))
                .trucks();
        if (trucks.size() < MAX_WAITING_TRUCK_COUNT) {
            trucks.add(truck);
        }
    }

    private int selectOwner(byte[] row, ClusterView view, TombstoneExpiry expiry) {
        int owner = source.getPartition();
        if (!Rows.isTruck(row)) {
            return expiry.isDue(row) ? TruckIds.findDirectory(Rows.getId(row), view.getDirectoryCount()) : owner;
        }
        FacePoint position = FacePoint.fromE7(TruckRecord.getLatE7(row, 0), TruckRecord.getLonE7(row, 0));
        int region = view.findRegion(position);
        boolean stays = region == owner
                || fullTargets.contains(region)
                || view.findRegion(shiftPosition(position, HYSTERESIS, 0)) == owner
                || view.findRegion(shiftPosition(position, -HYSTERESIS, 0)) == owner
                || view.findRegion(shiftPosition(position, 0, HYSTERESIS)) == owner
                || view.findRegion(shiftPosition(position, 0, -HYSTERESIS)) == owner;
        return stays ? owner : region;
    }

    private static FacePoint shiftPosition(FacePoint position, double deltaU, double deltaV) {
        return new FacePoint(
                position.face(), Math.clamp(position.u() + deltaU, -1, 1), Math.clamp(position.v() + deltaV, -1, 1));
    }
}
