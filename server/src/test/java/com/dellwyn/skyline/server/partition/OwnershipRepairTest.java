package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.partition.handoff.ClaimReader;
import com.dellwyn.skyline.server.partition.handoff.GrantCollector;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.handoff.OwnershipRepair;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Directory;
import com.dellwyn.skyline.server.partition.state.Effects;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FencePeer;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Truncates the logs of random partitions, and interleaves their repairs with updates, handoffs and delayed messages. */
class OwnershipRepairTest implements RemotePartitions {
    private static final int PARTITION_COUNT = 4;
    private static final List<ByteString> IDS = IntStream.range(0, 6)
            .mapToObj(index -> ByteString.copyFromUtf8("truck-" + index))
            .toList();

    private record Step(int partition, Command command) {}

    private record IssuedGrant(ByteString id, Redirect redirect) {}

    private final List<Partition> partitions =
            IntStream.range(0, PARTITION_COUNT).mapToObj(Partition::new).toList();
    private final List<Step> sentSteps = new ArrayList<>();
    private final List<IssuedGrant> issuedGrants = new ArrayList<>();

    /** By truck, the time of its last update since the last loss. */
    private final Map<ByteString, Long> acknowledgedTimesMs = new HashMap<>();

    /** By truck, the version of its last update, which may be lost. */
    private final Map<ByteString, Long> versions = new HashMap<>();

