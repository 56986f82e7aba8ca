package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The provider's n-th token is "tn". Each call that reaches the gateway advances the client's clock by a second. */
class TokenProviderTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicLong nowNanos = new AtomicLong();
    private volatile String validToken = "t1";
    private volatile int failingRequestNumber;

    @AutoClose
    private final FakeGateway gateway = new FakeGateway();

    @AutoClose
    private SkylineClient client;

    @BeforeEach
    void openClient() {
        gateway.queryHandler = _ -> {
            nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            if (!gateway.authorization.equals("Bearer " + validToken)) {
                throw Status.UNAUTHENTICATED.withDescription("expired").asRuntimeException();
            }
            return SkylineResponse.getDefaultInstance();
        };
        ClientOptions options = new ClientOptions(List.of(gateway.getUrl()))
                .setTimeout(Duration.ofMinutes(1))
                .setAttemptTimeout(Duration.ofMinutes(1))
                .setTokenProvider(() -> {
                    if (requestCount.incrementAndGet() == failingRequestNumber) {
                        nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                        throw new IOException("down");
                    }
                    return "t" + requestCount;
                });
        options.monotonicClockNanos = nowNanos::get;
        client = new SkylineClient(options);
    }

    @Test
    void tokenIsKeptUntilItIsRefusedAndAFailureOfTheProviderIsRetried() {
        sendQuery();
        sendQuery();
        assertThat(requestCount).hasValue(1);

        failingRequestNumber = 2;
        validToken = "t3";
        sendQuery();

        assertThat(requestCount).hasValue(3);
    }

    @Test
    void firstTokenIsNotRetriedButTheNextCallAsksAgain() {
        validToken = "t2";

        assertThatThrownBy(this::sendQuery).hasMessage("UNAUTHENTICATED: expired");

        assertThat(requestCount).hasValue(1);
        sendQuery();
    }

    @Test
    void refusalIsFinalOnceNoNewTokenHasHelpedForTenSeconds() {
        sendQuery();
        validToken = "none";

        assertThatThrownBy(this::sendQuery).hasMessage("UNAUTHENTICATED: expired");

        assertThat(requestCount).hasValue(11);
    }

    @Test
    void standingQueryResumesWithANewToken() throws InterruptedException {
        sendQuery();
        var _ = client.openWatcher().subscribe(SkylineRequest.getDefaultInstance());
        FakeGateway.WatchCall call = gateway.takeWatchCall();
        assertThat(call.takeCommand().hasSubscribe()).isTrue();

        call.frames().onError(Status.UNAUTHENTICATED.asRuntimeException());

        assertThat(gateway.takeWatchCall().takeCommand().hasSubscribe()).isTrue();
        assertThat(gateway.authorization).isEqualTo("Bearer t2");
    }

    @Test
    void tokenWhoseOnlyResponseWasAnErrorIsRenewed() {
        var validatingHandler = gateway.queryHandler;
        gateway.queryHandler = _ -> {
            throw Status.NOT_FOUND.asRuntimeException();
        };
        assertThatThrownBy(this::sendQuery).hasMessage("NOT_FOUND");
        gateway.queryHandler = validatingHandler;
        validToken = "t2";

        sendQuery();

        assertThat(requestCount).hasValue(2);
    }

    @Test
    void tokenThatHasExpiredDuringAnOutageIsRenewed() {
        var validatingHandler = gateway.queryHandler;
        gateway.queryHandler = _ -> {
            nowNanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
            gateway.queryHandler = validatingHandler;
            throw Status.UNAVAILABLE.asRuntimeException();
        };
        validToken = "t2";

        sendQuery();

        assertThat(requestCount).hasValue(2);
    }

    @Test
    void standingQueryWaitsForAValidTokenWithoutALimit() throws InterruptedException {
        sendQuery();
        var _ = client.openWatcher().subscribe(SkylineRequest.getDefaultInstance());

        for (int refusalCount = 0; refusalCount < 3; refusalCount++) {
            FakeGateway.WatchCall call = gateway.takeWatchCall();
            nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(6));
            call.frames().onError(Status.UNAUTHENTICATED.asRuntimeException());
        }

        assertThat(gateway.takeWatchCall().takeCommand().hasSubscribe()).isTrue();
    }

    private void sendQuery() {
        var _ = client.querySkyline(SkylineRequest.getDefaultInstance());
    }
}
