package com.dellwyn.skyline.server.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking tasks and waits whose failures are logged or turned into a gRPC status. */
public final class Tasks {
    private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

    private Tasks() {}

    /** Runs {@code task}, which may block, on a new virtual thread that no gRPC context cancels. */
    public static <T> CompletableFuture<T> startBlocking(NodeRuntime runtime, Supplier<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        runtime.startVirtualThread(() -> {
            try {
                future.complete(task.get());
            } catch (RuntimeException | Error exception) {
                future.completeExceptionally(toStatus(exception).asRuntimeException());
            }
        });
        return future;
    }

    /** Returns the result of {@code future}, or throws its status, or UNAVAILABLE after {@code timeout}. */
    public static <T> T awaitResult(NodeRuntime runtime, CompletableFuture<T> future, Duration timeout) {
        try {
            return runtime.awaitResult(future, timeout);
        } catch (ExecutionException exception) {
            throw toStatus(exception).asRuntimeException();
        } catch (TimeoutException exception) {
            throw createUnavailable("no result within " + timeout.toMillis() + " ms");
        } catch (InterruptedException exception) {
            throw restoreInterrupt();
        }
    }

    /** Waits until {@code futures} are done or {@code timeout} has passed, and returns the successful results. */
    @CanIgnoreReturnValue
    public static <T> List<T> collectResults(
            NodeRuntime runtime, Collection<CompletableFuture<T>> futures, Duration timeout) {
        return gatherResults(runtime, futures, timeout).join();
    }

    /** Does what {@link #collectResults} does, without blocking. */
    public static <T> CompletableFuture<List<T>> gatherResults(
            NodeRuntime runtime, Collection<CompletableFuture<T>> futures, Duration timeout) {
        return runtime.completeOnTimeout(
                        CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
                                .handle((_, _) -> true),
                        false,
                        timeout)
                .thenApply(_ -> futures.stream()
                        .filter(future -> future.state() == Future.State.SUCCESS)
                        .map(CompletableFuture::resultNow)
                        .toList());
    }

    /** Calls one of the two callbacks on the thread that completes {@code future}. */
    @SuppressWarnings("FutureReturnValueIgnored") // runLogged leaves the returned future nothing to report.
    public static <T> void observeFuture(
            CompletableFuture<T> future, Consumer<T> onResult, Consumer<Status> onFailure) {
        future.whenComplete((result, failure) -> TaskGuard.runLogged(() -> {
            if (failure == null) {
                onResult.accept(result);
            } else {
                onFailure.accept(toStatus(failure));
            }
        }));
    }

    /** Sleeps for {@code duration}, or throws UNAVAILABLE if the thread is interrupted. */
    public static void sleepFor(NodeRuntime runtime, Duration duration) {
        try {
            runtime.sleepFor(duration);
        } catch (InterruptedException exception) {
            throw restoreInterrupt();
        }
    }

    /** Blocks until {@code permits} has one. Throws UNAVAILABLE if the thread is interrupted. */
    public static void acquirePermit(Semaphore permits) {
        try {
            permits.acquire();
        } catch (InterruptedException exception) {
            throw restoreInterrupt();
        }
    }

    public static StatusRuntimeException createUnavailable(String message) {
        return Status.UNAVAILABLE.withDescription(message).asRuntimeException();
    }

    /** Returns the status among the causes of {@code failure}. A failure without one is a bug, and is logged. */
    public static Status toStatus(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        if (status.getCode() != Status.Code.UNKNOWN) {
            return status;
        }
        if (failure instanceof RejectedExecutionException) {
            return Status.UNAVAILABLE.withDescription("the node is shutting down");
        }
        if (failure instanceof StatusRuntimeException && status.getCause() instanceof ClosedChannelException) {
            return Status.UNAVAILABLE.withDescription("the connection to a peer was closed");
        }
        LOG.error("Unexpected failure", failure);
        return Status.INTERNAL.withDescription(failure.toString());
    }

    public static StatusRuntimeException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return createUnavailable("the thread was interrupted");
    }
}
