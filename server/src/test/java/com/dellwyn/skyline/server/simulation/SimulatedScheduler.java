package com.dellwyn.skyline.server.simulation;

import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An executor with simulated threads, whose delays pass in virtual time. */
final class SimulatedScheduler extends ThreadPoolExecutor implements ScheduledExecutorService {
    private final SimulatedProcess process;

    SimulatedScheduler(SimulatedProcess process, int threadCount, ThreadFactory threads) {
        super(threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads, new DiscardPolicy());
        this.process = process;
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return schedule(Executors.callable(task), delay, unit);
    }

    @Override
    public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
        return new DelayedTask<>(task, unit.toNanos(delay), null);
    }

    @Override
    public ScheduledFuture<?> scheduleAtFixedRate(Runnable task, long delay, long period, TimeUnit unit) {
        return new DelayedTask<>(Executors.callable(task), unit.toNanos(delay), dueNs -> dueNs + unit.toNanos(period));
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long firstDelay, long delay, TimeUnit unit) {
        return new DelayedTask<>(
                Executors.callable(task),
                unit.toNanos(firstDelay),
                _ -> process.getMonotonicNs() + unit.toNanos(delay));
    }

    private final class DelayedTask<V> extends FutureTask<V> implements ScheduledFuture<V> {
        /** Maps the due time of a run to that of the next. Null if the task runs once. */
        private final @Nullable LongUnaryOperator nextDueTime;

        private long dueNs;

        DelayedTask(Callable<V> task, long delayNs, @Nullable LongUnaryOperator nextDueTime) {
            super(task);
            this.nextDueTime = nextDueTime;
            startTimer(process.getMonotonicNs() + delayNs);
        }

        @Override
        public void run() {
            if (nextDueTime == null) {
                super.run();
            } else if (runAndReset()) {
                startTimer(nextDueTime.applyAsLong(dueNs));
            }
        }

        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNs - process.getMonotonicNs(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.compare(getDelay(TimeUnit.NANOSECONDS), other.getDelay(TimeUnit.NANOSECONDS));
        }

        private void startTimer(long timeNs) {
            dueNs = timeNs;
            process.schedule(timeNs - process.getMonotonicNs(), () -> execute(this));
        }
    }
}
