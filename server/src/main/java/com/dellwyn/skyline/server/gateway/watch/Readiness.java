package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.runtime.TickSchedule;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Whether a gateway keeps the freshness promise again after its start or an outage. That takes longer than the
 * partitions take to answer, because zones must load and backlogs must drain. A query that lags at any other time does
 * not count, since one slow zone would make every gateway unready. Thread-safe.
 */
final class Readiness {
    private static final long FRESH_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A zone that cannot recover must not keep the gateway from taking updates. */
    private static final long MAX_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Leaves more than two probe intervals until an outage is reported, and covers one interval of an idle gateway. */
    private static final long MAX_CONFIRMATION_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(
            3 * TickSchedule.SHORT.probe().period().toMillis());

    private static final long MAX_REPLY_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile boolean isRecovering = true;
    private volatile long lastReplyNanos;
    private long lastOutageNanos;
    private long lastStaleNanos;

    Readiness(long nowNanos) {
        lastOutageNanos = nowNanos;
        lastReplyNanos = nowNanos - MAX_REPLY_AGE_NANOS;
        lastStaleNanos = nowNanos - FRESH_DURATION_NANOS;
    }

    boolean isRecovering() {
        return isRecovering;
    }

    synchronized void restartRecovery() {
        isRecovering = true;
    }

    /**
     * Records another node's reply to a probe on an answer stream. Those have no deadline, so their replies reach a saturated
     * gateway however late, and none reaches a gateway that receives but cannot send.
     */
    void onProbeReply(long nowNanos) {
        lastReplyNanos = nowNanos;
    }

    synchronized void onStaleQuery(long nowNanos) {
        lastStaleNanos = nowNanos;
    }

    synchronized Reachability checkReachability(
            FreshnessMonitor freshness, BooleanSupplier areReplicasReachable, long nowNanos) {
        if (!freshness.isEveryPartitionReachable()) {
            // The clients of a gateway that is only saturated would saturate the next.
            boolean isSaturated =
                    nowNanos - lastReplyNanos < MAX_REPLY_AGE_NANOS && areReplicasReachable.getAsBoolean();
            return isSaturated ? Reachability.UNSETTLED : Reachability.INCOMPLETE;
        }
        return nowNanos - lastOutageNanos >= SETTLE_NANOS
                        && freshness.isEveryPartitionConfirmedWithin(MAX_CONFIRMATION_AGE_NANOS)
                ? Reachability.COMPLETE
                : Reachability.UNSETTLED;
    }

    /** Must be called several times a second, or an outage can go unnoticed. */
    synchronized Status checkStatus(boolean isEveryPartitionConfirmed, long nowNanos) {
        if (!isEveryPartitionConfirmed) {
            isRecovering = true;
            lastOutageNanos = nowNanos;
            return Status.UNAVAILABLE.withDescription("a partition has confirmed no sequence in the last 2 seconds");
        }
        isRecovering &=
                nowNanos - lastStaleNanos < FRESH_DURATION_NANOS && nowNanos - lastOutageNanos < MAX_RECOVERY_NANOS;
        return isRecovering ? Status.UNAVAILABLE.withDescription(QueryService.NOT_FRESH_REASON) : Status.OK;
    }
}
