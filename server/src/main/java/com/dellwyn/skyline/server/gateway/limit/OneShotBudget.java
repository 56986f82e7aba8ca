package com.dellwyn.skyline.server.gateway.limit;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the work of a gateway's one-shot queries, which is measured in members sent. A query is charged its client's
 * recent average when it starts, and the difference when it ends. Past the budget, a client that uses more than an equal
 * share waits briefly or is refused, and the others go on. Not thread-safe. See journal/overload-budgets.md.
 *
 * @param <K> the identity of a client
 */
final class OneShotBudget<K> {
    static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** What a query costs apart from its members. */
    static final double QUERY_COST = 200;

    /** While answers lag, one-shot queries are the first work to give way. */
    static final double LAGGING_RATE_SHARE = 0.125;

    private static final double DETAILED_MEMBER_COST = 8;
    private static final double INITIAL_COST_ESTIMATE = 2_000;
    private static final double BURST_SECONDS = 1;
    private static final double MAX_DEBT_SECONDS = 3;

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

        int pendingCount;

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
        private final double estimatedCost;
        private final CompletableFuture<Boolean> start = new CompletableFuture<>();

        private Permit(Client client, long delayNs) {
            this.client = client;
            this.delayNs = delayNs;
            estimatedCost = client.costEstimate;
            client.pendingCount++;
            pendingCost += estimatedCost;
            chargeClient(client, estimatedCost);
        }

        /** Completes when few enough queries of the client run. The permit must not end in between. */
        CompletableFuture<?> requestStart() {
            client.waitingPermits.add(this);
            client.startWaitingQueries();
            return start;
        }

        void endWithAnswer(int memberCount, boolean hasDetails) {
            double cost = QUERY_COST + memberCount * (hasDetails ? DETAILED_MEMBER_COST : 1);
            client.costEstimate += (cost - client.costEstimate) / 4;
            client.maxRunningCost = Math.min(MAX_RUNNING_SECONDS * fullRate, client.maxRunningCost + cost / 2);
            chargeClient(client, cost - estimatedCost);
            endWithoutAnswer();
        }

        /** The estimate stays charged, since the zone may have done its part. */
        void endWithoutAnswer() {
            client.pendingCount--;
            pendingCost -= estimatedCost;
            client.runningCount -= start.isDone() ? 1 : 0;
            client.startWaitingQueries();
        }
    }

    private final double fullRate;
    private final Map<K, Client> clients = new HashMap<>();
    private double rate;
    private double balance;
    private double pendingCost;
    private long lastRefillNs;
    private long lastTickNs;

    OneShotBudget(double membersPerSecond, long nowNs) {
        fullRate = membersPerSecond;
        rate = fullRate;
        balance = BURST_SECONDS * rate;
        lastRefillNs = nowNs;
        lastTickNs = nowNs;
    }

    /** Throws RESOURCE_EXHAUSTED past the budget. */
    Permit admitQuery(K key, long nowNs) {
        refillBalance(nowNs);
        Client client = clients.computeIfAbsent(key, _ -> new Client());
        // The half makes a client heavy also when it is alone, and leaves a reserve for those that arrive.
        boolean isHeavy = client.usage > rate / 2 / clients.size();
        long debtNs = (long) (1e9 * Math.max(0, -balance) / rate);
        double maxDebtNs = isHeavy ? MAX_DELAY_NS : 1e9 * MAX_DEBT_SECONDS;
        if (debtNs > maxDebtNs || pendingCost > fullRate * MAX_PENDING_SECONDS * (isHeavy ? 0.75 : 1)) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "the gateway's one-shot queries exceed its budget of %.0f answer members per second; retry later, or use a standing query"
                                    .formatted(rate))
                    .asRuntimeException();
        }
        return new Permit(client, isHeavy ? debtNs : 0);
    }

    void onTick(boolean isLagging, long nowNs) {
        refillBalance(nowNs);
        double newRate = isLagging ? LAGGING_RATE_SHARE * fullRate : fullRate;
        // The balance keeps its value in seconds, so that a change of the rate does not refuse light clients.
        balance *= newRate / rate;
        rate = newRate;
        double decay = Math.exp(-(nowNs - lastTickNs) / 1e9 / USAGE_TIME_CONSTANT_SECONDS);
        lastTickNs = nowNs;
        clients.values().forEach(client -> client.usage *= decay);
        clients.values().removeIf(client -> client.pendingCount == 0 && client.usage < QUERY_COST / 8);
    }

    private void chargeClient(Client client, double cost) {
        balance -= cost;
        client.usage += cost / USAGE_TIME_CONSTANT_SECONDS;
    }

    private void refillBalance(long nowNs) {
        balance = Math.min(BURST_SECONDS * rate, balance + rate * (nowNs - lastRefillNs) / 1e9);
        lastRefillNs = nowNs;
    }
}
