package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.gateway.watch.StreamBudget.Account;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The queries of one client stream, whatever its transport. Confined to the connection's event loop.
 *
 * <p>A session writes only while its sink is ready, so a slow client's changes accumulate here. Past a limit, a query
 * is suspended: it drops its changes and leaves its coordinator, and reopens with a reset once the client reads again.
 * The {@link StreamBudget} bounds the sum over all sessions.
 */
public final class WatchSession {
    private static final int MAX_QUERY_ID_BYTES = 128;
    private static final int MAX_QUERIES_PER_GATEWAY = 200_000;

    /** The heap usage of a stream with its call, and of a query with its openings, without their changes. */
    private static final int BYTES_PER_STREAM = 12 << 10;

    private static final int BYTES_PER_QUERY = 1_500;

    private static final int BATCH_SPLIT_BYTES = 1 << 20;
    private static final int BACKLOG_BYTES = 4 << 20;
    private static final int MAX_PENDING_BYTES = 16 << 20;
    private static final int MAX_ERROR_BYTES = 4 << 20;

    /** The client library suspects a gateway after 400 ms of silence. */
    static final long KEEPALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Fewer queries seldom share a zone, and their client would hold the blocks for nothing. */
    private static final int MIN_BLOCK_SHARING_QUERY_COUNT = 16;

    final BlockTable blockTable = new BlockTable();
    boolean isWriteScheduled;

    private final WatchLoop loop;
    private final WatchServices services;
    private final QueryRouter router;
    private final FrameSink sink;
    private final StreamBudget.Account account;
    private final BytePool.Account memory;
    private final Map<String, GatewayQuery> queriesById = new HashMap<>();
    private final List<GatewayQuery> queries = new ArrayList<>();
    private final Set<GatewayQuery> urgentQueries = new LinkedHashSet<>();
    private final Queue<Error> errors = new ArrayDeque<>(1);
    private final ClientClock clientClock = new ClientClock();

    private long writeNanos;
    private int errorByteCount;

    /** The periodic flush visits the queries in a cycle, so each gets its turn even if the client cannot keep up. */
    private int flushIndex;

    private int unflushedQueryCount;
    private long heartbeatNanos;
    private boolean wasEveryPartitionConfirmed;
    private boolean isClosed;

    WatchSession(WatchLoop loop, WatchServices services, QueryRouter router, FrameSink sink) {
        this.loop = loop;
        heartbeatNanos = loop.getHeartbeatNanos();
        this.services = services;
        this.router = router;
        this.sink = sink;
        writeNanos = services.getMonotonicNs();
        account = services.streamBudget().new Account(sink.getConnectionKey(), writeNanos);
        memory = services.queryMemory().openAccount();
        memory.addBytes(BYTES_PER_STREAM);
        services.metrics().streamCount.incrementAndGet();
    }

    NodeRuntime getRuntime() {
        return services.runtime();
    }

    /** Returns the queries by their {@code sessionIndex}. The caller must not modify the list. */
    List<GatewayQuery> getQueries() {
        return queries;
    }

    /** Returns the query id that {@code command} names, or the empty string. */
    public static String getQueryId(WatchCommand command) {
        return switch (command.getCommandCase()) {
            case SUBSCRIBE -> command.getSubscribe().getQueryId();
            case MOVE -> command.getMove().getQueryId();
            case UNSUBSCRIBE -> command.getUnsubscribe().getQueryId();
            case SYNC_CLOCK, COMMAND_NOT_SET -> "";
        };
    }

    /** Applies {@code command}, or answers it with an error frame and changes nothing. */
    public void onCommand(WatchCommand command) {
        if (isClosed) {
            return;
        }
        try {
            switch (command.getCommandCase()) {
                case SUBSCRIBE -> subscribe(command.getSubscribe());
                case MOVE -> moveQuery(command.getMove());
                case UNSUBSCRIBE -> removeQuery(getQuery(getQueryId(command)));
                case SYNC_CLOCK ->
                    clientClock.addSample(command.getSyncClock().getClientTimeMs(), services.getMonotonicNs());
                case COMMAND_NOT_SET ->
                    throw Statuses.createInvalidArgument(
                            "a command must have one of the fields subscribe, move, unsubscribe and sync_clock");
            }
        } catch (StatusRuntimeException e) {
            sendError(getQueryId(command), e.getStatus());
        }
    }

