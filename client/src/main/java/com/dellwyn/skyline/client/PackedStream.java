package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;
import com.dellwyn.skyline.api.PackedFrame;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.WatchCommand;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Standing queries on one connection, delivered as packed changes. It holds no answers; {@link Watcher} does. When the
 * connection fails, is silent, or stays stale while another gateway is fresh, it connects to another gateway and
 * resubscribes each query with its latest pickup and from its last cut. Thread-safe.
 */
public final class PackedStream implements AutoCloseable {
    private static final int MAX_SILENCE_DOUBLING_COUNT = 3;
    private static final Duration RESUME_RETRY_DELAY = Duration.ofSeconds(1);

    /** The gateway ends the whole call at a larger command. */
    private static final int MAX_COMMAND_BYTES = 192 << 10;

    // Listeners run under deliveryLock, which is taken before commandLock. Commands take only commandLock, so a caller
    // may send one while it holds a lock that its listener needs.
    private final Object deliveryLock = new Object();
    final Object commandLock = new Object();

    /** Live queries by their id on the wire. Modified under commandLock. */
    final Map<String, Subscription> subscriptions = new ConcurrentHashMap<>();

    final ElapsedClock elapsedClock;

    private final GatewayPool gateways;
    private final Executor listenerExecutor;
    private final StalenessMonitor stalenessMonitor;
    private final long silenceNanos;
    private final long minReturnDelayNanos;
    private final long frameWaitNanos;
    private final long maxFrameDelayMs;
    private final Consumer<PackedStream> closeHandler;
    private final AtomicLong receivedByteCount = new AtomicLong();
    private volatile @Nullable WatchConnection connection;
    private volatile boolean closed;
    private boolean connecting;
    private long nextWireId;

    PackedStream(
            ClientOptions options,
            GatewayPool gateways,
            Executor listenerExecutor,
            Consumer<PackedStream> closeHandler) {
        this.gateways = gateways;
        this.listenerExecutor = listenerExecutor;
        this.closeHandler = closeHandler;
        silenceNanos = options.silenceTimeout.toNanos();
        minReturnDelayNanos = options.minReturnDelay.toNanos();
        frameWaitNanos = options.frameWaitTimeout.toNanos();
        // The limit keeps deadlines from overflowing.
        maxFrameDelayMs = Math.min(options.maxFrameDelay.toMillis(), Long.MAX_VALUE / 2);
        elapsedClock = new ElapsedClock(options.monotonicClockNanos, options.systemClockMs);
        stalenessMonitor = new StalenessMonitor(
                gateways,
                silenceNanos,
                () -> subscriptions.values().stream().findAny().map(Subscription::createProbe));
    }

    /** Starts a standing query. The listener can be called before this method returns. */
    public Subscription subscribe(SkylineRequest query, PackedListener listener) {
        return subscribe(query, listener, () -> {});
    }

    Subscription subscribe(SkylineRequest query, PackedListener listener, Runnable queryCloseHandler) {
        var subscription = new Subscription(this, query, listener, queryCloseHandler);
        synchronized (commandLock) {
            if (closed) {
                throw new IllegalStateException("the stream is closed");
            }
            sendSubscribe(subscription);
            if (!connecting) {
                connecting = true;
                Threads.createThread("skyline-watch", this::maintainConnection).start();
            }
        }
        return subscription;
    }

    /** Returns the total serialized size of the messages received, without transport framing. */
    public long getReceivedByteCount() {
        return receivedByteCount.get();
    }

    /** Ends every query and closes the connection. */
    @Override
    public void close() {
        List<Subscription> ended;
        synchronized (commandLock) {
            closed = true;
            ended = List.copyOf(subscriptions.values());
            subscriptions.clear();
            WatchConnection current = connection;
            if (current != null) {
                current.endCall(Status.CANCELLED);
            }
        }
        ended.forEach(subscription -> subscription.closeHandler.run());
        closeHandler.accept(this);
    }

    /** Sends {@code command} if connected; otherwise the next connection resubscribes. Requires commandLock. */
    void sendCommand(WatchCommand command) {
        WatchConnection current = connection;
        if (current != null) {
            current.sendCommand(command);
        }
    }

