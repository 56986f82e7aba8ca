package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpireHolds;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A sequence must not be taken for one of another log, or of an abandoned continuation of the same. */
final class SequenceRangeTest {
    @Test
    void recoveredClusterRefusesOnlyTheMinCutOfAnotherCluster() {
        ScriptedCluster.runScenario(target -> {
            long[] earlierCut = confirmCut(target);
            List.of(1, 2).forEach(index -> target.cluster.machines.get(index).stop(false));
            target.cluster.recoverNodes(List.of(1));
            target.simulation.runFor(Duration.ofSeconds(15));
            long[] recoveredCut = confirmCut(target);
            long[] foreignCut = Arrays.stream(earlierCut)
                    .map(_ -> Sequences.drawBase(target.simulation.getRandom()) + 1)
                    .toArray();

            assertThat(Longs.asList(recoveredCut)).allMatch(Sequences::isAboveBases);
            assertThat(Stream.of(earlierCut, recoveredCut, foreignCut).map(cut -> querySkyline(target, cut)))
                    .containsExactly(Status.Code.OK, Status.Code.OK, Status.Code.OUT_OF_RANGE);
        });
    }

    /** A restored copy of the disks skips one sequence per millisecond of virtual time. */
    @Test
    void concurrentCommandsUseLessThanOneSequencePerMillisecond() {
        ScriptedCluster.runScenario(target -> {
            target.simulation.runFor(Duration.ofSeconds(15));
            int leaderId = target.cluster.getLatestView().getPlacement(0).getTargetNodeIds(0);
            var stub = PartitionsGrpc.newBlockingStub(
                    target.cluster.getNode(1).environment.channels().getChannel(leaderId, Lane.REQUESTS));
            StepRequest step = StepRequest.newBuilder()
                    .setCommand(Command.newBuilder().setExpireHolds(ExpireHolds.getDefaultInstance()))
                    .build();
            long startSequence = confirmCut(target)[0];
            long startMs = target.getTimeMs();

            target.awaitResult(CompletableFuture.allOf(Stream.generate(
                            () -> Tasks.startBlocking(target.cluster.getNode(1).process, () -> stub.commitStep(step)))
                    .limit(500)
                    .toArray(CompletableFuture<?>[]::new)));

            assertThat(confirmCut(target)[0] - startSequence)
                    .isGreaterThanOrEqualTo(500)
                    .isLessThan(target.getTimeMs() - startMs);
        });
    }

    private static long[] confirmCut(ScriptedCluster target) {
        return target.awaitResult(target.getFleet().confirmSequences());
    }

    private static Status.Code querySkyline(ScriptedCluster target, long[] minCut) {
        SkylineRequest request = SkylineRequest.newBuilder()
                .setPickup(Pickup.newBuilder().setLat(39).setLon(-93))
                .setThreshold(0.3)
                .addAllMinCut(Longs.asList(minCut))
                .build();
        return target.awaitStatus(target.cluster.getNode(1).getGateway().queries.querySkyline(request))
                .getCode();
    }
}
