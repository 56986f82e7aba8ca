package com.dellwyn.skyline.server.gateway.admission;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Limits the work of a gateway's one-shot queries and explanations, in members sent. A query is charged its client's
 * recent average when it starts, and the difference when it ends. Past the budget, a client that uses more than an equal
 * share waits briefly or is refused, and the others go on. Not thread-safe. See journal/overload-budgets.md.
 *
 * @param <K> the identity of a client
 */
final class OneShotBudget<K> {
    static final Duration TICK = Duration.ofMillis(250);
    static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** What a query costs apart from its members. */
    static final double QUERY_COST = 200;

    /** While answers lag, one-shot queries are the first work to give way. */
    static final double LAGGING_RATE_SHARE = 0.125;

    private static final double DETAILED_MEMBER_COST = 8;
    private static final double INITIAL_COST_ESTIMATE = 2_000;
    private static final double BURST_SECONDS = 1;
    private static final long MAX_DEBT_NS = TimeUnit.SECONDS.toNanos(3);

    /** A larger debt is forgiven, so that the refusals end soon after the overload. */
    private static final double MAX_RECORDED_DEBT_SECONDS = 10;

    /** One client takes at most this much of {@link #lightBalance} at once, however wrong its estimates were. */
    private static final double MAX_LIGHT_SECONDS_PER_CLIENT = 1;

    /** Bounds what is released at once when the zones that queries have waited for respond. */
    private static final double MAX_PENDING_SECONDS = 4;

    private static final double USAGE_TIME_CONSTANT_SECONDS = 2;

    /**
     * A client's running queries may cost this much of the budget. The limit starts low and grows with each answer, because the first
     * queries of a flood run in code that is not yet compiled, and their cost is only a guess.
     */
    private static final double INITIAL_RUNNING_SECONDS = 0.04;

    private static final double MAX_RUNNING_SECONDS = 0.4;
    private static final int MIN_RUNNING_COUNT = 8;

    private final class Client {
        final Queue<Permit> waitingPermits = new ArrayDeque<>(1);
        double maxRunningCost = INITIAL_RUNNING_SECONDS * fullRate;
        int runningCount;
        double costEstimate = INITIAL_COST_ESTIMATE;

        /** The cost per second, as a moving average. */
        double usage;

        /** What {@link #lightBalance} was charged for this client, which decays like {@link #usage}. */
        double lightCost;

        int pendingCount;

        /**
         * Refuses the queries that wait for their start, because they were admitted at an estimate that has proved too
         * low.
         */
        void refuseWaitingQueries() {
            List<Permit> refused = List.copyOf(waitingPermits);
            waitingPermits.clear();
            for (Permit permit : refused) {
                permit.chargeCost(-permit.estimatedCost);
                permit.start.completeExceptionally(createRefusal());
            }
        }

        void startWaitingQueries() {
            while (!waitingPermits.isEmpty()
                    && (runningCount < MIN_RUNNING_COUNT || runningCount * costEstimate < maxRunningCost)) {
                runningCount++;
                waitingPermits.remove().start.complete(true);
            }
        }
    }

    /** One admitted query. It must be ended exactly once. */
    final class Permit {
        final long delayNs;
        private final Client client;
        private final boolean isLight;
        private final double estimatedCost;
        private final double reservedCost;
        private final CompletableFuture<Boolean> start = new CompletableFuture<>();

        private Permit(Client client, boolean isLight, long delayNs) {
            this.isLight = isLight;
            this.client = client;
            this.delayNs = delayNs;
            estimatedCost = client.costEstimate;
            client.pendingCount++;
            // One large query must not take the part of the limit that is left to light clients.
            reservedCost = Math.min(estimatedCost, fullRate * MAX_PENDING_SECONDS / 8);
            pendingCost += reservedCost;
            chargeCost(estimatedCost);
        }

        /** Completes when few enough queries of the client run, or with a refusal. The permit must not end in between. */
        CompletableFuture<?> requestStart() {
            client.waitingPermits.add(this);
            client.startWaitingQueries();
            return start;
        }

