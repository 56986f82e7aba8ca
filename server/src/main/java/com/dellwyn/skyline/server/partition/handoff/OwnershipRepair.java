package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FencePeer;
import com.dellwyn.skyline.server.proto.partition.FinishRepair;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.PeerPosition;
import com.dellwyn.skyline.server.proto.partition.Reassign;
import com.dellwyn.skyline.server.proto.partition.Relocate;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives every truck one owner again, after a partition may have lost committed entries. It may then hold trucks that it
 * had released, and lack trucks that it had adopted, and directory entries. It serves nothing until the repair ends.
 *
 * <p>Every step is idempotent, so a repair starts again after any failure. docs/dev/recovery.md has the rules.
 */
public final class OwnershipRepair {
    private static final int MAX_REQUEST_TRUCK_COUNT = 10_000;

    /** The scans of all partitions together take about this many requests, which bounds the size of a response. */
    private static final int MIN_SCAN_COUNT = 32;

    private static final long HEAP_BYTES_PER_PERMIT = 256L << 20;
    private static final int MAX_PERMIT_COUNT = 4;

    private final LedPartition local;
    private final RemotePartitions remotes;
    private final Function<ClaimsRequest, Claims> claimReader;
    private final int partitionCount;
    private final int directoryCount;
    private final Semaphore permits;
    private final Map<Integer, PeerPosition> positions = new TreeMap<>();

    /** By partition, the ids that it had a row or a pointer for when it was scanned. */
    private List<IdFilter> filters = List.of();

    /** {@code claimReader} reads any partition linearizably. All repairs of a node share {@code permits}. */
    public OwnershipRepair(
            LedPartition local,
            RemotePartitions remotes,
            Function<ClaimsRequest, Claims> claimReader,
            int partitionCount,
            int directoryCount,
            Semaphore permits) {
        this.local = local;
        this.remotes = remotes;
        this.claimReader = claimReader;
        this.partitionCount = partitionCount;
        this.directoryCount = directoryCount;
        this.permits = permits;
    }

    /** Returns the permits that limit how many repairs hold truck ids and claims in a heap of {@code maxHeapBytes}. */
    public static Semaphore createPermits(long maxHeapBytes) {
        return new Semaphore(Math.clamp(maxHeapBytes / HEAP_BYTES_PER_PERMIT, 1, MAX_PERMIT_COUNT), true);
    }

    /** Returns whether a partition accepts {@code step} from another one during its own repair. */
    public static boolean isRepairStep(Command step) {
        return step.hasFencePeer() || step.getRelocate().getRepair();
    }

    /** Completes the partition's repair, if it has one. Blocks, and throws unless every partition has a leader. */
    public void repairOwnership() {
        long repairSequence = local.readState(state -> state.getRestarts().getRepairSequence());
        if (repairSequence == 0) {
            return;
        }
        if (local.readState(state -> state.getRestarts().isFencing(local.getPartition()))) {
            fenceLostEntries(repairSequence);
        }
        // A delayed adoption or grant from any lost log can still create a row, until that partition answers this.
        var _ = readPartitions(_ -> ClaimsRequest.newBuilder());
        List<Claims> fencedClaims = readPartitions(_ -> ClaimsRequest.newBuilder());
        // Other repairs wait for the fences, so those must not need a permit.
        Tasks.acquirePermit(permits);
        try {
            int bucketCount = Math.ceilDiv(MIN_SCAN_COUNT, partitionCount);
            for (int bucket = 0; bucket < bucketCount; bucket++) {
                Iterables.partition(listTruckIds(bucket, bucketCount, fencedClaims), MAX_REQUEST_TRUCK_COUNT)
                        .forEach(this::repairTrucks);
            }
        } finally {
            permits.release();
        }
        positions.remove(local.getPartition());
        local.commitCommand(
                Command.newBuilder().setFinishRepair(FinishRepair.newBuilder().addAllPeers(positions.values())));
    }

    /** A directory that lacks the entry for a kept row may meanwhile let another partition create the truck. */
    private void repairTrucks(List<ByteString> ids) {
        List<ByteString> pendingIds = ids;
        while (!pendingIds.isEmpty()) {
            Collection<TruckClaims> trucks = readStableClaims(pendingIds);
            reassignTrucks(trucks);
            pendingIds = trucks.stream()
                    .flatMap(truck -> truck
                            .selectOwner()
                            .filter(owner -> owner.getOwner() == local.getPartition() && truck.lacksEntry(owner))
                            .stream())
                    .map(Ownership::getTruckId)
                    .toList();
        }
    }

    private void fenceLostEntries(long repairSequence) {
        FencePeer fence = FencePeer.newBuilder()
                .setPeer(local.getPartition())
                .setRepairSequence(repairSequence)
                .build();
        var _ = remotes.callPartitions(
                listPartitions()
                        .filter(partition -> partition != local.getPartition())
                        .toList(),
                partition -> remotes.commitStep(partition, Command.newBuilder().setFencePeer(fence)));
        local.commitCommand(Command.newBuilder().setFencePeer(fence));
    }

    /** {@code fencedClaims} were read after all partitions had fenced their lost entries, and no scan may be older. */
    private Set<ByteString> listTruckIds(int bucket, int bucketCount, List<Claims> fencedClaims) {
        List<Claims> scans = readPartitions(partition -> ClaimsRequest.newBuilder()
                .setBucket(bucket)
                .setBucketCount(bucketCount)
                .setMinScanSequence(fencedClaims.get(partition).getPosition().getSequence()));
        if (bucket == 0) {
            filters =
                    scans.stream().map(scan -> new IdFilter(scan.getIdFilter())).toList();
        }
        Set<ByteString> ids = new LinkedHashSet<>();
        scans.forEach(scan -> ids.addAll(scan.getScannedTruckIdsList()));
        return ids;
    }

