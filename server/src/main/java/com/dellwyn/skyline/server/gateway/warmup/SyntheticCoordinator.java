package com.dellwyn.skyline.server.gateway.warmup;

import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;

/** Answers each opening and move of a {@link GatewayWarmup} at once, with a reset. */
final class SyntheticCoordinator extends CoordinatorGrpc.CoordinatorImplBase {
    /** Queries with a lower threshold get changes that only a packed stream can forward, because they do not decode. */
    static final double EMPTY_ANSWER_THRESHOLD = 0.5;

    /** Larger than what a gateway writes in one part. */
    private static final ByteString OPAQUE_CHANGES = ByteString.copyFrom(new byte[16 << 10]);

    @Override
    public StreamObserver<QueryCommands> streamAnswers(StreamObserver<ZoneFrames> responses) {
        return new StreamObserver<>() {
            @Override
            public void onNext(QueryCommands commands) {
                ZoneFrame.Builder frame =
                        ZoneFrame.newBuilder().setZoneInstance(1).addCut(SyntheticCluster.SEQUENCE);
                for (QueryCommand command : commands.getCommandsList()) {
                    if (command.hasOpen()) {
                        OpenQuery open = command.getOpen();
                        frame.addDeltasBuilder()
                                .setQueryKey(open.getQueryKey())
                                .setRevision(open.getRevision())
                                .setReset(true)
                                .setChanges(
                                        open.getSpec().getThreshold() < EMPTY_ANSWER_THRESHOLD
                                                ? OPAQUE_CHANGES
                                                : ByteString.EMPTY);
                    }
                }
                responses.onNext(ZoneFrames.newBuilder().addFrames(frame).build());
            }

            @Override
            public void onError(Throwable cause) {}

            @Override
            public void onCompleted() {
                responses.onCompleted();
            }
        };
    }
}
