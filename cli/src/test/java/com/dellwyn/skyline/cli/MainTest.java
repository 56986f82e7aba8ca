package com.dellwyn.skyline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import org.junit.jupiter.api.Test;

final class MainTest {
    @Test
    void namesAProxyWithoutHttp2() {
        Status status = Status.INTERNAL.withDescription(
                "http://proxy:80: First received frame was not SETTINGS. Hex dump for first 5 bytes: 485454502f");

        assertThat(Main.describeFailure(status.asRuntimeException()))
                .contains("http://proxy:80: the server does not speak HTTP/2")
                .doesNotContain("Hex dump");
    }
}