    public void sendError(String queryId, Status status) {
        Error error = Statuses.toError(status).toBuilder().setQueryId(queryId).build();
        errors.add(error);
        errorByteCount += error.getSerializedSize();
        if (errorByteCount > MAX_ERROR_BYTES) {
            abort(Status.RESOURCE_EXHAUSTED.withDescription(
                    "the stream has more than %d bytes of unread error frames".formatted(MAX_ERROR_BYTES)));
        }
        loop.scheduleWrite(this);
    }

    /** Continues a flush that the sink interrupted. */
    void onReady() {
        if (hasUnwrittenOutput()) {
            loop.scheduleWrite(this);
        }
    }

    /** Returns whether this session has neither a query nor an unsent error. */
    public boolean isIdle() {
        return queries.isEmpty() && errors.isEmpty();
    }

    /** Ends all queries, so that they cannot be resumed, and closes the session. */
    void unsubscribeAndClose() {
        queries.forEach(GatewayQuery::closeOpenings);
        close();
    }

    /** Ends all queries. The client can resume them on another stream. Idempotent. */
    public void close() {
        if (!isClosed) {
            isClosed = true;
            queries.forEach(GatewayQuery::detachOpenings);
            List.copyOf(queries).forEach(this::removeQuery);
            loop.removeSession(this);
            sink.close();
            account.close();
            memory.close();
            services.metrics().streamCount.decrementAndGet();
        }
    }

    void abort(Status status) {
        if (!isClosed) {
            close();
            sink.abort(status);
        }
    }

    /** Throws RESOURCE_EXHAUSTED, and changes nothing, if the query's selector exceeds the quota. */
    void addQuery(GatewayQuery query, OpeningWindow.Priority priority) {
        query.acquireSelector(services.selectorQuota());
        query.sessionIndex = queries.size();
        queries.add(query);
        queriesById.put(query.id, query);
        memory.addBytes(BYTES_PER_QUERY);
        services.metrics().queryCount.incrementAndGet();
        services.freshness().onQueryAdded();
        router.addQuery(query, priority);
    }

    /** The first flush after the loss of a partition lists every query, so the client can look for another gateway. */
    void startFlush() {
        boolean isConfirmed = services.freshness().isEveryPartitionConfirmed();
        heartbeatNanos = wasEveryPartitionConfirmed && !isConfirmed ? 0 : loop.getHeartbeatNanos();
        wasEveryPartitionConfirmed = isConfirmed;
        unflushedQueryCount = queries.size();
        loop.scheduleWrite(this);
    }

    /** Writes errors, first answers, and the rest of the periodic flush, up to the size of one batch. */
    void writeBatch() {
        long nowNanos = services.getMonotonicNs();
        if (isClosed || !checkSink(nowNanos)) {
            return;
        }
        long splitByteCount = computeSplitBytes();
        boolean admitsChanges = splitByteCount > 0;
        FrameBatch batch = new FrameBatch(services.freshness(), clientClock.estimateTimeMs(nowNanos));
        blockTable.clearIfExpired(batch, nowNanos);
        while (!errors.isEmpty() && batch.getByteCount() < BATCH_SPLIT_BYTES) {
            errorByteCount -= errors.element().getSerializedSize();
            batch.addError(errors.remove());
        }
        // Revisions do not count a refused move, so no new revision may overtake an error.
        boolean mayAdvance = admitsChanges && errors.isEmpty();
        // No listing can pass a message that has begun, so an answer that may not fit waits for the window's update.
        long maxAnswerBytes = sink.isWindowUpdateDue() ? splitByteCount : Long.MAX_VALUE;
        int firstAnswerCount = addUrgentQueries(batch, mayAdvance ? splitByteCount : 0, maxAnswerBytes, nowNanos);
        // The flush has its own share of the batch, so that a burst of first answers cannot starve it.
        long maxByteCount = batch.getByteCount() + (admitsChanges ? splitByteCount : BATCH_SPLIT_BYTES);
        while (unflushedQueryCount > 0 && batch.getByteCount() < maxByteCount) {
            unflushedQueryCount--;
            flushIndex = (flushIndex + 1) % queries.size();
            GatewayQuery query = queries.get(flushIndex);
            flushQuery(query, batch, nowNanos, mayAdvance && query.getPendingByteCount() <= maxAnswerBytes);
        }
        if (!batch.isEmpty() || nowNanos - writeNanos >= KEEPALIVE_NANOS) {
            sendBatch(batch, firstAnswerCount, nowNanos);
        }
        if (hasUnwrittenOutput()) {
            if (admitsChanges && batch.getByteCount() >= splitByteCount) {
                loop.scheduleWrite(this);
            } else {
                loop.retryWriteAtNextTick(this);
            }
        }
    }

