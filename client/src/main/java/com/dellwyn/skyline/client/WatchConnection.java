package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** One WatchPacked call on a connection of its own. It decodes cuts and detects silence. */
final class WatchConnection extends ClientCall.Listener<PackedFrames> {
    /** A request passes through two threads. With only one open, a busy process would fall behind without bound. */
    private static final int PREFETCHED_MESSAGE_COUNT = 16;

    private final ManagedChannel channel;
    private final ClientCall<WatchCommand, PackedFrames> call;
    private final BiConsumer<WatchConnection, PackedFrames> receiver;
    private final BlockingQueue<Status> endStatus = new ArrayBlockingQueue<>(1);
    private volatile long lastActivityNanos = System.nanoTime();
    private volatile boolean delivering;
    private volatile boolean receivedFrame;
    private volatile long lastFreshNanos = System.nanoTime();
    private volatile boolean lastFrameStale;
    private long[] cut = {};

    WatchConnection(ManagedChannel channel, BiConsumer<WatchConnection, PackedFrames> receiver) {
        this.channel = channel;
        this.receiver = receiver;
        call = channel.newCall(SkylineGrpc.getWatchPackedMethod(), CallOptions.DEFAULT);
    }

    void startCall() {
        call.start(this, new Metadata());
        call.request(PREFETCHED_MESSAGE_COUNT);
    }

    void sendCommand(WatchCommand command) {
        call.sendMessage(command);
    }

    boolean hasReceivedFrame() {
        return receivedFrame;
    }

    /** Returns for how long every frame has been stale. */
    long getStaleNanos() {
        return lastFrameStale ? System.nanoTime() - lastFreshNanos : 0;
    }

    /** Returns the cut of {@code frame}. Must be called once for each frame, in order. */
    long[] decodeCut(PackedFrame frame) {
        receivedFrame = true;
        lastFrameStale = frame.getStale();
        if (!lastFrameStale) {
            lastFreshNanos = System.nanoTime();
        }
        if (frame.getCutDeltaCount() > 0) {
            cut = Arrays.copyOf(cut, frame.getCutDeltaCount());
            for (int partition = 0; partition < cut.length; partition++) {
                cut[partition] += frame.getCutDelta(partition);
            }
        }
        return cut;
    }

    /** Makes {@link #awaitEnd} return {@code status}, unless the call has ended already. */
    void endCall(Status status) {
        endStatus.offer(status);
    }

    /**
     * Waits until the call ends, or carries no message for {@code silenceNanos} while one is expected. Before the first
     * frame, {@code initialSilenceNanos} applies instead.
     */
    Status awaitEnd(long silenceNanos, long initialSilenceNanos, BooleanSupplier expectsMessages)
            throws InterruptedException {
        while (true) {
            Status status = endStatus.poll(silenceNanos / 4, TimeUnit.NANOSECONDS);
            if (status != null) {
                return status;
            }
            if (delivering || !expectsMessages.getAsBoolean()) {
                lastActivityNanos = System.nanoTime();
            } else if (System.nanoTime() - lastActivityNanos > (receivedFrame ? silenceNanos : initialSilenceNanos)) {
                return Status.DEADLINE_EXCEEDED;
            }
        }
    }

    void shutDown() {
        channel.shutdownNow();
    }

    @Override
    public void onMessage(PackedFrames message) {
        delivering = true;
        receiver.accept(this, message);
        lastActivityNanos = System.nanoTime();
        delivering = false;
        // A slow listener exerts backpressure, and the gateway conflates.
        call.request(1);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        endCall(
                status.isOk()
                        ? Status.UNAVAILABLE.withDescription("the gateway ended the stream")
                        : RetryPolicy.classifyFailure(status.asException(trailers)));
    }
}
