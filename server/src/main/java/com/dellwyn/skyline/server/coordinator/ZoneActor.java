package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.model.EngineTicks;
import com.dellwyn.skyline.server.model.PoolParallelism;
import com.dellwyn.skyline.server.proto.Backlog;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.transport.BoundedSender;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link ZoneLifecycle} on the engine pools, one task at a time. Its methods are thread-safe and do not block. */
final class ZoneActor {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneActor.class);

    /** A task that has run for this long is logged and reported. For a load, the age is {@link #TASK_TIMEOUT}. */
    private static final Duration STUCK_AGE = Duration.ofSeconds(10);

    /** After these, the zone is loaded again. A load is one task, and takes far longer than a tick. */
    private static final Duration TASK_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration LOADING_TIMEOUT = Duration.ofMinutes(10);

    private final ZoneKey key;
    private final ZoneServices services;
    private final ZoneMeter meter;
    private final ZoneLifecycle.Shared shared;
    private final Executor executor = new SerialExecutor(this::executeSerialStep);

    private final TaskWatchdog watchdog = new TaskWatchdog();
    private final Timer tickTimer;
    private final Timer commandTimer;
    private final AtomicBoolean isTickQueued = new AtomicBoolean();

    private volatile ZoneLifecycle lifecycle;

    /** The number of lifecycles that have been replaced. */
    private final AtomicInteger restartCount = new AtomicInteger();

    private volatile boolean hasFailed;
    private volatile long tickRequestNs;

    /** Whether the current task began while the zone was loading. The zone becomes live before that task ends. */
    private volatile boolean isLoadingTask;

    ZoneActor(ZoneKey key, ZoneLifecycle.Shared shared) {
        this.key = key;
        services = shared.services();
        meter = new ZoneMeter(key, services.runtime());
        tickTimer = services.meters().timer("skyline.zone.ticks");
        commandTimer = services.meters().timer("skyline.zone.commands");
        this.shared = shared;
        lifecycle = createLifecycle();
    }

    ZoneKey getKey() {
        return key;
    }

    ZoneState getState() {
        return lifecycle.getState();
    }

    ZoneLoad getLoad() {
        return meter.getLoad();
    }

    /**
     * Returns empty unless the zone is live and has queries. The same holds while a new second evaluator catches up: its backlog
     * delays no answer, and control would take it for an overload and shed evaluators again.
     */
    Optional<Backlog> measureBacklog() {
        ZoneLoad load = getLoad();
        if (getState() != ZoneState.LIVE || load.getQueryCount() + load.getShadowCount() == 0) {
            return Optional.empty();
        }
        Backlog backlog = lifecycle.backlog.measureBacklog();
        if (backlog.getAgeMs() > 0 && load.getQueryCount() == 0 && lifecycle.mayBeCatchingUp()) {
            return Optional.empty();
        }
        return Optional.of(backlog.toBuilder()
                .setHasFilter(TruckSelector.hasListTerms(key.getSelector()))
                .build());
    }

    /** See {@link ZoneLifecycle#lacksMemory}. */
    boolean lacksMemory() {
        return lifecycle.lacksMemory();
    }

    /** Returns whether a task threw or timed out. The zone's state is then unknown, so it publishes nothing more. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the current task has run for too long, which may also be so after {@link #stop}. */
    boolean isStuck() {
        return watchdog.getAge().compareTo(isLoadingTask ? TASK_TIMEOUT : STUCK_AGE) >= 0;
    }

    /** Logs a task that has become stuck, and fails the zone if it has timed out. One timer calls this after each {@code interval}. */
    void checkProgress(Duration interval) {
        boolean wasStuck = isStuck();
        watchdog.addAge(interval);
        Duration age = watchdog.getAge();
        if (!hasFailed && age.compareTo(isLoadingTask ? LOADING_TIMEOUT : TASK_TIMEOUT) >= 0) {
            LOG.error(
                    "Zone {} will be rebuilt, because a task has not ended in {} s",
                    ZoneKeys.formatName(key),
                    age.toSeconds(),
                    watchdog.captureStacks());
            hasFailed = true;
            watchdog.abortTasks();
            // The stop waits for the task, and batches would pile up meanwhile.
            lifecycle.feed.unsubscribe();
        } else if (!wasStuck && isStuck()) {
            LOG.warn(
                    "A task of zone {} has not ended in {} s",
                    ZoneKeys.formatName(key),
                    age.toSeconds(),
                    watchdog.captureStacks());
        }
    }

    /** Queues a tick, unless the zone is live and closed epochs have recently done so. */
    void onTimer() {
        long periodNs =
                services.runtime().getTickSchedule().getEpochTick().period().toNanos();
        if (getState() != ZoneState.LIVE
                || services.runtime().getMonotonicNs() - tickRequestNs
                        > (lifecycle.feed.pacer.getStride() + 1) * periodNs) {
            queueTick();
        }
    }

    void openQuery(BoundedSender<ZoneFrames> sender, OpenQuery command) {
        submit(commandTimer, () -> lifecycle.queries.addCommand(sender, command));
        if (getState() == ZoneState.WAITING) {
            queueTick();
        }
    }

    void closeQuery(BoundedSender<ZoneFrames> sender, long queryKey, boolean isResumable) {
        submit(commandTimer, () -> lifecycle.queries.closeQuery(sender, queryKey, isResumable));
    }

    void demoteQuery(BoundedSender<ZoneFrames> sender, long queryKey) {
        submit(commandTimer, () -> lifecycle.queries.demoteQuery(sender, queryKey));
    }

    /** See {@link ZoneQueries#addExplanation}. */
    void explainRecord(ExplainRecordRequest request, CompletableFuture<ExplainResponse> result) {
        submit(commandTimer, () -> lifecycle.queries.addExplanation(request, result));
    }

    void stop() {
        executor.execute(() -> lifecycle.stop());
    }

    /** The queued tasks of a lifecycle end with it. */
    private ZoneLifecycle createLifecycle() {
        int ownRestartCount = restartCount.get();
        UnaryOperator<Runnable> guard = task -> () -> {
            if (restartCount.get() == ownRestartCount) {
                task.run();
            }
        };
        return new ZoneLifecycle(
                key,
                shared,
                new ZoneLifecycle.Threads(
                        task -> submit(commandTimer, guard.apply(task)),
                        watchdog.guardSteps(
                                new PoolParallelism(this::executeOnPool, services.runtime()::getMonotonicNs)),
                        this::queueTick));
    }

    /** A zone that exceeds the memory before its first cut waits again, because a failure would end its gateways' streams. */
    private boolean runLifecycleTick() {
        try {
            return lifecycle.runTick();
        } catch (ZoneAccount.LimitExceededException e) {
            if (lifecycle.queries.hasPublishedCut()) {
                throw e;
            }
            LOG.warn("Zone {} stops loading, because {}", ZoneKeys.formatName(key), e.getMessage());
            restartCount.incrementAndGet();
            ZoneLifecycle stopped = lifecycle;
            lifecycle = createLifecycle();
            stopped.stop();
            stopped.queries.transferClients(lifecycle.queries);
            return false;
        }
    }

    private void queueTick() {
        if (isTickQueued.compareAndSet(false, true)) {
            tickRequestNs = services.runtime().getMonotonicNs();
            submit(tickTimer, this::runTick);
        }
    }

    private void runTick() {
        long requestNs = tickRequestNs;
        long startNs = services.runtime().getMonotonicNs();
        boolean wasLive = getState() == ZoneState.LIVE;
        isTickQueued.set(false);
        boolean hasNewCut = runLifecycleTick();
        long durationNs = wasLive ? services.runtime().getMonotonicNs() - requestNs : 0;
        meter.updateLoad(lifecycle, durationNs);
        if (hasNewCut) {
            lifecycle.feed.pacer.recordTick(durationNs, getLoad());
        }
        if (wasLive) {
            EngineTicks.logIfSlow(
                    () -> "zone " + ZoneKeys.formatName(key),
                    requestNs,
                    startNs,
                    services.runtime().getMonotonicNs());
        }
    }

    private void executeSerialStep(Runnable task) {
        if (lifecycle.isColdStart()) {
            services.coldStartPool().execute(task);
        } else {
            executeOnPool(task);
        }
    }

    private void executeOnPool(Runnable task) {
        (lifecycle.isInBackground() ? services.loadingPool() : services.zonePool())
                .execute(getState() == ZoneState.LIVE ? () -> meter.runMetered(task) : task);
    }

    private void submit(Timer timer, Runnable task) {
        executor.execute(() -> timer.record(
                ZoneMeter.measureCpuNs(services.runtime(), () -> runUnlessEnded(task)), TimeUnit.NANOSECONDS));
    }

    private void runUnlessEnded(Runnable task) {
        try {
            if (!hasFailed && getState() != ZoneState.STOPPED) {
                isLoadingTask = getState() == ZoneState.LOADING;
                watchdog.runTask(task);
            }
        } catch (RuntimeException | Error e) {
            hasFailed = true;
            LOG.error("Zone {} failed and will be rebuilt", ZoneKeys.formatName(key), e);
        }
    }
}
