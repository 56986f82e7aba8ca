package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class HoldAttemptsTest {
    private static final HoldRequest REQUEST =
            HoldRequest.newBuilder().setTruckId("T").setHoldId("a").build();

    /** The gateway repeats its last status. The caller repeats its call until the gateway has sent each one. */
    @ParameterizedTest
    @CsvSource({
        "ALREADY_EXISTS, OK, ALREADY_EXISTS, 0",
        "RESOURCE_EXHAUSTED ALREADY_EXISTS, OK, ALREADY_EXISTS, 0",
        "UNAVAILABLE OK, OK, OK, 0",
        "UNAVAILABLE ALREADY_EXISTS, OK, ALREADY_EXISTS, 1",
        "UNAVAILABLE NOT_FOUND, UNAUTHENTICATED, UNKNOWN, 1",
        "UNAVAILABLE UNAUTHENTICATED, OK, UNKNOWN, 0",
        "UNAVAILABLE UNAUTHENTICATED ALREADY_EXISTS, OK, ALREADY_EXISTS, 1",
        "UNAVAILABLE UNAUTHENTICATED ALREADY_EXISTS NOT_FOUND, OK, NOT_FOUND, 1",
        "UNAVAILABLE UNAUTHENTICATED UNAUTHENTICATED, OK, UNKNOWN, 0",
        "UNAVAILABLE UNAUTHENTICATED OK PERMISSION_DENIED, OK, PERMISSION_DENIED, 0"
    })
    void refusalMeansThatNoAttemptCanHoldTheTruck(
            String holdCodes, Status.Code releaseCode, Status.Code expectedCode, int expectedReleaseCount) {
        List<String> codes = List.of(holdCodes.split(" "));
        var holdCount = new AtomicInteger();
        var releaseCount = new AtomicInteger();
        Status.Code code = Status.Code.OK;
        try (var gateway = new FakeGateway() {
                    @Override
                    public void holdTruck(HoldRequest request, StreamObserver<HoldResponse> observer) {
                        sendStatus(
                                Status.Code.valueOf(codes.get(Math.min(holdCount.getAndIncrement(), codes.size() - 1))),
                                observer);
                    }

                    @Override
                    public void releaseHold(ReleaseRequest request, StreamObserver<HoldResponse> observer) {
                        releaseCount.addAndGet(request.getHoldId().equals(REQUEST.getHoldId()) ? 1 : 100);
                        sendStatus(releaseCode, observer);
                    }
                };
                var client = new SkylineClient(
                        new ClientOptions(List.of(gateway.getUrl())).setAttemptTimeout(Duration.ofMinutes(1)))) {
            while (holdCount.get() < codes.size()) {
                try {
                    client.holdTruck(REQUEST);
                } catch (StatusRuntimeException e) {
                    code = e.getStatus().getCode();
                }
            }
        }

        assertThat(code).isEqualTo(expectedCode);
        assertThat(releaseCount).hasValue(expectedReleaseCount);
    }

    @Test
    void repetitionDoesNotBeginAHoldThatADelayedReleaseWouldEnd() {
        Queue<Status.Code> holdCodes =
                new ConcurrentLinkedQueue<>(List.of(Status.Code.UNAVAILABLE, Status.Code.ALREADY_EXISTS));
        Queue<Status.Code> releaseCodes = new ConcurrentLinkedQueue<>(List.of(
                Status.Code.UNAVAILABLE, Status.Code.UNAUTHENTICATED, Status.Code.UNAUTHENTICATED, Status.Code.OK));
        try (var gateway = new FakeGateway() {
                    @Override
                    public void holdTruck(HoldRequest request, StreamObserver<HoldResponse> observer) {
                        Status.Code code = releaseCodes.isEmpty() ? Status.Code.FAILED_PRECONDITION : Status.Code.OK;
                        sendStatus(holdCodes.isEmpty() ? code : holdCodes.remove(), observer);
                    }

                    @Override
                    public void releaseHold(ReleaseRequest request, StreamObserver<HoldResponse> observer) {
                        sendStatus(releaseCodes.remove(), observer);
                    }
                };
                var client = new SkylineClient(
                        new ClientOptions(List.of(gateway.getUrl())).setAttemptTimeout(Duration.ofMinutes(1)))) {
            for (String code : List.of("UNKNOWN", "UNKNOWN", "FAILED_PRECONDITION")) {
                assertThatThrownBy(() -> client.holdTruck(REQUEST)).hasMessageStartingWith(code);
            }
        }
    }

    @Test
    void suspensionOfTheMachineEndsTheRetries() {
        var systemTimeMs = new AtomicLong();
        var attempts = new HoldAttempts(
                REQUEST, HoldAttempts.createUnsettledHolds(), new ElapsedClock(() -> 0, systemTimeMs::get));

        systemTimeMs.set(Duration.ofMinutes(9).toMillis());
        assertThat(attempts.mayRetry()).isTrue();
        systemTimeMs.set(Duration.ofMinutes(10).toMillis());
        assertThat(attempts.mayRetry()).isFalse();
    }

    private static void sendStatus(Status.Code code, StreamObserver<HoldResponse> observer) {
        if (code == Status.Code.OK) {
            observer.onNext(HoldResponse.getDefaultInstance());
            observer.onCompleted();
        } else {
            observer.onError(code.toStatus().asRuntimeException());
        }
    }
}
