package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Breaks the gateways' streams several times a second, while the evaluators are so busy that they skip different cuts. */
final class ShadowPromotionTest {
    private static final int NODE_COUNT = 3;
    private static final int MAX_SEED_COUNT = 10;

    /** Gets each opening that names a held answer. */
    private interface Editor {
        void editOpening(OpenQuery.Builder open, List<Long> latestCut);
    }

    @Test
    void promotionsFromEarlierCutsStayExact() {
        AtomicInteger patchCount = new AtomicInteger();
        List<String> failures = SeedRunner.findViolations(3, 3, simulation -> {
            Violations violations = runPromotions(simulation, (open, _) -> {
                patchCount.addAndGet(open.getHeld().getLaterChanges().isEmpty() ? 0 : 1);
            });
            assertThat(violations.getDescriptions()).isEmpty();
        });

        assertThat(failures).isEmpty();
        assertThat(patchCount).hasValueGreaterThan(10);
    }

    /** The gateway names the latest cut that an evaluator has sent, which its client may not have got. */
    @Test
    void detectsAPromotionAtAWrongCut() {
        assertDefectIsDetected((open, latestCut) ->
                open.getHeldBuilder().clearLaterChanges().clearCut().addAllCut(latestCut));
    }

    /** Only a truck that changes back within the skipped cuts is then wrong. */
    @Test
    void detectsAPromotionThatOmitsTheLaterChanges() {
        assertDefectIsDetected((open, _) -> open.getHeldBuilder().clearLaterChanges());
    }

    private static void assertDefectIsDetected(Editor defect) {
        Set<Promise> violatedPromises = new HashSet<>();
        for (long seed = 1; seed <= MAX_SEED_COUNT && violatedPromises.isEmpty(); seed++) {
            SeedRunner.runSeed(
                    seed,
                    simulation -> violatedPromises.addAll(
                            runPromotions(simulation, defect).getViolatedPromises()));
        }
        assertThat(violatedPromises).containsExactly(Promise.EXACTNESS);
    }

    private static Violations runPromotions(Simulation simulation, Editor editor) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(NODE_COUNT), violations);
        run.startLoad(Duration.ofMillis(40), 20, 1);
        simulation.runFor(Duration.ofSeconds(4));
        AtomicReference<List<Long>> latestCut = new AtomicReference<>(List.of());
        run.cluster.network.setResponseFilter(message -> {
            if (message instanceof ZoneFrames frames) {
                frames.getFramesList().forEach(frame -> latestCut.set(frame.getCutList()));
            }
            return message;
        });
        run.cluster.network.setRequestFilter(message -> message instanceof QueryCommands commands
                ? editOpenings(commands, open -> editor.editOpening(open, latestCut.get()))
                : message);
        // The batches behind a delayed one arrive together, so that one tick merges their epochs.
        run.cluster.network.setResponseDelay(message ->
                Duration.ofMillis(message instanceof SealedBatches && simulation.drawBoolean(0.1) ? 150 : 0));
        for (int count = 0; count < 20; count++) {
            simulation.runFor(simulation.drawDuration(400, 900));
            int nodeId = simulation.getRandom().nextInt(NODE_COUNT);
            run.cluster.network.resetCalls(CoordinatorGrpc.getStreamAnswersMethod(), nodeId + 1);
        }
        run.checkHistory(true);
        return violations;
    }

    private static QueryCommands editOpenings(QueryCommands commands, Consumer<OpenQuery.Builder> editor) {
        QueryCommands.Builder edited = commands.toBuilder();
        edited.getCommandsBuilderList().stream()
                .filter(command -> command.getOpen().hasHeld())
                .forEach(command -> editor.accept(command.getOpenBuilder()));
        return edited.build();
    }
}
