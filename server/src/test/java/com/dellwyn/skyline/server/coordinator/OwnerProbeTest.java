package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ProbeMessage;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OwnerProbeTest {
    @Test
    void detectsAnOwnerThatFailsAfterItHasAnswered() {
        List<StreamObserver<ProbeMessage>> calls = new ArrayList<>();
        OwnerProbe probe = new OwnerProbe(calls::add);
        probe.sendIfIdle();
        probe.sendIfIdle();
        assertThat(calls).hasSize(1);
        assertThat(probe.getResult()).isEqualTo(OwnerProbe.Result.PENDING);

        calls.getLast().onNext(ProbeMessage.getDefaultInstance());
        calls.getLast().onCompleted();
        probe.sendIfIdle();
        assertThat(calls).hasSize(2);
        assertThat(probe.getResult()).isEqualTo(OwnerProbe.Result.ALIVE);

        calls.getLast().onError(Status.DEADLINE_EXCEEDED.asException());
        probe.sendIfIdle();
        assertThat(calls).hasSize(3);
        assertThat(probe.getResult()).isEqualTo(OwnerProbe.Result.SILENT);

        calls.getLast().onError(Status.UNAVAILABLE.asException());
        assertThat(probe.getResult()).isEqualTo(OwnerProbe.Result.REFUSED);
    }
}
