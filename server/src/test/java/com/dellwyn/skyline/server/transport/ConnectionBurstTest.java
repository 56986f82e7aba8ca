package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Simulates a port with an {@link AnonymousBudget}, its accept queue and clients that retry, on virtual time. */
class ConnectionBurstTest {
    private static final int MAX_COUNT = 64;
    private static final int NEVER_MS = Integer.MAX_VALUE;

    private final EmbeddedChannel scheduler = new EmbeddedChannel();
    private final Queue<Client> acceptQueue = new ArrayDeque<>();
    private long nowMs;
    private boolean isAccepting = true;
    private boolean isFloodActive = true;
    private int servedCount;
    private int resetCount;
    private final AnonymousBudget budget = new AnonymousBudget(
            MAX_COUNT, 100_000, 1 << 20, Duration.ofSeconds(10), () -> TimeUnit.MILLISECONDS.toNanos(nowMs));

    /** {@code delayMs} after the port's first read, the client authenticates or, without credentials, reconnects. */
    private record Client(int address, boolean hasCredentials, int delayMs) {}

    ConnectionBurstTest() {
        scheduler.freezeTime();
    }

    @ParameterizedTest
    @CsvSource({"1, 300", "1, 3000", "1, 9000", "7, 3000", "1000, 3000"})
    void servesABurstOfSlowClientsWithoutAReset(int addressCount, int delayMs) {
        enqueueClients(1_000, addressCount, true, delayMs);

        advanceTime((1_000 / MAX_COUNT + 2) * delayMs);

        assertThat(resetCount).isZero();
        assertThat(servedCount).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void stopsResettingABurstOnceAFloodHasEnded(int addressCount) {
        enqueueClients(500, addressCount, false, NEVER_MS);
        advanceTime(39_000);
        enqueueClients(2_000, addressCount, true, 3_000);
        isFloodActive = false;
        advanceTime(40_000);
        assertThat(resetCount).isPositive();
        assertThat(acceptQueue).isNotEmpty();
        resetCount = 0;

        advanceTime(100_000);

        assertThat(resetCount).isZero();
        assertThat(servedCount).isEqualTo(2_000);
    }

    @ParameterizedTest
    @CsvSource({"1, " + NEVER_MS, "500, " + NEVER_MS, "1, 9000", "1, 1000"})
    void aFloodDelaysAClientByTheAcceptDelayBudgetOnlyOnce(int addressCount, int reconnectDelayMs) {
        enqueueClients(500, addressCount, false, reconnectDelayMs);
        enqueueClients(1, 1, true, 100);
        advanceTime(13_000);
        assertThat(servedCount).isEqualTo(1);

        for (int expectedCount = 2; expectedCount <= 30; expectedCount++) {
            enqueueClients(1, 1, true, 100);
            advanceTime(2_500);
            assertThat(servedCount).isEqualTo(expectedCount);
        }
    }

    @Test
    @ExpectedToFail(
            value = "the start of a flood equals a burst of valid clients",
            withExceptions = AssertionError.class)
    void startOfAFloodDelaysNoClient() {
        enqueueClients(500, 1, false, NEVER_MS);
        enqueueClients(1, 1, true, 100);

        advanceTime(2_500);

        assertThat(servedCount).isEqualTo(1);
    }

    private void enqueueClients(int clientCount, int addressCount, boolean hasCredentials, int delayMs) {
        for (int index = 0; index < clientCount; index++) {
            acceptQueue.add(new Client(index % addressCount, hasCredentials, delayMs));
        }
    }

    private void advanceTime(int durationMs) {
        int peakCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            while (isAccepting && !acceptQueue.isEmpty()) {
                new AcceptedConnection(acceptQueue.remove()).startReading();
                peakCount = Math.max(peakCount, budget.getConnectionCount());
                scheduler.runPendingTasks();
            }
            nowMs++;
            scheduler.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            scheduler.runPendingTasks();
        }
        assertThat(peakCount).isLessThanOrEqualTo(MAX_COUNT + 2);
    }

    private final class AcceptedConnection implements AnonymousBudget.Connection {
        private final Client client;
        private final AnonymousBudget.Account account;
        private boolean isClosed;

        AcceptedConnection(Client client) {
            this.client = client;
            account = budget.openAccount(InetAddresses.fromInteger(client.address()), scheduler.eventLoop(), this);
        }

        void startReading() {
            budget.limitConnections(scheduler.eventLoop(), value -> isAccepting = value);
            if (account.tryContinueReading()) {
                resumeReading();
            }
        }

        @Override
        public void resumeReading() {
            var _ = scheduler.eventLoop().schedule(this::finishHandshake, client.delayMs(), TimeUnit.MILLISECONDS);
        }

        @Override
        public void closeConnection() {
            if (isClosed) {
                return;
            }
            isClosed = true;
            account.onClosed();
            resetCount += client.hasCredentials() ? 1 : 0;
            if (client.hasCredentials() || isFloodActive) {
                acceptQueue.add(client);
            }
        }

        private void finishHandshake() {
            if (!client.hasCredentials()) {
                closeConnection();
            } else if (account.tryAuthenticate()) {
                servedCount++;
            }
        }
    }
}