    /** Sends a subscribe or a move, or ends {@code subscription} if the command is too large. Requires commandLock. */
    void sendQueryCommand(Subscription subscription, WatchCommand command) {
        if (command.getSerializedSize() <= MAX_COMMAND_BYTES) {
            sendCommand(command);
            return;
        }
        subscription.unsubscribe();
        Error error = Failures.toError(Status.INVALID_ARGUMENT.withDescription(
                "the query has %d bytes, but must have at most %d; check its filters and min_cut"
                        .formatted(command.getSerializedSize(), MAX_COMMAND_BYTES)));
        // The caller holds commandLock, so it cannot take deliveryLock.
        Threads.startThread(() -> {
            synchronized (deliveryLock) {
                failQuery(subscription, error);
            }
        });
    }

    private void sendSubscribe(Subscription subscription) {
        subscription.sendSubscribe(Long.toString(nextWireId++, Character.MAX_RADIX));
    }

    /** Calls the listener, so the caller holds deliveryLock but not commandLock. */
    private static void prepareResume(Subscription subscription) {
        subscription.canResume = !subscription.resumeToken.isEmpty();
        if (subscription.canResume) {
            callListener(subscription, () -> {
                if (!subscription.listener.canResume()) {
                    subscription.canResume = false;
                }
            });
            // The listener may have set this thread's interrupt status.
            var unused = Thread.interrupted();
        }
    }

