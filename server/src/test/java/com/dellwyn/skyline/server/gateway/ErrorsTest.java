package com.dellwyn.skyline.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.stream.CancelledSubscriptionException;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

final class ErrorsTest {
    @Test
    void cancelledResponseIsNoInternalError() {
        assertThat(Errors.convertToStatus(CancelledSubscriptionException.get())).isEqualTo(Status.CANCELLED);
    }
}
