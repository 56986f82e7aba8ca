package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The attempts of one call that begins or extends a hold. For one thread. */
final class HoldAttempts {
    /** The request of an earlier call that could still arrive. */
    enum PendingRequest {
        HOLD,
        /** It follows a refusal, and would end a later hold of the id. A hold could still arrive too. */
        RELEASE
    }

    /** Far below the hour for which a truck remembers an ended {@code hold_id}. */
    static final Duration MAX_RETRY_DURATION = Duration.ofMinutes(10);

    /** After these refusals, an attempt that is still on its way could begin the hold. */
    private static final Set<Status.Code> REVERSIBLE_REFUSALS =
            EnumSet.of(Status.Code.ALREADY_EXISTS, Status.Code.NOT_FOUND, Status.Code.FAILED_PRECONDITION);

    private final HoldRequest request;
    private final ReleaseRequest key;
    private final Map<ReleaseRequest, PendingRequest> unsettledHolds;
    private final ElapsedClock clock;
    private final long startMs;
    private boolean hasUnknownOutcome;

    /** {@code unsettledHolds} has the holds that an attempt of an earlier call could still begin. */
    HoldAttempts(HoldRequest request, Map<ReleaseRequest, PendingRequest> unsettledHolds, ElapsedClock clock) {
        this.request = request;
        this.unsettledHolds = unsettledHolds;
        key = ReleaseRequest.newBuilder()
                .setTruckId(request.getTruckId())
                .setHoldId(request.getHoldId())
                .build();
        this.clock = clock;
        startMs = clock.getTimeMs();
    }

    /** Returns a thread-safe map for all calls of one client. It keeps an id for as long as a release would fence it. */
    static Map<ReleaseRequest, PendingRequest> createUnsettledHolds() {
        return CacheBuilder.newBuilder()
                .expireAfterWrite(Duration.ofHours(1))
                .<ReleaseRequest, PendingRequest>build()
                .asMap();
    }

    /** Call it before the first attempt, which is then refused if an earlier call has begun to release the id. */
    void completePendingRelease(Consumer<ReleaseRequest> releaser) {
        if (unsettledHolds.get(key) == PendingRequest.RELEASE) {
            releaser.accept(key);
        }
    }

    /** The clock includes a suspension of this machine, after which the cluster may have forgotten the id. */
    boolean mayRetry() {
        return clock.getTimeMs() - startMs < MAX_RETRY_DURATION.toMillis();
    }

    HoldResponse sendAttempt(SkylineBlockingStub stub) {
        try {
            HoldResponse response = stub.holdTruck(request);
            unsettledHolds.remove(key);
            return response;
        } catch (StatusRuntimeException e) {
            Status.Code code = Failures.classifyFailure(e).getCode();
            hasUnknownOutcome |= RetryPolicy.isRetryable(code.name()) && code != Status.Code.RESOURCE_EXHAUSTED;
            throw e;
        }
    }

    /**
     * Returns what the call throws after its last attempt has ended with {@code failure}. That is a refusal only if no attempt
     * can hold the truck any more, which {@code releaser} ensures where necessary.
     */
    StatusRuntimeException settleFailure(StatusRuntimeException failure, Consumer<ReleaseRequest> releaser) {
        if (!hasUnknownOutcome && !unsettledHolds.containsKey(key)) {
            return failure;
        }
        unsettledHolds.merge(key, PendingRequest.HOLD, (earlier, unused) -> earlier);
        if (REVERSIBLE_REFUSALS.contains(failure.getStatus().getCode())) {
            unsettledHolds.put(key, PendingRequest.RELEASE);
            try {
                releaser.accept(key);
                return failure;
            } catch (StatusRuntimeException e) {
                failure.addSuppressed(e);
            }
        }
        String advice = unsettledHolds.get(key) == PendingRequest.RELEASE
                ? "release it and draw a new one"
                : "repeat or release it";
        return Status.UNKNOWN
                .withDescription("hold_id \"%s\" may hold the truck, so %s: %s"
                        .formatted(request.getHoldId(), advice, failure.getMessage()))
                .withCause(failure)
                .asRuntimeException();
    }
}
