package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.BlockDecoder;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.connection.SendQueue;
import com.dellwyn.skyline.server.gateway.watch.ClientStream;
import com.dellwyn.skyline.server.gateway.watch.MessageEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** Connects a Watch or WatchPacked call to a session. Armeria calls it on the connection's event loop. */
final class GrpcWatchStream implements StreamObserver<WatchCommand>, ClientStream {
    private final ServerCallStreamObserver<?> responses;
    private final GrpcWatchResponse output;
    private final SendQueue sendQueue;
    private final boolean acceptsBlocks;
    private final WatchSession session;

    GrpcWatchStream(QueryService queries, StreamObserver<?> responses, MessageEncoder encoder) {
        ServiceRequestContext context = ServiceRequestContext.current();
        this.responses = (ServerCallStreamObserver<?>) responses;
        this.output = GrpcWatchResponse.startResponse(context);
        this.sendQueue = new SendQueue(context, queries::getMonotonicNs);
        this.acceptsBlocks = context.request().headers().contains(BlockDecoder.HEADER_NAME, BlockDecoder.HEADER_VALUE);
        this.session = queries.openSession(context.eventLoop().withoutContext(), encoder, this);
        this.responses.setOnCancelHandler(session::close);
        this.responses.setOnCloseHandler(session::close);
        AccessControl.setStreamEnd(context, status -> {
            session.close();
            abort(status);
        });
    }

    @Override
    public void onNext(WatchCommand command) {
        try {
            session.onCommand(UnknownFields.requireNone(command));
        } catch (StatusRuntimeException e) {
            session.sendError(WatchSession.getQueryId(command), e.getStatus());
        }
    }

    @Override
    public void onError(Throwable failure) {
        session.close();
    }

    /** A client that half-closes after its commands keeps receiving answers until it cancels the call. */
    @Override
    public void onCompleted() {
        if (session.isIdle()) {
            session.close();
            responses.onCompleted();
        }
    }

    @Override
    public int getWindowBytes() {
        return output.hasDemand() ? sendQueue.getWindowBytes() : 0;
    }

    @Override
    public Object getConnectionKey() {
        return sendQueue.getConnectionKey();
    }

    @Override
    public boolean acceptsBlocks() {
        return acceptsBlocks;
    }

    @Override
    public boolean isWindowUpdateDue() {
        return sendQueue.isWindowUpdateDue();
    }

    @Override
    public int getSharedWindowBytes() {
        return sendQueue.getSharedWindowBytes();
    }

    @Override
    public int getSocketWindowBytes() {
        return sendQueue.getSocketWindowBytes();
    }

    @Override
    public void writeBytes(byte[] message, int startOffset, int endOffset) {
        sendQueue.prepareWrite(endOffset - startOffset);
        output.writeBytes(message, startOffset, endOffset);
    }

    @Override
    public long getQueuedByteCount() {
        return output.getQueuedByteCount();
    }

    @Override
    public void abort(Status status) {
        responses.onError(status.asRuntimeException());
    }

    @Override
    public void reset() {
        sendQueue.resetExclusiveConnection();
        output.abortResponse();
    }
}
