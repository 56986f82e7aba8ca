package com.dellwyn.skyline.bench.driver;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.measure.Latency;
import com.dellwyn.skyline.bench.measure.Timeline;
import com.dellwyn.skyline.bench.verify.HeldAnswer;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.client.SkylineClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Phaser;

/** Dispatchers who book the first truck of a window. Each hold expires, so the fleet does not shrink. */
final class HoldLoad {
    private static final double TTL_SECONDS = 10;

    /** The window was out of date: another dispatcher has the truck, or it has been removed. */
    private static final Set<Status.Code> LOST_RACE_CODES =
            Set.of(Status.Code.ALREADY_EXISTS, Status.Code.FAILED_PRECONDITION, Status.Code.NOT_FOUND);

    private final SkylineClient client;
    private final Timeline timeline;
    private final EventLog events;
    private final Phaser pendingHolds = new Phaser(1);

    HoldLoad(SkylineClient client, Timeline timeline, EventLog events) {
        this.client = client;
        this.timeline = timeline;
        this.events = events;
    }

    void startHolds(Scheduler scheduler, Workload workload, List<HeldAnswer> windows) {
        SplittableRandom random = workload.createRandom(7);
        scheduler.startPoissonStream(
                "holds",
                workload.getHoldsPerSecond(),
                random,
                scheduledNanos -> windows.get(random.nextInt(windows.size()))
                        .findFirstMember()
                        .ifPresent(member -> {
                            pendingHolds.register();
                            Thread.startVirtualThread(() -> holdTruck(member.getTruckId(), scheduledNanos));
                        }));
    }

    /** Waits for the results, which the client's timeout bounds. The scheduler must be closed. */
    void awaitResults() {
        pendingHolds.arriveAndAwaitAdvance();
    }

    private void holdTruck(String truckId, long scheduledNanos) {
        try {
            client.holdTruck(HoldRequest.newBuilder()
                    .setTruckId(truckId)
                    .setHoldId(UUID.randomUUID().toString())
                    .setTtlSeconds(TTL_SECONDS)
                    .build());
            events.countEvent(Figure.HOLDS_WON);
        } catch (StatusRuntimeException e) {
            if (LOST_RACE_CODES.contains(e.getStatus().getCode())) {
                events.countEvent(Figure.HOLDS_LOST);
            } else {
                events.recordEvent(Figure.HOLDS_FAILED, () -> "hold of truck %s failed: %s".formatted(truckId, e));
            }
        } finally {
            timeline.recordLatency(Latency.HOLD, scheduledNanos);
            pendingHolds.arriveAndDeregister();
        }
    }
}
