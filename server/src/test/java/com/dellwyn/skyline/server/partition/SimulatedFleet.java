package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.export.CapturedPartition;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.LedPartition;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Partitions whose leaders' tasks can crash around any commit, and whose past commands can be delivered again. */
final class SimulatedFleet implements RemotePartitions {
    private record Delivery(SimulatedPartition target, Command command) {}

    static final FieldUpdate REFUSED_UPDATE = FieldUpdate.newBuilder()
            .setPrice(1)
            .setRequiredCarrierId("no truck's carrier")
            .build();

    final List<SimulatedPartition> partitions;

    /** The number of crash points that pass before the crash, or negative for none. Each commit has two. */
    int crashCountdown = -1;

    private final List<Delivery> deliveries = new ArrayList<>();

    SimulatedFleet(int partitionCount) {
        partitions = IntStream.range(0, partitionCount)
                .mapToObj(SimulatedPartition::new)
                .toList();
    }

    @Override
    public void requireQuorum(int partition) {}

    @Override
    public long commitStep(int partition, Command.Builder step) {
        deliveries.add(new Delivery(partitions.get(partition), step.build()));
        passCrashPoint();
        long sequence = partitions.get(partition).applyCommand(step).requireAccepted();
        passCrashPoint();
        return sequence;
    }

    /** Returns {@code partition} as its leader's tasks see it, with crash points. */
    LedPartition createLeader(int partition) {
        return new LedPartition() {
            @Override
            public int getPartition() {
                return partition;
            }

            @Override
            public <T> T readState(Function<PartitionState, T> reader) {
                return partitions.get(partition).readState(reader);
            }

            @Override
            public long commitCommand(Command.Builder command) {
                return commitStep(partition, command);
            }
        };
    }

    /** Makes every partition commit an entry of the current format. No proposal outlasts the restart that this takes. */
    void upgradePartitions() {
        deliveries.clear();
        for (SimulatedPartition partition : partitions) {
            partition.formatVersion = VersionRange.BUILD.max();
            partition.advanceAge(Duration.ZERO);
        }
    }

    /** Registers {@code id}, sends its owner an update that is refused, and returns the grant. */
    Redirect sendRefusedUpdate(ByteString id, int firstOwner) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        Redirect redirect = partitions
                .get(TruckIds.findDirectory(id, partitions.size()))
                .executeOperation(operation.clone().setFirstOwner(firstOwner))
                .getRedirects(0);
        partitions
                .get(redirect.getOwner())
                .executeOperation(operation.setGrant(redirect.getGrant()).addUpdates(REFUSED_UPDATE));
        return redirect;
    }

    void finishHandoffs(int source) {
        HandoffProtocol protocol = new HandoffProtocol(createLeader(source), this);
        protocol.listUnsettledTargets().forEach(protocol::finishHandoff);
    }

    void redeliverCommand(Random random) {
        if (!deliveries.isEmpty()) {
            Delivery delivery = deliveries.get(random.nextInt(deliveries.size()));
            delivery.target().commitCommand(delivery.command().toBuilder());
        }
    }

    /** Checks that in the least closed cut above {@code sequences}, observers see each truck's highest version. */
    void assertCutIsConsistent(long[] sequences) {
        List<SimulatedPartition.Frame> frames = closeCut(sequences);
        Map<ByteString, byte[]> expected = new HashMap<>();
        frames.forEach(frame -> frame.changes()
                .forEach((id, row) -> expected.merge(id, row, (left, right) -> {
                    assertThat(Rows.getVersion(left)).isNotEqualTo(Rows.getVersion(right));
                    return Rows.getVersion(left) > Rows.getVersion(right) ? left : right;
                })));
        expected.values().removeIf(row -> !Rows.isActive(row));
        Set<ByteString> observedIds = new HashSet<>();
        frames.forEach(frame -> frame.trucks().forEach((id, row) -> {
            assertThat(SimulatedPartition.describeRow(row))
                    .as("copy of %s", id.toStringUtf8())
                    .isEqualTo(SimulatedPartition.describeRow(expected.get(id)));
            observedIds.add(id);
        }));
        assertThat(observedIds).isEqualTo(expected.keySet());
    }

    /** Returns the ids of the trucks that an export of {@code captures} lists, or empty if they are not causally closed. */
    static Optional<List<ByteString>> exportIds(List<CapturedPartition> captures) {
        return exportRows(captures)
                .map(rows ->
                        rows.stream().filter(Rows::isTruck).map(Rows::getId).toList());
    }

    /** Like {@link #exportIds}, but returns all rows, also those of absent trucks. */
    static Optional<List<byte[]>> exportRows(List<CapturedPartition> captures) {
        ExportCut cut = new ExportCut(
                captures.stream().map(CapturedPartition::getSummary).toList());
        if (!cut.findLaggingPartitions().isEmpty()) {
            return Optional.empty();
        }
        List<byte[]> rows = new ArrayList<>();
        for (int partition = 0; partition < captures.size(); partition++) {
            ExportRowsRequest.Builder request =
                    ExportRowsRequest.newBuilder().addAllExcludedTargets(cut.listExcludedTargets(partition));
            do {
                ExportRows page = captures.get(partition).readRows(request.build());
                page.getRowsList().forEach(row -> rows.add(row.toByteArray()));
                request.setFirstSlot(page.getNextSlot());
            } while (request.getFirstSlot() > 0);
        }
        List<ByteString> ids =
                rows.stream().filter(Rows::isTruck).map(Rows::getId).toList();
        assertThat(rows).extracting(Rows::getId).doesNotHaveDuplicates();
        assertThat(cut.countTrucks()).isEqualTo(ids.size());
        assertThat(cut.countAbsentTrucks()).isEqualTo(rows.size() - ids.size());
        return Optional.of(rows);
    }

    List<CapturedPartition> capturePartitions() {
        return partitions.stream()
                .map(partition ->
                        new CapturedPartition(partition.state, CapturedPartition.summarizeState(partition.state)))
                .toList();
    }

    private List<SimulatedPartition.Frame> closeCut(long[] sequences) {
        List<SimulatedPartition.Frame> frames = partitions.stream()
                .map(partition -> partition.frames.stream()
                        .filter(frame -> frame.sequence() >= sequences[partition.getPartition()])
                        .findFirst()
                        .orElseThrow())
                .toList();
        long[] required = sequences.clone();
        frames.forEach(frame ->
                frame.dependencies().forEach((peer, sequence) -> required[peer] = Math.max(required[peer], sequence)));
        return Arrays.equals(required, sequences) ? frames : closeCut(required);
    }

    private void passCrashPoint() {
        if (crashCountdown-- == 0) {
            throw Status.UNAVAILABLE.asRuntimeException();
        }
    }
}
