package com.dellwyn.skyline.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.nio.channels.ClosedChannelException;
import org.junit.jupiter.api.Test;

final class TasksTest {
    @Test
    void closedConnectionIsUnavailableButAClosedFileIsInternal() {
        var cause = new ClosedChannelException();

        assertThat(Tasks.toStatus(Status.UNKNOWN.withCause(cause).asRuntimeException())
                        .getCode())
                .isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(Tasks.toStatus(cause).getCode()).isEqualTo(Status.Code.INTERNAL);
    }
}
