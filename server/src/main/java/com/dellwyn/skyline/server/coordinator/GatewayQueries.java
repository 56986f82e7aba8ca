package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The queries that one gateway has in one zone. Used on the zone's thread. */
final class GatewayQueries {
    private final Zone zone;
    private final AnswerHistory history;
    private final BoundedSender<ZoneFrames> sender;
    /** The threads that share a group of openings add to it. */
    private final List<QueryDelta> deltas = Collections.synchronizedList(new ArrayList<>());

    private final Consumer<QueryDelta> deltaOutput = deltas::add;
    private final Map<Long, ServedQuery> openQueries = new HashMap<>();

    /** The latest opening or move of each query that waits for a cut or for its turn, oldest first. */
    private final Map<Long, OpenQuery> waitingCommands = new LinkedHashMap<>();

    GatewayQueries(Zone zone, AnswerHistory history, BoundedSender<ZoneFrames> sender) {
        this.zone = zone;
        this.history = history;
        this.sender = sender;
    }

    boolean isEmpty() {
        return openQueries.isEmpty() && waitingCommands.isEmpty();
    }

    /** Runs {@code command} if it is a move whose min_cut {@code isReached}, and otherwise keeps it. */
    void addCommand(OpenQuery command, Predicate<List<Long>> isReached, ZoneFrame header) {
        OpenQuery merged = waitingCommands.merge(
                command.getQueryKey(),
                command,
                (earlier, later) -> earlier.toBuilder()
                        .setSpec(later.getSpec())
                        .setRevision(later.getRevision())
                        .build());
        if (tryMove(merged, isReached, header)) {
            waitingCommands.remove(command.getQueryKey());
        }
    }

    void closeQuery(long queryKey, boolean isResumable) {
        waitingCommands.remove(queryKey);
        ServedQuery served = openQueries.remove(queryKey);
        if (served != null && isResumable) {
            history.detachQuery(served);
        } else if (served != null) {
            history.closeQuery(served);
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

    /** Adds waiting openings whose min_cut {@code isReached} to {@code group} until it is full. Returns whether there was any. */
    boolean takeOpenings(OpeningGroup group, Predicate<List<Long>> isReached) {
        boolean hasTakenAny = false;
        Iterator<OpenQuery> commands = waitingCommands.values().iterator();
        while (commands.hasNext() && !group.isFull()) {
            OpenQuery command = commands.next();
            if (!openQueries.containsKey(command.getQueryKey()) && isReached.test(command.getMinCutList())) {
                commands.remove();
                openQueries.put(command.getQueryKey(), addOpening(command, group));
                hasTakenAny = true;
            }
        }
        return hasTakenAny;
    }

    Stream<List<Long>> streamHeldCuts() {
        return waitingCommands.values().stream()
                .filter(OpenQuery::hasHeld)
                .map(command -> command.getHeld().getCutList());
    }

    boolean hasWaitingCommands() {
        return !waitingCommands.isEmpty();
    }

    private ServedQuery addOpening(OpenQuery command, OpeningGroup group) {
        AnswerHistory.Resumption resumption = command.hasHeld() ? history.resumeQuery(command.getHeld()) : null;
        if (resumption == null) {
            ServedQuery served = history.addQuery(command.getSpec());
            served.buffer.attachOutput(deltaOutput, command, null);
            group.addOpening(served.query);
            return served;
        }
        ServedQuery served = resumption.served();
        served.buffer.attachOutput(deltaOutput, command, resumption.missedChanges());
        group.addResumption(served.query);
        if (!served.spec.equals(command.getSpec())) {
            // Both deltas are in one frame, so no client receives the first alone.
            group.addMove(() -> moveQuery(served, command));
        }
        return served;
    }

    private boolean tryMove(OpenQuery command, Predicate<List<Long>> isReached, ZoneFrame header) {
        ServedQuery served = openQueries.get(command.getQueryKey());
        if (served == null || !isReached.test(command.getMinCutList())) {
            return false;
        }
        moveQuery(served, command);
        publishCut(header);
        return true;
    }

    private void moveQuery(ServedQuery served, OpenQuery command) {
        QueryParameters parameters = toParameters(command.getSpec());
        history.moveQuery(served, command.getSpec());
        served.buffer.startMove(parameters, command.getRevision());
        zone.moveQuery(served.query, parameters);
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
