package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaComparisonTest {
    private static final int LOCAL_ID = 1;
    private static final List<Integer> PREFERRED_IDS = List.of(LOCAL_ID, 2, 3);

    private final ReplicaComparison comparison = new ReplicaComparison(LOCAL_ID);

    @Test
    void replicasThatStallTogetherDoNotFail() {
        recordRounds(100, 500, 492, 500);
        assertThat(PREFERRED_IDS).noneMatch(comparison::hasFailed);
    }

    @Test
    void shortLagFailsOnlyARemoteReplica() {
        recordRounds(5, 490, 490, 500);
        assertThat(PREFERRED_IDS).filteredOn(comparison::hasFailed).containsExactly(2);
        recordRounds(10, 490, 490, 500);
        assertThat(comparison.findReplacement(PREFERRED_IDS)).hasValue(3);
    }

    @Test
    void replicaThatFailsAfterEachReturnWaitsTwiceAsLongEachTime() {
        for (int expectedRoundCount : List.of(60, 120, 240)) {
            recordRounds(20, 490, 500, 500);
            recordRounds(expectedRoundCount - 1, 500, 500, 500);
            assertThat(comparison.findBetterSource(PREFERRED_IDS, 2)).isEmpty();
            recordRounds(1, 500, 500, 500);
            assertThat(comparison.findBetterSource(PREFERRED_IDS, 2)).hasValue(LOCAL_ID);
            comparison.recordSettledRound();
        }
    }

    private void recordRounds(int roundCount, long localEpoch, long secondEpoch, long thirdEpoch) {
        for (int round = 0; round < roundCount; round++) {
            comparison.recordRound(Map.of(LOCAL_ID, localEpoch, 2, secondEpoch, 3, thirdEpoch), 1);
        }
    }
}
