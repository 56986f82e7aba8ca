package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that runs all groups of a node. A cycle runs the queued tasks and the due timers, then the end-of-cycle
 * action, which hands one batch to the disk and one to each peer.
 *
 * <p>Its clock is monotonic and skips most of a stall of this thread or process. Otherwise a replica would wake up and
 * time out its peers, whose messages are waiting in the queue. Safety never depends on this clock.
 */
public final class EventLoop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long MAX_TASK_PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_CLOCK_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Tick TIMER_TICK = Tick.ofMillis(10, 0);

    /** A multiple of every period of {@link #scheduleAtTick}. */
    private static final Tick TICK_CYCLE = Tick.ofMillis(200, 0);

    public static final long BLOCKED_TIMEOUT_MS = 10_000;

    private record ScheduledTask(long deadlineMs, Runnable task) {}

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<ScheduledTask> timers =
            new PriorityQueue<>(Comparator.comparingLong(ScheduledTask::deadlineMs));
    private final NodeRuntime runtime;
    private final Thread thread;
    private Runnable endOfCycleAction = () -> {};
    private volatile boolean idle;
    private volatile boolean stopped;
    private long clockNanos;
    private volatile long cycleStartNanos;

    /** The time of one tick on this loop's clock. */
    private long tickTimeMs;

    public EventLoop(NodeRuntime runtime, String threadName) {
        this.runtime = runtime;
        cycleStartNanos = runtime.getMonotonicNs();
        thread = runtime.createThreadFactory(threadName, Thread.MAX_PRIORITY).newThread(this::runCycles);
    }

    public void start(Runnable endOfCycleAction) {
        this.endOfCycleAction = endOfCycleAction;
        thread.start();
    }

    @Override
    public void execute(Runnable task) {
        if (!tryExecute(task)) {
            throw new RejectedExecutionException("the replica host is closed");
        }
    }

    /** Queues {@code task} from any thread. Returns false if the loop has stopped, and the task never runs. */
    public boolean tryExecute(Runnable task) {
        tasks.add(task);
        if (stopped && tasks.remove(task)) {
            return false;
        }
        if (idle) {
            LockSupport.unpark(thread);
        }
        return true;
    }

    /** Runs {@code task} after {@code delayMs}. For the loop's own thread only. */
    public void schedule(long delayMs, Runnable task) {
        scheduleAtTick(delayMs, TIMER_TICK, task);
    }

    /**
     * Runs {@code task} at the first instant of {@code tick} that is at least {@code minDelayMs} away.
     * For the loop's own thread only.
     */
    public void scheduleAtTick(long minDelayMs, Tick tick, Runnable task) {
        long earliestMs = getTimeMs() + minDelayMs;
        timers.add(new ScheduledTask(
                earliestMs
                        + Math.floorMod(
                                tickTimeMs + tick.phase().toMillis() - earliestMs,
                                tick.period().toMillis()),
                task));
    }

    /** Returns whether the current cycle began over {@link #BLOCKED_TIMEOUT_MS} ago. Thread-safe. */
    public boolean isBlocked() {
        return TimeUnit.NANOSECONDS.toMillis(runtime.getMonotonicNs() - cycleStartNanos) > BLOCKED_TIMEOUT_MS;
    }

    public long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(clockNanos);
    }

    /** Runs the tasks that are already queued, and waits for the thread to end. */
    public void stop() {
        stopped = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void runCycles() {
        cycleStartNanos = runtime.getMonotonicNs();
        while (!stopped) {
            long startNanos = runtime.getMonotonicNs();
            clockNanos += Math.min(startNanos - cycleStartNanos, MAX_CLOCK_STEP_NANOS);
            cycleStartNanos = startNanos;
            alignTicks();
            // Batches grow for this long after a busy cycle. See journal/replication-library.md.
            long cycleNanos = runtime.getTickSchedule().raftCycle().toNanos();
            boolean ranTask = runTasks(startNanos + Math.max(MAX_TASK_PHASE_NANOS, 2 * cycleNanos));
            while (!timers.isEmpty() && timers.element().deadlineMs() <= getTimeMs()) {
                runLogged(timers.remove().task());
            }
            runLogged(endOfCycleAction);
            if (ranTask) {
                runtime.parkThread(startNanos + cycleNanos - runtime.getMonotonicNs());
            } else {
                parkUntilWork();
            }
        }
        while (!tasks.isEmpty()) {
            runTasks(runtime.getMonotonicNs() + MAX_TASK_PHASE_NANOS);
        }
    }

    /** Ignores a difference of 1 ms, which is rounding, so that timers for the same tick have equal deadlines. */
    private void alignTicks() {
        long nextTickMs = TimeUnit.NANOSECONDS.toMillis(clockNanos + TICK_CYCLE.computeDelayNanos(runtime));
        if (Math.floorMod(nextTickMs - tickTimeMs + 1, TICK_CYCLE.period().toMillis()) > 2) {
            tickTimeMs = nextTickMs;
        }
    }

    private boolean runTasks(long deadlineNanos) {
        boolean ranTask = false;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runLogged(task);
            ranTask = true;
            if (runtime.getMonotonicNs() - deadlineNanos > 0) {
                break;
            }
        }
        return ranTask;
    }

    private void parkUntilWork() {
        idle = true;
        if (tasks.isEmpty()) {
            ScheduledTask next = timers.peek();
            runtime.parkThread(
                    next == null
                            ? MAX_CLOCK_STEP_NANOS
                            : Math.min(
                                    MAX_CLOCK_STEP_NANOS,
                                    TimeUnit.MILLISECONDS.toNanos(next.deadlineMs()) - clockNanos));
        }
        idle = false;
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.error("A task failed on the replication thread", e);
        }
    }
}
