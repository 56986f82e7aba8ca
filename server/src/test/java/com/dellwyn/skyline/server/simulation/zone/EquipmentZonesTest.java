package com.dellwyn.skyline.server.simulation.zone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import io.grpc.ClientCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EquipmentZonesTest {
    private static final List<String> NAMES =
            IntStream.range(0, 100).mapToObj(index -> "name" + index).toList();

    @Test
    void onlyTheMostRecentNamesKeepIdleZones() {
        try (Simulation simulation = new Simulation(1)) {
            ZoneCluster cluster = new ZoneCluster(simulation);
            ZoneNode owner = cluster.nodes.stream()
                    .filter(node -> node.process.getNodeId() == 1)
                    .findFirst()
                    .orElseThrow();
            for (int partition = 0; partition < FleetModel.PARTITION_COUNT; partition++) {
                byte[][] records = NAMES.stream()
                        .limit(partition == 0 ? NAMES.size() : 0)
                        .map(EquipmentZonesTest::createRecord)
                        .toArray(byte[][]::new);
                owner.candidates.onReplicaReady(partition, reader -> reader.readState(0, () -> records, Map.of()));
            }
            var call = GatewayModel.startCall(
                    cluster.network.createChannels(new SimulatedProcess(simulation, 0)),
                    1,
                    new ClientCall.Listener<>() {});

            for (int index = 0; index < NAMES.size(); index++) {
                ZoneKey zone = cluster.getView()
                        .findZone(new FacePoint(0, 0, 0), NAMES.get(index), 0)
                        .zone();
                OpenQuery.Builder open = OpenQuery.newBuilder()
                        .setQueryKey(index)
                        .setZone(zone)
                        .setSpec(QuerySpec.newBuilder()
                                .setLatE7(390_000_000)
                                .setLonE7(-960_000_000)
                                .setThreshold(0.5));
                call.sendMessage(QueryCommands.newBuilder()
                        .addCommands(QueryCommand.newBuilder().setOpen(open))
                        .build());
                simulation.runFor(Duration.ofSeconds(1));
                call.sendMessage(QueryCommands.newBuilder()
                        .addCommands(QueryCommand.newBuilder().setCloseQueryKey(index))
                        .build());
            }
            simulation.runFor(Duration.ofSeconds(10));

            assertThat(owner.coordinator.getLoads())
                    .extracting(load -> load.getZone().getSelector())
                    .containsExactlyElementsOf(NAMES.subList(NAMES.size() - 64, NAMES.size()));
        }
    }

    private static byte[] createRecord(String name) {
        byte[] record = TruckRecord.allocate(name.getBytes(UTF_8), name.getBytes(UTF_8), Criteria.pack(1, 1, 1), 0, 1);
        TruckRecord.setFix(record, 0, 390_000_000, -960_000_000, 1);
        return record;
    }
}
