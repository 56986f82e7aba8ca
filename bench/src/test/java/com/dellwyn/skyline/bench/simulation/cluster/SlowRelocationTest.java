package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drains a coordinator while the answer to an opening takes longer than the first hold of a relocation. */
final class SlowRelocationTest {
    @ParameterizedTest
    @CsvSource({"350, false", "1000, true"})
    void relocationEnds(int delayMs, boolean allowsResets) {
        assertThat(SeedRunner.findViolations(1, simulation -> drainCoordinator(simulation, delayMs, allowsResets)))
                .isEmpty();
    }

    private static void drainCoordinator(Simulation simulation, int delayMs, boolean allowsResets) {
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(4), new Violations());
        List<Integer> openedNodeIds = new ArrayList<>();
        List<Integer> sourceNodeIds = new ArrayList<>();
        SetMultimap<Integer, Long> queryKeysByNodeId = HashMultimap.create();
        run.cluster.start();
        run.cluster.network.setObserver((_, nodeId, message) -> {
            if (message instanceof QueryCommands commands
                    && commands.getCommandsList().stream().anyMatch(QueryCommand::hasOpen)) {
                openedNodeIds.add(nodeId);
                if (commands.getCommandsList().stream()
                        .anyMatch(command ->
                                command.hasOpen() && !command.getOpen().getIsShadow())) {
                    sourceNodeIds.add(nodeId);
                }
                commands.getCommandsList().stream()
                        .filter(QueryCommand::hasOpen)
                        .forEach(command ->
                                queryKeysByNodeId.put(nodeId, command.getOpen().getQueryKey()));
            }
        });
        simulation.repeat(
                Duration.ofMillis(100),
                () -> run.requests.writeUpdates(List.of(run.clients.generator.createFullUpdate(0))));
        simulation.runFor(Duration.ofSeconds(2));
        WatchClient client = new WatchClient(run.clients, 1, 3, true);
        simulation.runFor(Duration.ofSeconds(5));
        int drainedId = sourceNodeIds.getLast();
        openedNodeIds.clear();

        run.cluster.network.setResponseDelay(message -> Duration.ofMillis(message instanceof ZoneFrames ? delayMs : 0));
        run.requests.drainNode(drainedId);
        simulation.runFor(Duration.ofSeconds(25));
        assertThat(openedNodeIds).isNotEmpty().last().isNotEqualTo(drainedId);
        openedNodeIds.clear();
        int registrationCount = queryKeysByNodeId.size();
        simulation.runFor(Duration.ofSeconds(5));

        // At a random time, a query promotes its shadow without a cause, and returns. That registers nothing.
        assertThat(queryKeysByNodeId.size()).isEqualTo(registrationCount);
        assertThat(openedNodeIds)
                .hasSizeLessThanOrEqualTo(2)
                .doesNotHaveDuplicates()
                .doesNotContain(drainedId);
        assertThat(client.queries.values()).allMatch(query -> allowsResets || query.resets.isEmpty());
    }
}
