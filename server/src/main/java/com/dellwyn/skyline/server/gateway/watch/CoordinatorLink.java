package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.QueryCommand;
import com.dellwyn.skyline.server.proto.QueryCommands;
import com.dellwyn.skyline.server.proto.QueryDelta;
import com.dellwyn.skyline.server.proto.ResumePoint;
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

    /** A node that has failed gets sources back once all its zones have kept up for this long, or at the maximum after its return. */
    private static final long PROBATION_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long MAX_PROBATION_NS = TimeUnit.SECONDS.toNanos(60);

    /** Covers the messages that arrive while a request passes through two busy threads, or the stream falls behind. */
    private static final int PREFETCHED_MESSAGE_COUNT = 256;

    final int nodeId;

    private final QueryRouter router;
    private final WatchServices services;
    private final BytePool.Account frameMemory;
    private final Executor eventLoop;

    private final Long2ObjectMap<Opening> openings = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<ZoneProgress> zones = new Long2ObjectOpenHashMap<>();
    private final Map<ZoneKey, ZoneProgress> progressByZone = new HashMap<>();
    private final Map<ZoneKey, OpeningWindow> windows = new HashMap<>();
    private final SequencedSet<OpeningWindow> changedWindows = new LinkedHashSet<>();

    /** The sources that have been sent and have no first delta, oldest first. */
    private final SequencedSet<Opening> unansweredOpenings = new LinkedHashSet<>();

    private final QueryCommands.Builder commands = QueryCommands.newBuilder();

    private @Nullable AnswerStream stream;
    private boolean hasFailed;
    private long failureNs;
    private boolean isFailureConfirmed;
    private boolean isOnProbation;
    private long returnNs;
    private long lastLagNs;
    private boolean isSendScheduled;
    private long nextKey = 1;
    private long idleNanos;
    private long lastCutNs;
    private long slotExpiryNanos;
    private long lagCheckNs;

    CoordinatorLink(int nodeId, QueryRouter router, WatchServices services, Executor eventLoop) {
        frameMemory = services.frameMemory().openAccount();
        this.nodeId = nodeId;
        this.router = router;
        this.services = services;
        this.eventLoop = eventLoop;
        hasFailed = services.channels().getPeerHealth().isUnreachable(nodeId);
        failureNs = services.getMonotonicNs();
        connect();
    }

    /** Returns whether the stream has ended or the node was unreachable, and no new stream has answered since. */
    boolean hasFailed() {
        return hasFailed;
    }

    /**
     * Returns whether the link has failed, and this gateway has reached every partition since. Otherwise the gateway may be the one
     * that is isolated, and no fallback could load a zone.
     */
    boolean isFailureConfirmed() {
        return isFailureConfirmed;
    }

    /**
     * Returns whether the node has returned from a failure, and still loads zones or falls behind in some. A zone that is
     * level there would soon be late again, because a new process also compiles its code and rebuilds its engines.
     */
    boolean isOnProbation() {
        return isOnProbation;
    }

    /** Returns the zones that have answered an opening of this link. The caller must not modify the map. */
    Map<ZoneKey, ZoneProgress> getProgressByZone() {
        return progressByZone;
    }

    private long getAgeAllowanceNs() {
        return services.runtime().getTickSchedule().ageAllowance().toNanos();
    }

    /** Returns whether the coordinator is likely to fail or to be isolated together with this gateway. */
    boolean isInGatewaysLane() {
        ClusterView view = services.views().get();
        return view.getLane(nodeId) == view.getLane(services.nodeId());
    }

    /** Returns how long this link has had no opening. */
    long getIdleNanos() {
        return idleNanos;
    }

    /** {@link #startSource} must follow. */
    Opening addOpening(GatewayQuery query, ZoneKey zone) {
        OpeningWindow window = windows.computeIfAbsent(zone, OpeningWindow::new);
        Opening opening = new Opening(nextKey++, query, this, window);
        openings.put(opening.key, opening);
        window.add();
        return opening;
    }

    /** Queues a new opening or a shadow for its first delta. */
    void startSource(Opening opening, @Nullable ResumePoint resumePoint, OpeningWindow.Priority priority) {
        opening.resumePoint = resumePoint;
        opening.requestNanos = services.getMonotonicNs();
        opening.faultNanos = opening.requestNanos;
        opening.window.enqueue(opening, priority);
        if (resumePoint != null && priority == OpeningWindow.Priority.BULK) {
            opening.window.assumeSmallAnswers();
        }
        scheduleAdmission(opening.window);
    }

    /** A shadow has no first answer, so it does not wait in its window. */
    Opening addShadow(GatewayQuery query, ZoneKey zone, int revision, QueryDefinition definition) {
        Opening opening = addOpening(query, zone);
        sendCommand(QueryCommand.newBuilder()
                .setOpen(requestRevision(opening, revision, definition).setIsShadow(true)));
        return opening;
    }

    void demoteSource(Opening opening) {
        opening.isStreaming = false;
        sendCommand(QueryCommand.newBuilder().setDemoteQueryKey(opening.key));
    }

    /** Sends the query's latest revision, unless an earlier one is unanswered: a burst of moves is conflated. */
    void sendMoveIfDue(Opening opening) {
        if (opening.isStreaming
                && opening.answeredRevision == opening.requestedRevision
                && opening.requestedRevision < opening.query.getRevision()) {
            sendCommand(QueryCommand.newBuilder().setOpen(requestLatestRevision(opening)));
        }
    }

    /** With {@code isResumable}, the coordinator keeps the query for a while. */
    void removeOpening(Opening opening, boolean isResumable) {
        openings.remove(opening.key);
        unansweredOpenings.remove(opening);
        releaseProgress(opening);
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
        chargeFrames();
        idleNanos = openings.isEmpty() ? idleNanos + elapsedNanos : 0;
        if (services.channels().getPeerHealth().isUnreachable(nodeId)) {
            if (stream != null) {
                fail(Status.DEADLINE_EXCEEDED.withDescription("the node is unreachable"));
            }
        } else if (stream == null) {
            connect();
        }
        if (hasFailed
                && !isFailureConfirmed
                && services.freshness().isEveryPartitionConfirmedWithin(services.getMonotonicNs() - failureNs)) {
            isFailureConfirmed = true;
            router.invalidateRoutes();
        }
        if (isOnProbation) {
            reviewProbation(services.getMonotonicNs());
        }
        lagCheckNs += elapsedNanos;
        if (lagCheckNs >= LAG_CHECK_INTERVAL_NS + getAgeAllowanceNs() / 2) {
            lagCheckNs = 0;
            probeIfLagging();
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
                zone.discardExpiredFrames(services.getMonotonicNs());
                if (!zone.isLagging()) {
                    services.metrics()
                            .cutAge
                            .record(services.freshness().computeAgeNanos(zone.cut), TimeUnit.NANOSECONDS);
                }
            }
        }
    }

    /** The zones of this link keep no frames while those of all links exceed their limit. */
    private void chargeFrames() {
        long byteCount = 0;
        for (ZoneProgress zone : zones.values()) {
            if (services.frameMemory().isExceeded()) {
                zone.discardFrames();
            }
            byteCount += zone.countFrameBytes();
        }
        frameMemory.addBytes(byteCount - frameMemory.getBytes());
    }

    void disconnect() {
        frameMemory.releaseBytes();
        AnswerStream closed = stream;
        stream = null;
        commands.clear();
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
        if (!hasFailed) {
            LOGGER.warn("Lost the coordinator on node {} with {} queries: {}", nodeId, openings.size(), status);
            services.metrics().failovers.increment();
            failureNs = services.getMonotonicNs();
        }
        disconnect();
        hasFailed = true;
        List.copyOf(openings.values()).forEach(router::onOpeningLost);
    }

    private void reviewProbation(long nowNs) {
        if (!progressByZone.keySet().containsAll(windows.keySet())
                || zones.values().stream().anyMatch(ZoneProgress::isBehind)) {
            lastLagNs = nowNs;
        }
        isOnProbation = nowNs - lastLagNs < PROBATION_NS && nowNs - returnNs < MAX_PROBATION_NS;
    }

    /** The write ends this stream if it is half-open, so a healthy or idle cluster needs no keep-alive messages. */
    private void probeIfLagging() {
        if (stream != null && hasLagOf(MAX_HEALTHY_LAG_NS + getAgeAllowanceNs())) {
            stream.call.sendMessage(QueryCommands.getDefaultInstance());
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

    private void onFrame(ZoneFrame frame) {
        long nowNs = services.getMonotonicNs();
        ZoneProgress progress = zones.get(frame.getZoneInstance());
        if (progress == null) {
            progress = new ZoneProgress(frame.getZoneInstance(), () -> lastCutNs, nowNs);
        }
        Cut cut = router.recentCuts.internCut(Cut.create(frame.getCutCount(), frame::getCut));
        boolean isNewCut = progress.addFrame(frame, cut, nowNs);
        lastCutNs = isNewCut ? nowNs : lastCutNs;
        for (int index = 0; index < frame.getDeltasCount(); index++) {
            QueryDelta delta = frame.getDeltas(index);
            Opening opening = openings.get(delta.getQueryKey());
            if (opening != null) {
                onDelta(opening, delta, frame, progress);
            }
        }
        if (isNewCut) {
            List.copyOf(progress.cutListeners).forEach(Runnable::run);
        }
    }

    private void onDelta(Opening opening, QueryDelta delta, ZoneFrame frame, ZoneProgress progress) {
        if (delta.getDropped()) {
            router.onOpeningLost(opening);
        } else if (!delta.getRefusal().isEmpty()) {
            if (opening.isShadow()) {
                router.onShadowRefused(opening);
            } else {
                opening.query.onRefusal(delta.getRefusal());
            }
        } else if (delta.getShadowed()) {
            startRevision(opening, progress);
            opening.query.routingDueNs = services.getMonotonicNs();
        } else if (delta.getReset() || delta.getResumed()) {
            onFirstDelta(opening, delta, progress);
            opening.query.onDelta(delta, ResolvedDelta.resolveBlocks(delta, frame));
        } else if (opening.isStreaming) {
            // Other deltas were in flight at a demotion.
            if (opening.answeredRevision != delta.getRevision()) {
                startRevision(opening, progress);
            }
            opening.query.onDelta(delta, ResolvedDelta.resolveBlocks(delta, frame));
        }
    }

    private void onFirstDelta(Opening opening, QueryDelta delta, ZoneProgress progress) {
        opening.isStreaming = true;
        unansweredOpenings.remove(opening);
        opening.window.onAnswered(opening, delta.getChanges().size());
        scheduleAdmission(opening.window);
        if (opening.resumePoint != null) {
            (delta.getResumed() ? services.metrics().resumes : services.metrics().resumeResets).increment();
            opening.resumePoint = null;
        }
        startRevision(opening, progress);
    }

    /** Records that the evaluator has answered the requested revision at the latest cut of {@code progress}. */
    private void startRevision(Opening opening, ZoneProgress progress) {
        if (opening.progress == null) {
            opening.progress = progress;
            if (progress.openingCount++ == 0) {
                zones.put(progress.zoneInstance, progress);
                progressByZone.put(opening.window.zone, progress);
            }
        }
        opening.firstCutNumber = progress.getCutNumber();
        opening.answeredRevision = opening.requestedRevision;
        opening.answeredDefinition = opening.requestedDefinition;
        sendMoveIfDue(opening);
    }

    private void releaseProgress(Opening opening) {
        ZoneProgress progress = opening.progress;
        if (progress != null && --progress.openingCount == 0) {
            zones.remove(progress.zoneInstance);
            progressByZone.remove(opening.window.zone, progress);
        }
    }

    private void addOpenCommand(Opening opening) {
        OpenQuery.Builder command = requestLatestRevision(opening)
                .setAcceptsBlocks(true)
                .setRequiresLiveZone(opening.isOnFormerEvaluator)
                .setWasAdmitted(opening.query.wasAdmitted())
                .addAllMinCut(opening.query.getMinCut().toList());
        unansweredOpenings.add(opening);
        if (opening.resumePoint != null) {
            command.setHeld(opening.resumePoint);
        }
        commands.addCommands(QueryCommand.newBuilder().setOpen(command));
    }

    /** At most one revision of an opening is unanswered. */
    private static OpenQuery.Builder requestLatestRevision(Opening opening) {
        return requestRevision(opening, opening.query.getRevision(), opening.query.getDefinition());
    }

    private static OpenQuery.Builder requestRevision(Opening opening, int revision, QueryDefinition definition) {
        opening.requestedRevision = revision;
        opening.requestedDefinition = definition;
        return OpenQuery.newBuilder()
                .setQueryKey(opening.key)
                .setZone(opening.window.zone)
                .setSpec(definition.spec())
                .setRevision(revision);
    }

    private void sendCommand(QueryCommand.Builder command) {
        commands.addCommands(command);
        scheduleSend();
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
                if (!opening.query.suspendIfBacklogged()) {
                    addOpenCommand(opening);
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
            if (hasFailed) {
                LOGGER.info("The coordinator on node {} answers again", nodeId);
                hasFailed = false;
                isFailureConfirmed = false;
                isOnProbation = true;
                returnNs = services.getMonotonicNs();
                lastLagNs = returnNs;
                router.invalidateRoutes();
            }
            if (message.getFramesCount() == 0 && nodeId != services.nodeId()) {
                services.readiness().onProbeReply(services.getMonotonicNs());
            }
            message.getFramesList().forEach(CoordinatorLink.this::onFrame);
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
