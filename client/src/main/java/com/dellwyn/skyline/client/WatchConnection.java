package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.BlockDecoder;
import com.dellwyn.skyline.api.PackedDetails;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.common.primitives.Longs;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One WatchPacked call on a connection of its own. It decodes cuts, and measures silence and the wait of messages. */
final class WatchConnection extends ClientCall.Listener<PackedFrames> {
    /** A gateway lists each query at least this often, from its first answer on. */
    static final long MAX_FRAME_INTERVAL_MS = 1_000;

    /** A request passes through two threads. With only one open, a busy process would fall behind without bound. */
    private static final int PREFETCHED_MESSAGE_COUNT = 16;

    /** A gateway that serves other streams is busy, and a reconnect would only add to its load. */
    private static final int BUSY_GATEWAY_TIMEOUT_FACTOR = 4;

    @FunctionalInterface
    interface Receiver {
        /** {@code arrivalNanos} is the earliest time at which {@code message} can have reached this machine. */
        void onMessage(WatchConnection source, PackedFrames message, long arrivalNanos);
    }

    final StreamClock clock;

    /** Confined to the receiver's executor. */
    final BlockDecoder blockDecoder = new BlockDecoder();

    private final Gateway gateway;
    private final EventLoops.Loop loop;
    private final ManagedChannel channel;
    private final ClientCall<WatchCommand, PackedFrames> call;
    private final Executor receiverExecutor;
    private final Receiver receiver;
    private final Consumer<Status> cancelHandler = this::endCall;
    private final BlockingQueue<Status> endStatus = new ArrayBlockingQueue<>(1);
    private final AtomicInteger undeliveredCount = new AtomicInteger();
    private volatile long lastActivityNanos = System.nanoTime();
    private volatile boolean receivedFrame;
    private volatile long lastFreshNanos = System.nanoTime();
    private volatile boolean lastFrameStale;
    private volatile boolean isFrameOverdue;
    private volatile long lastAdvanceNanos = System.nanoTime();

    // Confined to the receiver's executor.
    private long[] cut = {};
    private long[] highestSequences = {};
    private long frameWaitStartNanos = System.nanoTime();
    private boolean failed;

    // Confined to the event loop.
    private long arrivalNanos = System.nanoTime();
    private boolean connected;

    /** The messages that gRPC may still deliver without another request. */
    private int requestedCount = PREFETCHED_MESSAGE_COUNT;

    /** Whether messages may wait inside gRPC: from the use of the last request until a request finds no message. */
    private boolean backlogged;

    /** {@code receiverExecutor} must run its tasks one at a time and in order. */
    WatchConnection(
            GatewayPool gateways, Gateway gateway, StreamClock clock, Executor receiverExecutor, Receiver receiver) {
        this.clock = clock;
        this.gateway = gateway;
        this.receiverExecutor = receiverExecutor;
        this.receiver = receiver;
        loop = gateways.selectLoop();
        channel = gateways.openChannel(gateway, loop);
        call = channel.newCall(SkylineGrpc.getWatchPackedMethod(), CallOptions.DEFAULT);
    }

    void startCall() {
        gateway.addCall(cancelHandler);
        Metadata headers = new Metadata();
        headers.put(
                Metadata.Key.of(BlockDecoder.HEADER_NAME, Metadata.ASCII_STRING_MARSHALLER), BlockDecoder.HEADER_VALUE);
        headers.put(
                Metadata.Key.of(PackedDetails.HEADER_NAME, Metadata.ASCII_STRING_MARSHALLER),
                PackedDetails.HEADER_VALUE);
        call.start(this, headers);
        call.request(PREFETCHED_MESSAGE_COUNT);
        syncClock();
    }

    synchronized void sendCommand(WatchCommand command) {
        call.sendMessage(command);
    }

    void syncClock() {
        sendCommand(clock.createSyncCommand());
    }

    boolean hasReceivedFrame() {
        return receivedFrame;
    }

    /** Returns for how long frames have been stale or absent. */
    long getStaleNanos() {
        return lastFrameStale || isFrameOverdue ? System.nanoTime() - lastFreshNanos : 0;
    }

    /**
     * Returns for how long no frame has had a sequence above all earlier ones. It is 0 while frames are absent, because
     * a first answer can be slow on any gateway.
     */
    long getStallNanos() {
        return isFrameOverdue ? 0 : System.nanoTime() - lastAdvanceNanos;
    }