    private final Set<ByteString> survivingIds = new HashSet<>();
    private final Set<Partition> busyPartitions = new HashSet<>();
    private final Semaphore repairPermits = new Semaphore(PARTITION_COUNT);
    private Random random;
    private long nowMs;
    private boolean hasFaults = true;
    private boolean revokesGrants;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("skyline.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyTruckHasOneOwnerAndKeepsItsLaterUpdates(int seed) {
        random = new Random(seed);
        for (int round = 0; round < 8; round++) {
            for (int step = 0; step < 120; step++) {
                if (random.nextInt(60) == 0) {
                    truncateLogs();
                }
                runRandomTask();
            }
            hasFaults = false;
            for (int count = 0; partitions.stream().anyMatch(Partition::isRepairing); count++) {
                assertThat(count).as("tasks without faults").isLessThan(1_000);
                runRandomTask();
            }
            assertThat(repairPermits.availablePermits()).isEqualTo(PARTITION_COUNT);
            partitions.forEach(this::finishHandoffs);
            partitions.stream().filter(_ -> revokesGrants).forEach(this::collectGrants);
            for (ByteString id : IDS) {
                assertThat(listRows(id, partitions))
                        .as(id.toStringUtf8())
                        .hasSizeBetween(survivingIds.contains(id) ? 1 : 0, 1);
                for (Partition first : partitions) {
                    assertThat(sendUpdate(
                                    id,
                                    Redirect.newBuilder().setOwner(first.number).build()))
                            .isTrue();
                }
            }
            hasFaults = true;
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revocationOfUnusedGrantsLeavesOneOwner(int seed) {
        revokesGrants = true;
        everyTruckHasOneOwnerAndKeepsItsLaterUpdates(seed);
    }

    @Test
    void repairReadsTrucksOnlyWithAPermit() {
        random = new Random(0);
        hasFaults = false;
        IDS.forEach(id -> sendUpdate(id, Redirect.getDefaultInstance()));
        Partition partition = partitions.getFirst();
        partition.truncateLog();
        List<Integer> freePermitCounts = new ArrayList<>();
        Function<ClaimsRequest, Claims> claimReader = request -> {
            if (request.getBucketCount() > 0 || request.getTruckIdsCount() > 0) {
                freePermitCounts.add(repairPermits.availablePermits());
            }
            return readClaims(request);
        };

        new OwnershipRepair(partition, this, claimReader, PARTITION_COUNT, PARTITION_COUNT, repairPermits)
                .repairOwnership();

        assertThat(freePermitCounts).containsOnly(PARTITION_COUNT - 1);
    }

    /** Each partition would otherwise retry a settlement with each other one until that has finished its repair. */
    @Test
    void handoffsThatARepairHasEndedNeedNoSettlement() {
        random = new Random(0);
        hasFaults = false;
        partitions.forEach(Partition::truncateLog);
        partitions.forEach(partition -> partitions.forEach(peer -> partition.applyCommand(Command.newBuilder()
                .setFencePeer(FencePeer.newBuilder()
                        .setPeer(peer.number)
                        .setRepairSequence(peer.state.getRestarts().getRepairSequence())))));
        repairOwnership(partitions.getFirst());
        sentSteps.clear();

        finishHandoffs(partitions.getFirst());

        assertThat(sentSteps).isEmpty();
    }

    @Override
    public void requireQuorum(int partition) {
        failIf(partitions.get(partition).isRepairing());
    }

    @Override
    public long commitStep(int partition, Command.Builder step) {
        sentSteps.add(new Step(partition, step.build()));
        injectFaults();
        failIf(partitions.get(partition).isRepairing() && !OwnershipRepair.isRepairStep(step.build()));
        long sequence = partitions.get(partition).applyCommand(step).requireAccepted();
        injectFaults();
        return sequence;
    }

    private void truncateLogs() {
        nowMs += Duration.ofHours(1).toMillis();
        survivingIds.addAll(IDS);
        survivingIds.removeIf(id -> listRows(id, partitions).isEmpty());
        partitions.stream().filter(_ -> random.nextInt(3) == 0).forEach(Partition::truncateLog);
        acknowledgedTimesMs.clear();
        survivingIds.removeIf(id -> listRows(id, partitions).isEmpty());
    }

    private void runRandomTask() {
        Partition partition = selectElement(partitions);
        if (!busyPartitions.add(partition)) {
            return;
        }
        try {
            if (partition.isRepairing()) {
                repairOwnership(partition);
            } else if (revokesGrants && random.nextInt(3) > 0) {
                refuseCreation(selectElement(IDS), partition);
                collectGrants(partition);
            } else {
                runServingTask(partition);
            }
        } catch (StatusRuntimeException exception) {
            assertThat(exception.getStatus().getCode()).isIn(Status.Code.UNAVAILABLE, Status.Code.ABORTED);
        }
        busyPartitions.remove(partition);
        IDS.forEach(this::assertServedRowsAreCurrent);
    }

    private void refuseCreation(ByteString id, Partition firstOwner) {
        Partition directory = partitions.get(TruckIds.findDirectory(id, PARTITION_COUNT));
        failIf(directory.isRepairing());
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        Redirect redirect = directory
                .executeOperation(operation.clone().setFirstOwner(firstOwner.number))
                .getRedirects(0);
        issuedGrants.add(new IssuedGrant(id, redirect));
        Partition owner = partitions.get(redirect.getOwner());
        failIf(owner.isRepairing());
        owner.executeOperation(operation.setGrant(redirect.getGrant()).addUpdates(SimulatedFleet.REFUSED_UPDATE));
    }

    private boolean hasRevokedGrant(ByteString id) {
        return partitions.stream()
                .map(partition -> partition.state.getPointers())
                .anyMatch(pointers -> pointers.findSlot(id) != RowTable.NO_SLOT
                        && Rows.getPointerAgeMs(pointers.getRow(pointers.findSlot(id))) == Directory.REVOCATION_AGE_MS);
    }

    private void collectGrants(Partition partition) {
        new GrantCollector(partition, this).collectGrants(PARTITION_COUNT);
    }

    private void runServingTask(Partition partition) {
        int choice = random.nextInt(10);
        if (choice < 4) {
            List<Ownership> trucks = partition.state.findOwnedTrucks(IDS).stream()
                    .filter(_ -> random.nextBoolean())
                    .toList();
            new HandoffProtocol(partition, this)
                    .moveTrucks((partition.number + random.nextInt(1, PARTITION_COUNT)) % PARTITION_COUNT, trucks);
        } else if (choice == 4) {
            finishHandoffs(partition);
        } else if (choice == 5) {
            // One attempt of a repair is much shorter than the retention of a pointer.
            long elapsedMs = busyPartitions.size() == 1 ? Duration.ofMinutes(3).toMillis() : 0;
            partition.applyCommand(
                    Command.newBuilder().setElapsedMs(elapsedMs).setUpdates(UpdateBatches.getDefaultInstance()));
            new RowCollector(partition, this).dropPointers(PARTITION_COUNT);
        } else if (choice == 6 && !sentSteps.isEmpty()) {
            Step step = selectElement(sentSteps);
            commitStep(step.partition(), step.command().toBuilder());
        } else if (choice == 7 && !issuedGrants.isEmpty()) {
            IssuedGrant grant = selectElement(issuedGrants);
            sendUpdate(grant.id(), grant.redirect());
        } else {
            sendUpdate(
                    selectElement(IDS),
                    Redirect.newBuilder().setOwner(partition.number).build());
        }
    }

    /** Fails the calling task, or runs other tasks before it continues. */
    private void injectFaults() {
        if (hasFaults) {
            failIf(random.nextInt(busyPartitions.stream().anyMatch(Partition::isRepairing) ? 200 : 10) == 0);
            if (random.nextInt(2 * busyPartitions.size()) == 0) {
                runRandomTask();
            }
        }
    }

    private void repairOwnership(Partition partition) {
        new OwnershipRepair(partition, this, this::readClaims, PARTITION_COUNT, PARTITION_COUNT, repairPermits)
                .repairOwnership();
    }

    private Claims readClaims(ClaimsRequest request) {
        injectFaults();
        Partition partition = partitions.get(request.getPartition());
        return partition
                .claimReader
                .captureClaims(partition.state, request, PARTITION_COUNT)
                .get();
    }

    private void finishHandoffs(Partition partition) {
        HandoffProtocol protocol = new HandoffProtocol(partition, this);
        protocol.listUnsettledTargets().forEach(protocol::finishHandoff);
    }

    /** Routes a full update as a gateway does. Returns false if it meets a handoff or a repair. */
    private boolean sendUpdate(ByteString id, Redirect firstHop) {
        Redirect next = firstHop;
        for (int hopCount = 0; hopCount < 4 * PARTITION_COUNT; hopCount++) {
            Partition partition =
                    partitions.get(next == null ? TruckIds.findDirectory(id, PARTITION_COUNT) : next.getOwner());
            if (partition.isRepairing()) {
                return false;
            }
            Operation.Builder operation = Operation.newBuilder().setTruckId(id);
            long timeMs = ++nowMs;
            BatchResult result = partition.executeOperation(
                    next == null
                            ? operation.setFirstOwner(random.nextInt(PARTITION_COUNT))
                            : operation
                                    .setGrant(next.getGrant())
                                    .addUpdates(TestUpdates.createStoredTruck(0).toBuilder()
                                            .setTimeMs(timeMs)));
            if (result.getOutcomes(0) == Outcome.APPLIED) {
                acknowledgedTimesMs.put(id, timeMs);
                assertServedRowsAreCurrent(id);
                long version = Rows.getVersion(listRows(id, List.of(partition)).getFirst());
                assertThat(version)
                        .as("the version of %s", id.toStringUtf8())
                        .isGreaterThan(versions.getOrDefault(id, 0L));
                versions.put(id, version);
                return true;
            }
            if (result.getOutcomes(0) == Outcome.IN_HANDOFF) {
                return false;
            }
            next = result.getRedirectsCount() == 0 ? null : result.getRedirects(0);
            if (next != null && next.hasGrant()) {
                issuedGrants.add(new IssuedGrant(id, next));
            }
        }
        // The directory has yet to learn of a revocation.
        failIf(revokesGrants && hasRevokedGrant(id));
        throw new AssertionError("the redirects of " + id.toStringUtf8() + " form a cycle");
    }

    private void assertServedRowsAreCurrent(ByteString id) {
        if (acknowledgedTimesMs.containsKey(id)) {
            assertThat(listRows(
                            id,
                            partitions.stream()
                                    .filter(partition -> !partition.isRepairing())
                                    .toList()))
                    .as("the copies of %s", id.toStringUtf8())
                    .extracting(row -> Rows.getTimeMs(row, Field.FIXES))
                    .containsOnly(acknowledgedTimesMs.get(id));
        }
    }

    private static List<byte[]> listRows(ByteString id, List<Partition> owners) {
        return owners.stream()
                .map(partition -> partition.state.getTrucks())
                .filter(trucks -> trucks.findSlot(id) >= 0)
                .map(trucks -> trucks.getRow(trucks.findSlot(id)))
                .toList();
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static void failIf(boolean isUnavailable) {
        if (isUnavailable) {
            throw Status.UNAVAILABLE.asRuntimeException();
        }
    }

    private final class Partition implements LedPartition {
        final ClaimReader claimReader = new ClaimReader(() -> 0);
        final int number;
        PartitionState state;
        private final List<Command> log = new ArrayList<>();
        private int incarnation;

        Partition(int number) {
            this.number = number;
            state = new PartitionState(number);
        }

        @Override
        public int getPartition() {
            return number;
        }

        @Override
        public <T> T readState(Function<PartitionState, T> reader) {
            return reader.apply(state);
        }

        @Override
        public long commitCommand(Command.Builder command) {
            injectFaults();
            return applyCommand(command).requireAccepted();
        }

        boolean isRepairing() {
            return state.getRestarts().isRepairing();
        }

        BatchResult executeOperation(Operation.Builder operation) {
            UpdateBatch.Builder batch = UpdateBatch.newBuilder()
                    .setNumber(nowMs)
                    .setFirstPendingNumber(nowMs)
                    .addOperations(operation);
            return applyCommand(Command.newBuilder()
                            .setUpdates(UpdateBatches.newBuilder().addBatches(batch)))
                    .getBatchResults()
                    .getFirst();
        }

        Effects applyCommand(Command.Builder command) {
            return appendEntry(command.setFormatVersion(revokesGrants ? VersionRange.VERSION_8 : Formats.VERSION)
                    .setTimeMs(++nowMs)
                    .build());
        }

        void truncateLog() {
            int lostCount = random.nextInt(1 + (random.nextBoolean() ? log.size() : Math.min(log.size(), 8)));
            List<Command> survivingEntries =
                    List.copyOf(log.subList(0, random.nextInt(8) == 0 ? 0 : log.size() - lostCount));
            log.clear();
            state = new PartitionState(number);
            survivingEntries.forEach(this::appendEntry);
            applyCommand(Command.newBuilder()
                    .setRestart(state.getRestarts()
                            .planRestart(
                                    state.getSequence(), ++incarnation, false, Sequences.deriveBase("", number), nowMs)
                            .orElseThrow()));
            state = Snapshots.restoreState(number, Snapshots.captureState(state).get());
        }

        private Effects appendEntry(Command command) {
            log.add(command);
            return state.apply(state.getRestarts().assignSequence(state.getSequence(), log.size(), command), command);
        }
    }
}