    private void maintainConnection() {
        int failureCount = 0;
        int silenceCount = 0;
        var home = new HomeGateway(gateways, minReturnDelayNanos, silenceNanos);
        boolean connectsHome = true;
        try {
            while (shouldConnect()) {
                Optional<Gateway> freshGateway = stalenessMonitor.takeFreshGateway();
                Gateway gateway = connectsHome ? home.gateway : freshGateway.orElseGet(gateways::selectForStream);
                var clock = new StreamClock(elapsedClock, maxFrameDelayMs);
                var current = new WatchConnection(gateways, gateway, clock, listenerExecutor, this::onMessage);
                resumeQueries(current);
                // A first answer can take longer than the timeout, so the timeout grows until one arrives.
                long timeoutNanos = silenceNanos << Math.min(silenceCount, MAX_SILENCE_DOUBLING_COUNT);
                List<Thread> monitors = new ArrayList<>();
                monitors.add(Threads.startThread(() -> stalenessMonitor.monitorConnection(current, gateway)));
                if (gateway != home.gateway) {
                    monitors.add(Threads.startThread(home.createMonitor(current)));
                }
                Status status = current.awaitEnd(silenceNanos, timeoutNanos, () -> !subscriptions.isEmpty());
                monitors.forEach(Thread::interrupt);
                connectsHome = status.equals(HomeGateway.RETURN_STATUS);
                if (connectsHome) {
                    home.recordReturn();
                } else if (!closed) {
                    gateways.recordFailure(gateway, status);
                }
                endConnection(current, Failures.toError(Failures.describeFailure(gateway.url, status)));
                // A listener may have set this thread's interrupt status.
                var unused = Thread.interrupted();
                if (current.hasReceivedFrame()) {
                    failureCount = 0;
                    silenceCount = 0;
                } else if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
                    silenceCount++;
                }
                TimeUnit.NANOSECONDS.sleep(RetryPolicy.computeBackoffNanos(++failureCount));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean shouldConnect() {
        synchronized (commandLock) {
            connecting = !subscriptions.isEmpty();
            return connecting;
        }
    }

    private void resumeQueries(WatchConnection next) {
        next.startCall();
        synchronized (deliveryLock) {
            List.copyOf(subscriptions.values()).forEach(PackedStream::prepareResume);
            synchronized (commandLock) {
                connection = next;
                List.copyOf(subscriptions.values()).forEach(this::sendSubscribe);
                if (closed) {
                    next.endCall(Status.CANCELLED);
                }
            }
        }
    }

    private void endConnection(WatchConnection ended, Error cause) {
        synchronized (deliveryLock) {
            synchronized (commandLock) {
                connection = null;
            }
            ended.shutDown();
            for (Subscription subscription : List.copyOf(subscriptions.values())) {
                if (RetryPolicy.isRetryable(cause.getCode())) {
                    callListener(subscription, () -> subscription.listener.onDisconnect(cause));
                } else {
                    failQuery(subscription, cause);
                }
            }
        }
    }

    private void onMessage(WatchConnection source, PackedFrames message, long arrivalNanos) {
        receivedByteCount.addAndGet(message.getSerializedSize());
        synchronized (deliveryLock) {
            if (source != connection) {
                return;
            }
            // Errors come first, because the gateway's revisions do not count a refused move.
            message.getErrorsList().forEach(error -> onQueryError(source, error));
            source.blockDecoder.addBlocks(message);
            if (message.getFramesCount() == 0) {
                source.recordKeepalive(!subscriptions.isEmpty());
            }
            long deadlineMs = message.hasSentAtMs()
                    ? source.clock.computeDeadlineMs(message.getSentAtMs())
                    : elapsedClock.getTimeMs() + TimeUnit.NANOSECONDS.toMillis(frameWaitNanos);
            for (PackedFrame frame : message.getFramesList()) {
                long[] cut = source.decodeCut(frame);
                for (PackedAnswer answer : frame.getAnswersList()) {
                    boolean isDelayed =
                            System.nanoTime() - arrivalNanos > frameWaitNanos || elapsedClock.getTimeMs() > deadlineMs;
                    deliverAnswer(
                            source.blockDecoder.expandAnswer(answer), cut, frame.getStale(), isDelayed, deadlineMs);
                }
            }
            if (message.hasSentAtMs() && source.clock.shouldSync(message.getSentAtMs())) {
                source.syncClock();
            }
        }
    }

    private void deliverAnswer(PackedAnswer answer, long[] cut, boolean stale, boolean isDelayed, long deadlineMs) {
        Subscription subscription = subscriptions.get(answer.getQueryId());
        if (subscription != null && !subscription.isInterrupted) {
            subscription.lastCut = cut;
            subscription.nextFrameDeadlineMs = deadlineMs + WatchConnection.MAX_FRAME_INTERVAL_MS;
            if (answer.hasResumeToken()) {
                subscription.resumeToken = answer.getResumeToken();
            }
            int revision = subscription.revisionOffset + answer.getRevision();
            subscription.setAnsweredRevision(revision);
            if (!stale && isDelayed) {
                callListener(subscription, () -> subscription.listener.onDelayedAnswer(answer, revision, cut));
            } else {
                callListener(subscription, () -> subscription.listener.onAnswer(answer, revision, cut, stale));
            }
        }
    }

    private void onQueryError(WatchConnection source, Error error) {
        Subscription subscription = subscriptions.get(error.getQueryId());
        if (subscription == null || subscription.isInterrupted) {
            return;
        }
        // A reconnect would reach the same limit, and interrupt the other queries.
        boolean isExhausted = error.getCode().equals("RESOURCE_EXHAUSTED");
        if (isExhausted && subscription.isAnswered()) {
            retryResume(subscription, error);
        } else if (RetryPolicy.isRetryable(error.getCode()) && !isExhausted) {
            subscription.isInterrupted = true;
            source.endCall(Status.UNAVAILABLE.withDescription(error.getMessage()));
        } else {
            failQuery(subscription, error.toBuilder().clearQueryId().build());
        }
    }

    /** Subscribes an admitted query again after a delay, unless it has ended or reconnected by then. */
    private void retryResume(Subscription subscription, Error error) {
        subscription.isInterrupted = true;
        synchronized (commandLock) {
            // After a refused move, the gateway still runs the previous revision.
            subscription.sendUnsubscribe();
        }
        callListener(
                subscription,
                () -> subscription.listener.onDisconnect(
                        error.toBuilder().clearQueryId().build()));
        Threads.startThread(() -> {
            Uninterruptibles.sleepUninterruptibly(RESUME_RETRY_DELAY);
            synchronized (deliveryLock) {
                if (subscriptions.containsKey(error.getQueryId())) {
                    prepareResume(subscription);
                }
                synchronized (commandLock) {
                    if (subscriptions.containsKey(error.getQueryId())) {
                        sendSubscribe(subscription);
                    }
                }
            }
        });
    }

    private static void failQuery(Subscription subscription, Error error) {
        subscription.unsubscribe();
        callListener(subscription, () -> subscription.listener.onError(error));
    }

    /** A listener that throws may have missed changes, so its query ends. The other queries continue. */
    private static void callListener(Subscription subscription, Runnable call) {
        if (!Listeners.tryCall(call, "Its query is unsubscribed")) {
            subscription.unsubscribe();
            subscription.closeHandler.run();
        }
    }
}
