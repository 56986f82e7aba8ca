package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ControlGrpc;
import com.dellwyn.skyline.server.proto.Growth;
import com.dellwyn.skyline.server.proto.GrowthNotice;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges the notices on which {@link SoleMemberFence} decides. Only {@link #acceptNotice} is thread-safe. */
final class GrowthExchange {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthExchange.class);
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(1500);

    /** A former sole member receives about one notice per this interval, from all members together. */
    private static final long NOTICE_INTERVAL_MS = 100;

    /** How long a restarted cluster of one waits for a notice before it serves. */
    private static final long LISTENING_PERIOD_MS = 1500;

    private final ControlOptions options;
    private final ViewStore views;
    private final PeerChannels channels;
    private final NodeRuntime runtime;
    private final CompletableFuture<?> failure;
    private final ThrottledLog waitingLog;
    private final Set<Integer> awaitedSeedIds;
    private final boolean restartsAsSoleMember;
    private final boolean hasFormerPeers;
    private long listeningEndMs;
    private long nextNoticeMs;
    private boolean verified;

    /** {@code formerPeerIds} are from the {@link PeersFile}. {@code failure} completes exceptionally when this node is fenced. */
    GrowthExchange(
            ControlOptions options,
            ViewStore views,
            List<Integer> formerPeerIds,
            PeerChannels channels,
            NodeRuntime runtime,
            CompletableFuture<?> failure) {
        this.options = options;
        this.views = views;
        this.channels = channels;
        this.runtime = runtime;
        this.failure = failure;
        waitingLog = new ThrottledLog(LOG, runtime);
        restartsAsSoleMember = views.get().getState().getMembersCount() == 1;
        awaitedSeedIds = new TreeSet<>(restartsAsSoleMember ? options.seedIds() : Set.of());
        awaitedSeedIds.addAll(restartsAsSoleMember ? formerPeerIds : List.of());
        hasFormerPeers = !formerPeerIds.isEmpty();
        awaitedSeedIds.remove(options.getNodeId());
    }

    /** Must be called once the peer port is open. */
    void startListening() {
        nextNoticeMs = runtime.getMonotonicMs();
        listeningEndMs = nextNoticeMs + (restartsAsSoleMember && options.isConfiguredAlone() ? LISTENING_PERIOD_MS : 0);
    }

    void ignoreSeeds(Set<Integer> lostNodeIds) {
        awaitedSeedIds.removeAll(lostNodeIds);
    }

    /** Returns whether this process is a cluster of one, which admits no other node. */
    boolean isServingAlone() {
        int memberCount = views.get().getNodeCount();
        return options.isConfiguredAlone() && (memberCount == 1 || (memberCount == 0 && !hasFormerPeers));
    }

    /** Returns whether this node may open its replicas. It blocks while it asks its seeds. */
    boolean tryVerifyDirectory() {
        if (!verified) {
            awaitedSeedIds.removeIf(this::tryExchangeNotices);
            if (!awaitedSeedIds.isEmpty() || runtime.getMonotonicMs() < listeningEndMs || failure.isDone()) {
                return false;
            }
            if (isServingAlone()) {
                views.getFence().recordRun(runtime.createUniqueId());
            }
            verified = true;
        }
        return true;
    }

    /** Notifies each other member that has been a cluster of one. A restored one knows no address to ask. */
    void sendNoticesIfDue() {
        ClusterState state = views.get().getState();
        if (runtime.getMonotonicMs() < nextNoticeMs) {
            return;
        }
        nextNoticeMs = runtime.getMonotonicMs() + NOTICE_INTERVAL_MS * state.getMembersCount();
        GrowthNotice notice = SoleMemberFence.createNotice(state);
        notice.getGrowthsList().stream()
                .map(Growth::getNodeId)
                .distinct()
                .filter(nodeId -> nodeId != options.getNodeId())
                .forEach(nodeId -> {
                    var unused = ControlGrpc.newFutureStub(getChannel(nodeId))
                            .withDeadline(runtime.createDeadline(CALL_TIMEOUT))
                            .exchangeGrowths(notice);
                });
    }

    /** Checks another node's {@code notice}, and returns this node's. */
    GrowthNotice acceptNotice(GrowthNotice notice) {
        ClusterState state = views.get().getState();
        try {
            views.getFence().checkNotice(notice, state, options.isConfiguredAlone());
        } catch (ClusterMismatchException e) {
            failure.completeExceptionally(e);
        }
        return SoleMemberFence.createNotice(state);
    }

    private boolean tryExchangeNotices(int seedId) {
        try {
            acceptNotice(ControlGrpc.newBlockingStub(getChannel(seedId))
                    .withDeadline(runtime.createDeadline(CALL_TIMEOUT))
                    .exchangeGrowths(SoleMemberFence.createNotice(views.get().getState())));
            return true;
        } catch (StatusRuntimeException e) {
            String hint = options.seedIds().containsAll(awaitedSeedIds)
                    ? ""
                    : " (members according to %s; if a rollback has removed them for good, stop this node and delete that file)"
                            .formatted(options.peersFile());
            waitingLog.warn("This node cannot rejoin: waiting to hear from nodes %s%s: %s"
                    .formatted(awaitedSeedIds, hint, e.getMessage()));
            return false;
        }
    }

    private Channel getChannel(int nodeId) {
        return channels.getChannel(nodeId, PeerChannels.Lane.REQUESTS);
    }
}
