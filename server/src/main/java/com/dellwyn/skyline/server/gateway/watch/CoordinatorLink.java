package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.NodeIds;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import com.dellwyn.skyline.server.proto.ZoneFrames;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop's answer stream from one coordinator. It reconnects by itself. Confined to that event loop. */
final class CoordinatorLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorLink.class);
    private static final long SLOT_EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A healthy cut is at most one probe interval and two ticks old. */
    private static final long MAX_HEALTHY_LAG_NS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long LAG_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Outlasts the difference between the times at which two nodes find a third unreachable, or reachable again. */
    private static final int CUT_OFF_REPORT_COUNT = 3;

    /** Covers the messages that arrive while a request passes through two busy threads, or the stream falls behind. */
    private static final int PREFETCHED_MESSAGE_COUNT = 256;

    private final int nodeId;
    private final QueryRouter router;
    private final WatchServices services;
    private final Executor eventLoop;
    private final LinkHealth health = new LinkHealth();

    private final Long2ObjectMap<Opening> openings = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<ZoneProgress> zones = new Long2ObjectOpenHashMap<>();
    private final Map<ZoneKey, OpeningWindow> windows = new HashMap<>();
    private final SequencedSet<OpeningWindow> changedWindows = new LinkedHashSet<>();

    /** The openings that have been sent and have no first answer, oldest first. */
    private final SequencedSet<Opening> unansweredOpenings = new LinkedHashSet<>();

    private final QueryCommands.Builder commands = QueryCommands.newBuilder();

    private @Nullable AnswerStream stream;
    private boolean isSendScheduled;
    private long nextKey = 1;
    private long idleNanos;
    private long slotExpiryNanos;
    private long lagCheckNs;

    /** The consecutive lag checks in which the coordinator has not reached a leader. */
    private int cutOffReportCount;

    private List<Integer> unreachableLeaderIds = List.of();

    CoordinatorLink(int nodeId, QueryRouter router, WatchServices services, Executor eventLoop) {
        this.nodeId = nodeId;
        this.router = router;
        this.services = services;
        this.eventLoop = eventLoop;
        connect();
    }

    LinkHealth.State getState() {
        return health.getState();
    }

    boolean isUsable() {
        return getState() != LinkHealth.State.FAILED && getState() != LinkHealth.State.CUT_OFF;
    }

    /** Returns the leaders that the coordinator cannot reach, if it is cut off. */
    List<Integer> listUnreachableLeaderIds() {
        return getState() == LinkHealth.State.CUT_OFF ? unreachableLeaderIds : List.of();
    }

    boolean isLagging(ZoneProgress zone) {
        return services.freshness().computeAgeNanos(zone.cut) >= MAX_HEALTHY_LAG_NS + getAgeAllowanceNs();
    }

    private long getAgeAllowanceNs() {
        return services.runtime().getTickSchedule().ageAllowance().toNanos();
    }

    /** Returns how long this link has had no opening. */
    long getIdleNanos() {
        return idleNanos;
    }

    Opening addOpening(Query query, ZoneKey zone, OpeningWindow.Priority priority) {
        OpeningWindow window = windows.computeIfAbsent(zone, OpeningWindow::new);
        Opening opening = new Opening(nextKey++, query, this, window);
        openings.put(opening.key, opening);
        window.add(opening, priority);
        scheduleAdmission(window);
        return opening;
    }

    void promoteRelocation(Opening opening, OpeningWindow.Priority priority) {
        opening.window.promoteRelocation(opening, priority);
        scheduleAdmission(opening.window);
    }

    /** Sends the query's latest revision, unless an earlier one is unanswered: a burst of moves is conflated. */
    void sendMoveIfDue(Opening opening) {
        if (opening.progress != null
                && opening.answeredRevision == opening.requestedRevision
                && opening.requestedRevision < opening.query.getRevision()) {
            commands.addCommands(QueryCommand.newBuilder().setOpen(requestLatestRevision(opening)));
            scheduleSend();
        }
    }

    /** With {@code isResumable}, the coordinator keeps the query for a while. */
    void removeOpening(Opening opening, boolean isResumable) {
        openings.remove(opening.key);
        bindProgress(opening, null);
        opening.window.remove(opening);
        if (opening.window.isEmpty()) {
            windows.remove(opening.window.zone);
        }
        if (opening.requestedRevision > 0 && stream != null) {
            QueryCommand.Builder command = QueryCommand.newBuilder();
            commands.addCommands(
                    isResumable ? command.setDetachQueryKey(opening.key) : command.setCloseQueryKey(opening.key));
        }
        scheduleAdmission(opening.window);
    }

    /** Detects failures, reconnects, and expires window slots. */
    void maintain(long elapsedNanos) {
        idleNanos = openings.isEmpty() ? idleNanos + elapsedNanos : 0;
        LinkHealth.State previousState = health.getState();
        health.advance(elapsedNanos);
        if (services.channels().getLiveness().isUnreachable(nodeId)) {
            if (stream != null) {
                fail(Status.DEADLINE_EXCEEDED.withDescription("the node is unreachable"));
            }
        } else if (stream == null) {
            connect();
        } else if (health.getState() != previousState) {
            LOGGER.info("The coordinator on node {} is healthy again", nodeId);
            router.invalidateRoutes();
        }
        lagCheckNs += elapsedNanos;
        if (lagCheckNs >= LAG_CHECK_INTERVAL_NS + getAgeAllowanceNs() / 2) {
            lagCheckNs = 0;
            checkLag();
        }
        slotExpiryNanos += elapsedNanos;
        if (slotExpiryNanos >= SLOT_EXPIRY_INTERVAL_NANOS) {
            slotExpiryNanos = 0;
            for (OpeningWindow window : windows.values()) {
                if (window.expireOldestSlot(services.getMonotonicNs())) {
                    scheduleAdmission(window);
                }
            }
            for (ZoneProgress zone : zones.values()) {
                services.metrics().cutAge.record(services.freshness().computeAgeNanos(zone.cut), TimeUnit.NANOSECONDS);
            }
        }
    }

    void disconnect() {
        AnswerStream closed = stream;
        stream = null;
        commands.clear();
        cutOffReportCount = 0;
        if (closed != null) {
            closed.call.cancel("the gateway closed the stream", null);
        }
    }

    private void connect() {
        // The stream outlives the client call in whose context it may be created.
        Context previous = Context.ROOT.attach();
        try {
            ClientCall<QueryCommands, ZoneFrames> call = services.channels()
                    .getChannel(nodeId, PeerChannels.Lane.REQUESTS)
                    .newCall(CoordinatorGrpc.getStreamAnswersMethod(), CallOptions.DEFAULT.withExecutor(eventLoop));
            stream = new AnswerStream(call);
            call.start(stream, new Metadata());
            call.request(PREFETCHED_MESSAGE_COUNT);
        } finally {
            Context.ROOT.detach(previous);
        }
    }

    private void fail(Status status) {
        if (health.getState() != LinkHealth.State.FAILED) {
            LOGGER.warn("Lost the coordinator on node {} with {} queries: {}", nodeId, openings.size(), status);
            services.metrics().failovers.increment();
        }
        disconnect();
        health.onFailure(status.getCode() == Status.Code.DEADLINE_EXCEEDED);
        router.onOpeningsLost(List.copyOf(openings.values()));
    }

    /**
     * Asks a lagging coordinator whether it reaches the leaders. The request also ends this stream if it is half-open, and
     * makes the coordinator probe its own streams. So a healthy or idle cluster needs no keep-alive messages.
     */
    private void checkLag() {
        if (stream != null
                && (health.getState() == LinkHealth.State.CUT_OFF
                        || router.isEndOfBrokenLink(nodeId)
                        || hasLagOf(MAX_HEALTHY_LAG_NS + getAgeAllowanceNs()))) {
            stream.call.sendMessage(QueryCommands.newBuilder()
                    .setReachableLeaders(NodeIds.newBuilder().addAllNodeIds(router.listReachableLeaderIds()))
                    .build());
        } else {
            cutOffReportCount = 0;
        }
    }

    /** Returns whether a zone's cut, the oldest unanswered opening or the answer that it names is at least {@code minAgeNs} old. */
    private boolean hasLagOf(long minAgeNs) {
        FreshnessMonitor freshness = services.freshness();
        if (!unansweredOpenings.isEmpty()) {
            Opening oldest = unansweredOpenings.getFirst();
            if (services.getMonotonicNs() - oldest.requestNanos >= minAgeNs
                    || (oldest.resumePoint != null
                            && freshness.computeAgeNanos(oldest.query.getMinCut()) >= minAgeNs)) {
                return true;
            }
        }
        return zones.values().stream().anyMatch(zone -> freshness.computeAgeNanos(zone.cut) >= minAgeNs);
    }

    /** Another coordinator can do better only if every partition has a leader. */
    private void onUnreachableLeaders(List<Integer> nodeIds) {
        unreachableLeaderIds = nodeIds;
        cutOffReportCount = nodeIds.isEmpty() ? 0 : cutOffReportCount + 1;
        if (health.getState() == LinkHealth.State.CUT_OFF) {
            if (nodeIds.isEmpty()) {
                health.onLeadersReached();
                router.invalidateRoutes();
            }
        } else if (!nodeIds.isEmpty()
                && services.freshness().isEveryPartitionConfirmed()
                && (router.isEndOfBrokenLink(nodeId)
                        || (cutOffReportCount >= CUT_OFF_REPORT_COUNT && hasLagOf(FreshnessMonitor.VALIDITY_NANOS)))) {
            LOGGER.warn(
                    "The coordinator on node {} cannot reach the leaders on nodes {}, so its {} queries move",
                    nodeId,
                    nodeIds,
                    openings.size());
            services.metrics().failovers.increment();
            health.onCutOff();
            router.invalidateRoutes();
        }
    }

    private void onFrame(ZoneFrame frame) {
        ZoneProgress progress = zones.get(frame.getZoneInstance());
        if (progress == null) {
            progress = new ZoneProgress(frame.getZoneInstance());
        }
        Cut cut = Cut.create(frame.getCutCount(), frame::getCut);
        if (!cut.hasSameSequences(progress.cut)) {
            progress.cut = cut;
        }
        for (int index = 0; index < frame.getDeltasCount(); index++) {
            QueryDelta delta = frame.getDeltas(index);
            Opening opening = openings.get(delta.getQueryKey());
            if (opening != null) {
                onDelta(opening, delta, ResolvedDelta.resolveBlocks(delta, frame), progress);
            }
        }
    }

    private void onDelta(Opening opening, QueryDelta delta, ResolvedDelta resolved, ZoneProgress progress) {
        if (!delta.getRefusal().isEmpty()) {
            opening.query.onRefusal(delta.getRefusal());
            return;
        }
        if (delta.getDropped()) {
            router.onOpeningsLost(List.of(opening));
            return;
        }
        if (delta.getDeferred()) {
            opening.window.onAnswered(opening, 0);
            router.repeatRelocation(opening);
            return;
        }
        if (delta.getResumed() && !opening.query.holdsAnswer(opening.resumePoint)) {
            // The source has advanced the client meanwhile. This zone is loaded now, so it answers the next opening at
            // once.
            opening.query.onLateRelocation();
            opening.query.detachOpening(opening);
            router.routeQuery(opening.query, OpeningWindow.Priority.BULK);
            return;
        }
        if (delta.getReset() || delta.getResumed()) {
            bindProgress(opening, progress);
            opening.window.onAnswered(opening, delta.getChanges().size());
            scheduleAdmission(opening.window);
            if (opening.resumePoint != null) {
                (delta.getResumed() ? services.metrics().resumes : services.metrics().resumeResets).increment();
                opening.resumePoint = null;
            }
        }
        if (opening.answeredRevision != delta.getRevision()) {
            opening.answeredRevision = delta.getRevision();
            opening.answeredDefinition = opening.requestedDefinition;
        }
        sendMoveIfDue(opening);
        opening.query.onDelta(opening, delta, resolved);
    }

    private void bindProgress(Opening opening, @Nullable ZoneProgress progress) {
        unansweredOpenings.remove(opening);
        if (opening.progress != null && --opening.progress.openingCount == 0) {
            zones.remove(opening.progress.zoneInstance);
            services.watchedZones().removeZone(opening.progress);
        }
        opening.progress = progress;
        if (progress != null && progress.openingCount++ == 0) {
            zones.put(progress.zoneInstance, progress);
            services.watchedZones().addZone(progress);
        }
    }

    private void addOpenCommand(Opening opening, long nowNanos) {
        OpenQuery.Builder command = requestLatestRevision(opening)
                .setAcceptsBlocks(true)
                .setWasAdmitted(opening.query.wasAdmitted())
                .addAllMinCut(opening.query.getMinCut().toList());
        opening.requestNanos = nowNanos;
        unansweredOpenings.add(opening);
        opening.resumePoint = opening.query.needsReset(opening) ? null : opening.query.createResumePoint();
        if (opening.resumePoint != null) {
            command.setHeld(opening.resumePoint)
                    .setRequiresResume(opening.query.requiresResume(opening, services.freshness(), nowNanos));
        }
        commands.addCommands(QueryCommand.newBuilder().setOpen(command));
    }

    /** At most one revision of an opening is unanswered. */
    private static OpenQuery.Builder requestLatestRevision(Opening opening) {
        opening.requestedRevision = opening.query.getRevision();
        opening.requestedDefinition = opening.query.getDefinition();
        return OpenQuery.newBuilder()
                .setQueryKey(opening.key)
                .setZone(opening.window.zone)
                .setSpec(opening.query.getDefinition().spec())
                .setRevision(opening.requestedRevision);
    }

    private void scheduleAdmission(OpeningWindow window) {
        changedWindows.add(window);
        scheduleSend();
    }

    private void scheduleSend() {
        if (!isSendScheduled) {
            isSendScheduled = true;
            eventLoop.execute(this::sendCommandsOrFail);
        }
    }

    /** After a failure the coordinator may lack commands, so all queries of this link are opened again. */
    private void sendCommandsOrFail() {
        if (!TaskGuard.runLogged(this::sendCommands)) {
            isSendScheduled = false;
            fail(Status.INTERNAL.withDescription("the gateway failed to send its commands"));
        }
    }

    private void sendCommands() {
        long nowNanos = services.getMonotonicNs();
        while (!changedWindows.isEmpty()) {
            OpeningWindow window = changedWindows.removeFirst();
            for (Opening opening = window.admitNext(nowNanos); opening != null; opening = window.admitNext(nowNanos)) {
                if (!opening.query.suspendIfBacklogged(opening)) {
                    addOpenCommand(opening, nowNanos);
                    services.metrics().openings.increment();
                }
            }
        }
        isSendScheduled = false;
        if (stream != null && commands.getCommandsCount() > 0) {
            stream.call.sendMessage(commands.build());
            commands.clear();
        }
    }

    /** Ignores its events once another stream has replaced it. */
    private final class AnswerStream extends ClientCall.Listener<ZoneFrames> {
        private final ClientCall<QueryCommands, ZoneFrames> call;
        private int consumedMessageCount;

        AnswerStream(ClientCall<QueryCommands, ZoneFrames> call) {
            this.call = call;
        }

        @Override
        public void onMessage(ZoneFrames message) {
            if (stream != this) {
                return;
            }
            if (health.getState() == LinkHealth.State.FAILED) {
                router.invalidateRoutes();
            }
            health.onMessage();
            message.getFramesList().forEach(CoordinatorLink.this::onFrame);
            if (message.hasUnreachableLeaders()) {
                onUnreachableLeaders(message.getUnreachableLeaders().getNodeIdsList());
            }
            // Each request wakes the transport's thread, so requests are batched. gRPC delivers messages in one task
            // for as long as any arrive, so a request waits for the writes that the earlier messages caused.
            if (++consumedMessageCount == PREFETCHED_MESSAGE_COUNT / 2) {
                eventLoop.execute(() -> call.request(PREFETCHED_MESSAGE_COUNT / 2));
                consumedMessageCount = 0;
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            if (stream == this) {
                fail(status);
            }
        }
    }
}
