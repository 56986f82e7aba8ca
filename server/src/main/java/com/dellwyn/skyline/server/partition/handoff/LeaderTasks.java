package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background work of one leadership, on virtual threads: handoffs, expiry, and the deletion of old rows. */
public final class LeaderTasks {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTasks.class);

    /** One handoff per interval means three entries with a dependency, each of which ends a candidate batch. */
    private static final Duration HANDOFF_INTERVAL = Duration.ofSeconds(1);

    /** While a partition takes no updates, as after an import, it works off a backlog of handoffs faster. */
    private static final Duration IDLE_HANDOFF_INTERVAL = Duration.ofMillis(60);

    /** Under load, a partition starts one more handoff a second for each this many misplaced trucks: 5% of them per second. */
    private static final int MISPLACED_TRUCKS_PER_HANDOFF = 10_000;

    private static final long FULL_TARGET_RETRY_DELAY_MS = 5_000;
    private static final Duration PREPARATION_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration COLLECTION_INTERVAL = Duration.ofMinutes(2);
    private static final Duration GRANT_COLLECTION_INTERVAL = Duration.ofSeconds(3);
    private static final Duration MIN_EXPIRY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MIN_AGE_ENTRY_INTERVAL = Duration.ofSeconds(1);

    /**
     * The interval of empty entries is the duration of the leadership divided by this, which bounds the share of the
     * age that a restart loses.
     */
    private static final int AGE_ENTRY_DIVISOR = 20;

    private final NodeRuntime runtime;
    private final LedPartition local;
    private final IntPredicate targetHasMemory;
    private final Supplier<ClusterView> views;
    private final RowLifetimes lifetimes;
    private final BooleanSupplier isIdle;
    private final LongSupplier unrecordedAgeMs;
    private final HandoffProtocol protocol;
    private final HandoffPlanner planner;
    private final RowCollector collector;
    private final GrantCollector grantCollector;
    private final Set<Integer> busyTargets = ConcurrentHashMap.newKeySet();

    /** By target that had no memory, the time until which it gets no trucks. */
    private final Map<Integer, Long> fullTargetDeadlinesMs = new ConcurrentHashMap<>();

    private final ExecutorService executor;

    public LeaderTasks(
            LedPartition local,
            RemotePartitions remotes,
            IntPredicate targetHasMemory,
            Supplier<ClusterView> views,
            RowLifetimes lifetimes,
            BooleanSupplier isIdle,
            LongSupplier unrecordedAgeMs,
            NodeRuntime runtime) {
        this.runtime = runtime;
        executor = Executors.newThreadPerTaskExecutor(runtime.getVirtualThreadFactory());

        this.lifetimes = lifetimes;
        this.isIdle = isIdle;
        this.unrecordedAgeMs = unrecordedAgeMs;
        this.local = local;
        this.targetHasMemory = targetHasMemory;
        this.views = views;
        this.protocol = new HandoffProtocol(local, remotes);
        this.planner = new HandoffPlanner(local, lifetimes.tombstoneRetention());
        this.collector = new RowCollector(local, remotes);
        this.grantCollector = new GrantCollector(local, remotes);
    }

    /** Repeats {@code preparation} in the background until it succeeds. */
    public void startPreparation(Runnable preparation) {
        executor.execute(() -> {
            while (!executor.isShutdown() && !runAttempt(preparation)) {
                runAttempt(() -> Tasks.sleepFor(runtime, PREPARATION_RETRY_DELAY));
            }
        });
    }

    public void startTasks() {
        executor.execute(() -> {
            runAttempt(this::resumeHandoffs);
            repeatUntilStopped(this::computeHandoffInterval, this::startHandoffs);
        });
        startScans(COLLECTION_INTERVAL, () -> collector.dropPointers(views.get().getDirectoryCount()));
        startScans(
                GRANT_COLLECTION_INTERVAL,
                () -> grantCollector.collectGrants(views.get().getDirectoryCount()));
        HoldTimer holdTimer = new HoldTimer(local, unrecordedAgeMs);
        executor.execute(() -> repeatUntilStopped(holdTimer::getDelay, holdTimer::expireDueHolds));
        startExpiry(lifetimes.positionTtl(), collector::expirePositions);
        startExpiry(
                lifetimes.tombstoneRetention(),
                retention -> collector.expireTombstones(retention, views.get().getDirectoryCount()));
    }

    /** Scans for what is older than {@code lifetime}, unless that is zero. */
    private void startExpiry(Duration lifetime, Consumer<Duration> scan) {
        if (lifetime.isZero()) {
            return;
        }
        Duration maxDelay =
                Comparators.min(COLLECTION_INTERVAL, Comparators.max(MIN_EXPIRY_INTERVAL, lifetime.dividedBy(10)));
        // With its jitter, the interval leaves a quarter of maxDelay for the lag of the age and for the commits.
        startScans(maxDelay.multipliedBy(6).dividedBy(10), () -> {
            if (unrecordedAgeMs.getAsLong() > maxDelay.toMillis() / 10) {
                collector.recordAge();
            }
            scan.accept(lifetime);
        });
        executor.execute(() -> runAttempt(() -> {
            if (local.readState(state -> state.getRestarts().getSkippedCount()) > 0) {
                recordAgeUntil(maxDelay);
            }
        }));
    }

    /**
     * Commits empty entries at a growing interval, until that reaches {@code maxInterval}, at which the scans record
     * the age. A restart of all replicas loses the age since the last entry, so without these entries frequent restarts
     * would prevent all expiry in an idle partition.
     */
    private void recordAgeUntil(Duration maxInterval) {
        long startMs = runtime.getMonotonicMs();
        Duration interval = MIN_AGE_ENTRY_INTERVAL;
        while (!executor.isShutdown() && interval.compareTo(maxInterval) < 0) {
            Duration delay = interval;
            runAttempt(() -> {
                Tasks.sleepFor(runtime, delay);
                if (unrecordedAgeMs.getAsLong() > delay.toMillis() / 2) {
                    collector.recordAge();
                }
            });
            interval = Comparators.max(
                    MIN_AGE_ENTRY_INTERVAL,
                    Duration.ofMillis((runtime.getMonotonicMs() - startMs) / AGE_ENTRY_DIVISOR));
        }
    }

    /** The first scan runs at once, because every leadership may be shorter than {@code meanInterval}. */
    private void startScans(Duration meanInterval, Runnable scan) {
        executor.execute(() -> {
            runAttempt(scan);
            repeatUntilStopped(() -> meanInterval, scan);
        });
    }

    /** Interrupts the tasks without waiting for them. */
    public void stopTasks() {
        executor.shutdownNow();
    }

    private Duration computeHandoffInterval() {
        return planner.hasBacklog() && isIdle.getAsBoolean()
                ? IDLE_HANDOFF_INTERVAL
                : Comparators.max(IDLE_HANDOFF_INTERVAL, HANDOFF_INTERVAL.dividedBy(countHandoffsPerSecond()));
    }

    private long countHandoffsPerSecond() {
        return 1 + planner.estimateMisplacedCount() / MISPLACED_TRUCKS_PER_HANDOFF;
    }

    private void resumeHandoffs() {
        protocol.listUnsettledTargets().forEach(target -> startForTarget(target, () -> protocol.finishHandoff(target)));
    }

    private void startHandoffs() {
        if (views.get().isLinkDue(local.getPartition())) {
            startForTarget(0, protocol::linkPartition);
        }
        resumeHandoffs();
        fullTargetDeadlinesMs.values().removeIf(deadlineMs -> deadlineMs <= runtime.getMonotonicMs());
        planner.setFullTargets(Set.copyOf(fullTargetDeadlinesMs.keySet()));
        long handoffCount = Math.ceilDiv(countHandoffsPerSecond(), HANDOFF_INTERVAL.dividedBy(IDLE_HANDOFF_INTERVAL));
        Optional<HandoffPlanner.Plan> plan = planner.planHandoff(views.get(), busyTargets);
        for (int index = 1; plan.isPresent(); index++) {
            HandoffPlanner.Plan started = plan.get();
            startForTarget(started.target(), () -> moveRows(started));
            plan = index < handoffCount ? planner.takeDueBatch(busyTargets) : Optional.empty();
        }
    }

    /**
     * A truck works in any partition, so it stays if its target is full. A tombstone still moves, because it expires only at
     * its directory. The check precedes the freeze, after which a refusal would leave the trucks locked.
     */
    private void moveRows(HandoffPlanner.Plan plan) {
        List<Ownership> rows = plan.trucks();
        if (!targetHasMemory.test(plan.target())) {
            fullTargetDeadlinesMs.putIfAbsent(plan.target(), runtime.getMonotonicMs() + FULL_TARGET_RETRY_DELAY_MS);
            rows = planner.selectTombstones(rows);
        }
        if (!rows.isEmpty()) {
            protocol.moveTrucks(plan.target(), rows);
        }
    }

    /** Each target has its own thread, so an unreachable one does not delay the others. */
    private void startForTarget(int target, Runnable task) {
        if (busyTargets.add(target)) {
            executor.execute(() -> {
                runAttempt(task);
                busyTargets.remove(target);
            });
        }
    }

    private void repeatUntilStopped(Supplier<Duration> meanInterval, Runnable task) {
        while (!executor.isShutdown()) {
            runAttempt(() -> {
                // The jitter keeps partitions from acting at the same time.
                Tasks.sleepFor(
                        runtime,
                        meanInterval
                                .get()
                                .multipliedBy(runtime.getRandom().nextLong(75, 125))
                                .dividedBy(100));
                task.run();
            });
        }
    }

    /** Returns whether {@code task} succeeded. */
    @CanIgnoreReturnValue
    private boolean runAttempt(Runnable task) {
        try {
            task.run();
            return true;
        } catch (StatusRuntimeException | RejectedExecutionException exception) {
            LOG.debug("A task of partition {} failed and will be repeated", local.getPartition(), exception);
        } catch (RuntimeException | Error exception) {
            LOG.error("A task of partition {} failed unexpectedly", local.getPartition(), exception);
        }
        return false;
    }
}
