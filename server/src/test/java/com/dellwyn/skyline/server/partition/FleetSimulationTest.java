package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.GrantCollector;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.ReadTruckRequest;
import com.dellwyn.skyline.server.proto.partition.ReadTruckResponse;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves updates, handoffs, crashes, repeated commands, snapshots and expiry, and compares with a model. */
class FleetSimulationTest {
    private static final int PARTITION_COUNT = 3;
    private static final int TRUCK_COUNT = 6;
    private static final Duration POSITION_TTL = Duration.ofHours(20);

    /** An operation in the network. It may wait for any number of steps, and so may its grant. */
    private record Message(int partition, ByteString id, List<FieldUpdate> updates, boolean isLookup, Grant grant) {}

    private final SimulatedFleet fleet = new SimulatedFleet(PARTITION_COUNT);
    private final Map<ByteString, ModelTruck> models = new HashMap<>();
    private final Map<ByteString, Long> versions = new HashMap<>();
    private final List<Message> messages = new ArrayList<>();
    private final List<Message> grantedMessages = new ArrayList<>();
    private Random random;
    private long nowMs;
    private boolean isUpgraded;
    private boolean revokesGrants;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("skyline.seeds", 60));
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.MethodSource("listSeeds")
    void everyOutcomeReadAndClosedCutMatchesTheModel(int seed) {
        runSimulation(seed, 0);
    }

    /** The upgrade finds handoffs in flight, grants in the network, and removals that only directories remember. */
    @ParameterizedTest
    @org.junit.jupiter.params.provider.MethodSource("listSeeds")
    void upgradeFromFormatSixAtAnyStepMatchesTheModel(int seed) {
        runSimulation(seed, 100 + 20 * (seed % 60));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void revocationOfUnusedGrantsMatchesTheModel(int seed) {
        revokesGrants = true;
        runSimulation(seed, 0);
    }

    private void runSimulation(int seed, int upgradeStep) {
        random = new Random(seed);
        fleet.partitions.forEach(partition -> partition.formatVersion = 6);
        for (int step = 0; step < 1_500; step++) {
            if (step == upgradeStep) {
                fleet.upgradePartitions();
                isUpgraded = true;
            }
            nowMs += random.nextInt(10) == 0 ? 1 : 0;
            fleet.partitions.forEach(partition -> partition.nowMs = nowMs);
            runRandomStep();
            if (revokesGrants) {
                refuseCreation(selectId());
                runWithCrash(() -> collectGrants(random.nextInt(PARTITION_COUNT)));
            }
            forgetFreedRows();
            fleet.partitions.forEach(partition -> {
                partition.expiredIds.forEach(id -> getModel(id).markExpired());
                partition.expiredIds.clear();
            });
            assertReadMatchesModel(selectId());
        }
        for (int index = 0; index < 200; index++) {
            fleet.assertCutIsConsistent(fleet.partitions.stream()
                    .mapToLong(
                            partition -> random.nextBoolean() ? 0 : random.nextLong(partition.state.getSequence() + 1))
                    .toArray());
        }
        IntStream.range(0, PARTITION_COUNT).forEach(fleet::finishHandoffs);
        IntStream.range(0, revokesGrants ? PARTITION_COUNT : 0).forEach(this::collectGrants);
        for (int count = 0; !messages.isEmpty(); count++) {
            assertThat(count).as("deliveries without faults").isLessThan(10_000);
            deliverMessage(messages.removeFirst());
        }
    }

    private void runRandomStep() {
        int partition = random.nextInt(PARTITION_COUNT);
        switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                messages.add(new Message(partition, selectId(), createUpdates(), false, Grant.getDefaultInstance()));
            case 3 -> runWithCrash(() -> moveRows(partition));
            case 4 -> runWithCrash(() -> fleet.finishHandoffs(partition));
            case 5 -> fleet.redeliverCommand(random);
            case 6 -> fleet.partitions.get(partition).restartFromSnapshot();
            case 7 -> runWithCrash(() -> collectRows(partition));
            case 8 -> {
                assertThat(SimulatedFleet.exportRows(fleet.capturePartitions()).orElseThrow())
                        .extracting(Rows::getId)
                        .containsAll(models.keySet().stream()
                                .filter(id -> isUpgraded && getModel(id).wasRemoved())
                                .toList());
                assertThat(SimulatedFleet.exportIds(fleet.capturePartitions()).orElseThrow())
                        .containsExactlyInAnyOrderElementsOf(models.keySet().stream()
                                .filter(id -> getModel(id).exists())
                                .toList());
            }
            case 9 -> {
                if (!grantedMessages.isEmpty()) {
                    Message old = grantedMessages.get(random.nextInt(grantedMessages.size()));
                    messages.add(new Message(old.partition(), old.id(), createUpdates(), false, old.grant()));
                }
            }
            default -> {
                if (!messages.isEmpty()) {
                    deliverMessage(messages.remove(random.nextInt(messages.size())));
                }
            }
        }
    }

    /** The grant stays in the network for later updates. */
    private void refuseCreation(ByteString id) {
        Redirect redirect = fleet.sendRefusedUpdate(id, random.nextInt(PARTITION_COUNT));
        grantedMessages.add(new Message(redirect.getOwner(), id, List.of(), false, redirect.getGrant()));
    }

    private void collectGrants(int partition) {
        new GrantCollector(fleet.createLeader(partition), fleet).collectGrants(PARTITION_COUNT);
    }

    private void moveRows(int source) {
        List<Ownership> rows = fleet.partitions.get(source).listRows().stream()
                .filter(_ -> random.nextBoolean())
                .toList();
        new HandoffProtocol(fleet.createLeader(source), fleet)
                .moveTrucks((source + random.nextInt(1, PARTITION_COUNT)) % PARTITION_COUNT, rows);
    }

    private void collectRows(int partition) {
        fleet.partitions.get(partition).advanceAge(Duration.ofHours(random.nextInt(30)));
        RowCollector collector = new RowCollector(fleet.createLeader(partition), fleet);
        collector.expireTombstones(Duration.ofHours(24), PARTITION_COUNT);
        if (random.nextBoolean()) {
            collector.recordAge();
        }
        collector.expirePositions(POSITION_TTL);
        collector.dropPointers(PARTITION_COUNT);
    }

    private void runWithCrash(Runnable task) {
        fleet.crashCountdown = random.nextInt(14);
        try {
            task.run();
        } catch (StatusRuntimeException exception) {
            assertThat(exception.getStatus()).isEqualTo(Status.UNAVAILABLE);
        }
        fleet.crashCountdown = -1;
    }

    private void forgetFreedRows() {
        models.forEach((id, model) -> {
            if (fleet.partitions.stream()
                    .allMatch(partition ->
                            partition.state.findOwnedTrucks(List.of(id)).isEmpty())) {
                model.forgetTombstone(!isUpgraded);
            }
        });
    }

    private void deliverMessage(Message message) {
        ByteString id = message.id();
        ModelTruck model = getModel(id);
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        SimulatedPartition partition = fleet.partitions.get(message.partition());
        BatchResult result = partition.executeOperation(
                message.isLookup()
                        ? operation.setFirstOwner(random.nextInt(PARTITION_COUNT))
                        : operation.setGrant(message.grant()).addAllUpdates(message.updates()));
        switch (result.getOutcomes(0)) {
            case NOT_OWNER ->
                messages.add(new Message(
                        TruckIds.findDirectory(id, PARTITION_COUNT), id, message.updates(), true, message.grant()));
            case IN_HANDOFF -> messages.add(message);
            case REDIRECTED -> {
                Redirect redirect = result.getRedirects(0);
                messages.add(new Message(redirect.getOwner(), id, message.updates(), false, redirect.getGrant()));
                grantedMessages.add(messages.getLast());
            }
            default -> {
                assertThat(result.getOutcomesList())
                        .isEqualTo(message.updates().stream()
                                .map(update -> model.applyUpdate(update, nowMs))
                                .toList());
                if (result.getOutcomesList().contains(Outcome.APPLIED)) {
                    long version =
                            Rows.getVersion(partition.frames.getLast().changes().get(id));
                    assertThat(version).isGreaterThan(versions.getOrDefault(id, 0L));
                    versions.put(id, version);
                }
            }
        }
    }

    private void assertReadMatchesModel(ByteString id) {
        ReadTruckRequest.Builder request =
                ReadTruckRequest.newBuilder().setTruckId(id).setPartition(random.nextInt(PARTITION_COUNT));
        for (int hop = 0; ; hop++) {
            assertThat(hop).as("redirects").isLessThan(4 * PARTITION_COUNT);
            ReadTruckResponse response =
                    fleet.partitions.get(request.getPartition()).state.readTruck(request.build());
            if (response.hasRow()) {
                getModel(id).assertMatches(response.getRow().toByteArray());
                return;
            }
            if (response.hasAbsent()) {
                assertThat(getModel(id).exists()).isFalse();
                return;
            }
            request.setDirectory(!response.hasRedirect())
                    .setGrant(response.getRedirect().getGrant())
                    .setPartition(
                            response.hasRedirect()
                                    ? response.getRedirect().getOwner()
                                    : TruckIds.findDirectory(id, PARTITION_COUNT));
        }
    }

    private List<FieldUpdate> createUpdates() {
        return Stream.generate(() -> TestUpdates.createRandomUpdate(random, nowMs))
                .map(update -> isUpgraded ? TestUpdates.addRandomLabels(update, random) : update)
                .limit(random.nextInt(1, 4))
                .toList();
    }

    private ByteString selectId() {
        return ByteString.copyFromUtf8("truck-" + random.nextInt(TRUCK_COUNT));
    }

    private ModelTruck getModel(ByteString id) {
        return models.computeIfAbsent(id, _ -> new ModelTruck());
    }
}
