package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code skyline init} is interrupted, repeated, run concurrently, and run where it must refuse. */
final class InitTest {
    private static final List<Integer> FOUNDER_IDS = List.of(1, 2, 3);
    private static final String EXISTS_MESSAGE = "already belongs to cluster id";

    @Test
    void emptyNodesWaitForInit() {
        runWithoutInit(2, operator -> {
            operator.startNodes(FOUNDER_IDS);
            operator.runFor(20);
            assertNoClusterId(operator, FOUNDER_IDS);

            assertThat(operator.runInit(2)).isEmpty();
            List<Update> fleet = operator.storeFleet(1);
            assertThat(operator.runInit(3)).isEmpty();
            assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
        });
    }

    @Test
    void concurrentRunsCreateOneCluster() {
        runWithoutInit(10, operator -> {
            operator.startNodes(FOUNDER_IDS);
            operator.runFor(1);
            List<OperatorHost.Command> commands =
                    FOUNDER_IDS.stream().map(operator.cluster::startInit).toList();
            operator.waitUntil(
                    "the commands",
                    () -> commands.stream().allMatch(command -> command.result().isDone()));

            assertThat(commands).allMatch(command -> command.result().join().isEmpty());
            assertOneWorkingCluster(operator);
        });
    }

    /** The first milliseconds cover the founders' syncs, and the rest the first state and the elections. */
    @ParameterizedTest
    @ValueSource(ints = {12, 1200})
    void repeatedRunCompletesAfterCrashes(int maxDelayMs) {
        assertThat(SeedRunner.findViolations(20, simulation -> {
                    OperatedCluster operator = new OperatedCluster(simulation, FOUNDER_IDS.size());
                    operator.cluster.omitFirstInit();
                    operator.startNodes(FOUNDER_IDS);
                    for (int round = 0; round < 2; round++) {
                        operator.runFor(1);
                        OperatorHost.Command command = operator.cluster.startInit(1);
                        simulation.runFor(simulation.drawDuration(0, maxDelayMs));
                        command.process().kill();
                        FOUNDER_IDS.stream()
                                .filter(_ -> simulation.drawBoolean(0.5))
                                .forEach(id -> operator.getMachine(id).stop(true));
                        operator.startNodes(FOUNDER_IDS);
                    }

                    assertThat(operator.runInit(1)).isEmpty();
                    assertOneWorkingCluster(operator);
                }))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void noFounderAcceptsWhileASeedIsDown(int downId) {
        runWithoutInit(1, operator -> {
            List<Integer> seedIds = List.of(1, 2, 3, 4);
            operator.setSeeds(seedIds);
            operator.startNodes(seedIds);
            operator.killNodes(List.of(downId));
            OperatorHost.Command command = operator.cluster.startInit(1);
            operator.runFor(10);
            assertNoClusterId(operator, List.of(1, 2));

            operator.startNodes(seedIds);
            operator.waitUntilReady(seedIds);
            assertThat(command.result()).isCompletedWithValue("");
        });
    }

    @Test
    void refusesIfOnlyASeedThatIsNoFounderHasACluster() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setSeeds(List.of(1, 2, 3, 4));
            operator.cluster.start();
            operator.eraseNodes(FOUNDER_IDS);
            FOUNDER_IDS.forEach(id -> {
                operator.cluster.network.blockLink(id, 4);
                operator.cluster.network.blockLink(4, id);
            });
            operator.startNodes(FOUNDER_IDS);

            assertThat(operator.runInit(1)).contains("Node 4 " + EXISTS_MESSAGE);
            assertNoClusterId(operator, FOUNDER_IDS);
        });
    }

    @Test
    void doesNotSucceedIfEmptiedFoundersHaveTakenTheIdOfAGateway() {
        OperatedCluster.runSeeds(4, operator -> {
            operator.setRoles(List.of(4), Roles.GATEWAY);
            operator.cluster.start();
            operator.eraseNodes(FOUNDER_IDS);
            operator.startNodes(FOUNDER_IDS);
            operator.runFor(10);

            OperatorHost.Command command = operator.cluster.startInit(1);
            operator.runFor(10);

            assertThat(command.result()).isNotDone();
        });
    }

    @Test
    void refusesFoundersWhoseConfigurationsDoNotFit() {
        assertRefusal(settings -> settings.setPartitionCount(7), "partition_count is 2 on node 1, but 7 on node 3");
        assertRefusal(settings -> settings.removeSeeds(2), "but with nodes [1, 3] on node 3");
        assertRefusal(settings -> settings.addRoles(Roles.GATEWAY), "roles of node 3 must include control");
    }

    @Test
    void refusesAClusterOfOneNodeThatOthersHaveAskedToJoin() {
        runWithoutInit(1, operator -> {
            operator.setSeeds(List.of(1));
            operator.startNodes(FOUNDER_IDS);
            operator.runFor(1);
            assertThat(operator.runInit(1)).contains("Nodes [2, 3] have asked to join");
        });
    }

    /** Until then, hosts that all lost their disks would found the partition again without an operator. */
    @Test
    void noGatewayOpensBeforeControlHasRecordedALeaderOfEveryPartition() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.startNodes(FOUNDER_IDS);
            operator.waitUntil("a gateway", () -> FOUNDER_IDS.stream().anyMatch(operator.cluster::hasGateway));
            assertThat(operator.cluster.getLatestView().getState().getPartitionsList())
                    .allMatch(group -> group.getGeneration() > 0);
        });
    }

    private static void assertRefusal(Consumer<NodeSettings.Builder> thirdNodeEditor, String expectedMessage) {
        runWithoutInit(1, operator -> {
            operator.cluster.editSettings(settings -> {
                if (settings.getNodeId() == 3) {
                    thirdNodeEditor.accept(settings);
                }
            });
            operator.startNodes(FOUNDER_IDS);
            assertThat(operator.runInit(1)).contains(expectedMessage);
            assertNoClusterId(operator, FOUNDER_IDS);
        });
    }

    private static void assertNoClusterId(OperatedCluster operator, List<Integer> nodeIds) {
        assertThat(nodeIds)
                .allMatch(
                        id -> operator.cluster.getNode(id).views.getClusterId().isEmpty());
    }

    private static void assertOneWorkingCluster(OperatedCluster operator) {
        operator.waitUntilReady(FOUNDER_IDS);
        assertThat(FOUNDER_IDS.stream()
                        .map(id -> operator.cluster.getNode(id).views.getClusterId())
                        .distinct())
                .hasSize(1);
        List<Update> fleet = operator.storeFleet(1);
        assertThat(operator.exportFleet(3)).hasSameElementsAs(fleet);
    }

    private static void runWithoutInit(int seedCount, Consumer<OperatedCluster> scenario) {
        assertThat(SeedRunner.findViolations(seedCount, simulation -> {
                    OperatedCluster operator = new OperatedCluster(simulation, FOUNDER_IDS.size());
                    operator.cluster.omitFirstInit();
                    scenario.accept(operator);
                }))
                .isEmpty();
    }
}
