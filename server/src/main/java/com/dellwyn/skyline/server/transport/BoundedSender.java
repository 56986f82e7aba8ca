package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;

/** The thread-safe sending side of a server stream, which it ends when the peer leaves too many bytes unread. */
public final class BoundedSender<T extends MessageLite> {
    private static final Tick COALESCING_TICK = Tick.ofMillis(2.5, 0);
    private static final int MAX_COALESCED_MESSAGE_BYTES = 64 << 10;

    /** Stalled peers cannot take this much from a stream, so its ordinary messages still pass. */
    private static final long MIN_STREAM_BYTES = 1 << 20;

    private final Queue<T> heldMessages = new ArrayDeque<>();
    private final ServerCallStreamObserver<T> observer;
    private final BytePool pool;

    /** The bytes that gRPC may still hold. It frees them when the peer reads or disconnects, not when the stream is closed. */
    private final BytePool.Account account;

    /** The bytes written since the stream was last ready. gRPC does not report how many of them are still queued. */
    private long backlogBytes;

    private volatile boolean isClosed;

    /** Must be called in the service method that received {@code observer}. */
    public BoundedSender(StreamObserver<T> observer, BytePool pool) {
        this.observer = (ServerCallStreamObserver<T>) observer;
        this.pool = pool;
        account = pool.openAccount();
        this.observer.setOnCancelHandler(this::onCallEnded);
        this.observer.setOnCloseHandler(this::onCallEnded);
        this.observer.setOnReadyHandler(this::releaseChargeIfSent);
    }

    /** Creates the pool for all senders of one service. The JVM's limit for direct memory equals {@code heapBytes}. */
    public static BytePool createPool(long heapBytes) {
        return new BytePool(heapBytes / 4);
    }

    /** Runs {@code handler} after this side has ended the call. Must be called in the service method. */
    public void setCloseHandler(Runnable handler) {
        observer.setOnCloseHandler(() -> {
            onCallEnded();
            handler.run();
        });
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Sends {@code message} after all earlier ones, unless the stream has ended. */
    public synchronized void send(T message) {
        sendHeldMessages();
        writeMessage(message);
    }

    /**
     * Does what {@link #send} does, but holds a small message for up to 2.5 ms. gRPC writes messages that follow each
     * other closely with one system call, and their receiver wakes once.
     */
    public synchronized void sendCoalesced(T message, NodeRuntime runtime, ScheduledExecutorService timer) {
        if (isClosed || message.getSerializedSize() > MAX_COALESCED_MESSAGE_BYTES) {
            send(message);
            return;
        }
        if (heldMessages.isEmpty()) {
            TaskGuard.scheduleTask(timer, COALESCING_TICK.computeDelayNanos(runtime), this::onCoalescingTimer);
        }
        heldMessages.add(message);
    }

    /** Ends the stream after a failure, because the receiver must not get the messages that follow a lost one. */
    private synchronized void onCoalescingTimer() {
        if (!TaskGuard.runLogged(this::sendHeldMessages)) {
            close(Status.INTERNAL.withDescription("the sender failed to write a message"));
        }
    }

    private synchronized void sendHeldMessages() {
        while (!heldMessages.isEmpty()) {
            writeMessage(heldMessages.remove());
        }
    }

    private void writeMessage(T message) {
        backlogBytes = observer.isReady() ? 0 : backlogBytes + message.getSerializedSize();
        long maxBacklogBytes = Math.max(MIN_STREAM_BYTES, (pool.getLimitBytes() - account.getOtherBytes()) / 2);
        if (backlogBytes > maxBacklogBytes) {
            close(Status.RESOURCE_EXHAUSTED.withDescription("the receiver has not caught up during " + backlogBytes
                    + " bytes, and the limit is " + maxBacklogBytes));
        } else if (!isClosed) {
            observer.onNext(message);
            if (!observer.isReady()) {
                account.addBytes(message.getSerializedSize());
                releaseChargeIfSent();
            }
        }
    }

    private void onCallEnded() {
        isClosed = true;
        account.close();
    }

    private void releaseChargeIfSent() {
        if (observer.isReady()) {
            account.releaseBytes();
        }
    }

    public synchronized void close(Status status) {
        if (!isClosed) {
            isClosed = true;
            observer.onError(status.asRuntimeException());
        }
    }
}
