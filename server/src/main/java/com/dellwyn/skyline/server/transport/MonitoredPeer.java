package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.proto.LivenessGrpc;
import com.dellwyn.skyline.server.proto.PingMessage;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector of one peer. Its clock is the sum of the intervals passed to {@link #advanceClock}. Confined to
 * its executor, except for {@link #recordMessage}, {@link #pollUnresponsive} and {@link #pollUnreachable}.
 *
 * <pre>
 * reachable -> unreachable   no message follows a ping within the timeout, or a new ping stream fails
 * unreachable -> reachable   any message arrives
 * </pre>
 */
final class MonitoredPeer {
    /** The silence after which a ping is due. */
    static final long PING_DELAY_MS = 200;

    static final long MIN_PING_TIMEOUT_MS = 700;
    static final long EXPIRY_MS = 3_000;
    /** A stream whose ping is unanswered for this long is replaced, in case the stream alone is broken. */
    private static final long STREAM_TIMEOUT_MS = 6_000;

    /** A peer that has been silent for this long has a backlog when it returns. */
    static final long MIN_OUTAGE_MS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(MonitoredPeer.class);

    private final int nodeId;
    private final Channel channel;
    private final Executor executor;
    private final Runnable outageEndListener;
    private final AdaptiveTimeout pingTimeout = new AdaptiveTimeout(MIN_PING_TIMEOUT_MS);
    private volatile boolean hasNewMessage;
    private volatile boolean hasNewPoll;
    private volatile boolean isUnreachable;
    private volatile boolean isPingLate;
    private @Nullable PingStream stream;
    private boolean isPingPending;
    private volatile long clockMs;
    private volatile long echoesRequiredUntilMs;
    private long lastMessageMs;
    private long lastPollMs;
    private long pingTimeMs;

    MonitoredPeer(int nodeId, Channel channel, Executor executor, Runnable outageEndListener) {
        this.outageEndListener = outageEndListener;
        this.nodeId = nodeId;
        this.channel = channel;
        this.executor = executor;
    }

    void recordMessage() {
        if (!hasNewMessage && clockMs >= echoesRequiredUntilMs) {
            hasNewMessage = true;
        }
    }

    /**
     * Returns whether a ping has been unanswered for half of its timeout. For the next {@link #EXPIRY_MS}, only the
     * response to a ping shows that the peer is reachable.
     */
    boolean pollUnresponsive() {
        echoesRequiredUntilMs = clockMs + EXPIRY_MS;
        return !hasNewMessage && isPingLate;
    }

    boolean pollUnreachable() {
        if (!hasNewPoll) {
            hasNewPoll = true;
        }
        return !hasNewMessage && isUnreachable;
    }

    void advanceClock(long elapsedMs) {
        long nowMs = clockMs + elapsedMs;
        clockMs = nowMs;
        if (hasNewPoll) {
            hasNewPoll = false;
            lastPollMs = clockMs;
        }
        consumeMessage();
        isPingLate = isPingPending && clockMs - pingTimeMs >= pingTimeout.getTimeoutMs(clockMs) / 2;
        if (isPingPending && clockMs - pingTimeMs >= pingTimeout.getTimeoutMs(clockMs)) {
            markUnreachable("no response to a ping");
            if (clockMs - pingTimeMs >= STREAM_TIMEOUT_MS) {
                closeStream();
            }
        }
    }

    boolean isExpired() {
        return clockMs - lastPollMs >= EXPIRY_MS;
    }

    /** A peer that is not silent needs a stream too, whose end shows at once that its process has ended. */
    boolean isPingDue(long allowanceMs) {
        if (stream == null) {
            // Each ping of an unreachable peer opens a connection.
            return !isUnreachable || clockMs - pingTimeMs >= allowanceMs;
        }
        return !isPingPending
                && (clockMs < echoesRequiredUntilMs || clockMs - lastMessageMs >= PING_DELAY_MS + allowanceMs);
    }

    void sendPing() {
        isPingPending = true;
        pingTimeMs = clockMs;
        PingStream current = stream;
        if (current == null) {
            current = new PingStream(channel.newCall(LivenessGrpc.getEchoPingsMethod(), CallOptions.DEFAULT));
            stream = current;
            current.call.start(current, new Metadata());
            current.call.request(Integer.MAX_VALUE);
        }
        current.call.sendMessage(PingMessage.getDefaultInstance());
    }

    void closeStream() {
        PingStream closed = stream;
        stream = null;
        isPingPending = false;
        if (closed != null) {
            closed.call.cancel("the ping stream is closed", null);
        }
    }

    private void consumeMessage() {
        if (!hasNewMessage) {
            return;
        }
        if (isUnreachable) {
            isUnreachable = false;
            LOG.info("Node {} is reachable again", nodeId);
            if (clockMs - lastMessageMs >= MIN_OUTAGE_MS) {
                outageEndListener.run();
            }
        }
        isPingLate = false;
        hasNewMessage = false;
        lastMessageMs = clockMs;
        if (isPingPending) {
            isPingPending = false;
            pingTimeout.recordDelay(clockMs - pingTimeMs, clockMs);
        }
    }

    private void markUnreachable(String cause) {
        if (!isUnreachable) {
            isUnreachable = true;
            LOG.info("Node {} is unreachable after {} ms of silence: {}", nodeId, clockMs - lastMessageMs, cause);
        }
    }

    private void onStreamClosed(PingStream closed, Status status) {
        if (stream != closed) {
            return;
        }
        consumeMessage();
        stream = null;
        isPingPending = false;
        if (closed.hasResponse) {
            // Only a second stream distinguishes a broken connection from the end of the process.
            sendPing();
        } else {
            markUnreachable(status.getCode() + ", " + status.getDescription());
        }
    }

    private final class PingStream extends ClientCall.Listener<PingMessage> {
        private final ClientCall<PingMessage, PingMessage> call;
        private volatile boolean hasResponse;

        PingStream(ClientCall<PingMessage, PingMessage> call) {
            this.call = call;
        }

        @Override
        public void onMessage(PingMessage response) {
            hasResponse = true;
            hasNewMessage = true;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            executor.execute(() -> onStreamClosed(this, status));
        }
    }
}
