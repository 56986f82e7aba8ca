package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Selects the evaluators of each query of one event loop. A query has its source on one evaluator of its zone and its shadow on
 * another. Every change of the source is the promotion of a shadow: after a failure, behind a slow evaluator, and when a zone moves,
 * splits or merges. See journal/twins-and-shadows.md. Confined to that event loop.
 */
final class QueryRouter {
    private static final long IDLE_LINK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** After this time without a first answer, a query tries the other evaluator, because its own may have to load the zone. */
    private static final long FIRST_ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A source that lags by this much is replaced even if that resets the query. */
    private static final long MAX_LAG_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    /** A source that has been outside its route for this long is replaced even if that resets the query. */
    private static final long RELOCATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long SHADOW_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

    /** Each query swaps its openings at a random time within this, so that a failure finds that code compiled. */
    private static final long MAX_SWAP_INTERVAL_NS = TimeUnit.MINUTES.toNanos(20);

    final RecentCuts recentCuts = new RecentCuts();

    private final WatchServices services;
    private final Executor eventLoop;
    private final Map<Integer, CoordinatorLink> links = new HashMap<>();

    private long viewVersion;

    /** Rises whenever a route may have changed. Sessions compare it with those of their queries as they flush. */
    private int routingVersion;

    QueryRouter(WatchServices services, Executor eventLoop) {
        this.services = services;
        this.eventLoop = eventLoop;
    }

    void addQuery(GatewayQuery query, OpeningWindow.Priority priority) {
        scheduleSwap(query);
        routeQuery(query, priority);
    }

    void rerouteIfDue(GatewayQuery query, long nowNs) {
        if (query.routingVersion != routingVersion || nowNs - query.routingDueNs >= 0) {
            routeQuery(query, OpeningWindow.Priority.BULK);
        }
    }

    /** Takes the next step toward the query's route. A source that can answer stays until a shadow can take its role. */
    void routeQuery(GatewayQuery query, OpeningWindow.Priority priority) {
        query.routingVersion = routingVersion;
        query.routingDueNs = query.swapDueNs;
        if (query.isSuspended()) {
            return;
        }
        long nowNs = services.getMonotonicNs();
        Evaluators evaluators = findEvaluators(query);
        CoordinatorLink link = null;
        if (query.source == null) {
            tryFormerEvaluator(query, evaluators, priority);
            link = evaluators.selectSourceLink(query.getHeldEvaluatorId());
        } else if (!canKeepSource(query.source, evaluators, nowNs)) {
            // The openings that close may be the only ones that show which evaluator is current.
            link = evaluators.selectSourceLink(-1);
            replaceSource(query, priority);
        }
        if (query.source == null) {
            if (link == null) {
                return;
            }
            query.source = link.addOpening(query, evaluators.getZone());
            link.startSource(query.source, query.createResumePoint(), priority);
        }
        if (evaluators.contains(query.source)) {
            query.relocationStartNs = OptionalLong.empty();
        } else if (query.relocationStartNs.isEmpty()) {
            query.relocationStartNs = OptionalLong.of(nowNs);
        }
        if (query.shadow != null && shouldPromote(query.source, query.shadow, evaluators, nowNs)) {
            query.promoteShadow(evaluators.contains(query.source), priority);
            services.metrics().promotions.increment();
            scheduleSwap(query);
        }
        Opening source = Objects.requireNonNull(query.source);
        if (!source.isStreaming) {
            source.mayBeIsolated = query.getSentRevision() > 0 && evaluators.mayBeIsolated(source.link);
        }
        source.link.sendMoveIfDue(source);
        updateShadows(source, evaluators, nowNs);
        if (!isSettled(source, evaluators)) {
            query.routingDueNs = nowNs;
        } else if (query.shadow == null && nowNs - query.shadowRetryNs < 0) {
            query.routingDueNs = query.shadowRetryNs;
        } else if (query.shadow == null && nowNs - query.swapDueNs >= 0) {
            scheduleSwap(query);
        }
    }

    void onShadowRefused(Opening shadow) {
        GatewayQuery query = shadow.query;
        query.closeShadow(shadow);
        query.shadowRetryNs = services.getMonotonicNs() + SHADOW_RETRY_DELAY_NS;
        query.routingDueNs = query.shadowRetryNs;
    }