    /**
     * Partitions are read at different times, so a read can miss a truck that changes its owner meanwhile. That leaves a new
     * pointer, so two equal reads without a served row prove that there is none. A read asks only the partitions that can have
     * a claim: one that had none at its scan has got the truck by a handoff or a grant, so a pointer leads to it.
     */
    private Collection<TruckClaims> readStableClaims(List<ByteString> ids) {
        Map<ByteString, TruckClaims> claimsById = new LinkedHashMap<>();
        Map<ByteString, BitSet> pendingHolders = new LinkedHashMap<>();
        ids.forEach(id -> pendingHolders.put(id, findPossibleHolders(id)));
        while (!pendingHolders.isEmpty()) {
            readClaims(pendingHolders).forEach((id, claims) -> {
                BitSet holders = Objects.requireNonNull(pendingHolders.get(id));
                int askedCount = holders.cardinality();
                claims.pointers().values().forEach(pointer -> holders.set(pointer.getOwner()));
                boolean isStable = claims.equals(claimsById.put(id, claims))
                        || claims.findServedRow().isPresent();
                if (isStable && holders.cardinality() == askedCount) {
                    pendingHolders.remove(id);
                }
            });
        }
        return claimsById.values();
    }

    private BitSet findPossibleHolders(ByteString id) {
        long hash = TruckIds.computeHash(id);
        BitSet holders = new BitSet(partitionCount);
        holders.set(local.getPartition());
        holders.set(TruckIds.findDirectory(id, directoryCount));
        for (int partition = 0; partition < partitionCount; partition++) {
            if (filters.get(partition).mayContain(hash)) {
                holders.set(partition);
            }
        }
        return holders;
    }

    private Map<ByteString, TruckClaims> readClaims(Map<ByteString, BitSet> holdersById) {
        ListMultimap<Integer, ByteString> idsByPartition = ArrayListMultimap.create();
        holdersById.forEach((id, holders) -> holders.stream().forEach(partition -> idsByPartition.put(partition, id)));
        Map<ByteString, TruckClaims> claimsById = new LinkedHashMap<>();
        Set<Integer> repairingPartitions = new HashSet<>();
        holdersById
                .keySet()
                .forEach(id -> claimsById.put(
                        id,
                        new TruckClaims(
                                TruckIds.findDirectory(id, directoryCount),
                                repairingPartitions,
                                new ArrayList<>(),
                                new TreeMap<>())));
        Function<Ownership, TruckClaims> finder = claim -> Objects.requireNonNull(claimsById.get(claim.getTruckId()));
        List<Claims> claimsByPartition =
                readPartitions(partition -> ClaimsRequest.newBuilder().addAllTruckIds(idsByPartition.get(partition)));
        for (int partition = 0; partition < partitionCount; partition++) {
            Claims claims = claimsByPartition.get(partition);
            if (claims.getRepairing()) {
                repairingPartitions.add(partition);
            }
            claims.getRowsList().forEach(row -> finder.apply(row).rows().add(row));
            for (Ownership pointer : claims.getPointersList()) {
                finder.apply(pointer).pointers().put(partition, pointer);
            }
        }
        return claimsById;
    }

    /** Returns the claims by partition. */
    private List<Claims> readPartitions(IntFunction<ClaimsRequest.Builder> createRequest) {
        List<Claims> claims = remotes.callPartitions(
                listPartitions().toList(),
                partition -> claimReader.apply(createRequest
                        .apply(partition)
                        .setPartition(partition)
                        .setRepairedPartition(local.getPartition())
                        .setPartitionCount(partitionCount)
                        .build()));
        listPartitions()
                .forEach(partition ->
                        positions.put(partition, claims.get(partition).getPosition()));
        return claims;
    }

    private Stream<Integer> listPartitions() {
        return IntStream.range(0, partitionCount).boxed();
    }

    private void reassignTrucks(Collection<TruckClaims> trucks) {
        long sequence =
                Objects.requireNonNull(positions.get(local.getPartition())).getSequence();
        Reassign.Builder reassign = Reassign.newBuilder();
        Map<Integer, Relocate.Builder> relocatesByDirectory = new TreeMap<>();
        for (TruckClaims truck : trucks) {
            truck.selectOwner().ifPresent(owner -> {
                boolean isLost = !truck.hasRow(owner.getOwner());
                if (isLost) {
                    reassign.addLostTrucks(owner);
                } else {
                    reassign.addTrucks(owner);
                }
                int directory = truck.directory();
                if ((isLost || owner.getOwner() == local.getPartition()) && directory != local.getPartition()) {
                    relocatesByDirectory
                            .computeIfAbsent(
                                    directory,
                                    _ -> Relocate.newBuilder()
                                            .setRepair(true)
                                            .setSource(local.getPartition())
                                            .setSourceSequence(sequence))
                            .addTrucks(owner);
                }
            });
        }
        local.commitCommand(Command.newBuilder().setReassign(reassign));
        var _ = remotes.callPartitions(
                List.copyOf(relocatesByDirectory.keySet()),
                directory -> remotes.commitStep(
                        directory,
                        Command.newBuilder().setRelocate(Objects.requireNonNull(relocatesByDirectory.get(directory)))));
    }
}
