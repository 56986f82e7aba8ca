package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.HoldCall;
import com.dellwyn.skyline.bench.history.HoldHistory;
import com.dellwyn.skyline.bench.history.HoldHistory.Kind;
import com.dellwyn.skyline.bench.history.HoldHistory.Result;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.workload.Workload;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dispatchers race for a few trucks that jump between partitions, through random gateways and without retries. The trucks' prices
 * keep them in most answers while they are not held. Each dispatcher has one call in flight, which bounds the checker's search.
 */
final class BookingLoad {
    private static final int TRUCK_COUNT = 4;
    private static final int DISPATCHERS_PER_TRUCK = 3;
    private static final double JUMPS_PER_TRUCK_PER_SECOND = 0.7;

    // A truck remembers 2,000 ended ids for an hour, and then refuses holds. These two keep a long run below that.
    private static final int FAST_HOLD_COUNT = 800;
    private static final long SLOW_HOLD_INTERVAL_MS = 10_000;

    private final History history;
    private final Violations violations;
    private final Gateways gateways;
    private final WriteLoad writes;
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    BookingLoad(History history, Violations violations, Gateways gateways, WriteLoad writes) {
        this.history = history;
        this.violations = violations;
        this.gateways = gateways;
        this.writes = writes;
    }

    void startStreams(LoadTasks tasks, ReadLoad reads, Workload workload) {
        SplittableRandom random = workload.createRandom(140);
        for (int index = 0; index < TRUCK_COUNT; index++) {
            String truckId = "booked-" + index;
            Update truck = Update.newBuilder()
                    .setTruckId(truckId)
                    .setPricePerMile(0.15 + index / 100.0)
                    .setRating(0.5)
                    .setHoursLeft(1 + index)
                    .build();
            SplittableRandom jumpRandom = random.split();
            writes.submitJump(truck, jumpRandom);
            writes.waitForResults();
            tasks.repeatTask(JUMPS_PER_TRUCK_PER_SECOND, () -> writes.submitJump(truck, jumpRandom));
            repeatCall(tasks, () -> {
                reads.readTruck(truckId);
                sleepUnlessStopped(200);
            });
            AtomicInteger holdCount = new AtomicInteger();
            for (int count = 0; count < DISPATCHERS_PER_TRUCK; count++) {
                Dispatcher dispatcher = new Dispatcher(truckId, random.split());
                repeatCall(tasks, () -> dispatcher.bookTruck(holdCount.getAndIncrement()));
            }
        }
    }

    /** The calls in flight end with their tasks. */
    void stopStreams() {
        stopSignal.countDown();
    }

    private void sleepUnlessStopped(long durationMs) {
        var _ = Uninterruptibles.awaitUninterruptibly(stopSignal, durationMs, TimeUnit.MILLISECONDS);
    }

    private void repeatCall(LoadTasks tasks, Runnable call) {
        tasks.startCall(() -> {
            while (stopSignal.getCount() > 0) {
                call.run();
            }
        });
    }

    private final class Dispatcher {
        private final String truckId;
        private final SplittableRandom random;

        Dispatcher(String truckId, SplittableRandom random) {
            this.truckId = truckId;
            this.random = random;
        }

        /** Holds the truck under a new id, may extend or confirm that, releases it, and may then repeat the old request. */
        void bookTruck(int holdIndex) {
            sleepUnlessStopped(holdIndex < FAST_HOLD_COUNT ? random.nextLong(500) : SLOW_HOLD_INTERVAL_MS);
            if (sendHold(holdIndex) != Result.HELD) {
                sleepUnlessStopped(random.nextLong(1_500));
                if (random.nextBoolean()) {
                    sendHold(holdIndex);
                }
            }
            ReleaseRequest release = ReleaseRequest.newBuilder()
                    .setTruckId(truckId)
                    .setHoldId("H" + holdIndex)
                    .build();
            while (sendCall(Kind.RELEASE, holdIndex, 0, stub -> stub.releaseHold(release)) == null
                    && stopSignal.getCount() > 0) {
                sleepUnlessStopped(200);
            }
            if (random.nextInt(5) == 0) {
                sendHold(holdIndex);
            }
        }

        private @Nullable Result sendHold(int holdIndex) {
            HoldRequest.Builder request =
                    HoldRequest.newBuilder().setTruckId(truckId).setHoldId("H" + holdIndex);
            long ttlMs = random.nextLong(100, 3_000);
            boolean expires = random.nextInt(3) > 0;
            if (expires) {
                request.setTtlSeconds(ttlMs / 1e3);
            }
            long ttlNs = expires ? TimeUnit.MILLISECONDS.toNanos(ttlMs) : HoldHistory.NO_TTL;
            return sendCall(Kind.HOLD, holdIndex, ttlNs, stub -> stub.holdTruck(request.build()));
        }

        /** Returns null if the outcome is unknown. */
        private @Nullable Result sendCall(Kind kind, int holdIndex, long ttlNs, Consumer<SkylineBlockingStub> call) {
            SkylineBlockingStub stub = gateways.createStub(random.nextInt(gateways.getCount()));
            long sentNs = history.getTimeNs();
            Result result = Result.OK;
            try {
                call.accept(stub);
            } catch (StatusRuntimeException e) {
                result = switch (e.getStatus().getCode()) {
                    case ALREADY_EXISTS -> Result.HELD;
                    case FAILED_PRECONDITION -> Result.ID_ENDED;
                    default -> null;
                };
                if (result == null
                        && !ReadLoad.TRANSIENT_CODES.contains(e.getStatus().getCode())) {
                    violations.addViolation(
                            Promise.HOLDS, sentNs, "a %s of truck %s failed with %s".formatted(kind, truckId, e));
                }
            }
            history.holdCalls.add(new HoldCall(truckId, kind, holdIndex, ttlNs, sentNs, history.getTimeNs(), result));
            return result;
        }
    }
}
