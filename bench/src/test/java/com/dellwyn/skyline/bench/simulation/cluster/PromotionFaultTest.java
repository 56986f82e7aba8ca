package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Lets promotions and resumptions trigger faults of their evaluators, while drains move the zones and the evaluators stall and
 * skip different cuts. Trucks leave and return unchanged, which only the deltas of the skipped cuts reveal.
 */
final class PromotionFaultTest {
    private static final int NODE_COUNT = 6;
    private static final int RETURNING_TRUCK_COUNT = 8;

    private final AtomicInteger faultCount = new AtomicInteger();

    @Test
    void answersStayExact() {
        assertThat(SeedRunner.findViolations(8, 4, this::runScenario)).isEmpty();
        assertThat(faultCount).hasValueGreaterThan(10);
    }

    private void runScenario(Simulation simulation) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(NODE_COUNT), violations);
        run.startLoad(Duration.ofMillis(400), 6, 1);
        AtomicBoolean isFaulty = new AtomicBoolean(true);
        simulation.repeat(Duration.ofMillis(60), () -> {
            if (isFaulty.get()) {
                toggleAvailability(simulation, run);
            }
        });
        simulation.runFor(Duration.ofSeconds(3));

        double stallProbability = simulation.drawElement(List.of(0.05, 0.1, 0.2));
        run.cluster.network.setResponseDelay(message -> {
            boolean isDelayed = message instanceof SealedBatches
                    ? simulation.drawBoolean(stallProbability)
                    : message instanceof ZoneFrames frames && hasResumption(frames);
            return isFaulty.get() && isDelayed ? simulation.drawDuration(100, 600) : Duration.ZERO;
        });
        run.cluster.network.setObserver((_, nodeId, message) -> {
            if (isFaulty.get()
                    && message instanceof QueryCommands commands
                    && hasPromotion(commands)
                    && simulation.drawBoolean(0.3)) {
                faultCount.incrementAndGet();
                simulation.schedule(
                        simulation.drawDuration(0, 500).toNanos(),
                        () -> run.cluster.network.resetCalls(CoordinatorGrpc.getStreamAnswersMethod(), nodeId));
            }
        });
        IntStream.rangeClosed(4, NODE_COUNT).forEach(nodeId -> {
            run.requests.drainNode(nodeId);
            simulation.runFor(Duration.ofSeconds(6));
        });
        isFaulty.set(false);

        run.checkHistory(false);
        assertThat(violations.getDescriptions()).isEmpty();
    }

    private static void toggleAvailability(Simulation simulation, ClusterRun run) {
        int rank = simulation.getRandom().nextInt(RETURNING_TRUCK_COUNT);
        run.requests.writeUpdates(
                List.of(run.clients.generator.createUndominatedUpdate(rank, simulation.drawBoolean(0.5))));
    }

    private static boolean hasPromotion(QueryCommands commands) {
        return commands.getCommandsList().stream()
                .anyMatch(command -> command.getOpen().hasHeld());
    }

    private static boolean hasResumption(ZoneFrames frames) {
        return frames.getFramesList().stream()
                .flatMap(frame -> frame.getDeltasList().stream())
                .anyMatch(QueryDelta::getResumed);
    }
}
