package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.peer.BoundedSender;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The queries that one gateway has in one zone. Used on the zone's thread. */
final class GatewayQueries {
    private record OpenEntry(Query query, DeltaBuffer buffer, QuerySpec spec) {}

    private final Zone zone;
    private final BoundedSender<ZoneFrames> sender;
    /** The threads that share a group of openings add to it. */
    private final List<QueryDelta> deltas = Collections.synchronizedList(new ArrayList<>());

    private final Consumer<QueryDelta> deltaOutput = deltas::add;
    private final Map<Long, OpenEntry> openQueries = new HashMap<>();

    /** The latest opening or move of each query that waits for a cut or for its turn, oldest first. */
    private final Map<Long, OpenQuery> waitingCommands = new LinkedHashMap<>();

    GatewayQueries(Zone zone, BoundedSender<ZoneFrames> sender) {
        this.zone = zone;
        this.sender = sender;
    }

    boolean isEmpty() {
        return openQueries.isEmpty() && waitingCommands.isEmpty();
    }

    Stream<QuerySpec> streamSpecs() {
        return openQueries.values().stream().map(OpenEntry::spec);
    }

    /** Runs {@code command} if it is a move whose min_cut {@code isReached}, and otherwise keeps it. */
    void addCommand(OpenQuery command, Predicate<List<Long>> isReached, ZoneFrame header) {
        OpenQuery merged = waitingCommands.merge(
                command.getQueryKey(),
                command,
                (earlier, later) -> later.getMinCutCount() > 0
                        ? later
                        : later.toBuilder()
                                .addAllMinCut(earlier.getMinCutList())
                                .build());
        if (tryMove(merged, isReached, header)) {
            waitingCommands.remove(command.getQueryKey());
        }
    }

    void closeQuery(long queryKey) {
        waitingCommands.remove(queryKey);
        OpenEntry entry = openQueries.remove(queryKey);
        if (entry != null) {
            zone.closeQuery(entry.query());
        }
    }

    /** Runs the waiting moves whose min_cut {@code isReached}, and sends each result at once. */
    void runMoves(Predicate<List<Long>> isReached, ZoneFrame header) {
        waitingCommands.values().removeIf(command -> tryMove(command, isReached, header));
    }

    /** Sends the changes that led to the cut in {@code header}. */
    void publishCut(ZoneFrame header) {
        if (!openQueries.isEmpty()) {
            sender.send(ZoneFrames.newBuilder()
                    .addFrames(header.toBuilder().addAllDeltas(deltas))
                    .build());
            deltas.clear();
        }
    }

    /** Takes up to {@code maxCount} waiting openings whose min_cut {@code isReached}. The caller must open them. */
    List<Query> takeOpenings(int maxCount, Predicate<List<Long>> isReached) {
        List<OpenQuery> commands = waitingCommands.values().stream()
                .filter(command ->
                        !openQueries.containsKey(command.getQueryKey()) && isReached.test(command.getMinCutList()))
                .limit(maxCount)
                .toList();
        List<Query> queries = new ArrayList<>();
        for (OpenQuery command : commands) {
            QueryParameters parameters = toParameters(command.getSpec());
            DeltaBuffer buffer = new DeltaBuffer(command.getQueryKey(), parameters, command.getRevision(), deltaOutput);
            queries.add(new Query(parameters, buffer));
            openQueries.put(command.getQueryKey(), new OpenEntry(queries.getLast(), buffer, command.getSpec()));
            waitingCommands.remove(command.getQueryKey());
        }
        return queries;
    }

    boolean hasWaitingCommands() {
        return !waitingCommands.isEmpty();
    }

    private boolean tryMove(OpenQuery command, Predicate<List<Long>> isReached, ZoneFrame header) {
        OpenEntry entry = openQueries.get(command.getQueryKey());
        if (entry == null || !isReached.test(command.getMinCutList())) {
            return false;
        }
        QueryParameters parameters = toParameters(command.getSpec());
        entry.buffer().startRevision(parameters, command.getRevision());
        zone.moveQuery(entry.query(), parameters);
        openQueries.put(command.getQueryKey(), new OpenEntry(entry.query(), entry.buffer(), command.getSpec()));
        publishCut(header);
        return true;
    }

    static QueryParameters toParameters(QuerySpec spec) {
        boolean hasLimits = spec.hasMaxPrice() || spec.getMinRating() > 0 || spec.getMinHours() > 0;
        int maxPrice = spec.hasMaxPrice() ? spec.getMaxPrice() : Criteria.MAX_PRICE;
        return new QueryParameters(
                Point.fromE7(spec.getLatE7(), spec.getLonE7()),
                spec.getThreshold(),
                hasLimits ? Criteria.pack(maxPrice, spec.getMinRating(), spec.getMinHours()) : Criteria.WORST,
                spec.hasMaxDistanceMiles() ? Point.convertToSquaredChord(spec.getMaxDistanceMiles()) : Long.MAX_VALUE,
                spec.getIncludeDetails());
    }
}