    /** Records a message without frames. A cut-off gateway sends only those for a query that it cannot open. */
    void recordKeepalive(boolean hasQueries) {
        long nowNanos = System.nanoTime();
        if (!hasQueries) {
            frameWaitStartNanos = nowNanos;
            lastFreshNanos = nowNanos;
        }
        isFrameOverdue = nowNanos - frameWaitStartNanos > TimeUnit.MILLISECONDS.toNanos(MAX_FRAME_INTERVAL_MS);
        if (isFrameOverdue) {
            gateway.needsCutOffCheck = true;
        }
    }

    /** Returns the cut of {@code frame}. Must be called once for each frame, in order. */
    long[] decodeCut(PackedFrame frame) {
        receivedFrame = true;
        frameWaitStartNanos = System.nanoTime();
        isFrameOverdue = false;
        lastFrameStale = frame.getStale();
        if (lastFrameStale) {
            gateway.needsCutOffCheck = true;
        } else {
            lastFreshNanos = frameWaitStartNanos;
        }
        if (frame.getCutDeltaCount() > 0) {
            cut = Arrays.copyOf(cut, frame.getCutDeltaCount());
            for (int partition = 0; partition < cut.length; partition++) {
                cut[partition] += frame.getCutDelta(partition);
            }
            recordAdvance();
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
        long pollNanos = silenceNanos;
        while (true) {
            Status status = endStatus.poll(pollNanos, TimeUnit.NANOSECONDS);
            if (status != null) {
                return status;
            }
            if (undeliveredCount.get() > 0 || !expectsMessages.getAsBoolean()) {
                lastActivityNanos = System.nanoTime();
            }
            long readUntilNanos = loop.getReadUntilNanos();
            long timeoutNanos = receivedFrame ? silenceNanos : initialSilenceNanos;
            if (readUntilNanos - gateway.getLastResponseNanos() < silenceNanos / 2) {
                timeoutNanos = Math.max(timeoutNanos, BUSY_GATEWAY_TIMEOUT_FACTOR * silenceNanos);
            }
            long remainingNanos = lastActivityNanos + timeoutNanos - readUntilNanos;
            if (remainingNanos < 0) {
                return Status.DEADLINE_EXCEEDED;
            }
            pollNanos = Longs.constrainToRange(remainingNanos, silenceNanos / 16, silenceNanos);
        }
    }

    void shutDown() {
        gateway.removeCall(cancelHandler);
        channel.shutdownNow();
    }

    @Override
    public void onReady() {
        if (!connected) {
            connected = true;
            arrivalNanos = System.nanoTime();
            // The first command has waited for the connection.
            syncClock();
        }
    }

    @Override
    public void onMessage(PackedFrames message) {
        gateway.recordResponse();
        undeliveredCount.incrementAndGet();
        if (!backlogged && loop.getReadUntilNanos() - arrivalNanos > 0) {
            arrivalNanos = loop.getReadUntilNanos();
        }
        backlogged |= --requestedCount == 0;
        long messageArrivalNanos = arrivalNanos;
        receiverExecutor.execute(() -> deliverMessage(message, messageArrivalNanos));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        Status failure = status.isOk()
                ? Status.UNAVAILABLE.withDescription("the gateway ended the stream")
                : Failures.classifyFailure(status.asException(trailers));
        receiverExecutor.execute(() -> endCall(failure));
    }

    private void recordAdvance() {
        if (highestSequences.length != cut.length) {
            highestSequences = new long[cut.length];
        }
        boolean hasAdvanced = false;
        for (int partition = 0; partition < cut.length; partition++) {
            hasAdvanced |= cut[partition] > highestSequences[partition];
            highestSequences[partition] = Math.max(highestSequences[partition], cut[partition]);
        }
        if (hasAdvanced) {
            lastAdvanceNanos = System.nanoTime();
        }
    }

    private void deliverMessage(PackedFrames message, long messageArrivalNanos) {
        try {
            if (!failed) {
                receiver.onMessage(this, message, messageArrivalNanos);
            }
        } catch (Throwable e) {
            // The rest of the message is lost, so the queries must resume from their last entries.
            endCall(Status.INTERNAL
                    .withDescription("a message could not be delivered")
                    .withCause(e));
            failed = true;
        }
        lastActivityNanos = System.nanoTime();
        undeliveredCount.decrementAndGet();
        // A slow listener exerts backpressure, and the gateway conflates.
        loop.runTask(this::requestMessage);
    }

    /** On the event loop, gRPC delivers a waiting message before {@code request} returns. */
    private void requestMessage() {
        requestedCount++;
        call.request(1);
        backlogged &= requestedCount == 0;
    }
}
