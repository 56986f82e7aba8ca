package com.dellwyn.skyline.server.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import com.dellwyn.skyline.server.transport.WindowedCall;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotSenderTest {
    @Test
    void sendsOnlyWhileReceiverIsReady() {
        WindowedCall<RaftSnapshotPart> call = new WindowedCall<>();
        new SnapshotSender(call)
                .sendSnapshot(new Snapshot(RaftSnapshotHeader.getDefaultInstance(), List.of(new byte[1], new byte[2])));
        assertThat(call.messages).isEmpty();

        call.extendWindow(2);
        assertThat(call.messages).hasSize(2);
        assertThat(call.completionCount).isZero();

        call.extendWindow(2);
        call.extendWindow(2);
        assertThat(call.messages).extracting(part -> part.getChunk().size()).containsExactly(0, 1, 2);
        assertThat(call.completionCount).isOne();
    }
}
