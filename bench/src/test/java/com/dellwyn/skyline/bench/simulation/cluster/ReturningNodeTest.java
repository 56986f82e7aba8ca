package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

            operator.startNodes(NODE_IDS);
            CompletableFuture<String> result =
                    operator.cluster.startRecovery(EMPTY_IDS, false).result();
            operator.runFor(10);
            assertThat(result.getNow("")).contains("Node 3 is running and has replicas");
            assertThat(operator.tryStoreFleet(1))
                    .as("the empty nodes begin a new log")
                    .isFalse();

            operator.recoverNodes(NODE_IDS);
            operator.waitUntilReady(NODE_IDS);
            assertThat(operator.exportFleet(1)).hasSameElementsAs(fleet);
        });
    }

    /** With many lost updates, its snapshot is beyond the end of the recovered log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void lostNodeThatReturnsAfterTheRecoveryAcknowledgesNothingFromItsOldLog(int lostUpdateCount) {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            operator.cluster.start();
            for (int count = 0; count < lostUpdateCount; count++) {
                operator.storeFleet(3);
            }
            operator.runFor(2);
            operator.killNodes(NODE_IDS);
            operator.eraseNodes(EMPTY_IDS);
            operator.startNodes(EMPTY_IDS);
            operator.recoverNodes(List.of(1, 2, 4));
            List<Update> fleet = operator.storeFleet(4);

            CompletableFuture<String> exit = operator.cluster.expectExit(3);
            operator.startNodes(List.of(3));
            operator.waitUntil("the exit", exit::isDone);
            assertThat(exit.join()).contains("has missed a recovery");
            operator.eraseNodes(List.of(3));
            operator.startNodes(List.of(3));
            operator.waitUntil("three replicas", () -> operator.cluster.findPendingWork() == null);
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
