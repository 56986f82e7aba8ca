package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Corrupts responses as a defective role would, to show that each check of the simulation can fail. */
final class PlantedDefectTest {
    private static final Duration DEFECT_PHASE = Duration.ofSeconds(4);

    private final Violations violations = new Violations();

    @Test
    void detectsLostDeltasAndFalseResults() {
        SeedRunner.runSeed(1, simulation -> {
            ClusterRun run = startRun(simulation);
            runWithDefect(run, ZoneFrames.class, message -> {
                ZoneFrames.Builder changed = message.toBuilder();
                changed.getFramesBuilderList()
                        .forEach(frame -> frame.getDeltasBuilderList()
                                .forEach(delta -> delta.clearChanges().setReset(true)));
                return changed.build();
            });
            runWithDefect(
                    run, UpdateResponse.class, changeResults(result -> result.setSequence(result.getSequence() - 1)));
            runWithDefect(
                    run,
                    UpdateResponse.class,
                    changeResults(result -> result.getErrorBuilder().setCode("RESOURCE_EXHAUSTED")));
            run.checkHistory(true);
        });
        assertThat(violations.getViolatedPromises()).contains(Promise.EXACTNESS, Promise.DURABILITY, Promise.API_RULES);
    }

    @Test
    void detectsMissingFramesAndCutsThatFallBehind() {
        SeedRunner.runSeed(1, simulation -> {
            ClusterRun run = startRun(simulation);
            runWithDefect(run, PackedFrames.class, changeFrames(PackedFrame.Builder::clearAnswers));
            History history = run.clients.history;
            history.healthyIntervals.add(
                    runWithDefect(run, PackedFrames.class, changeFrames(PackedFrame.Builder::clearCutDelta)));
            history.rejoinedIntervals.add(runWithDefect(
                    run,
                    PackedFrames.class,
                    changeFrames(frame -> frame.clearCutDelta().addCutDelta(-1))));
            run.checkHistory(true);
        });
        assertThat(violations.getViolatedPromises())
                .contains(
                        Promise.LISTING,
                        Promise.FRESHNESS,
                        Promise.REJOIN_FRESHNESS,
                        Promise.NO_MIXING,
                        Promise.MONOTONIC_CUTS);
    }

    @Test
    void detectsAFailoverThatExceedsItsBounds() {
        SeedRunner.runSeed(1, simulation -> {
            SingleEventScenario scenario =
                    new SingleEventScenario(simulation, SingleEventScenario.Kind.KILL, violations);
            List<SimulatedMachine> machines = scenario.run.cluster.machines;
            simulation.repeat(Duration.ofMillis(50), () -> {
                boolean isNodeDown = !machines.stream().allMatch(SimulatedMachine::isRunning);
                machines.forEach(machine -> machine.getProcess().setPaused(isNodeDown));
            });
            scenario.runPhases();
        });
        assertThat(violations.getViolatedPromises()).contains(Promise.AVAILABILITY);
    }

    @Test
    void detectsQueriesThatNeverRecover() {
        assertThatThrownBy(() -> SeedRunner.runSeed(1, simulation -> {
                    ClusterRun run = startRun(simulation);
                    plantDefect(
                            run,
                            ZoneFrames.class,
                            message -> message.toBuilder().clearFrames().build());
                    run.awaitRecovery();
                }))
                .hasMessageContaining("recovery")
                .hasMessageContaining("is not fresh");
    }

    private ClusterRun startRun(Simulation simulation) {
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), violations);
        run.startLoad(Duration.ofMillis(200));
        return run;
    }

    @CanIgnoreReturnValue
    private static <T> History.Interval runWithDefect(ClusterRun run, Class<T> type, UnaryOperator<T> defect) {
        Simulation simulation = run.clients.simulation;
        long startNs = simulation.getTimeNs();
        plantDefect(run, type, defect);
        simulation.runFor(DEFECT_PHASE);
        run.cluster.network.setResponseFilter(UnaryOperator.identity());
        return new History.Interval(startNs, simulation.getTimeNs());
    }

    private static <T> void plantDefect(ClusterRun run, Class<T> type, UnaryOperator<T> defect) {
        run.cluster.network.setResponseFilter(
                message -> type.isInstance(message) ? defect.apply(type.cast(message)) : message);
    }

    private static UnaryOperator<UpdateResponse> changeResults(Consumer<UpdateResult.Builder> change) {
        return response -> {
            UpdateResponse.Builder changed = response.toBuilder();
            changed.getResultsBuilderList().forEach(change);
            return changed.build();
        };
    }

    private static UnaryOperator<PackedFrames> changeFrames(Consumer<PackedFrame.Builder> change) {
        return message -> {
            PackedFrames.Builder changed = message.toBuilder();
            changed.getFramesBuilderList().forEach(change);
            return changed.build();
        };
    }
}
