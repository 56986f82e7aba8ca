package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.grpc.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The watch sessions and coordinator streams of one event loop. That thread reads the deltas, owns the queries and
 * writes to the sockets, so the data path has no locks.
 */
final class WatchLoop {
    static final Status SHUTDOWN_STATUS = Status.UNAVAILABLE.withDescription("the gateway is shutting down");
    private static final long TICK_MS = 10;
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MS);

    /** Exceeds the interval of the {@link FlushSchedule} by the usual variation of a zone's ticks. */
    private static final long MAX_FLUSH_INTERVAL_MS = 140;

    private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long LATE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LAG_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final ScheduledExecutorService eventLoop;
    private final Executor tasks;

    /** Takes turns with {@link #tasks}, so that any number of new streams delays the others by one write at a time. */
    private final Executor speculativeWrites;

    private final WatchServices services;
    private final QueryRouter router;
    private final DeliveryMeter deliveries;
    private final FlushSchedule flushes;
    private final Set<WatchSession> retriedSessions = new LinkedHashSet<>();

    /** Null while the loop is idle. It then has no links either. */
    private @Nullable Future<?> ticker;

    private volatile boolean hasSessions;
    private long lastSessionNanos;
    private boolean isDraining;
    private boolean isMaintenanceScheduled;
    private boolean isClosed;
    private int flushFactor = 1;

    private long lastTickNanos;
    private long lagEndNanos;
    private long lastMaintenanceNanos;

    WatchLoop(ScheduledExecutorService eventLoop, WatchServices services, DeliveryMeter deliveries) {
        this.deliveries = deliveries;
        this.eventLoop = eventLoop;
        this.services = services;
        this.tasks = new SlicedExecutor(eventLoop, services::getMonotonicNs);
        this.speculativeWrites = new SlicedExecutor(eventLoop, services::getMonotonicNs);
        this.router = new QueryRouter(services, tasks);
        lastTickNanos = services.getMonotonicNs();
        lastMaintenanceNanos = lastTickNanos;
        lagEndNanos = lastTickNanos;
        flushes = new FlushSchedule(this::startFlush, services::getMonotonicNs);
    }

    WatchSession openSession(FrameSink sink) {
        lastSessionNanos = services.getMonotonicNs();
        if (ticker == null && !isClosed) {
            startTicker();
        }
        WatchSession session = new WatchSession(this, services, router, sink);
        flushes.addSession(session);
        hasSessions = true;
        if (isDraining) {
            eventLoop.execute(() -> session.abort(SHUTDOWN_STATUS));
        }
        return session;
    }

    /** Returns whether a tick was late recently. The first tick after an idle period counts as late. */
    boolean isLagging() {
        return lagEndNanos - lastTickNanos > 0;
    }

    /**
     * Leaves time for two flushes before a query has gone unlisted for a second. A lagging loop cannot predict its next flush,
     * so it lists queries in its keepalives, which adds no write.
     */
    long getHeartbeatNanos() {
        long heartbeatNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, 900 - 2 * MAX_FLUSH_INTERVAL_MS * flushFactor));
        return isLagging() ? Math.min(heartbeatNanos, WatchSession.KEEPALIVE_NANOS) : heartbeatNanos;
    }

    /** Thread-safe. */
    boolean hasSessions() {
        return hasSessions;
    }

    /** Times the delivery of {@code update} to a random session. */
    void trackDelivery(SampledUpdate update) {
        Set<WatchSession> sessions = flushes.getSessions();
        if (!sessions.isEmpty()) {
            int index = services.runtime().getRandom().nextInt(sessions.size());
            WatchSession session = sessions.stream().skip(index).findFirst().orElseThrow();
            deliveries.addPair(update, session, services.getMonotonicNs());
        }
    }

    void removeSession(WatchSession session) {
        flushes.removeSession(session);
        hasSessions = !flushes.getSessions().isEmpty();
    }

    /** Lets {@code session} write after the current task, which may still be applying a zone's frame. */
    void scheduleWrite(WatchSession session) {
        if (!session.isWriteScheduled) {
            session.isWriteScheduled = true;
            tasks.execute(() -> {
                if (session.isWriteSpeculative()) {
                    speculativeWrites.execute(() -> writeBatch(session));
                } else {
                    writeBatch(session);
                }
            });
        }
    }

    /** Runs {@code task} after {@code delayNanos}, in turn with this loop's other work. */
    void scheduleTask(Runnable task, long delayNanos) {
        TaskGuard.scheduleTask(eventLoop, delayNanos, () -> tasks.execute(task));
    }

    void retryWriteAtNextTick(WatchSession session) {
        retriedSessions.add(session);
    }

    /** Refuses new sessions, and ends the others at even intervals over {@code durationNanos}. */
    void drainSessions(long durationNanos) {
        isDraining = true;
        List<WatchSession> sessions = List.copyOf(flushes.getSessions());
        for (int index = 0; index < sessions.size(); index++) {
            WatchSession session = sessions.get(index);
            scheduleTask(() -> session.abort(SHUTDOWN_STATUS), durationNanos * index / sessions.size());
        }
    }

    void close() {
        isClosed = true;
        List.copyOf(flushes.getSessions()).forEach(session -> session.abort(SHUTDOWN_STATUS));
        stopTickerAndLinks();
    }

    private void startTicker() {
        flushFactor = services.runtime().getTickSchedule().flushFactor();
        long periodNanos = TICK_NANOS * flushFactor;
        ticker = TaskGuard.repeatAtFixedRate(eventLoop, periodNanos, Duration.ofNanos(periodNanos), this::onTick);
    }

    private void stopTickerAndLinks() {
        if (ticker != null) {
            ticker.cancel(false);
            ticker = null;
        }
        router.close();
    }

    private void onTick() {
        if (ticker != null
                && flushFactor != services.runtime().getTickSchedule().flushFactor()) {
            ticker.cancel(false);
            startTicker();
        }
        long nowNanos = services.getMonotonicNs();
        if (nowNanos - lastTickNanos < TICK_NANOS / 4) {
            // The scheduler is replaying ticks that a stall made it miss.
            return;
        }
        if (nowNanos - lastTickNanos >= TICK_NANOS * flushFactor + LATE_TICK_NANOS) {
            lagEndNanos = nowNanos + LAG_DURATION_NANOS;
        }
        lastTickNanos = nowNanos;
        deliveries.onTick(nowNanos);
        flushes.flushOverdueSessions(TimeUnit.MILLISECONDS.toNanos(MAX_FLUSH_INTERVAL_MS) * flushFactor);
        retriedSessions.forEach(this::scheduleWrite);
        retriedSessions.clear();
        if (!isMaintenanceScheduled && nowNanos - lastMaintenanceNanos >= MAINTENANCE_INTERVAL_NANOS) {
            isMaintenanceScheduled = true;
            tasks.execute(this::maintainLinks);
        }
    }

    /** A write can close the session and so modify the schedule. Overdue listings therefore run in a task of their own. */
    private void startFlush(WatchSession session) {
        if (session.isListingOverdue(services.getMonotonicNs())) {
            eventLoop.execute(() -> runWrite(session, session::writeListings));
        }
        session.startFlush();
    }

    /**
     * Checks the links. It runs in the same queue as the coordinators' messages, so neither a backlog nor a stall of
     * this thread counts as their silence.
     */
    private void maintainLinks() {
        isMaintenanceScheduled = false;
        long elapsedNanos = services.getMonotonicNs() - lastMaintenanceNanos;
        lastMaintenanceNanos += elapsedNanos;
        if (hasSessions) {
            lastSessionNanos = lastMaintenanceNanos;
        }
        if (lastMaintenanceNanos - lastSessionNanos >= IDLE_DELAY_NANOS) {
            stopTickerAndLinks();
        } else if (!isClosed) {
            router.maintainLinks(Math.min(elapsedNanos, 2 * MAINTENANCE_INTERVAL_NANOS));
        }
    }

    private void writeBatch(WatchSession session) {
        session.isWriteScheduled = false;
        runWrite(session, session::writeBatch);
        deliveries.onWrite(session, services.getMonotonicNs());
    }

    /** A session that fails is closed: it may have lost changes, and must not stop the others. */
    private static void runWrite(WatchSession session, Runnable write) {
        if (!TaskGuard.runLogged(write)) {
            session.abort(Status.INTERNAL.withDescription("the gateway failed to write a frame"));
        }
    }
}
