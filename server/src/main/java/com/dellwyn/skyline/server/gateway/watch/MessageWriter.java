package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the batches of one stream, and decides {@code stale}. Confined to the connection's event loop.
 *
 * <p>Invariant: no {@code stale: false} waits in a queue of this machine. A flag is set only when it and the rest of
 * its message can be transmitted at once. A message that is too large for that is written up to its flag, and the flag
 * follows when those bytes have left. See journal/gateway-staleness.md.
 */
final class MessageWriter implements FrameSink {
    /** About TCP's initial congestion window, so an idle connection transmits it without waiting for a round trip. */
    static final int MAX_IMMEDIATE_BYTES = 14_000;

    /** Another call on the connection can keep the socket congested. After this time, frames queue as stale. */
    static final long CONGESTION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Linux's default limit on a socket's send buffer. */
    private static final int MAX_SOCKET_QUEUE_BYTES = 4 << 20;

    // No event reports that a socket has transmitted its bytes.
    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

    private final MessageEncoder encoder;
    private final ClientStream stream;
    private final Predicate<Cut> isStale;
    private final LongSupplier nanoClock;
    private final ObjLongConsumer<Runnable> scheduler;
    private final Deque<OutboundMessage> messages = new ArrayDeque<>(1);
    private Runnable readyHandler = () -> {};

    /** The rest of a message whose last fragment has been written. It precedes {@link #messages}. */
    private OutboundMessage.@Nullable Continuation continuation;

    /** The fragments encoded during the current congestion. Each doubles the time until the next. */
    private int congestedFragmentCount;

    /** The written bytes of the first message. */
    private int messageOffset;

    /** How many bytes the next write may have if it includes a flag. */
    private int capacityBytes;

    /** The bytes of the messages since the socket was last seen without a queue. */
    private long unsentByteCount;

    private long writtenByteCount;

    private boolean isCongested;
    private long congestionStartNanos;
    private long pollNanos = MIN_POLL_NANOS;
    private boolean isPollScheduled;
    private boolean isClosed;

    /** {@code scheduler} runs a task on the event loop after a delay in nanoseconds. */
    MessageWriter(
            MessageEncoder encoder,
            ClientStream stream,
            Predicate<Cut> isStale,
            LongSupplier nanoClock,
            ObjLongConsumer<Runnable> scheduler) {
        this.encoder = encoder;
        this.stream = stream;
        this.isStale = isStale;
        this.nanoClock = nanoClock;
        this.scheduler = scheduler;
    }

    void setReadyHandler(Runnable readyHandler) {
        this.readyHandler = readyHandler;
    }

    @Override
    public boolean isReady() {
        boolean isReady = isDrained() && measureCapacity(1);
        if (isReady) {
            unsentByteCount = isCongested ? Math.min(unsentByteCount, MAX_SOCKET_QUEUE_BYTES) : 0;
        }
        return isReady;
    }

    @Override
    public long getUnsentByteCount() {
        return unsentByteCount;
    }

    @Override
    public long getSentByteCount() {
        return writtenByteCount - stream.getQueuedByteCount();
    }

    @Override
    public boolean isWindowUpdateDue() {
        return stream.isWindowUpdateDue();
    }

    @Override
    public int getSharedWindowBytes() {
        return stream.getSharedWindowBytes();
    }

    @Override
    public Object getConnectionKey() {
        return stream.getConnectionKey();
    }

    @Override
    public boolean expandsChanges() {
        return encoder instanceof PlainEncoder;
    }

    @Override
    public boolean acceptsBlocks() {
        return encoder instanceof PackedEncoder && stream.acceptsBlocks();
    }

    @Override
    public void reset() {
        messages.clear();
        continuation = null;
        stream.reset();
    }

    @Override
    public void write(FrameBatch batch) {
        encoder.encodeBatch(batch, capacityBytes, message -> {
            messages.add(message);
            unsentByteCount += message.countBytes();
        });
        if (!messages.isEmpty()) {
            writePart();
            writeMessages();
        }
    }

