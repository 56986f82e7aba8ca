package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.SealedBatches;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Breaks the gateways' streams several times a second, while the evaluators are so busy that they skip different cuts. */
final class ShadowPromotionTest {
    private static final int NODE_COUNT = 3;
    private static final int MAX_SEED_COUNT = 10;

    @Test
    void promotionsFromEarlierCutsStayExact() {
        AtomicInteger patchCount = new AtomicInteger();
        List<String> failures = SeedRunner.findViolations(3, 3, simulation -> {
            Violations violations = runPromotions(simulation, open -> {
                patchCount.addAndGet(open.getHeld().getLaterChanges().isEmpty() ? 0 : 1);
            });
            assertThat(violations.getDescriptions()).isEmpty();
        });

        assertThat(failures).isEmpty();
        assertThat(patchCount).hasValueGreaterThan(10);
    }

    /** The gateway names the latest cut that any of its clients holds. */
    @Test
    void detectsAPromotionAtAWrongCut() {
        Map<ZoneKey, List<Long>> latestCuts = new HashMap<>();
        assertDefectIsDetected(open -> {
            List<Long> cut = latestCuts.merge(
                    open.getZone(),
                    open.getMinCutList(),
                    (known, given) ->
                            Cuts.includesCut(Longs.toArray(given), Longs.toArray(known)) ? List.copyOf(given) : known);
            open.getHeldBuilder().clearLaterChanges().clearCut().addAllCut(cut);
        });
    }

    /** Only a truck that changes back within the skipped cuts is then wrong. */
    @Test
    void detectsAPromotionThatOmitsTheLaterChanges() {
        assertDefectIsDetected(open -> open.getHeldBuilder().clearLaterChanges());
    }

    private static void assertDefectIsDetected(Consumer<OpenQuery.Builder> defect) {
        Set<Promise> violatedPromises = new HashSet<>();
        for (long seed = 1; seed <= MAX_SEED_COUNT && violatedPromises.isEmpty(); seed++) {
            SeedRunner.runSeed(
                    seed,
                    simulation -> violatedPromises.addAll(
                            runPromotions(simulation, defect).getViolatedPromises()));
        }
        assertThat(violatedPromises).containsExactly(Promise.EXACTNESS);
    }

    /** {@code editor} gets each opening that names a held answer. */
    private static Violations runPromotions(Simulation simulation, Consumer<OpenQuery.Builder> editor) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(NODE_COUNT), violations);
        run.startLoad(Duration.ofMillis(40), 20, 1);
        simulation.runFor(Duration.ofSeconds(4));
        run.cluster.network.setRequestFilter(
                message -> message instanceof QueryCommands commands ? editOpenings(commands, editor) : message);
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
