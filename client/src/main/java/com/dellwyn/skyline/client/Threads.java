package com.dellwyn.skyline.client;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Creates the library's short-lived and mostly blocked threads. They are virtual from Java 24, and never keep a JVM alive. */
final class Threads {
    /** Before it, a virtual thread that waits in a synchronized block occupies its carrier. */
    private static final int MIN_VIRTUAL_VERSION = 24;

    private static final ThreadFactory FACTORY = createFactory();

    /** Runs the application's listeners. A virtual thread is not preempted, so one that computes would stop the others. */
    static final Executor LISTENER_EXECUTOR = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("skyline-listener-%d")
            .build());

    private Threads() {}

    static Thread createThread(String name, Runnable task) {
        Thread thread = FACTORY.newThread(task);
        thread.setName(name);
        return thread;
    }

    static Thread startThread(Runnable task) {
        Thread thread = FACTORY.newThread(task);
        thread.start();
        return thread;
    }

    private static ThreadFactory createFactory() {
        if (Runtime.version().feature() < MIN_VIRTUAL_VERSION) {
            return new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("skyline-client-%d")
                    .build();
        }
        try {
            Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
            return (ThreadFactory) Class.forName("java.lang.Thread$Builder")
                    .getMethod("factory")
                    .invoke(builder);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This JDK has no virtual threads", e);
        }
    }
}
