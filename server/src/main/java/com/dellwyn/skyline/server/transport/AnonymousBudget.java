package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Bounds the number, the memory and the CPU time of one port's connections that have shown no credentials. Every
 * connection starts as one of them, so a new one is never refused: the address that uses the most gives way. Thread-safe.
 * See journal/bugs/pipelined-requests-without-token.md and journal/bugs/connection-burst.md.
 */
public final class AnonymousBudget {
    /** No connection is replaced before this age, which bounds the accept rate. */
    static final long MIN_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Before this age, a connection is replaced only if the {@link AcceptDelayBudget} is exhausted. */
    static final long AUTHENTICATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    /** The connection limit divided by this bounds {@link #reservedAccounts}. */
    private static final int RESERVED_DIVISOR = 4;

    /** Above {@link #RESERVED_DIVISOR}, so that the reserved connections alone refill the {@link AcceptDelayBudget}. */
    private static final int DELAY_REFUND_FACTOR = 2 * RESERVED_DIVISOR;

    /** The connections share one core divided by this. */
    static final int CPU_DIVISOR = 4;

    static final long CPU_BURST_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A longer read includes a pause of the process. */
    private static final long MAX_READ_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MIN_PREPAID_NS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A TLS handshake and a request's headers fit in this, and are not interrupted once they have started. */
    private static final int HANDSHAKE_BYTES = 8 << 10;

    private static final int MIN_COUNTED_READ_BYTES = 1 << 10;

    /** The budget calls these methods on the {@code eventLoop} of {@link #openAccount}. */
    public interface Connection {
        void closeConnection();

        void resumeReading();
    }

    /** The connections of one remote address, each set in the order of arrival. */
    private static final class Source {
        final SequencedSet<Account> accounts = new LinkedHashSet<>();
        final SequencedSet<Account> unreservedAccounts = new LinkedHashSet<>();
        final SequencedSet<Account> pausedNewAccounts = new LinkedHashSet<>();
        final SequencedSet<Account> pausedOldAccounts = new LinkedHashSet<>();
        long heldByteCount;
        long virtualTimeNs;

        SequencedSet<Account> getNextQueue() {
            return pausedNewAccounts.isEmpty() ? pausedOldAccounts : pausedNewAccounts;
        }
    }

    private final int maxAnonymousCount;
    private final int maxTotalCount;
    private final long maxByteCount;
    private final LongSupplier nanoClock;
    private final AcceptDelayBudget acceptDelayBudget;

    /** In the order of arrival, so that the oldest of equal sources is evicted. */
    private final Map<InetAddress, Source> sources = new LinkedHashMap<>();

    /**
     * Connections that arrived above the limit and are never replaced before {@link #AUTHENTICATION_TIMEOUT_NS}.
     * Without them, slow clients that retry could evict each other forever.
     */
    private final SequencedSet<Account> reservedAccounts = new LinkedHashSet<>();

    private int anonymousCount;
    private int authenticatedCount;
    private int evictedCount;
    private long heldByteCount;
    private long cpuBalanceNs = CPU_BURST_NS;
    private long lastRefillNs;

    /** The {@link Source#virtualTimeNs} of the source that was resumed last, as in start-time fair queueing. */
    private long virtualTimeNs;

    private boolean isResumeScheduled;
    private boolean isAcceptorPaused;

    /**
     * {@code maxTotalCount} is the port's own limit. Anonymous connections get at most half of what is left of it.
     * {@code maxAcceptDelay} is the capacity of the {@link AcceptDelayBudget}.
     */
    public AnonymousBudget(
            int maxAnonymousCount,
            int maxTotalCount,
            long maxByteCount,
            Duration maxAcceptDelay,
            LongSupplier nanoClock) {
        this.maxAnonymousCount = maxAnonymousCount;
        this.maxTotalCount = maxTotalCount;
        this.maxByteCount = maxByteCount;
        this.nanoClock = nanoClock;
        lastRefillNs = nanoClock.getAsLong();
        acceptDelayBudget = new AcceptDelayBudget(maxAcceptDelay.toNanos(), lastRefillNs);
    }

    /** {@link #limitConnections} must follow. */
    public synchronized Account openAccount(
            InetAddress address, ScheduledExecutorService eventLoop, Connection connection) {
        Account account = new Account(address, eventLoop, connection);
        account.source.accounts.add(account);
        anonymousCount++;
        int maxCount = getConnectionLimit();
        if (anonymousCount > maxCount && reservedAccounts.size() < maxCount / RESERVED_DIVISOR) {
            reservedAccounts.add(account);
        } else {
            account.source.unreservedAccounts.add(account);
        }
        return account;
    }

