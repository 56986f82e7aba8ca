package com.dellwyn.skyline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The conditions under which {@code drain} and {@code status} exit with 0. */
final class ClusterVerdictTest {
    private static final StatusResponse STATUS = StatusResponse.newBuilder()
            .setControlLeader(1)
            .addAllControlReplicas(List.of(1, 2, 3))
            .addPartitions(PartitionStatus.newBuilder().setLeader(6).addReplicas(6))
            .build();

    @Test
    void drainWaitsForTheControlReplica() {
        assertThat(DrainCommand.describeRemainingWork(STATUS, 2)).contains("The control replica remains.");
        assertThat(DrainCommand.describeRemainingWork(STATUS, 4)).isEmpty();
    }

    @Test
    void drainDistrustsAStatusWithoutAControlLeader() {
        assertThat(DrainCommand.describeRemainingWork(
                        STATUS.toBuilder().clearControlLeader().build(), 4))
                .isPresent();
    }

    @Test
    void drainWaitsForPartitionsThatTheStatusDoesNotListYet() {
        assertThat(DrainCommand.describeRemainingWork(
                        STATUS.toBuilder().setTargetPartitionCount(2).build(), 4))
                .isPresent();
    }

    @Test
    void statusFailsForAProblemAlthoughEveryNodeIsUp() {
        StatusCommand.requireHealthy(STATUS);

        assertThatThrownBy(() -> StatusCommand.requireHealthy(STATUS.toBuilder()
                        .addProblems("Writes need both remaining replicas")
                        .build()))
                .hasMessageContaining("Writes need both");
    }
}