    /** Returns whether the next write has waited so long for the loop's other work that listings must bypass it. */
    boolean isListingOverdue(long nowNanos) {
        return (isWriteScheduled || loop.isLagging()) && nowNanos - writeNanos >= MAX_WRITE_DELAY_NANOS;
    }

    /** Lists the queries without their changes, if that is still overdue. */
    void writeListings() {
        long nowNanos = services.getMonotonicNs();
        if (!isClosed && isListingOverdue(nowNanos) && checkSink(nowNanos)) {
            FrameBatch batch = new FrameBatch(services.freshness(), clientClock.estimateTimeMs(nowNanos));
            queries.forEach(query -> query.addHeartbeatIfDue(batch, nowNanos, 0));
            sendBatch(batch, 0, nowNanos);
        }
    }

    void requestImmediateWrite(GatewayQuery query) {
        urgentQueries.add(query);
        loop.scheduleWrite(this);
    }

    void addPendingBytes(int byteCount) {
        account.addPendingBytes(byteCount);
    }

    void onSuspended() {
        services.metrics().suspensions.increment();
    }

    boolean sharesBlocks() {
        return queries.size() >= MIN_BLOCK_SHARING_QUERY_COUNT && sink.acceptsBlocks();
    }

    boolean isBlocked() {
        return !sink.isReady() || sink.getSharedWindowBytes() == 0;
    }

    /** Returns whether a first answer for {@code query} may be requested now, and counts it if so. */
    boolean tryStartOpening(GatewayQuery query) {
        return !isBacklogged() && account.tryStartOpening(query.needsDetailedReset(), services.getMonotonicNs());
    }

    boolean isOverLimit() {
        return account.getPendingByteCount() > MAX_PENDING_BYTES;
    }

    /** Returns whether the next write is expensive, and for a client that has not yet shown that it reads as much. */
    boolean isWriteSpeculative() {
        return sink.expandsChanges() && account.getPendingByteCount() > account.getWindowBytes();
    }

    private void sendBatch(FrameBatch batch, int firstAnswerCount, long nowNanos) {
        writeNanos = nowNanos;
        sink.write(batch);
        account.onWrite(batch.getByteCount(), firstAnswerCount);
        account.setUnsentBytes(sink.getUnsentByteCount(), nowNanos);
        services.metrics().writes.increment();
        services.metrics().answers.increment(batch.getAnswerCount());
        services.metrics().packedBytes.increment((double) batch.getByteCount());
    }

    /** Returns the packed size after which a batch takes no more changes. At 0, queries are only listed. */
    private long computeSplitBytes() {
        // First answers and the flush have a share each. Expanding them doubles the size of ids, and quadruples that of
        // details.
        long byteCount =
                Math.min(BATCH_SPLIT_BYTES, Math.ceilDiv(sink.getSharedWindowBytes(), sink.expandsChanges() ? 8 : 4));
        return sink.expandsChanges() ? Math.min(byteCount, account.getWindowBytes()) : byteCount;
    }

    private boolean isBacklogged() {
        return account.getPendingByteCount() > BACKLOG_BYTES;
    }

    /** Applies the gateway's budget to a client that does not read, and returns whether a batch may be written. */
    private boolean checkSink(long nowNanos) {
        boolean isReady = sink.isReady();
        // A stream whose connection has no window left is blocked even if nothing was ever written to it.
        account.onFlush(sink.getUnsentByteCount(), isReady && sink.getSharedWindowBytes() > 0, nowNanos);
        account.setSentBytes(sink.getSentByteCount(), nowNanos);
        switch (account.judgeStream(nowNanos)) {
            case KEEP -> {}
            case SUSPEND_QUERIES -> queries.forEach(GatewayQuery::suspend);
            case RESET_STREAM -> {
                services.metrics().resets.increment();
                sink.reset();
                unsubscribeAndClose();
            }
        }
        return isReady && !isClosed;
    }

    private boolean hasUnwrittenOutput() {
        return unflushedQueryCount > 0 || !urgentQueries.isEmpty() || !errors.isEmpty();
    }

    /** Returns the number of answers that it added. */
    private int addUrgentQueries(FrameBatch batch, long maxByteCount, long maxAnswerBytes, long nowNanos) {
        Iterator<GatewayQuery> iterator = urgentQueries.iterator();
        while (iterator.hasNext() && batch.getByteCount() < maxByteCount) {
            GatewayQuery query = iterator.next();
            if (query.getPendingByteCount() <= maxAnswerBytes) {
                query.addToBatch(batch, nowNanos, Long.MAX_VALUE);
            }
            if (!query.hasUnsentFirstAnswer()) {
                iterator.remove();
            }
        }
        return batch.getAnswerCount();
    }