    /**
     * Closes the connections above the limit, and stops accepting while they are too new or still closing. Must be
     * called on {@code acceptorLoop}.
     */
    public synchronized void limitConnections(
            ScheduledExecutorService acceptorLoop, Consumer<Boolean> acceptanceSetter) {
        if (isAcceptorPaused) {
            return;
        }
        isAcceptorPaused = !tryEvictExcessConnections();
        acceptanceSetter.accept(!isAcceptorPaused);
        if (isAcceptorPaused) {
            TaskGuard.scheduleTask(acceptorLoop, POLL_INTERVAL_NS, () -> {
                synchronized (this) {
                    isAcceptorPaused = false;
                    limitConnections(acceptorLoop, acceptanceSetter);
                }
            });
        }
    }

    public synchronized int getConnectionCount() {
        return anonymousCount + evictedCount;
    }

    public synchronized long getHeldByteCount() {
        return heldByteCount;
    }

    private int getConnectionLimit() {
        return Math.clamp((maxTotalCount - authenticatedCount) / 2, 1, maxAnonymousCount);
    }

    private boolean tryEvictExcessConnections() {
        int maxCount = getConnectionLimit();
        acceptDelayBudget.updateBalance(nanoClock.getAsLong());
        // maxCount can have fallen since the reservations were made.
        while (!reservedAccounts.isEmpty()
                && (reservedAccounts.size() > maxCount
                        || reservedAccounts.getFirst().getAgeNs() >= AUTHENTICATION_TIMEOUT_NS)) {
            Account expired = reservedAccounts.removeFirst();
            expired.source.unreservedAccounts.addFirst(expired);
        }
        while (anonymousCount > maxCount) {
            Account oldest = Collections.max(
                            sources.values(), Comparator.comparingInt(source -> source.unreservedAccounts.size()))
                    .unreservedAccounts
                    .getFirst();
            long ageNs = oldest.getAgeNs();
            if (ageNs < MIN_LIFETIME_NS || (ageNs < AUTHENTICATION_TIMEOUT_NS && acceptDelayBudget.tryStartDelay())) {
                return false;
            }
            oldest.evictConnection();
        }
        return evictedCount <= maxCount / 4;
    }

    private boolean hasCpuTime() {
        long nowNs = nanoClock.getAsLong();
        cpuBalanceNs = Math.min(CPU_BURST_NS, cpuBalanceNs + (nowNs - lastRefillNs) / CPU_DIVISOR);
        lastRefillNs = nowNs;
        return cpuBalanceNs > 0;
    }

    private synchronized void resumeConnections(ScheduledExecutorService timer) {
        while (hasCpuTime()) {
            Source next = sources.values().stream()
                    .filter(source -> !source.getNextQueue().isEmpty())
                    .min(Comparator.comparingLong(source -> source.virtualTimeNs))
                    .orElse(null);
            if (next == null) {
                isResumeScheduled = false;
                return;
            }
            virtualTimeNs = Math.max(virtualTimeNs, next.virtualTimeNs);
            next.getNextQueue().removeFirst().resumeConnection();
        }
        scheduleResume(timer);
    }

    private void scheduleResume(ScheduledExecutorService timer) {
        isResumeScheduled = true;
        TaskGuard.scheduleTask(timer, POLL_INTERVAL_NS, () -> resumeConnections(timer));
    }

    private enum State {
        ANONYMOUS,
        AUTHENTICATED,
        EVICTED,
        CLOSED
    }

    /** The share of one connection. */
    public final class Account {
        private final InetAddress address;
        private final Source source;
        private final ScheduledExecutorService eventLoop;
        private final Connection connection;
        private final long startNs = nanoClock.getAsLong();
        private State state = State.ANONYMOUS;
        private long byteCount;
        private long readByteCount;
        private long chargedNs;
        private long prepaidNs;
        private long sinceResumeNs;

        private Account(InetAddress address, ScheduledExecutorService eventLoop, Connection connection) {
            this.address = address;
            this.source = sources.computeIfAbsent(address, _ -> new Source());
            this.eventLoop = eventLoop;
            this.connection = connection;
        }

