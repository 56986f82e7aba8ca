package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the zone and the coordinator of each query of one event loop. Confined to that event loop. */
final class QueryRouter {
    private static final long IDLE_LINK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final WatchServices services;
    private final Executor eventLoop;
    private final Map<Integer, CoordinatorLink> links = new HashMap<>();
    private final Set<Integer> brokenLinkEndIds = new HashSet<>();
    private long viewVersion;

    /** Rises whenever a route may have changed. Sessions compare it with their queries' epochs as they flush. */
    private int epoch;

    QueryRouter(WatchServices services, Executor eventLoop) {
        this.services = services;
        this.eventLoop = eventLoop;
    }

    void rerouteIfOutdated(Query query) {
        if (query.routingEpoch != epoch) {
            routeQuery(query, OpeningWindow.Priority.BULK);
        }
    }

    /**
     * Makes the query's openings match its route. An opening that still answers the current pickup stays until its
     * replacement has answered, so a change of placement never interrupts a query, even if the new zone must load.
     */
    void routeQuery(Query query, OpeningWindow.Priority priority) {
        query.routingEpoch = epoch;
        if (query.isSuspended()) {
            return;
        }
        ClusterView.ZoneRoute route = findRoute(query);
        CoordinatorLink link = selectLink(route, query.source);
        ZoneKey zone = route.zone();

        if (query.replacement != null && !isOpenedAt(query.replacement, link, zone)) {
            query.closeOpening(query.replacement);
        }
        Opening source = query.source;
        if (source != null && !isOpenedAt(source, link, zone) && !canServeMeanwhile(source, zone)) {
            query.closeOpening(source);
            if (query.source != null) {
                query.source.link.promoteRelocation(query.source, priority);
            }
        }
        if (link != null && query.source == null) {
            query.source = link.addOpening(query, zone, priority);
            if (priority == OpeningWindow.Priority.BULK && query.createResumePoint() != null) {
                // A round trip to a zone that catches up after a takeover can take half a second.
                query.source.window.assumeSmallAnswers();
            }
        } else if (link != null && query.replacement == null && !isOpenedAt(query.source, link, zone)) {
            query.replacement = link.addOpening(query, zone, OpeningWindow.Priority.RELOCATION);
        } else if (query.replacement == null) {
            query.clearDeferral();
        }
        sendMoveIfDue(query.source);
        sendMoveIfDue(query.replacement);
    }

    /** Returns the nodes that lead a partition, and that this gateway reaches. */
    List<Integer> listReachableLeaderIds() {
        ClusterView view = services.views().get();
        return IntStream.range(0, view.getPartitionCount())
                .mapToObj(view::getReplicaNodeIds)
                .flatMap(List::stream)
                .distinct()
                .filter(nodeId -> services.fleet().isLiveLeader(nodeId)
                        && !services.channels().getLiveness().isUnreachable(nodeId))
                .toList();
    }

    /** Returns whether a coordinator that is cut off cannot reach {@code nodeId}, which may therefore be cut off too. */
    boolean isEndOfBrokenLink(int nodeId) {
        return brokenLinkEndIds.contains(nodeId);
    }

    /** Closes a deferred opening. The next flush advances the client, and then opens the query again. */
    void repeatRelocation(Opening opening) {
        opening.query.closeOpening(opening);
        opening.query.onDeferral(services.getMonotonicNs());
        opening.query.routingEpoch = epoch - 1;
    }

    void invalidateRoutes() {
        epoch++;
    }

    void onOpeningsLost(List<Opening> openings) {
        for (Opening opening : openings) {
            Query query = opening.query;
            // A replacement waits at the lowest priority, which does not suit a query without a source.
            if (query.replacement != null) {
                query.closeOpening(query.replacement);
            }
            if (query.source == opening) {
                query.closeOpening(opening);
            }
        }
        openings.forEach(opening -> routeQuery(opening.query, OpeningWindow.Priority.BULK));
    }

    void maintainLinks(long elapsedNanos) {
        long latestVersion = services.views().get().getVersion();
        if (latestVersion != viewVersion) {
            viewVersion = latestVersion;
            invalidateRoutes();
        }
        brokenLinkEndIds.clear();
        links.values().forEach(link -> brokenLinkEndIds.addAll(link.listUnreachableLeaderIds()));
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

    private ClusterView.ZoneRoute findRoute(Query query) {
        QueryDefinition definition = query.getDefinition();
        return services.views().get().findZone(definition.pickup(), definition.getZoneSelector(), query.shardHash);
    }

    /**
     * Returns the first usable link, else the first that is cut off from partitions, else null. A node that has just
     * returned first needs the zone log of the node that replaced it. So during its probation it gets no query that another
     * node serves, and an owner gets none that the first fallback can take. A fallback is not skipped otherwise, because it
     * holds the standby. If both have just returned, this gateway was cut off, and only the owner still has its queries' cuts.
     */
    private @Nullable CoordinatorLink selectLink(ClusterView.ZoneRoute route, @Nullable Opening source) {
        List<Integer> nodeIds = route.nodeIds();
        CoordinatorLink cutOffLink = null;
        for (int index = 0; index < nodeIds.size(); index++) {
            if (cutOffLink != null && cutOffLink.listUnreachableLeaderIds().contains(nodeIds.get(index))) {
                // It has no standby, and the broken link probably cuts it off too.
                continue;
            }
            CoordinatorLink link = getLink(nodeIds.get(index));
            switch (link.getState()) {
                case INITIAL, HEALTHY -> {
                    return link;
                }
                case RECOVERING -> {
                    if (source != null
                            && source.progress != null
                            && source.link.isUsable()
                            && source.window.zone.equals(route.zone())) {
                        return source.link;
                    }
                    if (index > 0
                            || nodeIds.size() == 1
                            || !getLink(nodeIds.get(1)).isUsable()
                            || getLink(nodeIds.get(1)).getState() == LinkHealth.State.RECOVERING) {
                        return link;
                    }
                }
                case CUT_OFF -> cutOffLink = cutOffLink == null ? link : cutOffLink;
                case FAILED -> {}
            }
        }
        return cutOffLink;
    }

    private CoordinatorLink getLink(int nodeId) {
        return links.computeIfAbsent(nodeId, id -> new CoordinatorLink(id, this, services, eventLoop));
    }

    private static boolean isOpenedAt(@Nullable Opening opening, @Nullable CoordinatorLink link, ZoneKey zone) {
        return opening != null && opening.link == link && opening.window.zone.equals(zone);
    }

    private static boolean canServeMeanwhile(Opening source, ZoneKey zone) {
        return source.progress != null
                && (source.link.isUsable() || !source.link.isLagging(source.progress))
                && (source.requestedRevision == source.query.getRevision() || source.window.zone.equals(zone));
    }

    private static void sendMoveIfDue(@Nullable Opening opening) {
        if (opening != null) {
            opening.link.sendMoveIfDue(opening);
        }
    }
}
