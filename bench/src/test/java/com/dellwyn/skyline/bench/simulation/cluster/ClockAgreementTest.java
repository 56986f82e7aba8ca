package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.proto.partition.WallTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and operators see while the clocks of a partition's voters disagree. */
final class ClockAgreementTest {
    private static final String METRIC = "skyline.clock.disagreement.seconds";
    private static final Update TRUCK = Update.newBuilder()
            .setTruckId("T")
            .setPricePerMile(2)
            .setRating(4)
            .setHoursLeft(8)
            .addFixes(Fix.newBuilder().setLat(39).setLon(-93))
            .build();

    @ParameterizedTest
    @CsvSource({"3, 3.0 s ahead of", "-3600, 3600.0 s behind"})
    void outvotedNodeLeadsNothingAndIsNamedUntilItsClockIsCorrected(int offsetSeconds, String expectedDifference) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            int wrongId = DelayedNodeTest.listLeaders(operator, 1).getFirst();
            int correctId = wrongId % 3 + 1;

            shiftClock(operator, wrongId, offsetSeconds);

            for (int second = 0; second < 40; second++) {
                assertAssignsTimeOfNode(operator, correctId);
                assertThat(DelayedNodeTest.listLeaders(operator, correctId)).doesNotContain(wrongId);
            }
            assertThat(operator.getStatus(correctId).getProblemsList())
                    .singleElement()
                    .asString()
                    .contains("the clock of node %d is %s that of node".formatted(wrongId, expectedDifference));
            assertThat(getMetric(operator, wrongId))
                    .isBetween(Math.abs(offsetSeconds) - 0.1, Math.abs(offsetSeconds) + 0.1);
            assertThat(getMetric(operator, correctId)).isZero();
            shiftClock(operator, wrongId, -offsetSeconds);
            operator.runFor(3);
            assertThat(operator.getStatus(correctId).getProblemsList()).isEmpty();
            assertThat(getMetric(operator, wrongId)).isZero();
        });
    }

    /** The third node is down. */
    @ParameterizedTest
    @CsvSource({"1, 240", "2, -86400", "1, -86400", "2, 240"})
    void twoClocksThatDisagreeRefuseOnlyTheUpdatesThatNeedThem(int wrongId, int offsetSeconds) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            int correctId = 3 - wrongId;
            assertAssignsTimeOfNode(operator, correctId);
            operator.killNodes(List.of(3));
            operator.runFor(5);

            shiftClock(operator, wrongId, offsetSeconds);
            operator.runFor(8);

            Update current = createTimedTruck(operator, correctId, 0);
            List<UpdateResult> results = applyUpdates(
                    operator,
                    current,
                    TRUCK,
                    createTimedTruck(operator, correctId, 1),
                    createTimedTruck(operator, correctId, 310_000).toBuilder()
                            .setTruckId("F")
                            .build(),
                    current.toBuilder().setTruckId("C").build());
            assertThat(results)
                    .extracting(result ->
                            result.getApplied() ? "applied" : result.getError().getCode())
                    .containsExactly("applied", "UNAVAILABLE", "UNAVAILABLE", "UNAVAILABLE", "applied");
            assertThat(results.get(1).getError().getMessage())
                    .containsPattern("the clock of node . is %d.0 s".formatted(Math.abs(offsetSeconds)));
            assertThat(operator.getStatus(1).getProblemsList())
                    .anyMatch(problem -> problem.startsWith("Some updates without observed_at_ms are refused"));
            shiftClock(operator, wrongId, -offsetSeconds);
            operator.runFor(1);
            assertAssignsTimeOfNode(operator, correctId);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 86_400, -86_400})
    void truckRecoversOnceAWrongMajorityIsCorrected(int offsetSeconds) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            for (int sign : List.of(1, -1)) {
                for (int nodeId = 1; nodeId <= 2; nodeId++) {
                    shiftClock(operator, nodeId, sign * offsetSeconds);
                }
                operator.runFor(3);
                assertThat(applyUpdates(operator, TRUCK)).allMatch(UpdateResult::getApplied);
                operator.runFor(1);
            }

            assertThat(applyUpdates(operator, createTimedTruck(operator, 1, 0))).allMatch(UpdateResult::getApplied);
            assertAssignsTimeOfNode(operator, 1);
        });
    }

    @Test
    void timeOverFiveMinutesAheadIsInvalidAndBlocksNoLaterUpdate() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            Update ahead = createTimedTruck(operator, 1, 303_000);

            List<UpdateResult> results = applyUpdates(operator, ahead, createTimedTruck(operator, 1, 299_000));

            assertThat(results.getFirst().getError().getCode()).isEqualTo("INVALID_ARGUMENT");
            assertThat(results.getFirst().getError().getMessage())
                    .matches(
                            "observed_at_ms is %d, but must be in \\[0, \\d{13}], at most 5 minutes ahead of the server"
                                    .formatted(ahead.getObservedAtMs()));
            assertThat(results.getLast().getApplied()).isTrue();
        });
    }

    /** A follower has the samples already, so no response is needed after the election. */
    @Test
    void newLeaderAppliesATimedUpdateWithoutANewSample() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.runFor(3);
            int leaderId = DelayedNodeTest.listLeaders(operator, 1).getFirst();
            operator.cluster.network.setResponseDelay(
                    response -> response instanceof WallTime ? Duration.ofMinutes(1) : Duration.ZERO);

            operator.killNodes(List.of(leaderId));

            UpdateRequest request = UpdateRequest.newBuilder()
                    .addUpdates(createTimedTruck(operator, leaderId % 3 + 1, 0))
                    .build();
            assertThat(operator.sendRequest(leaderId % 3 + 1, SkylineGrpc.getApplyUpdatesMethod(), request))
                    .hasValueSatisfying(response ->
                            assertThat(response.getResults(0).getApplied()).isTrue());
        });
    }

    @Test
    void slowClockSamplesOnlyDelayAnUpdateWithoutATime() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            applyUpdates(operator, TRUCK);
            operator.cluster.network.setResponseDelay(
                    response -> Duration.ofMillis(response instanceof WallTime ? 400 : 0));

            assertAssignsTimeOfNode(operator, 1);
        });
    }

    /** The assigned time supersedes one from before the update, and not one from a second later. */
    private static void assertAssignsTimeOfNode(OperatedCluster operator, int nodeId) {
        Update earlier = createTimedTruck(operator, nodeId, -1);
        assertThat(applyUpdates(operator, TRUCK, earlier))
                .extracting(UpdateResult::getApplied)
                .containsExactly(true, false);
        operator.runFor(1);
        assertThat(applyUpdates(operator, createTimedTruck(operator, nodeId, 0)))
                .allMatch(UpdateResult::getApplied);
        operator.runFor(1);
    }

    private static List<UpdateResult> applyUpdates(OperatedCluster operator, Update... updates) {
        UpdateRequest request =
                UpdateRequest.newBuilder().addAllUpdates(List.of(updates)).build();
        return operator.sendRequest(1, SkylineGrpc.getApplyUpdatesMethod(), request)
                .orElseThrow()
                .getResultsList();
    }

    private static Update createTimedTruck(OperatedCluster operator, int clockNodeId, long offsetMs) {
        long nowMs = operator.getMachine(clockNodeId).getProcess().getWallTime().toEpochMilli();
        return TRUCK.toBuilder().setObservedAtMs(nowMs + offsetMs).build();
    }

    private static void shiftClock(OperatedCluster operator, int nodeId, int seconds) {
        operator.getMachine(nodeId).getProcess().shiftWallClock(Duration.ofSeconds(seconds));
    }

    private static double getMetric(OperatedCluster operator, int nodeId) {
        return operator.cluster.getNode(nodeId).getGaugeValue(METRIC);
    }
}
