package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.coordinator.answer.AnswerHistory;
import com.dellwyn.skyline.server.coordinator.answer.GatewayQueries;
import com.dellwyn.skyline.server.coordinator.answer.OpeningGroup;
import com.dellwyn.skyline.server.coordinator.answer.QueryBudget;
import com.dellwyn.skyline.server.coordinator.answer.ZoneExplainer;
import com.dellwyn.skyline.server.memory.ZoneAccount;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.BoundedSender;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The queries and explanations of one zone, and the cut at which they are answered. Moves and openings can come by the
 * thousand, so they run in groups, which threads share and between which the zone's ticks run. See journal/inventories.md.
 * Used on the zone's thread.
 */
final class ZoneQueries {
    /** Among dense trucks, a move costs several times as much in a group of 6 as in one of 300. */
    private static final int MAX_MOVE_GROUP_SIZE = 64;

    private static final int MAX_EXPLANATION_GROUP_SIZE = 16;
    private static final long EXPLANATION_GROUP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /**
     * How long a query that another zone has served waits for memory here. This outlasts the restart of that zone's
     * node, and the client knows meanwhile that its answer is stale.
     */
    private static final long ADMITTED_MEMORY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    private static final long BYTES_PER_WAITING_COMMAND = 400;

    private final Zone zone;
    private final ZoneAccount memory;
    private final Executor executor;
    private final NodeRuntime runtime;
    private final AnswerHistory history;
    private final QueryBudget budget;
    /** In the order in which they get their turn at openings. */
    private final SequencedMap<BoundedSender<ZoneFrames>, GatewayQueries> gateways = new LinkedHashMap<>();

    private final Map<CompletableFuture<ExplainResponse>, ExplainRecordRequest> explanations = new LinkedHashMap<>();
    /** The zone instance and the published cut, which is empty before the first. */
    private ZoneFrame header;

    /** When a client first had to wait for memory. */
    private OptionalLong shortageStartNs = OptionalLong.empty();

    private boolean isDense;

    /** The ticks that have ended since the last command. */
    private long idleTickCount = Integer.MAX_VALUE;

    private boolean isGroupQueued;
    private boolean areExplanationsQueued;

    /** {@code executor} queues a task behind the zone's other tasks. */
    ZoneQueries(
            Zone zone, ZoneAccount memory, QueryBudget.NodeShare nodeShare, Executor executor, NodeRuntime runtime) {
        this.zone = zone;
        this.executor = executor;
        this.runtime = runtime;
        this.memory = memory;
        history = new AnswerHistory(zone::closeQuery, runtime::getMonotonicNs, memory);
        budget = new QueryBudget(zone::estimateExtraCores, memory, nodeShare);
        header = ZoneFrame.newBuilder()
                .setZoneInstance(runtime.getRandom().nextLong(1, Long.MAX_VALUE))
                .build();
    }

    /** Must follow the end of the zone. */
    void releaseBudget() {
        budget.releaseAllQueries();
    }

    /** Returns the number of open queries whose deltas go to a gateway. */
    int getQueryCount() {
        return history.getAttachedCount() - getShadowCount();
    }

    int getShadowCount() {
        return gateways.values().stream()
                .mapToInt(GatewayQueries::getShadowCount)
                .sum();
    }

    List<QuerySpec> listSpecs() {
        return history.listAttachedSpecs();
    }

    /** Returns whether an explanation or a query that is no shadow is open or waits. */
    boolean hasSources() {
        return !explanations.isEmpty() || gateways.values().stream().anyMatch(GatewayQueries::hasSources);
    }

    /** Returns whether a query, a shadow or an explanation is open or waits. */
    boolean hasClients() {
        return !gateways.isEmpty() || !explanations.isEmpty();
    }

    /** Opens or moves a query, at the first cut that reaches the command's min_cut. */
    void addCommand(BoundedSender<ZoneFrames> sender, OpenQuery command) {
        GatewayQueries queries = gateways.computeIfAbsent(sender, _ -> new GatewayQueries(history, budget, sender));
        queries.addCommand(command);
        if (!isDense || idleTickCount > 1) {
            queueGroupIfWaiting(queries);
        }
        idleTickCount = 0;
    }

