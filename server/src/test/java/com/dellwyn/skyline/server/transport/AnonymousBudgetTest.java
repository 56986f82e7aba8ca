package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs on virtual time, without sockets. */
class AnonymousBudgetTest {
    private static final int MAX_COUNT = 100;
    private static final int MAX_BYTES = 1_000;
    private static final Duration MAX_ACCEPT_DELAY = Duration.ofSeconds(10);
    private static final long MILLISECOND_NS = 1_000_000;
    private static final String HEAVY_ADDRESS = "192.0.2.1";
    private static final String LIGHT_ADDRESS = "192.0.2.2";

    private final EmbeddedChannel scheduler = new EmbeddedChannel();
    private long nowNs;
    private boolean isAccepting;
    private final AnonymousBudget budget =
            new AnonymousBudget(MAX_COUNT, 10_000, MAX_BYTES, MAX_ACCEPT_DELAY, () -> nowNs);

    AnonymousBudgetTest() {
        scheduler.freezeTime();
    }

    @Test
    void replacesTheOldestConnectionOfTheLargestAddressAfterItsMinimumLifetime() {
        exhaustAcceptDelayBudget();
        Client light = new Client(LIGHT_ADDRESS);
        Client authenticated = new Client(HEAVY_ADDRESS);
        assertThat(authenticated.account.tryAuthenticate()).isTrue();
        List<Client> heavy = openHeavyClients(MAX_COUNT);
        advanceTime(AnonymousBudget.MIN_LIFETIME_NS / 2);
        assertThat(isAccepting).isFalse();
        assertThat(heavy).noneMatch(client -> client.isClosed);

        advanceTime(AnonymousBudget.MIN_LIFETIME_NS / 2);

        assertThat(isAccepting).isTrue();
        assertThat(heavy).filteredOn(client -> client.isClosed).containsExactly(heavy.getFirst());
        assertThat(List.of(light, authenticated)).noneMatch(client -> client.isClosed);
    }

    @Test
    void closesTheLargestConnectionOfTheLargestAddressPastTheMemoryLimit() {
        Client light = new Client(LIGHT_ADDRESS);
        List<Client> heavy = openHeavyClients(2);
        heavy.getFirst().account.setHeldBytes(300);
        heavy.getLast().account.setHeldBytes(350);

        light.account.setHeldBytes(400);
        advanceTime(0);

        assertThat(heavy.getLast().isClosed).isTrue();
        assertThat(budget.getHeldByteCount()).isEqualTo(700);
    }

    @Test
    void limitsCpuTimeInSumAndServesNewConnectionsFirst() {
        List<Client> heavy = openHeavyClients(50);
        long busyNs = 0;
        while (nowNs < TimeUnit.SECONDS.toNanos(60)) {
            busyNs += readOnce(heavy);
        }
        assertThat((double) busyNs / nowNs).isBetween(0.2, 1.1 / AnonymousBudget.CPU_DIVISOR);

        long startNs = nowNs;
        List<Client> newClients = List.of(new Client(LIGHT_ADDRESS), new Client(HEAVY_ADDRESS));
        while (!newClients.stream().allMatch(client -> client.isReading)) {
            var _ = readOnce(heavy);
        }
        assertThat(nowNs - startNs).isLessThan(100 * MILLISECOND_NS);
    }

    @Test
    void refundsTheHandshakesOfClientsWithCredentials() {
        for (int index = 0; index < 1_000; index++) {
            Client client = new Client(HEAVY_ADDRESS);
            assertThat(client.isReading).isTrue();
            client.account.runCharged(1_000, () -> nowNs += 10 * MILLISECOND_NS);
            assertThat(client.account.tryAuthenticate()).isTrue();
        }
        assertThat(budget.getConnectionCount()).isZero();
    }

    private void exhaustAcceptDelayBudget() {
        List<Client> idle = openHeavyClients(MAX_COUNT + 1);
        while (!idle.getFirst().isClosed) {
            assertThat(nowNs).isLessThan(MAX_ACCEPT_DELAY.plusSeconds(1).toNanos());
            // The last interval overdraws the budget by more than it regains in MIN_LIFETIME_NS.
            advanceTime(240 * MILLISECOND_NS);
        }
        idle.forEach(Client::closeConnection);
        advanceTime(10 * MILLISECOND_NS);
    }

    /** Lets each client that may read take 10 ms, and returns the sum. */
    private long readOnce(List<Client> clients) {
        long startNs = nowNs;
        for (Client client : clients) {
            if (client.isReading) {
                client.account.runCharged(64 << 10, () -> nowNs += 10 * MILLISECOND_NS);
                client.isReading = client.account.tryContinueReading();
            }
        }
        long busyNs = nowNs - startNs;
        advanceTime(MILLISECOND_NS);
        return busyNs;
    }

    private List<Client> openHeavyClients(int clientCount) {
        return Stream.generate(() -> new Client(HEAVY_ADDRESS))
                .limit(clientCount)
                .toList();
    }

    private void advanceTime(long durationNs) {
        nowNs += durationNs;
        scheduler.advanceTimeBy(durationNs, TimeUnit.NANOSECONDS);
        scheduler.runScheduledPendingTasks();
        scheduler.runPendingTasks();
    }

    private final class Client implements AnonymousBudget.Connection {
        final AnonymousBudget.Account account;
        boolean isReading;
        boolean isClosed;

        Client(String address) {
            account = budget.openAccount(InetAddress.ofLiteral(address), scheduler.eventLoop(), this);
            budget.limitConnections(scheduler.eventLoop(), value -> isAccepting = value);
            isReading = account.tryContinueReading();
        }

        @Override
        public void closeConnection() {
            isClosed = true;
            account.onClosed();
        }

        @Override
        public void resumeReading() {
            isReading = true;
        }
    }
}
