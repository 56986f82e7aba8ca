package com.dellwyn.skyline.server.peer;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** The thread-safe sending side of a server stream, which it ends when the peer leaves too many bytes unread. */
public final class BoundedSender<T extends MessageLite> {
    private final ServerCallStreamObserver<T> observer;
    private final long maxBacklogBytes;
    private long backlogBytes;
    private volatile boolean isClosed;

    /** Must be called in the service method that received {@code observer}. */
    public BoundedSender(StreamObserver<T> observer, long maxBacklogBytes) {
        this.observer = (ServerCallStreamObserver<T>) observer;
        this.maxBacklogBytes = maxBacklogBytes;
        this.observer.setOnCancelHandler(() -> isClosed = true);
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Sends {@code message}, unless the stream has ended. */
    public synchronized void send(T message) {
        backlogBytes = observer.isReady() ? 0 : backlogBytes + message.getSerializedSize();
        if (backlogBytes > maxBacklogBytes) {
            close(Status.RESOURCE_EXHAUSTED.withDescription(
                    "the stream has " + backlogBytes + " unread bytes, but may have at most " + maxBacklogBytes));
        } else if (!isClosed) {
            observer.onNext(message);
        }
    }

    public synchronized void close(Status status) {
        if (!isClosed) {
            isClosed = true;
            observer.onError(status.asRuntimeException());
        }
    }
}
