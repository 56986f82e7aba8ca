package com.dellwyn.skyline.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotSenderTest {
    @Test
    void sendsOnlyWhileReceiverIsReady() {
        WindowedCall call = new WindowedCall();
        new SnapshotSender(call)
                .sendSnapshot(new Snapshot(RaftSnapshotHeader.getDefaultInstance(), List.of(new byte[1], new byte[2])));
        assertThat(call.parts).isEmpty();

        call.extendWindow(2);
        assertThat(call.parts).hasSize(2);
        assertThat(call.completionCount).isZero();

        call.extendWindow(2);
        call.extendWindow(2);
        assertThat(call.parts).extracting(part -> part.getChunk().size()).containsExactly(0, 1, 2);
        assertThat(call.completionCount).isOne();
    }

    private static final class WindowedCall extends ServerCallStreamObserver<RaftSnapshotPart> {
        final List<RaftSnapshotPart> parts = new ArrayList<>();
        int completionCount;
        private int maxPartCount;
        private Runnable readyHandler = () -> {};

        void extendWindow(int partCount) {
            maxPartCount += partCount;
            readyHandler.run();
        }

        @Override
        public boolean isReady() {
            return parts.size() < maxPartCount;
        }

        @Override
        public void setOnReadyHandler(Runnable handler) {
            readyHandler = handler;
        }

        @Override
        public void onNext(RaftSnapshotPart part) {
            parts.add(part);
        }

        @Override
        public void onCompleted() {
            completionCount++;
        }

        @Override
        public void onError(Throwable error) {
            throw new AssertionError(error);
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public void setOnCancelHandler(Runnable handler) {}

        @Override
        public void setCompression(String compression) {}

        @Override
        public void disableAutoInboundFlowControl() {}

        @Override
        public void request(int count) {}

        @Override
        public void setMessageCompression(boolean enabled) {}
    }
}
