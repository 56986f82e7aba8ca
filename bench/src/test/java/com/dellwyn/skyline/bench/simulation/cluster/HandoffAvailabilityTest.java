package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fault begins when a source sends an adoption to another node, and lasts. Both partitions keep their majorities. */
final class HandoffAvailabilityTest {
    private static final int SEED_COUNT = 3;
    private static final int TRUCK_COUNT = 20;
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

    @Test
    void trucksTakeUpdatesWhileTheLinkBetweenBothLeadersIsCut() {
        assertThat(SeedRunner.findViolations(
                        SEED_COUNT,
                        simulation -> runScenario(simulation, Duration.ZERO, (cluster, leaderIds) -> {
                            cluster.network.blockLink(leaderIds.getFirst(), leaderIds.getLast());
                            cluster.network.blockLink(leaderIds.getLast(), leaderIds.getFirst());
                        })))
                .isEmpty();
    }

    @Test
    void handoffEndsAlthoughEveryCommitTakesOverOneSecond() {
        assertThat(SeedRunner.findViolations(
                        SEED_COUNT,
                        simulation -> runScenario(
                                simulation,
                                Duration.ofSeconds(20),
                                (cluster, _) -> cluster.machines.forEach(
                                        machine -> machine.getDisk().setExtraSyncTime(Duration.ofMillis(1_100))))))
                .isEmpty();
    }

    private static void runScenario(
            Simulation simulation, Duration updateDelay, BiConsumer<SimulatedCluster, List<Integer>> fault) {
        OperatedCluster operator = new OperatedCluster(simulation, NODE_IDS.size());
        SimulatedCluster cluster = operator.cluster;
        cluster.start();
        // Control evens out the leaders meanwhile.
        simulation.runFor(Duration.ofSeconds(30));
        List<Integer> leaderIds = new ArrayList<>();
        cluster.network.setObserver((senderId, receiverId, message) -> {
            if (leaderIds.isEmpty()
                    && senderId != receiverId
                    && message instanceof StepRequest step
                    && step.getCommand().hasAdopt()) {
                leaderIds.addAll(List.of(senderId, receiverId));
                fault.accept(cluster, leaderIds);
            }
        });
        operator.waitUntil(
                "an adoption",
                () -> operator.tryStoreFleet(1)
                        && simulation.runUntil(() -> !leaderIds.isEmpty(), Duration.ofSeconds(3)));
        simulation.runFor(updateDelay);

        int gatewayId = NODE_IDS.stream()
                .filter(id -> !leaderIds.contains(id))
                .findFirst()
                .orElseThrow();
        UpdateRequest.Builder request = UpdateRequest.newBuilder();
        IntStream.range(0, TRUCK_COUNT)
                .forEach(index -> request.addUpdatesBuilder()
                        .setTruckId(FleetGenerator.formatTruckId(index))
                        .setRating(3));
        CompletableFuture<UpdateResponse> response =
                cluster.getNode(gatewayId).getFleet().applyUpdates(request.build());
        operator.waitUntil("the response", response::isDone);
        assertThat(response.join().getResultsList().stream()
                        .filter(UpdateResult::hasError)
                        .map(UpdateResult::getTruckId))
                .isEmpty();

        // A read waits for the pending syncs of a follower.
        Fleet fleet = cluster.getNode(gatewayId).getFleet();
        simulation.repeat(Duration.ofMillis(400), () -> {
            var _ = fleet.applyUpdates(request.build());
        });
        simulation.runFor(Duration.ofSeconds(3));
        CompletableFuture<?> read = fleet.getTruck(FleetGenerator.formatTruckId(0));
        operator.waitUntil("the read", read::isDone);
        assertThat(read).isCompleted();
    }
}
