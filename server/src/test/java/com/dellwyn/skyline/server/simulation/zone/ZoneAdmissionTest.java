package com.dellwyn.skyline.server.simulation.zone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node whose heap has room for the zones of two of three equipment names. A query's key is the index of its name. */
final class ZoneAdmissionTest {
    private static final long HEAP_BYTES = 23 << 20;
    private static final int NAME_COUNT = 3;
    private static final int TRUCKS_PER_NAME = 5_000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private StateView view = createView();
    private final ZoneNode node = startNode(1, HEAP_BYTES);
    private final Recorder recorder = new Recorder();
    private final ClientCall<QueryCommands, ZoneFrames> call =
            GatewayModel.startCall(network.createChannels(new SimulatedProcess(simulation, 0)), 1, recorder);

    @BeforeEach
    void serveTwoNames() {
        SplittableRandom random = new SplittableRandom(1);
        byte[][] records = IntStream.range(0, NAME_COUNT * TRUCKS_PER_NAME)
                .mapToObj(slot -> createRecord(slot, random))
                .toArray(byte[][]::new);
        node.candidates.onReplicaReady(0, reader -> reader.readState(0, () -> records, Map.of()));
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(0)));
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(1)));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(recorder.lastDeltas.values()).hasSize(2).allMatch(QueryDelta::getReset);
    }

    @AfterEach
    void closeSimulation() {
        simulation.close();
    }

    @Test
    void queryThatDoesNotFitIsRefusedAndTheOthersStayServed() {
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(2)));
        simulation.runFor(Duration.ofSeconds(6));
        assertThat(recorder.lastDeltas)
                .hasEntrySatisfying(2L, delta -> assertThat(delta.getRefusal()).contains("heap of 23 MB"));
        assertThat(node.coordinator.getLoads())
                .filteredOn(ZoneLoad::getLacksMemory)
                .hasSize(1);

        node.candidates.onEntryApplied(0, 1, new int[] {0}, new byte[1][], Map.of());
        node.candidates.onEpochClosed(0, 1);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(recorder.lastCuts.values()).filteredOn(List.of(1L)::equals).hasSize(2);
        assertThat(recorder.isClosed).isFalse();
    }

    @Test
    void idleZoneMakesRoomForANewQuery() {
        sendCommand(QueryCommand.newBuilder().setCloseQueryKey(0));
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(2)));
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(recorder.lastDeltas)
                .hasEntrySatisfying(2L, delta -> assertThat(delta.getReset()).isTrue());
        assertThat(node.coordinator.getLoads())
                .extracting(load -> load.getZone().getSelector())
                .containsExactly("name1", "name2");
    }

    @Test
    void queryThatWasServedElsewhereIsRefusedOnlyAfterAMinute() {
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(2).setWasAdmitted(true)));
        simulation.runFor(Duration.ofSeconds(55));
        assertThat(recorder.lastDeltas).doesNotContainKey(2L);

        simulation.runFor(Duration.ofSeconds(10));
        assertThat(recorder.lastDeltas)
                .hasEntrySatisfying(2L, delta -> assertThat(delta.getRefusal()).isNotEmpty());
    }

    @Test
    void queryThatAnotherZoneStillServesIsNotRefused() {
        sendCommand(QueryCommand.newBuilder().setOpen(createOpening(2).setIsShadow(true)));
        simulation.runFor(Duration.ofSeconds(65));

        assertThat(recorder.lastDeltas).doesNotContainKey(2L);
    }

    @Test
    void warmingZoneReportsThatItLacksMemory() {
        view = new StateView(view.getState().toBuilder()
                .addWarmingZones(StateView.createAssignment(createOpening(2).getZone(), 1))
                .build());
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(node.coordinator.getLoads())
                .filteredOn(ZoneLoad::getLacksMemory)
                .extracting(ZoneLoad::getZone)
                .containsExactly(createOpening(2).getZone());
    }

    @Test
    void successorThatDoesNotFitReportsIt() {
        view = new StateView(view.getState().toBuilder()
                .addMembers(Member.newBuilder().setNodeId(2).addRoles(Roles.COORDINATOR))
                .addMembers(Member.newBuilder().setNodeId(3).addRoles(Roles.COORDINATOR))
                .clearZones()
                .addAllZones(KdTree.create(tile -> new Leaf(tile, List.of(2))).encode())
                .build());
        var _ = startNode(2, 1L << 30);
        ZoneNode successor = startNode(3, 10 << 20);
        OpenQuery.Builder opening = createOpening(0);
        opening.getZoneBuilder().clearSelector();
        GatewayModel.startCall(network.createChannels(new SimulatedProcess(simulation, 4)), 2, new Recorder())
                .sendMessage(QueryCommands.newBuilder()
                        .addCommands(QueryCommand.newBuilder().setOpen(opening))
                        .build());
        simulation.runFor(Duration.ofSeconds(3));

        view = new StateView(view.getState().toBuilder()
                .addWarmingZones(StateView.createAssignment(opening.getZone(), 3))
                .build());
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(successor.coordinator.getLoads()).singleElement().matches(ZoneLoad::getLacksMemory);
    }

    @Test
    void snapshotThatDoesNotFitIsNotSent() {
        int heapBytes = 8 << 20;
        SplittableRandom random = new SplittableRandom(1);
        byte[][] records = IntStream.range(0, 40_000)
                .mapToObj(slot -> createRecord(slot, random))
                .toArray(byte[][]::new);
        IntStream.range(0, 2)
                .forEach(key -> sendCommand(QueryCommand.newBuilder().setCloseQueryKey(key)));
        view = new StateView(view.getState().toBuilder()
                .addMembers(Member.newBuilder().setNodeId(2).addRoles(Roles.COORDINATOR))
                .clearZones()
                .addAllZones(KdTree.create(tile -> new Leaf(tile, List.of(2))).encode())
                .build());
        var _ = startNode(2, heapBytes);
        simulation.runFor(Duration.ofSeconds(6));
        node.candidates.onReplicaReady(0, reader -> reader.readState(0, () -> records, Map.of()));
        AtomicInteger maxMessageBytes = new AtomicInteger();
        network.setResponseFilter(message -> {
            if (message instanceof SealedBatches batches) {
                maxMessageBytes.accumulateAndGet(batches.getSerializedSize(), Math::max);
            }
            return message;
        });
        OpenQuery.Builder opening = createOpening(0);
        opening.getZoneBuilder().clearSelector();
        Recorder client = new Recorder();

        GatewayModel.startCall(network.createChannels(new SimulatedProcess(simulation, 4)), 2, client)
                .sendMessage(QueryCommands.newBuilder()
                        .addCommands(QueryCommand.newBuilder().setOpen(opening))
                        .build());
        simulation.runFor(Duration.ofSeconds(6));

        assertThat(client.lastDeltas)
                .hasEntrySatisfying(0L, delta -> assertThat(delta.getRefusal()).contains("heap of 8 MB"));
        assertThat(maxMessageBytes).hasValueBetween(1, heapBytes / 4);
    }

    @Test
    void queryIsRefusedIfTheEngineOnAnotherNodeDoesNotFit() {
        assignZonesToNode2(List.of(2));
        var _ = startNode(2, 1L << 30);
        node.engineLedger.setRowBytes(Map.of(0, HEAP_BYTES));
        node.candidates.onReplicaReady(0, _ -> fail("the engine has read the rows"));
        simulation.runFor(Duration.ofSeconds(6));
        Recorder client = openUnfilteredQuery(2);

        simulation.runFor(Duration.ofSeconds(50));

        assertThat(client.lastDeltas)
                .hasEntrySatisfying(0L, delta -> assertThat(delta.getRefusal()).contains("did not fit in memory"));
    }

    @Test
    void liveZoneFailsIfItsEngineCannotRestart() {
        simulation.expectError("has no room for");
        node.engineLedger.setRowBytes(Map.of(0, HEAP_BYTES));
        node.candidates.onReplicaReady(0, _ -> fail("the engine has read the rows"));

        simulation.runFor(Duration.ofSeconds(25));

        assertThat(recorder.isClosed).isTrue();
    }

    @Test
    void engineRestartsFromTheRowsInsteadOfQueueingWithoutLimit() {
        byte[][] records = {createRecord(0, new SplittableRandom(1))};
        AtomicInteger startCount = new AtomicInteger();
        node.candidates.onReplicaReady(0, reader -> {
            startCount.incrementAndGet();
            reader.readState(0, records::clone, Map.of());
        });
        simulation.runFor(Duration.ofSeconds(1));

        for (int sequence = 1; sequence < 30_000; sequence++) {
            node.candidates.onEntryApplied(0, sequence, new int[1], records, Map.of());
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(startCount).hasValue(2);
    }

    /** The zone may be refused or served. The simulation throws an {@link AssertionError} when it logs a failure. */
    @ParameterizedTest
    @ValueSource(ints = {26, 27, 28, 30})
    void admittedZoneDoesNotFailUnderUpdatesOfAConstantFleet(int heapMb) {
        assignZonesToNode2(List.of(2));
        startNode(2, heapMb << 20).partitionBytes = ((long) heapMb << 20) / 4;
        Recorder client = openUnfilteredQuery(2);

        for (int sequence = 1; sequence <= 60; sequence++) {
            replaceTrucks(sequence, 200);
            simulation.runFor(Duration.ofMillis(500));
        }

        assertThat(client.isClosed).isFalse();
    }

    /** Closes the queries on node 1, and adds the coordinators of {@code newNodeIds}. */
    private void assignZonesToNode2(List<Integer> newNodeIds) {
        IntStream.range(0, 2)
                .forEach(key -> sendCommand(QueryCommand.newBuilder().setCloseQueryKey(key)));
        ClusterState.Builder state = view.getState().toBuilder()
                .clearZones()
                .addAllZones(KdTree.create(tile -> new Leaf(tile, List.of(2))).encode());
        newNodeIds.forEach(
                nodeId -> state.addMembers(Member.newBuilder().setNodeId(nodeId).addRoles(Roles.COORDINATOR)));
        view = new StateView(state.build());
    }

    private Recorder openUnfilteredQuery(int nodeId) {
        OpenQuery.Builder opening = createOpening(0);
        opening.getZoneBuilder().clearSelector();
        Recorder client = new Recorder();
        GatewayModel.startCall(network.createChannels(new SimulatedProcess(simulation, 4)), nodeId, client)
                .sendMessage(QueryCommands.newBuilder()
                        .addCommands(QueryCommand.newBuilder().setOpen(opening))
                        .build());
        return client;
    }

    private void replaceTrucks(int sequence, int truckCount) {
        SplittableRandom random = new SplittableRandom(1L + sequence);
        int[] slots = random.ints(0, NAME_COUNT * TRUCKS_PER_NAME)
                .distinct()
                .limit(truckCount)
                .toArray();
        byte[][] records =
                IntStream.of(slots).mapToObj(slot -> createRecord(slot, random)).toArray(byte[][]::new);
        node.candidates.onEntryApplied(0, sequence, slots, records, Map.of());
        node.candidates.onEpochClosed(0, sequence);
    }

    private void sendCommand(QueryCommand.Builder command) {
        call.sendMessage(QueryCommands.newBuilder().addCommands(command).build());
    }

    private OpenQuery.Builder createOpening(int nameIndex) {
        return OpenQuery.newBuilder()
                .setQueryKey(nameIndex)
                .setZone(view.findZone(new FacePoint(0, 0, 0), "name" + nameIndex, 0)
                        .zone())
                .setSpec(QuerySpec.newBuilder()
                        .setLatE7(390_000_000)
                        .setLonE7(-960_000_000)
                        .setThreshold(0.5));
    }

    private ZoneNode startNode(int nodeId, long heapBytes) {
        SimulatedProcess process = new SimulatedProcess(simulation, nodeId);
        process.setMaxHeapBytes(heapBytes);
        return new ZoneNode(process, network, () -> view);
    }

    private static StateView createView() {
        KdTree map = KdTree.create(tile -> new Leaf(tile, List.of(1)));
        return new StateView(ClusterState.newBuilder()
                .addPartitions(GroupPlacement.newBuilder().addTargetNodeIds(1))
                .addAllRegions(map.encode())
                .addAllZones(map.encode())
                .addMembers(Member.newBuilder().setNodeId(1).addRoles(Roles.COORDINATOR))
                .build());
    }

    private static byte[] createRecord(int slot, SplittableRandom random) {
        long criteria = Criteria.pack(random.nextInt(4_000), random.nextInt(500), random.nextInt(1_100));
        byte[] record = TruckRecord.allocate(
                ("T" + slot).getBytes(UTF_8), ("name" + slot % NAME_COUNT).getBytes(UTF_8), criteria, 0, 1);
        TruckRecord.setFix(
                record, 0, random.nextInt(360_000_000, 420_000_000), random.nextInt(-990_000_000, -930_000_000), 1);
        return record;
    }

    private static final class Recorder extends ClientCall.Listener<ZoneFrames> {
        final Map<Long, QueryDelta> lastDeltas = new HashMap<>();
        final Map<Long, List<Long>> lastCuts = new HashMap<>();
        boolean isClosed;

        @Override
        public void onMessage(ZoneFrames message) {
            for (ZoneFrame frame : message.getFramesList()) {
                lastCuts.put(frame.getZoneInstance(), frame.getCutList());
                frame.getDeltasList().forEach(delta -> lastDeltas.put(delta.getQueryKey(), delta));
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            isClosed = true;
        }
    }
}
