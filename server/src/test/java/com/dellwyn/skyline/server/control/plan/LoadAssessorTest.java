package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadAssessorTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.createMembers(3), 4);

    @Test
    void reportsNoLagThatAFailureExplains() {
        assertThat(assessLagAfter(15)).isEqualTo(Lag.LAG_NONE);
        cluster.cutsAreLate = true;
        assertThat(assessLagAfter(1)).isEqualTo(Lag.LAG_MOST_ZONES);

        cluster.liveIds.remove(1);
        assertThat(assessLagAfter(2)).isEqualTo(Lag.LAG_NONE);
        assertThat(assessLagAfter(20)).isEqualTo(Lag.LAG_MOST_ZONES);

        cluster.liveIds.remove(2);
        assertThat(assessLagAfter(60)).as("without a majority").isEqualTo(Lag.LAG_NONE);
    }

    @Test
    void namesAFullNode() {
        assertThat(assessLoadAfter(15).hasFullNodeId()).isFalse();
        cluster.fullNodeIds = Set.of(2);
        assertThat(assessLoadAfter(1).getFullNodeId()).isEqualTo(2);
    }

    private Lag assessLagAfter(int seconds) {
        return assessLoadAfter(seconds).getLag();
    }

    private ClusterLoad assessLoadAfter(int seconds) {
        cluster.runSeconds(seconds);
        return new LoadAssessor().assessLoad(cluster.state, cluster.createObservation());
    }
}