        void endWithAnswer(int memberCount, boolean hasDetails) {
            double cost = QUERY_COST + memberCount * (hasDetails ? DETAILED_MEMBER_COST : 1);
            client.costEstimate += (cost - client.costEstimate) / 4;
            client.maxRunningCost = Math.min(MAX_RUNNING_SECONDS * fullRate, client.maxRunningCost + cost / 2);
            chargeCost(cost - estimatedCost);
            if (cost > 2 * estimatedCost && computeDebtNs(balance) > MAX_DEBT_NS) {
                client.refuseWaitingQueries();
            }
            endWithoutAnswer();
        }

        /** The estimate stays charged, since the zone may have done its part. */
        void endWithoutAnswer() {
            client.pendingCount--;
            pendingCost -= reservedCost;
            client.runningCount -= start.state() == Future.State.SUCCESS ? 1 : 0;
            client.startWaitingQueries();
        }

        private void chargeCost(double cost) {
            balance = Math.max(balance - cost, -MAX_RECORDED_DEBT_SECONDS * rate);
            client.usage += cost / USAGE_TIME_CONSTANT_SECONDS;
            if (isLight) {
                double addedCost = Math.clamp(
                        cost, -client.lightCost, Math.max(0, MAX_LIGHT_SECONDS_PER_CLIENT * rate - client.lightCost));
                client.lightCost += addedCost;
                lightBalance -= addedCost;
            }
        }
    }

    private final double fullRate;
    private final Map<K, Client> clients = new HashMap<>();
    private double rate;
    private double balance;

    /** Like {@link #balance}, but only for the queries of light clients, which a heavy client's debt must not refuse. */
    private double lightBalance;

    private double pendingCost;
    private long lastRefillNs;
    private long lastTickNs;

    OneShotBudget(double membersPerSecond, long nowNs) {
        fullRate = membersPerSecond;
        rate = fullRate;
        balance = BURST_SECONDS * rate;
        lightBalance = balance;
        lastRefillNs = nowNs;
        lastTickNs = nowNs;
    }

    /** Throws RESOURCE_EXHAUSTED past the budget. */
    Permit admitQuery(K key, long nowNs) {
        refillBalance(nowNs);
        Client client = clients.computeIfAbsent(key, _ -> new Client());
        // Halving the equal share makes even a single client heavy, and leaves a reserve for new clients.
        boolean isHeavy = client.usage > rate / 2 / clients.size();
        long debtNs = computeDebtNs(isHeavy ? balance : lightBalance);
        if (debtNs > (isHeavy ? MAX_DELAY_NS : MAX_DEBT_NS)
                || pendingCost > fullRate * MAX_PENDING_SECONDS * (isHeavy ? 0.75 : 1)) {
            throw createRefusal();
        }
        return new Permit(client, !isHeavy, isHeavy ? debtNs : 0);
    }

    /** Must be called once per {@link #TICK}. */
    void onTick(boolean isLagging, long nowNs) {
        refillBalance(nowNs);
        double newRate = isLagging ? LAGGING_RATE_SHARE * fullRate : fullRate;
        // The balance keeps its value in seconds, so that a change of the rate does not refuse light clients.
        balance *= newRate / rate;
        lightBalance *= newRate / rate;
        rate = newRate;
        double decay = Math.exp(-(nowNs - lastTickNs) / 1e9 / USAGE_TIME_CONSTANT_SECONDS);
        lastTickNs = nowNs;
        clients.values().forEach(client -> {
            client.usage *= decay;
            client.lightCost *= decay;
        });
        clients.values().removeIf(client -> client.pendingCount == 0 && client.usage < QUERY_COST / 8);
    }

    private long computeDebtNs(double balanceInMembers) {
        return (long) (1e9 * Math.max(0, -balanceInMembers) / rate);
    }

    private StatusRuntimeException createRefusal() {
        return Status.RESOURCE_EXHAUSTED
                .withDescription(
                        "the gateway's one-shot queries exceed its budget of %.0f answer members per second; retry later, or use a standing query"
                                .formatted(rate))
                .asRuntimeException();
    }

    private void refillBalance(long nowNs) {
        double refill = rate * (nowNs - lastRefillNs) / 1e9;
        balance = Math.min(BURST_SECONDS * rate, balance + refill);
        lightBalance = Math.min(BURST_SECONDS * rate, lightBalance + refill);
        lastRefillNs = nowNs;
    }
}