    @Override
    public void close() {
        // A gRPC client must not see the end of the stream within a message. A WebSocket's discards the fragments.
        for (OutboundMessage message : messages) {
            if (continuation != null || message.continuation() != null) {
                break;
            }
            message.setFlags(_ -> true);
            stream.writeBytes(message.bytes(), messageOffset, message.bytes().length);
            messageOffset = 0;
        }
        messages.clear();
        continuation = null;
        isClosed = true;
    }

    @Override
    public void abort(Status status) {
        stream.abort(status);
    }

    private boolean isDrained() {
        return continuation == null && messages.isEmpty();
    }

    /** Leaves a continuation to a later task, so that other streams take turns with it. */
    private void writeMessages() {
        while (continuation == null
                && !messages.isEmpty()
                && measureCapacity(computeRequiredBytes(messages.element()))) {
            writePart();
        }
        if (continuation != null && !isPollScheduled) {
            isPollScheduled = true;
            scheduler.accept(this::onPoll, 0);
        }
    }

    /** Encodes and writes the next fragment, if the last one has left. */
    private void continueMessage(OutboundMessage.Continuation rest) {
        if (measureCapacity(1)) {
            congestedFragmentCount += isCongested ? 1 : 0;
            continuation = null;
            messages.addFirst(rest.encodeNextFragment());
            unsentByteCount += messages.element().bytes().length;
            writePart();
        }
    }

    private int computeRequiredBytes(OutboundMessage message) {
        return messageOffset == 0 ? 1 : message.bytes().length - messageOffset;
    }

    /** Writes the rest of the first message if it fits the capacity, else its bytes before the flag. */
    private void writePart() {
        OutboundMessage message = messages.element();
        pollNanos = MIN_POLL_NANOS;
        continuation = message.continuation();
        if (continuation != null) {
            writtenByteCount += message.bytes().length;
            stream.writeFragment(messages.remove().bytes());
            return;
        }
        int length = message.bytes().length;
        int startOffset = messageOffset;
        int endOffset = length - startOffset <= capacityBytes ? length : message.getTailOffset();
        if (endOffset == length) {
            messages.remove();
            messageOffset = 0;
            message.setFlags(isCongested ? _ -> true : isStale);
        } else {
            messageOffset = endOffset;
        }
        writtenByteCount += endOffset - startOffset;
        stream.writeBytes(message.bytes(), startOffset, endOffset);
    }

    /** Returns whether {@code requiredBytes} may be written now, and schedules another attempt if not. */
    private boolean measureCapacity(int requiredBytes) {
        capacityBytes = Math.min(stream.getWindowBytes(), MAX_IMMEDIATE_BYTES);
        if (capacityBytes >= requiredBytes) {
            int socketWindowBytes = stream.getSocketWindowBytes();
            if (socketWindowBytes >= requiredBytes) {
                capacityBytes = Math.min(capacityBytes, socketWindowBytes);
                isCongested = false;
                congestedFragmentCount = 0;
                return true;
            }
            if (!shouldAwaitTransmission()) {
                return true;
            }
        }
        if (!isPollScheduled) {
            isPollScheduled = true;
            scheduler.accept(this::onPoll, pollNanos);
            pollNanos = Math.min(2 * pollNanos, MAX_POLL_NANOS);
        }
        return false;
    }

    private boolean shouldAwaitTransmission() {
        long nowNanos = nanoClock.getAsLong();
        if (!isCongested) {
            isCongested = true;
            congestionStartNanos = nowNanos;
        }
        return nowNanos - congestionStartNanos
                < CONGESTION_TIMEOUT_NANOS << (continuation == null ? 0 : congestedFragmentCount);
    }

    private void onPoll() {
        isPollScheduled = false;
        if (!isClosed) {
            if (continuation != null) {
                continueMessage(continuation);
            }
            writeMessages();
            if (isDrained()) {
                readyHandler.run();
            }
        }
    }
}
