package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.server.model.Windows;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.WindowSpec;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.transport.BoundedSender;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries and shadows that one gateway has in one zone. Used on the zone's thread. */
public final class GatewayQueries {
    private final AnswerHistory history;
    private final QueryBudget budget;
    private final BoundedSender<ZoneFrames> sender;
    private final FrameBuilder frame = new FrameBuilder();
    private final Map<Long, ServedQuery> openQueries = new HashMap<>();

    /** The latest opening or move of each query that waits for a cut or for its turn, oldest first. */
    private final Map<Long, OpenQuery> waitingCommands = new LinkedHashMap<>();

    /** The queries whose deltas are only logged. One stays here until its promotion has had its turn. */
    private final Map<Long, ServedQuery> shadows = new HashMap<>();

    /** Oldest first. They wait for the zone's first cut, and for all openings. */
    private final SequencedMap<Long, OpenQuery> waitingShadows = new LinkedHashMap<>();

    public GatewayQueries(AnswerHistory history, QueryBudget budget, BoundedSender<ZoneFrames> sender) {
        this.budget = budget;
        this.history = history;
        this.sender = sender;
    }

    public boolean isEmpty() {
        return !hasSources() && shadows.isEmpty() && waitingShadows.isEmpty();
    }

    /** Returns whether a query that is no shadow is open or waits. */
    public boolean hasSources() {
        return !openQueries.isEmpty() || !waitingCommands.isEmpty();
    }

    public int getShadowCount() {
        return shadows.size();
    }

    /** Keeps {@code command} for {@link #takeMoves}, {@link #takeOpenings} or {@link #takeShadows}. */
    public void addCommand(OpenQuery command) {
        if (command.getIsShadow()) {
            waitingShadows.put(command.getQueryKey(), command);
            return;
        }
        waitingCommands.merge(
                command.getQueryKey(),
                command,
                (earlier, later) -> earlier.toBuilder()
                        .setSpec(later.getSpec())
                        .setRevision(later.getRevision())
                        .clearWasAdmitted()
                        .build());
    }

    public void closeQuery(long queryKey, boolean isResumable) {
        waitingCommands.remove(queryKey);
        waitingShadows.remove(queryKey);
        ServedQuery served = (shadows.containsKey(queryKey) ? shadows : openQueries).remove(queryKey);
        if (served == null) {
            return;
        }
        budget.releaseQuery(served);
        if (isResumable) {
            history.detachQuery(served);
        } else {
            history.closeQuery(served);
        }
    }

    public void demoteQuery(long queryKey) {
        ServedQuery served = openQueries.remove(queryKey);
        if (served != null) {
            served.buffer.detachOutput();
            shadows.put(queryKey, served);
        }
    }

    /** Returns whether a move waits whose min_cut {@code isReached}. */
    public boolean hasMove(Predicate<List<Long>> isReached) {
        return !waitingCommands.isEmpty() && streamMoves(isReached).findAny().isPresent();
    }

    /** Starts up to {@code maxCount} of those moves, the oldest first, and adds them to {@code moves}. */
    public void takeMoves(List<QueryMove> moves, Predicate<List<Long>> isReached, int maxCount) {
        for (OpenQuery command : streamMoves(isReached).limit(maxCount).toList()) {
            waitingCommands.remove(command.getQueryKey());
            ServedQuery served = Objects.requireNonNull(openQueries.get(command.getQueryKey()));
            if (tryAdmit(command, served)) {
                budget.chargeQuery(served, toParameters(command.getSpec()));
                moves.add(startMove(served, command));
            } else {
                closeQuery(command.getQueryKey(), false);
            }
        }
    }

    /** Sends the changes that led to the cut in {@code header}. */
    public void publishCut(ZoneFrame header) {
        if (!openQueries.isEmpty() || !shadows.isEmpty() || hasUnsentDeltas()) {
            sender.send(
                    ZoneFrames.newBuilder().addFrames(frame.drainFrame(header)).build());
        }
    }

    /**
     * Closes the queries that lack a delta. The notices get a frame of their own at the last published {@code header}, because
     * a frame's cut holds for all open queries.
     */
    public void closeDroppedQueries(ZoneFrame header) {
        ZoneFrame.Builder notices = header.toBuilder();
        Stream.of(openQueries, shadows)
                .forEach(queries -> queries.forEach((queryKey, served) -> {
                    if (served.buffer.hasDroppedDelta()) {
                        String refusal = served.buffer.findRefusal();
                        QueryDelta.Builder notice = QueryDelta.newBuilder().setQueryKey(queryKey);
                        notices.addDeltas(refusal == null ? notice.setDropped(true) : notice.setRefusal(refusal));
                    }
                }));
        if (notices.getDeltasCount() > 0) {
            notices.getDeltasList().forEach(notice -> closeQuery(notice.getQueryKey(), false));
            sender.send(ZoneFrames.newBuilder().addFrames(notices).build());
        }
    }

    /** Adds waiting openings whose min_cut {@code isReached} to {@code group} until it is full. */
    public void takeOpenings(OpeningGroup group, Predicate<List<Long>> isReached) {
        Iterator<OpenQuery> commands = waitingCommands.values().iterator();
        while (commands.hasNext() && !group.isFull()) {
            OpenQuery command = commands.next();
            if (!openQueries.containsKey(command.getQueryKey()) && isReached.test(command.getMinCutList())) {
                commands.remove();
                ServedQuery shadow = shadows.get(command.getQueryKey());
                if ((shadow != null && shadow.spec.equals(command.getSpec())) || tryAdmit(command, shadow)) {
                    ServedQuery served = addOpening(command, group);
                    budget.chargeQuery(served, toParameters(command.getSpec()));
                    openQueries.put(command.getQueryKey(), served);
                } else {
                    closeQuery(command.getQueryKey(), false);
                }
            }
        }
    }