    /** Each group of commands reads all dense trucks, so in such a zone frequent commands wait for the next tick. */
    void setDense(boolean isNowDense) {
        isDense = isNowDense;
    }

    void closeQuery(BoundedSender<ZoneFrames> sender, long queryKey, boolean isResumable) {
        gateways.computeIfPresent(sender, (_, queries) -> {
            queries.closeQuery(queryKey, isResumable);
            return queries.isEmpty() ? null : queries;
        });
    }

    void demoteQuery(BoundedSender<ZoneFrames> sender, long queryKey) {
        GatewayQueries queries = gateways.get(sender);
        if (queries != null) {
            queries.demoteQuery(queryKey);
        }
    }

    /** Completes {@code result} at the first cut that reaches the request's min_cut, unless it is done before. */
    void addExplanation(ExplainRecordRequest request, CompletableFuture<ExplainResponse> result) {
        explanations.put(result, request);
        queueExplanations();
    }

    boolean hasPublishedCut() {
        return header.getCutCount() > 0;
    }

    /** Returns whether the zone has no cut, and a client has had to wait for memory. */
    boolean hasWaitedForMemory() {
        return !hasPublishedCut() && shortageStartNs.isPresent();
    }

    /**
     * Call it at each tick of a zone without a cut that does not fit in memory. Refuses its clients once the shortage has lasted
     * for the timeout, except for shadows.
     */
    void onMemoryShortage(ZoneAdmission.Shortage shortage) {
        if (!hasClients()) {
            return;
        }
        long nowNs = runtime.getMonotonicNs();
        shortageStartNs = OptionalLong.of(shortageStartNs.orElse(nowNs));
        long durationNs = nowNs - shortageStartNs.getAsLong();
        if (durationNs < shortage.timeoutNs()) {
            return;
        }
        for (GatewayQueries queries : gateways.values()) {
            queries.refuseOpenings(
                    command -> !command.getWasAdmitted() || durationNs >= ADMITTED_MEMORY_TIMEOUT_NS,
                    shortage.reason());
            queries.publishCut(header);
        }
        gateways.values().removeIf(GatewayQueries::isEmpty);
        explanations
                .keySet()
                .forEach(result -> result.completeExceptionally(Status.RESOURCE_EXHAUSTED
                        .withDescription(shortage.reason())
                        .asRuntimeException()));
    }

    /** Passes the clients of a zone that has published no cut to the zone that replaces it. */
    void transferClients(ZoneQueries successor) {
        successor.shortageStartNs = shortageStartNs;
        gateways.forEach((sender, queries) ->
                queries.listWaitingCommands().forEach(command -> successor.addCommand(sender, command)));
        explanations.forEach((result, request) -> successor.addExplanation(request, result));
    }

    /** Sends the changes that led to {@code cut}. */
    void publishCut(long[] cut) {
        memory.finishLoading();
        finishEncoding();
        history.addCut(cut);
        header = header.toBuilder()
                .setEpoch(zone.getAssembler().getEpoch())
                .clearCut()
                .addAllCut(Arrays.stream(cut).boxed().toList())
                .build();
        gateways.values().forEach(queries -> queries.publishCut(header));
    }

    /**
     * Runs groups of the commands that waited for the published cut, at least one and until {@code durationNs} has passed.
     * Queues a task for the rest.
     */
    void runCommands(long durationNs) {
        long startNs = runtime.getMonotonicNs();
        while (runGroups()) {
            if (runtime.getMonotonicNs() - startNs >= durationNs) {
                gateways.values().forEach(this::queueGroupIfWaiting);
                return;
            }
        }
    }

    /** Ends a tick of the zone, with or without a new cut. */
    void finishTick() {
        history.discardExpired();
        reportHistoryBytes();
        memory.finishTick();
        if (idleTickCount++ == 0) {
            gateways.values().forEach(this::queueGroupIfWaiting);
        }
        runExplanations();
    }

