package com.dellwyn.skyline.server.coordinator.log;

import com.dellwyn.skyline.server.proto.ZoneLogEnd;
import com.dellwyn.skyline.server.proto.ZoneLogGrpc;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;

/** The call that carries one zone's log to one standby. Used on the zone's thread, except for {@link #onClose}. */
final class LogStream extends ClientCall.Listener<ZoneLogEnd> {
    /** Several seconds of a zone's changes. A standby that falls further behind starts again from a checkpoint. */
    private static final long MAX_BACKLOG_BYTES = 8 << 20;

    final long startNs;

    /** When placement last named this stream's node. */
    long lastNeededNs;

    /** The first slot that the checkpoint has not covered. */
    int checkpointSlot;

    boolean hasCheckpoint;

    private final ClientCall<ZoneLogRecord, ZoneLogEnd> call;

    /** The bytes written since the call was last ready. */
    private long backlogBytes;

    private volatile boolean hasEnded;

    LogStream(Channel channel, long nowNs) {
        startNs = nowNs;
        call = channel.newCall(ZoneLogGrpc.getStreamLogMethod(), CallOptions.DEFAULT);
        call.start(this, new Metadata());
        call.request(1);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Returns whether a further part of the checkpoint is due, and the transport has taken the one before. */
    boolean acceptsCheckpointPart() {
        return !hasEnded && !hasCheckpoint && (backlogBytes == 0 || call.isReady());
    }

    void sendRecord(ZoneLogRecord record) {
        if (hasEnded) {
            return;
        }
        if (backlogBytes > MAX_BACKLOG_BYTES && !call.isReady()) {
            cancelCall("the standby has not read " + backlogBytes + " bytes");
        } else {
            backlogBytes = call.isReady() ? 0 : backlogBytes + record.getSerializedSize();
            call.sendMessage(record);
        }
    }

    /** Ends the call so that the standby discards its state. */
    void completeCall() {
        if (!hasEnded) {
            hasEnded = true;
            call.halfClose();
        }
    }

    /** Ends the call so that the standby keeps its state. */
    void cancelCall(String cause) {
        hasEnded = true;
        call.cancel(cause, null);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        hasEnded = true;
    }
}
