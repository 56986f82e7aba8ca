package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that an operator has declared lost runs again on its directory. */
final class ReturningNodeTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final List<Integer> EMPTY_IDS = List.of(1, 2);

    @Test
    void forcedRecoveryKeepsTheLogOfALostNodeThatAnswers() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            List<Update> fleet = operator.storeFleet(3);
            operator.runFor(2);
            operator.killNodes(NODE_IDS);
            operator.eraseNodes(EMPTY_IDS);

            EMPTY_IDS.forEach(id -> operator.cluster.forceRecovery(id, Set.of(3)));
            operator.startNodes(NODE_IDS);
            operator.runFor(10);
            assertThat(operator.tryStoreFleet(1))
                    .as("the empty nodes begin a new log")
                    .isFalse();

            operator.killNodes(List.of(3));
            operator.cluster.forceRecovery(3, Set.of());
            operator.startNodes(List.of(3));
            operator.waitUntilReady(NODE_IDS);
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    /** With many lost updates, its snapshot is beyond the end of the recovered log. */
    @ParameterizedTest
    @CsvSource({"1, false", "40, true"})
    void lostNodeThatReturnsAfterTheRecoveryAcknowledgesNothingFromItsOldLog(int lostUpdateCount, boolean stops) {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            operator.cluster.start();
            for (int count = 0; count < lostUpdateCount; count++) {
                operator.storeFleet(3);
            }
            operator.runFor(2);
            operator.killNodes(NODE_IDS);
            operator.eraseNodes(EMPTY_IDS);
            EMPTY_IDS.forEach(id -> operator.cluster.forceRecovery(id, Set.of(3)));
            operator.startNodes(EMPTY_IDS);
            List<Update> fleet = operator.storeFleet(4);

            operator.startNodes(List.of(3));
            if (stops) {
                operator.waitUntil(
                        "the problem in the status",
                        () -> operator.getStatus(4).getProblemsList().stream()
                                .anyMatch(problem -> problem.contains("a forced recovery has discarded")));
                operator.eraseNodes(List.of(3));
                operator.startNodes(List.of(3));
            }
            operator.waitUntilReady(NODE_IDS);
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);

            operator.killNodes(List.of(1));
            fleet = operator.storeFleet(4);
            operator.killNodes(NODE_IDS);
            operator.startNodes(NODE_IDS);
            operator.waitUntilReady(NODE_IDS);
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }
}
