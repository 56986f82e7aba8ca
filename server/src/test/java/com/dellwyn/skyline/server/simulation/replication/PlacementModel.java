package com.dellwyn.skyline.server.simulation.replication;

import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stands in for control, and asks for more than control does: any 1, 2, 3 or 5 nodes, also in the middle of a move.
 * Like control, it removes a silent voter of three, lets that node keep its replica, and adds it back.
 */
final class PlacementModel {
    static final List<Integer> SEED_NODE_IDS = List.of(1, 2, 3);

    /**
     * Where one group runs.
     *
     * @param hosts the targets, and the former targets until the move is complete
     * @param suspended the removed voters that keep their replicas
     */
    record Placement(
            List<Integer> initial,
            List<Integer> targets,
            List<Integer> hosts,
            List<Integer> suspended,
            boolean moving) {
        boolean keepsReplica(int nodeId) {
            return hosts.contains(nodeId) || suspended.contains(nodeId);
        }
    }

    private final Simulation simulation;
    private final int nodeCount;
    private final List<Integer> sizes;

    /** By version, then by group. */
    private final List<List<Placement>> views = new ArrayList<>();

    /** By group, the nodes that may be its only voter. */
    private final List<Set<Integer>> soleVoterIds = new ArrayList<>();

    private final Map<Integer, Integer> savedVersions = new HashMap<>();
    private boolean frozen;

    PlacementModel(Simulation simulation, int nodeCount, int groupCount) {
        this.simulation = simulation;
        this.nodeCount = nodeCount;
        List<List<Integer>> sizeChoices =
                List.of(List.of(1, 2, 3, 5), List.of(1, 2, 3), List.of(2, 3), List.of(3), List.of(3, 5));
        sizes = simulation.drawElement(sizeChoices).stream()
                .filter(size -> size <= nodeCount)
                .toList();
        List<Placement> first = new ArrayList<>();
        for (int groupId = 0; groupId < groupCount; groupId++) {
            List<Integer> nodeIds = drawNodes(List.of());
            first.add(new Placement(nodeIds, nodeIds, nodeIds, List.of(), false));
            soleVoterIds.add(new TreeSet<>(nodeIds.size() == 1 ? nodeIds : List.of()));
        }
        views.add(first);
        simulation.log("placements %s", first);
    }

    int getVersion() {
        return views.size() - 1;
    }

    List<Placement> getView(int version) {
        return views.get(version);
    }

    boolean mayBeSoleVoter(int nodeId) {
        return soleVoterIds.stream().anyMatch(nodeIds -> nodeIds.contains(nodeId));
    }

    boolean mayHaveSoleVoter() {
        return soleVoterIds.stream().anyMatch(nodeIds -> !nodeIds.isEmpty());
    }

    /** Starts no more moves. */
    void freeze() {
        frozen = true;
    }

    void onViewSaved(int nodeId, int version) {
        savedVersions.put(nodeId, version);
    }

    /** A sole voter relies on another seed for the view with which its group grows (docs/dev/rejoin.md). */
    boolean mayChangeMembers(int groupId) {
        return soleVoterIds.get(groupId).isEmpty()
                || SEED_NODE_IDS.stream()
                                .filter(nodeId -> savedVersions.getOrDefault(nodeId, -1) == getVersion())
                                .count()
                        >= 2;
    }

    void startRandomMove(int groupId) {
        Placement current = getPlacement(groupId);
        if (!current.moving() || simulation.drawBoolean(0.2)) {
            startMove(groupId, drawNodes(simulation.drawBoolean(0.85) ? current.targets() : List.of()), List.of());
        }
    }

    void onVoterSilent(int groupId, int nodeId) {
        Placement current = getPlacement(groupId);
        if (current.targets().size() == 3 && current.targets().contains(nodeId)) {
            startMove(
                    groupId,
                    current.targets().stream().filter(id -> id != nodeId).toList(),
                    List.of(nodeId));
        }
    }

    void onNodeReported(int nodeId) {
        for (int groupId = 0; groupId < soleVoterIds.size(); groupId++) {
            Placement current = getPlacement(groupId);
            if (!current.moving() && current.suspended().contains(nodeId)) {
                startMove(groupId, unite(current.targets(), List.of(nodeId)), List.of());
            }
        }
    }

    /** Records that the change which {@code placement} asked for is complete. */
    void onMembersChanged(int groupId, Placement placement) {
        if (placement.moving() && isCurrent(groupId, placement)) {
            Placement settled = new Placement(
                    placement.initial(), placement.targets(), placement.targets(), placement.suspended(), false);
            publish(groupId, settled);
            soleVoterIds.get(groupId).removeIf(nodeId -> !settled.targets().equals(List.of(nodeId)));
        }
    }

    @SuppressWarnings("ReferenceEquality") // An equal placement of a later move is another request.
    private boolean isCurrent(int groupId, Placement placement) {
        return getPlacement(groupId) == placement;
    }

    private Placement getPlacement(int groupId) {
        return views.getLast().get(groupId);
    }

    private void startMove(int groupId, List<Integer> targets, List<Integer> suspended) {
        if (!frozen) {
            Placement current = getPlacement(groupId);
            if (targets.size() == 1) {
                soleVoterIds.get(groupId).addAll(targets);
            }
            publish(
                    groupId,
                    new Placement(current.initial(), targets, unite(current.hosts(), targets), suspended, true));
        }
    }

    private void publish(int groupId, Placement placement) {
        List<Placement> view = new ArrayList<>(views.getLast());
        view.set(groupId, placement);
        views.add(view);
        simulation.log("view %d: group %d has %s", getVersion(), groupId, placement);
    }

    /** Returns random nodes, which are first taken from {@code preferredIds}, or from all but one of them. */
    private List<Integer> drawNodes(List<Integer> preferredIds) {
        List<Integer> retainedIds = new ArrayList<>(preferredIds);
        List<Integer> all =
                new ArrayList<>(IntStream.rangeClosed(1, nodeCount).boxed().toList());
        Collections.shuffle(retainedIds, simulation.getRandom());
        Collections.shuffle(all, simulation.getRandom());
        return unite(
                        retainedIds.subList(
                                retainedIds.isEmpty()
                                        ? 0
                                        : simulation.getRandom().nextInt(2),
                                retainedIds.size()),
                        all)
                .subList(0, simulation.drawElement(sizes));
    }

    private static List<Integer> unite(List<Integer> first, List<Integer> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
