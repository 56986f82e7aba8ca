package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.cluster.KdTree.Split;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A subtree of the zone map, and the subtree of the planned map that replaces it. Changes are independent of each other. */
record ZoneChange(Node current, Node next) {
    /** Returns the smallest subtrees in which the maps differ. */
    static List<ZoneChange> findChanges(KdTree current, KdTree next) {
        List<ZoneChange> changes = new ArrayList<>();
        for (int face = 0; face < FacePoint.FACE_COUNT; face++) {
            collectChanges(current.faces().get(face), next.faces().get(face), changes);
        }
        return changes;
    }

    static KdTree applyChanges(KdTree zones, List<ZoneChange> changes) {
        return zones.replaceSubtrees(changes.stream().map(ZoneChange::next).toList());
    }

    /**
     * Returns the evaluators that must be ready before the change applies: one for each new assignment and each selector
     * for which a predecessor is warm. A zone that lacks memory has no answers to hand over, and only its parts may fit, so it
     * is resized like a cold one.
     */
    List<ZoneAssignment> listSuccessors(ZoneActivity activity) {
        List<Leaf> predecessors = current.getLeaves();
        Set<ZoneAssignment> currentEvaluators = Set.copyOf(StateView.listEvaluators(predecessors));
        return StateView.listEvaluators(next.getLeaves()).stream()
                .filter(evaluator -> !currentEvaluators.contains(evaluator))
                .flatMap(evaluator ->
                        activity.findWarmSelectors(ZoneKeys.getTile(evaluator.getZone()), predecessors).stream()
                                .map(selector -> StateView.createAssignment(
                                        evaluator.getZone().toBuilder()
                                                .setSelector(selector)
                                                .build(),
                                        evaluator.getNodeId())))
                .toList();
    }

    private static void collectChanges(Node current, Node next, List<ZoneChange> changes) {
        if (current instanceof Split currentSplit
                && next instanceof Split nextSplit
                && currentSplit.divider().equals(nextSplit.divider())) {
            collectChanges(currentSplit.low(), nextSplit.low(), changes);
            collectChanges(currentSplit.high(), nextSplit.high(), changes);
        } else if (!current.equals(next)) {
            changes.add(new ZoneChange(current, next));
        }
    }
}
