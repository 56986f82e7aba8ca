package com.dellwyn.skyline.server.simulation;

import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The scheduler of one virtual thread, which runs it on the simulation's own thread until it parks. */
final class ThreadDriver {
    /** The JDK has no public way to give a virtual thread a scheduler. */
    private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();

    private static final long MONITOR_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    private final Executor events;
    private final Thread thread;
    private final AtomicReference<@Nullable Runnable> unblockedContinuation = new AtomicReference<>();
    private volatile boolean running;

    private ThreadDriver(Executor events, Runnable task) throws ReflectiveOperationException {
        this.events = events;
        thread = ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance((Executor) this::onRunnable)).unstarted(task);
    }

    /** Returns an unstarted thread. {@code events} decides when it resumes after each unpark. */
    static Thread createThread(Executor events, Runnable task) {
        try {
            return new ThreadDriver(events, task).thread;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create a thread builder", e);
        }
    }

    private void onRunnable(Runnable continuation) {
        if (running) {
            unblockedContinuation.set(continuation);
        } else {
            events.execute(() -> runUntilParked(continuation));
        }
    }

    /** A thread of the JVM, such as the reference handler, may hold a monitor. Waiting for it takes no virtual time. */
    private void runUntilParked(Runnable continuation) {
        running = true;
        continuation.run();
        long startNs = 0;
        for (Thread.State state;
                (state = thread.getState()) == Thread.State.BLOCKED || state == Thread.State.RUNNABLE; ) {
            startNs = startNs == 0 ? System.nanoTime() : startNs;
            Runnable next = unblockedContinuation.getAndSet(null);
            if (next != null) {
                next.run();
            } else if (System.nanoTime() - startNs > MONITOR_TIMEOUT_NS) {
                throw new AssertionError(thread.getName() + " waits for a monitor that a parked thread holds");
            }
        }
        running = false;
        // ExecutorService.close waits for a day at a time, so its timeout never passes.
        if (thread.getState() == Thread.State.TIMED_WAITING
                && Arrays.stream(thread.getStackTrace())
                        .noneMatch(frame -> frame.getMethodName().equals("awaitTermination"))) {
            throw new AssertionError(thread.getName() + " waits in real time at " + List.of(thread.getStackTrace()));
        }
    }

    private static Constructor<?> findBuilderConstructor() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("this JDK's virtual threads take no scheduler", e);
        }
    }
}
