package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.gateway.watch.FrameBatch;
import com.dellwyn.skyline.server.gateway.watch.FrameSink;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.WatchSession;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;

/** Connects a Watch or WatchPacked call to a session. Armeria calls it on the connection's event loop. */
final class GrpcWatchStream implements StreamObserver<WatchCommand>, FrameSink {
    private final ServerCallStreamObserver<?> responses;
    private final Consumer<FrameBatch> writer;
    private final WatchSession session;

    GrpcWatchStream(QueryService queries, StreamObserver<?> responses, Consumer<FrameBatch> writer) {
        this.responses = (ServerCallStreamObserver<?>) responses;
        this.writer = writer;
        this.session =
                queries.openSession(ServiceRequestContext.current().eventLoop().withoutContext(), this);
        this.responses.setOnReadyHandler(session::onReady);
        this.responses.setOnCancelHandler(session::close);
        this.responses.setOnCloseHandler(session::close);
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
    public boolean isReady() {
        return responses.isReady();
    }

    @Override
    public void write(FrameBatch batch) {
        writer.accept(batch);
    }

    @Override
    public void abort(Status status) {
        responses.onError(status.asRuntimeException());
    }
}