    /** Adds waiting shadows to {@code group} until it is full. The zone must have a cut. */
    public void takeShadows(OpeningGroup group) {
        while (!waitingShadows.isEmpty() && !group.isFull()) {
            OpenQuery command = waitingShadows.pollFirstEntry().getValue();
            if (tryAdmit(command, null)) {
                // The queries of a lost gateway are detached, and their clients soon open shadows through another.
                ServedQuery served = history.findDetached(command.getSpec());
                if (served == null) {
                    served = history.addQuery(command.getSpec());
                    group.addShadow(served);
                } else {
                    history.attachQuery(served);
                }
                budget.chargeQuery(served, toParameters(command.getSpec()));
                shadows.put(command.getQueryKey(), served);
                frame.addDelta(
                        QueryDelta.newBuilder()
                                .setQueryKey(command.getQueryKey())
                                .setShadowed(true),
                        List.of());
            }
        }
    }

    /** Refuses the waiting openings that {@code isRefused} selects. The zone must have no open query. */
    public void refuseOpenings(Predicate<OpenQuery> isRefused, String reason) {
        for (OpenQuery command :
                waitingCommands.values().stream().filter(isRefused).toList()) {
            waitingCommands.remove(command.getQueryKey());
            addRefusal(command, reason);
        }
    }

    public List<OpenQuery> listWaitingCommands() {
        return Stream.concat(waitingCommands.values().stream(), waitingShadows.values().stream())
                .toList();
    }

    public boolean hasUnsentDeltas() {
        return !frame.isEmpty();
    }

    public int getWaitingCommandCount() {
        return waitingCommands.size() + waitingShadows.size();
    }

    public boolean hasWaitingCommands() {
        return !waitingCommands.isEmpty() || !waitingShadows.isEmpty();
    }

    private Stream<OpenQuery> streamMoves(Predicate<List<Long>> isReached) {
        return waitingCommands.values().stream()
                .filter(command ->
                        openQueries.containsKey(command.getQueryKey()) && isReached.test(command.getMinCutList()));
    }

    private ServedQuery addOpening(OpenQuery command, OpeningGroup group) {
        ServedQuery shadow = shadows.remove(command.getQueryKey());
        AnswerHistory.Resumption resumption =
                command.hasHeld() ? history.resumeQuery(command.getHeld(), command.getSpec(), shadow) : null;
        if (shadow != null && (resumption == null || resumption.served() != shadow)) {
            budget.releaseQuery(shadow);
            history.closeQuery(shadow);
        }
        if (resumption == null) {
            ServedQuery served = history.addQuery(command.getSpec());
            served.buffer.attachOutput(frame, command, null);
            group.addOpening(served.query);
            return served;
        }
        ServedQuery served = resumption.served();
        served.buffer.attachOutput(frame, command, resumption.missedChanges());
        group.addResumption(served.query);
        if (!resumption.revertedIds().isEmpty()) {
            QueryDelta.Builder delta =
                    QueryDelta.newBuilder().setQueryKey(command.getQueryKey()).setRevision(command.getRevision());
            group.addScan(new RevertedTrucks(
                            resumption.revertedIds(),
                            toParameters(served.spec),
                            changes -> frame.addDelta(delta.setChanges(changes), List.of()))
                    .createQuery());
        }
        if (!served.spec.equals(command.getSpec())) {
            // The deltas of the resumption and of the move share a frame, so no client receives only the first.
            group.addMove(() -> startMove(served, command));
        }
        return served;
    }

    /** Returns whether {@code command} fits the budget in place of {@code replaced}, and otherwise adds its refusal. */
    private boolean tryAdmit(OpenQuery command, @Nullable ServedQuery replaced) {
        String refusal = command.getWasAdmitted() || command.getIsShadow()
                ? budget.findMemoryRefusal()
                : budget.findRefusal(toParameters(command.getSpec()), replaced);
        if (refusal != null) {
            addRefusal(command, refusal);
        }
        return refusal == null;
    }

    private void addRefusal(OpenQuery command, String reason) {
        frame.addDelta(
                QueryDelta.newBuilder()
                        .setQueryKey(command.getQueryKey())
                        .setRevision(command.getRevision())
                        .setRefusal(reason),
                List.of());
    }

    private QueryMove startMove(ServedQuery served, OpenQuery command) {
        QueryParameters parameters = toParameters(command.getSpec());
        history.moveQuery(served, command.getSpec());
        served.buffer.startMove(parameters, command.getRevision());
        return new QueryMove(served.query, parameters);
    }

    static QueryParameters toParameters(QuerySpec spec) {
        boolean hasLimits = spec.hasMaxPrice() || spec.getMinRating() > 0 || spec.getMinHours() > 0;
        int maxPrice = spec.hasMaxPrice() ? spec.getMaxPrice() : Criteria.MAX_PRICE;
        WindowSpec window = spec.getWindow();
        return new QueryParameters(
                Point.fromE7(spec.getLatE7(), spec.getLonE7()),
                spec.getThreshold(),
                hasLimits ? Criteria.pack(maxPrice, spec.getMinRating(), spec.getMinHours()) : Criteria.WORST,
                spec.hasMaxDistanceMiles() ? Point.convertToSquaredChord(spec.getMaxDistanceMiles()) : Long.MAX_VALUE,
                spec.getIncludeDetails() || spec.hasWindow(),
                spec.hasWindow()
                        ? Windows.toWindow(
                                window.getOrderBy(), window.getScoreWeights(), window.getOffset(), window.getLimit())
                        : null,
                TruckSelector.parse(spec.getSelector()));
    }
}