    private void flushQuery(GatewayQuery query, FrameBatch batch, long nowNanos, boolean admitsChanges) {
        try {
            query.verifyMinCut(services.freshness().getLatestProbe());
        } catch (StatusRuntimeException e) {
            failQuery(query, e.getStatus());
            return;
        }
        if (admitsChanges) {
            query.addToBatch(batch, nowNanos, heartbeatNanos);
        } else {
            query.addHeartbeatIfDue(batch, nowNanos, heartbeatNanos);
        }
        if (services.readiness().isRecovering() && query.isStale(services.freshness(), nowNanos)) {
            services.readiness().onStaleQuery(nowNanos);
        }
        if (query.isSuspended() && !isBacklogged() && account.mayStartOpening(query.needsDetailedReset(), nowNanos)) {
            query.resume();
            router.routeQuery(query, OpeningWindow.Priority.BULK);
        }
        router.rerouteIfDue(query, nowNanos);
    }

    private void subscribe(Subscribe request) {
        String queryId = request.getQueryId();
        int idByteCount = queryId.getBytes(StandardCharsets.UTF_8).length;
        if (idByteCount == 0 || idByteCount > MAX_QUERY_ID_BYTES) {
            throw Statuses.createInvalidArgument(
                    "query_id has %d bytes of UTF-8, but must have 1 to %d".formatted(idByteCount, MAX_QUERY_ID_BYTES));
        }
        if (queriesById.containsKey(queryId)) {
            throw Status.ALREADY_EXISTS
                    .withDescription("query_id \"%s\" is already subscribed on this stream".formatted(queryId))
                    .asRuntimeException();
        }
        if (queries.size() >= services.maxQueriesPerStream()) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the stream already has the maximum of %d queries".formatted(queries.size()))
                    .asRuntimeException();
        }
        if (services.metrics().queryCount.get() >= MAX_QUERIES_PER_GATEWAY) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "the gateway already has the maximum of %d queries".formatted(MAX_QUERIES_PER_GATEWAY))
                    .asRuntimeException();
        }
        if (services.queryMemory().isExceeded()) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "the gateway has no memory for more than its %d queries; use another gateway, or raise heap_mb"
                                    .formatted(services.metrics().queryCount.get()))
                    .asRuntimeException();
        }
        QueryDefinition definition = QueryDefinition.parse(request);
        ClusterView view = services.views().get();
        Cut minCut = Cut.parseMinCut(request.getMinCutList(), view);
        minCut.requireSameOrigins(services.fleet());
        GatewayQuery query = new GatewayQuery(this, queryId, definition, minCut, Cut.EMPTY);
        if (request.hasResume()) {
            query.setHeldAnswer(
                    ResumeTokens.parseToken(request.getResume().getToken()),
                    Cut.parseCut("resume.cut", request.getResume().getCutList(), view));
        }
        addQuery(query, OpeningWindow.Priority.BULK);
    }

    private void moveQuery(Move move) {
        GatewayQuery query = getQuery(move.getQueryId());
        QueryDefinition definition =
                services.selectorQuota().acquireSelector(query.getDefinition().applyMove(move));
        services.selectorQuota().releaseSelector(query.getDefinition());
        query.moveTo(definition);
        router.routeQuery(query, OpeningWindow.Priority.INTERACTIVE);
    }

    private GatewayQuery getQuery(String queryId) {
        GatewayQuery query = queriesById.get(queryId);
        if (query == null) {
            throw Status.NOT_FOUND
                    .withDescription("query_id \"%s\" is not subscribed on this stream".formatted(queryId))
                    .asRuntimeException();
        }
        return query;
    }

    void failQuery(GatewayQuery query, Status status) {
        removeQuery(query);
        sendError(query.id, status);
    }

    private void removeQuery(GatewayQuery query) {
        query.closeOpenings();
        queriesById.remove(query.id);
        urgentQueries.remove(query);
        GatewayQuery last = queries.removeLast();
        if (last != query) {
            last.sessionIndex = query.sessionIndex;
            queries.set(last.sessionIndex, last);
        }
        unflushedQueryCount = Math.min(unflushedQueryCount, queries.size());
        memory.addBytes(-BYTES_PER_QUERY);
        services.metrics().queryCount.decrementAndGet();
        services.selectorQuota().releaseSelector(query.getDefinition());
    }
}
