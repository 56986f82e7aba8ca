package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A failure outside the cluster names its cause. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
final class FailureMessageIT {
    @Test
    void refusesAnArgumentThatWasNotDecoded(Distribution distribution) {
        String script =
                "LC_ALL=C.UTF-8 exec bin/skyline release $'cami\\xf3n' --hold-id h --url http://127.0.0.1:1 --timeout 1";
        Program.Result result = distribution.startProgram("bash", "-c", script).awaitExit();

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("is not valid UTF-8");
    }
}
