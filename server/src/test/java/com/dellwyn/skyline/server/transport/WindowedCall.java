package com.dellwyn.skyline.server.transport;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A server call that records its messages, and is ready only while its window has room. */
public final class WindowedCall<T> extends ServerCallStreamObserver<T> {
    public final List<T> messages = new CopyOnWriteArrayList<>();
    public final List<Status.Code> errorCodes = new CopyOnWriteArrayList<>();
    public int completionCount;
    Runnable cancelHandler = () -> {};
    Runnable closeHandler = () -> {};
    private int maxMessageCount;
    private Runnable readyHandler = () -> {};

    public void extendWindow(int messageCount) {
        maxMessageCount += messageCount;
        readyHandler.run();
    }

    @Override
    public boolean isReady() {
        return messages.size() < maxMessageCount;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
        readyHandler = handler;
    }

    @Override
    public void onNext(T message) {
        messages.add(message);
    }

    @Override
    public void onCompleted() {
        completionCount++;
    }

    @Override
    public void onError(Throwable error) {
        errorCodes.add(Status.fromThrowable(error).getCode());
    }

    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {
        cancelHandler = handler;
    }

    @Override
    public void setOnCloseHandler(Runnable handler) {
        closeHandler = handler;
    }

    @Override
    public void setCompression(String compression) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean enabled) {}
}
