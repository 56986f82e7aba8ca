package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The evaluators of one zone that an event loop reaches, at one moment. */
final class Evaluators {
    private final ClusterView.ZoneRoute route;
    private final IntFunction<CoordinatorLink> linksByNodeId;

    /** The preferred one first. */
    private final List<CoordinatorLink> links = new ArrayList<>(2);

    /**
     * An evaluator in the gateway's lane comes last. If both failed together, the clients would hold cuts that the other
     * evaluator may have skipped.
     */
    Evaluators(ClusterView.ZoneRoute route, IntFunction<CoordinatorLink> linksByNodeId) {
        this.route = route;
        this.linksByNodeId = linksByNodeId;
        for (int nodeId : route.evaluatorIds()) {
            CoordinatorLink link = linksByNodeId.apply(nodeId);
            if (!link.hasFailed()) {
                links.add(link);
            }
        }
        links.sort(Comparator.comparing(CoordinatorLink::isInGatewaysLane));
    }

    ZoneKey getZone() {
        return route.zone();
    }

    boolean contains(Opening opening) {
        return links.contains(opening.link) && opening.window.zone.equals(route.zone());
    }

    boolean isOnRoute(ZoneKey zone, int nodeId) {
        return route.zone().equals(zone) && route.evaluatorIds().contains(nodeId);
    }

    /** Returns whether the evaluator on {@code link} is known to have loaded the zone, and no other is ahead of it. */
    boolean isCurrent(CoordinatorLink link) {
        ZoneProgress progress = link.getProgressByZone().get(route.zone());
        return progress != null && !progress.isLagging();
    }

    /** Returns whether {@code link} is in the gateway's lane, and the other evaluator is not and may be healthy. */
    boolean mayBeIsolated(CoordinatorLink link) {
        return link.isInGatewaysLane()
                && route.evaluatorIds().stream()
                        .map(linksByNodeId::apply)
                        .anyMatch(other -> !other.isInGatewaysLane() && !other.isFailureConfirmed());
    }

    /** Returns the evaluator that should have the sources while all keep up, or null if none is reachable. */
    @Nullable
    CoordinatorLink findPreferredLink() {
        return links.isEmpty() ? null : links.getFirst();
    }

    /** Returns an evaluator that {@link #isCurrent}, or null. It is the preferred one if possible, unless that is on probation. */
    @Nullable
    CoordinatorLink findCurrentLink() {
        return links.stream()
                .filter(this::isCurrent)
                .min(Comparator.comparing(CoordinatorLink::isOnProbation))
                .orElse(null);
    }

    /**
     * Returns where a new source opens, or null if it must wait. Without an evaluator, a fallback loads the zone.
     *
     * @param heldEvaluatorId the node that is sure to have published the client's cut, or -1
     */
    @Nullable
    CoordinatorLink selectSourceLink(int heldEvaluatorId) {
        for (CoordinatorLink link : links) {
            if (link.nodeId == heldEvaluatorId) {
                return link;
            }
        }
        for (int nodeId : route.evaluatorIds()) {
            // The evaluator that published the client's cut is gone. The first one in the route is its twin, whereas
            // its replacement lacks that cut.
            if (heldEvaluatorId >= 0 && links.contains(linksByNodeId.apply(nodeId))) {
                return linksByNodeId.apply(nodeId);
            }
        }
        if (!links.isEmpty()) {
            return Objects.requireNonNullElse(findCurrentLink(), links.getFirst());
        }
        for (int nodeId : route.nodeIds()) {
            CoordinatorLink link = linksByNodeId.apply(nodeId);
            if (!link.isFailureConfirmed()) {
                return link.hasFailed() ? null : link;
            }
        }
        return null;
    }

    /** Returns where the shadow of {@code source} opens, or null if the zone has no other evaluator. */
    @Nullable
    CoordinatorLink selectShadowLink(Opening source) {
        if (!contains(source)) {
            CoordinatorLink current = findCurrentLink();
            return current == null ? findPreferredLink() : current;
        }
        return links.stream().filter(link -> link != source.link).findFirst().orElse(null);
    }
}
