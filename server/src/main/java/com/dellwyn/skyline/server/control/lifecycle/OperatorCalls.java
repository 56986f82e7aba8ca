package com.dellwyn.skyline.server.control.lifecycle;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.grpc.Status;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/** The calls of one attempt of an operator's command, and the failures among them. They block. One thread only. */
final class OperatorCalls {
    private final NavigableMap<Integer, String> failures = new TreeMap<>();

    /** Calls all nodes at once. Omits those that fail, and records why. */
    <T> NavigableMap<Integer, T> callNodes(Collection<Integer> nodeIds, Function<Integer, Future<T>> caller) {
        NavigableMap<Integer, T> responses = new TreeMap<>();
        Maps.toMap(nodeIds, caller::apply).forEach((nodeId, call) -> {
            try {
                responses.put(nodeId, Futures.getUnchecked(call));
            } catch (UncheckedExecutionException e) {
                Status status = Status.fromThrowable(e);
                Throwable cause = Throwables.getRootCause(status.asException());
                failures.put(nodeId, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
            }
        });
        return responses;
    }

    boolean hasFailures() {
        return !failures.isEmpty();
    }

    /** Returns the first failure as the reason for a wait. */
    Optional<String> describeFailure() {
        return failures.entrySet().stream()
                .findFirst()
                .map(failure -> "Waiting for node %d: %s".formatted(failure.getKey(), failure.getValue()));
    }
}