    void invalidateRoutes() {
        routingVersion++;
    }

    /** Replaces an opening that its evaluator no longer has. */
    void onOpeningLost(Opening opening) {
        if (opening.isShadow()) {
            opening.query.closeShadow(opening);
        } else if (opening == opening.query.source) {
            replaceSource(opening.query, OpeningWindow.Priority.BULK);
        }
        routeQuery(opening.query, OpeningWindow.Priority.BULK);
    }

    void maintainLinks(long elapsedNanos) {
        long latestVersion = services.views().get().getVersion();
        if (latestVersion != viewVersion) {
            viewVersion = latestVersion;
            invalidateRoutes();
        }
        compareEvaluators();
        for (Map.Entry<Integer, CoordinatorLink> entry : new HashMap<>(links).entrySet()) {
            CoordinatorLink link = entry.getValue();
            link.maintain(elapsedNanos);
            if (link.getIdleNanos() > IDLE_LINK_TIMEOUT_NANOS) {
                link.disconnect();
                links.remove(entry.getKey());
                // Queries that prefer this node create the link again.
                invalidateRoutes();
            }
        }
    }

    void close() {
        links.values().forEach(CoordinatorLink::disconnect);
        links.clear();
    }

    private Evaluators findEvaluators(GatewayQuery query) {
        QueryDefinition definition = query.getDefinition();
        ClusterView.ZoneRoute route =
                services.views().get().findZone(definition.pickup(), definition.getZoneSelector(), query.shardHash);
        return new Evaluators(route, this::getLink);
    }

    /** A client can lose its gateway just as its zone moves, splits or merges. Only the former evaluator then has its cut. */
    private void tryFormerEvaluator(GatewayQuery query, Evaluators evaluators, OpeningWindow.Priority priority) {
        ZoneKey zone = query.takeHeldZone();
        int nodeId = query.getHeldEvaluatorId();
        if (zone != null
                && !evaluators.isOnRoute(zone, nodeId)
                && !services.views().get().isNodeDown(nodeId)
                && !getLink(nodeId).hasFailed()) {
            query.source = getLink(nodeId).addOpening(query, zone);
            query.source.isOnFormerEvaluator = true;
            query.source.link.startSource(query.source, query.createResumePoint(), priority);
        }
    }

    private void compareEvaluators() {
        ListMultimap<ZoneKey, ZoneProgress> evaluatorsByZone = ArrayListMultimap.create();
        links.values().forEach(link -> link.getProgressByZone().forEach(evaluatorsByZone::put));
        long nowNs = services.getMonotonicNs();
        for (Collection<ZoneProgress> evaluators : evaluatorsByZone.asMap().values()) {
            for (ZoneProgress evaluator : evaluators) {
                if (evaluator.updateLag(evaluators, nowNs)) {
                    invalidateRoutes();
                }
            }
        }
    }

    /** A source whose evaluator has not answered has nothing to lose, so it follows the route at once. */
    private static boolean canKeepSource(Opening source, Evaluators evaluators, long nowNs) {
        if (source.progress != null && (source.query.getSentRevision() > 0 || source.isCurrent())) {
            return evaluators.contains(source) || source.canAnswer(source.query.getDefinition());
        }
        if (source.isOnFormerEvaluator) {
            return source.progress == null
                    && source.canAnswer(source.query.getDefinition())
                    && nowNs - source.requestNanos < FIRST_ANSWER_TIMEOUT_NS;
        }
        if (!evaluators.contains(source)) {
            return source.window.zone.equals(evaluators.getZone()) && evaluators.selectSourceLink(-1) == source.link;
        }
        return nowNs - source.requestNanos < FIRST_ANSWER_TIMEOUT_NS
                || evaluators.isCurrent(source.link)
                || evaluators.findCurrentLink() == null;
    }

    private void replaceSource(GatewayQuery query, OpeningWindow.Priority priority) {
        Opening shadow = query.shadow;
        if (shadow != null
                && shadow.progress != null
                && !shadow.link.hasFailed()
                && shadow.canAnswer(query.getDefinition())) {
            query.promoteShadow(false, priority);
            services.metrics().promotions.increment();
        } else if (query.isResuming()) {
            query.detachOpenings();
        } else {
            query.closeOpenings();
        }
    }

