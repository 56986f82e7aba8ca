package com.dellwyn.skyline.server.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class UpdateAdmissionTest {
    private static final int BULK_COUNT = 10_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private long nowNanos;
    private final Counter refusals = new SimpleMeterRegistry().counter("refusals");
    private final UpdateAdmission admission = new UpdateAdmission(() -> nowNanos, () -> 3, refusals);

    @Test
    void refusesBulkRequestsBeforeSmallOnes() {
        assertThat(admitUntilRefused(BULK_COUNT)).isEqualTo(UpdateAdmission.MIN_LIMIT);
        assertThatThrownBy(() -> admission.checkCapacity(BULK_COUNT))
                .hasMessage(
                        "RESOURCE_EXHAUSTED: the gateway has 40000 pending updates, and currently accepts at most 40000");

        assertThat(admitUntilRefused(100)).isEqualTo(UpdateAdmission.MIN_LIMIT);
        assertThat(refusals.count()).isEqualTo(3);
    }

    @Test
    void limitFollowsTheThroughputAndDecaysWhenIdle() {
        for (int round = 0; round < 3; round++) {
            admission.finishUpdates(admitUntilRefused(BULK_COUNT));
        }
        nowNanos += SECOND_NANOS;
        int admittedCount = admitUntilRefused(BULK_COUNT);
        assertThat(admittedCount).isEqualTo(3 * UpdateAdmission.MIN_LIMIT);

        admission.finishUpdates(admittedCount);
        nowNanos += 60 * SECOND_NANOS;

        assertThat(admitUntilRefused(BULK_COUNT)).isEqualTo(UpdateAdmission.MIN_LIMIT);
    }

    private int admitUntilRefused(int requestUpdateCount) {
        for (int admittedCount = 0; ; admittedCount += requestUpdateCount) {
            try {
                admission.admitUpdates(requestUpdateCount);
            } catch (StatusRuntimeException _) {
                return admittedCount;
            }
        }
    }
}