    /** Runs one group of explanations, and queues the rest behind the zone's next tick. */
    private void runExplanations() {
        long startNs = runtime.getMonotonicNs();
        int runCount = 0;
        for (var entry : explanations.entrySet()) {
            if (!entry.getKey().isDone() && isReached(entry.getValue().getMinCutList())) {
                entry.getKey().complete(ZoneExplainer.explainRecord(zone, header.getCutList(), entry.getValue()));
                if (++runCount == MAX_EXPLANATION_GROUP_SIZE
                        || runtime.getMonotonicNs() - startNs >= EXPLANATION_GROUP_NS) {
                    queueExplanations();
                    break;
                }
            }
        }
        explanations.keySet().removeIf(CompletableFuture::isDone);
    }

    private void queueExplanations() {
        if (!areExplanationsQueued) {
            areExplanationsQueued = true;
            executor.execute(() -> {
                areExplanationsQueued = false;
                runExplanations();
            });
        }
    }

    private void queueGroupIfWaiting(GatewayQueries queries) {
        if (!isGroupQueued && queries.hasWaitingCommands() && zone.isConsistent()) {
            isGroupQueued = true;
            executor.execute(() -> {
                isGroupQueued = false;
                runCommands(0);
            });
        }
    }

    /** Runs one group of the waiting moves whose min_cut the published cut reaches, with equal shares per gateway. */
    void runMoves() {
        List<GatewayQueries> servedGateways = gateways.values().stream()
                .filter(queries -> queries.hasMove(this::isReached))
                .toList();
        List<QueryMove> moves = new ArrayList<>();
        for (GatewayQueries queries : servedGateways) {
            queries.takeMoves(moves, this::isReached, Math.ceilDiv(MAX_MOVE_GROUP_SIZE, servedGateways.size()));
        }
        if (!moves.isEmpty()) {
            zone.moveQueries(moves);
            finishEncoding();
        }
        servedGateways.forEach(queries -> queries.publishCut(header));
    }

    /** Runs a group of moves and one of openings, and returns whether more may be ready. */
    private boolean runGroups() {
        runMoves();
        return openGroup().isFull() || gateways.values().stream().anyMatch(queries -> queries.hasMove(this::isReached));
    }

    private OpeningGroup openGroup() {
        OpeningGroup group = new OpeningGroup();
        for (int count = gateways.size(); count > 0 && !group.isFull(); count--) {
            Map.Entry<BoundedSender<ZoneFrames>, GatewayQueries> first = gateways.pollFirstEntry();
            gateways.putLast(first.getKey(), first.getValue());
            first.getValue().takeOpenings(group, this::isReached);
        }
        if (zone.isConsistent()) {
            gateways.values().forEach(queries -> queries.takeShadows(group));
        }
        reportHistoryBytes();
        group.openIn(zone);
        finishEncoding();
        // An opening that delegates trucks also causes deltas for the queries of other gateways.
        gateways.values().stream()
                .filter(GatewayQueries::hasUnsentDeltas)
                .forEach(queries -> queries.publishCut(header));
        return group;
    }

    private void reportHistoryBytes() {
        long waitingCount = gateways.values().stream()
                .mapToLong(GatewayQueries::getWaitingCommandCount)
                .sum();
        memory.setHistoryBytes(history.countBytes() + BYTES_PER_WAITING_COMMAND * waitingCount);
    }

    /** Must follow each step of the zone that encodes deltas, before they are sent. */
    private void finishEncoding() {
        if (memory.releaseDeltas()) {
            gateways.values().forEach(queries -> queries.closeDroppedQueries(header));
            history.closeDroppedQueries();
        }
    }

    private boolean isReached(List<Long> minCut) {
        return zone.isConsistent()
                && IntStream.range(0, minCut.size())
                        .allMatch(partition -> (partition < header.getCutCount() ? header.getCut(partition) : 0)
                                >= minCut.get(partition));
    }
}