    private static boolean shouldPromote(Opening source, Opening shadow, Evaluators evaluators, long nowNs) {
        GatewayQuery query = source.query;
        if (source.progress == null || shadow.progress == null || !shadow.isCurrent() || !evaluators.contains(shadow)) {
            return false;
        }
        if (source.progress.isLagging()) {
            long lagNs = source.progress.measureLagNs(shadow.progress, nowNs);
            return lagNs >= MAX_LAG_NS || (lagNs > 0 && query.findShadowPoint() != null);
        }
        if (nowNs - query.relocationStartNs.orElse(nowNs) >= RELOCATION_TIMEOUT_NS) {
            return shadow.window.hasSpareCapacity();
        }
        boolean isDue = query.relocationStartNs.isPresent()
                || (!shadow.progress.isOnProbation(nowNs)
                        && !shadow.link.isOnProbation()
                        && (shadow.link == evaluators.findPreferredLink() || nowNs - query.swapDueNs >= 0));
        return isDue
                && source.isStreaming
                && query.wasAdmitted()
                && shadow.window.hasSpareCapacity()
                && shadow.progress.measureLagNs(source.progress, nowNs) == 0
                && query.findShadowPoint() != null;
    }

    private static void updateShadows(Opening source, Evaluators evaluators, long nowNs) {
        GatewayQuery query = source.query;
        // Moves are conflated, so the source's next answer may not be for the latest revision.
        boolean isMoving = source.isStreaming && source.requestedRevision > query.getSentRevision();
        int nextRevision = isMoving ? source.requestedRevision : query.getRevision();
        if (query.shadow != null && !evaluators.contains(query.shadow)) {
            query.closeShadow(query.shadow);
        }
        if (query.nextShadow != null
                && !(evaluators.contains(query.nextShadow) && query.nextShadow.requestedRevision == nextRevision)) {
            query.closeShadow(query.nextShadow);
        }
        CoordinatorLink link = evaluators.selectShadowLink(source);
        if (link == null || nowNs - query.shadowRetryNs < 0) {
            return;
        }
        ZoneKey zone = evaluators.getZone();
        QueryDefinition sentDefinition = query.getSentDefinition();
        if (query.shadow == null && sentDefinition != null && sentDefinition.isAnsweredBy(zone)) {
            query.shadow = link.addShadow(query, zone, query.getSentRevision(), sentDefinition);
        }
        // The other evaluator should load after the first answer, unless that is late. The shadow then shows whether it
        // has.
        boolean isNeeded = evaluators.isCurrent(link)
                ? query.isStanding()
                : !evaluators.isCurrent(source.link) && nowNs - source.requestNanos >= FIRST_ANSWER_TIMEOUT_NS;
        QueryDefinition nextDefinition =
                isMoving ? Objects.requireNonNull(source.requestedDefinition) : query.getDefinition();
        if (query.nextShadow == null
                && nextRevision > query.getSentRevision()
                && isNeeded
                && nextDefinition.isAnsweredBy(zone)) {
            query.nextShadow = link.addShadow(query, zone, nextRevision, nextDefinition);
        }
    }

    /**
     * Returns whether the query needs no further routing until an event occurs, such as the first answer of its shadow.
     */
    private static boolean isSettled(Opening source, Evaluators evaluators) {
        Opening shadow = source.query.shadow;
        return source.isStreaming
                && source.query.getSentRevision() > 0
                && (shadow == null
                        || !shadow.isCurrent()
                        || (source.isCurrent()
                                && evaluators.contains(source)
                                && source.link == evaluators.findPreferredLink()));
    }

    private void scheduleSwap(GatewayQuery query) {
        query.swapDueNs =
                services.getMonotonicNs() + services.runtime().getRandom().nextLong(MAX_SWAP_INTERVAL_NS);
        query.routingDueNs = query.swapDueNs;
    }

    private CoordinatorLink getLink(int nodeId) {
        return links.computeIfAbsent(nodeId, id -> new CoordinatorLink(id, this, services, eventLoop));
    }
}