        /** After a result of false, the connection must not read until {@link Connection#resumeReading}. */
        public boolean tryContinueReading() {
            synchronized (AnonymousBudget.this) {
                boolean isInHandshake = readByteCount > 0 && readByteCount < HANDSHAKE_BYTES;
                if (state != State.ANONYMOUS || isInHandshake || (!isResumeScheduled && hasCpuTime())) {
                    return state != State.EVICTED;
                }
                (readByteCount == 0 ? source.pausedNewAccounts : source.pausedOldAccounts).add(this);
                if (!isResumeScheduled) {
                    scheduleResume(eventLoop);
                }
                return false;
            }
        }

        /** Runs {@code task}, which handles {@code inputByteCount} received bytes, and charges its duration. */
        public void runCharged(int inputByteCount, Runnable task) {
            long taskStartNs = nanoClock.getAsLong();
            task.run();
            long durationNs = Math.min(MAX_READ_NS, nanoClock.getAsLong() - taskStartNs);
            synchronized (AnonymousBudget.this) {
                if (state == State.ANONYMOUS) {
                    readByteCount += inputByteCount == 0 ? 0 : Math.max(MIN_COUNTED_READ_BYTES, inputByteCount);
                    sinceResumeNs += durationNs;
                    chargeCpuTime(durationNs - prepaidNs);
                    prepaidNs = 0;
                }
            }
        }

        /** Sets the memory that the connection holds. Past the limit, the largest connections are closed. */
        public void setHeldBytes(long newByteCount) {
            synchronized (AnonymousBudget.this) {
                if (state == State.ANONYMOUS) {
                    replaceByteCount(newByteCount);
                }
                while (heldByteCount > maxByteCount) {
                    Source largest =
                            Collections.max(sources.values(), Comparator.comparingLong(other -> other.heldByteCount));
                    Collections.max(largest.accounts, Comparator.comparingLong(account -> account.byteCount))
                            .evictConnection();
                }
            }
        }

        /**
         * Exempts the connection from the budget and refunds its CPU time and accept delay, so that a burst of clients
         * with credentials is served. Returns false if the connection is being closed.
         */
        public boolean tryAuthenticate() {
            synchronized (AnonymousBudget.this) {
                if (state == State.ANONYMOUS) {
                    chargeCpuTime(-chargedNs);
                    // At the limit, the ages of all connections divided by the limit add up to the elapsed time.
                    acceptDelayBudget.refundDelay(DELAY_REFUND_FACTOR
                            * Math.min(getAgeNs(), AUTHENTICATION_TIMEOUT_NS)
                            / getConnectionLimit());
                    changeState(State.AUTHENTICATED);
                }
                return state == State.AUTHENTICATED;
            }
        }

        public void onClosed() {
            synchronized (AnonymousBudget.this) {
                changeState(State.CLOSED);
            }
        }

        private long getAgeNs() {
            return nanoClock.getAsLong() - startNs;
        }

        private void evictConnection() {
            changeState(State.EVICTED);
            eventLoop.execute(connection::closeConnection);
        }

        /** Charges the next read in advance, so that a positive balance does not resume all connections at once. */
        private void resumeConnection() {
            prepaidNs = Math.clamp(sinceResumeNs, MIN_PREPAID_NS, MAX_READ_NS);
            sinceResumeNs = 0;
            chargeCpuTime(prepaidNs);
            eventLoop.execute(connection::resumeReading);
        }

        private void chargeCpuTime(long durationNs) {
            chargedNs += durationNs;
            cpuBalanceNs -= durationNs;
            source.virtualTimeNs = Math.max(source.virtualTimeNs, virtualTimeNs) + durationNs;
        }

        private void replaceByteCount(long newByteCount) {
            heldByteCount += newByteCount - byteCount;
            source.heldByteCount += newByteCount - byteCount;
            byteCount = newByteCount;
        }

        private void changeState(State newState) {
            if (state == State.ANONYMOUS) {
                replaceByteCount(0);
                reservedAccounts.remove(this);
                source.unreservedAccounts.remove(this);
                source.accounts.remove(this);
                source.pausedNewAccounts.remove(this);
                source.pausedOldAccounts.remove(this);
                if (source.accounts.isEmpty()) {
                    sources.remove(address);
                }
            }
            addToStateCount(-1);
            state = newState;
            addToStateCount(1);
        }

        private void addToStateCount(int change) {
            switch (state) {
                case ANONYMOUS -> anonymousCount += change;
                case AUTHENTICATED -> authenticatedCount += change;
                case EVICTED -> evictedCount += change;
                case CLOSED -> {}
            }
        }
    }
}
