package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneKey;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The zones whose tiles are cells of a fixed grid, because the small tiles of the zone map would each repeat most of their trucks:
 * those of nearby trucks, and those of a selector that selects few. Every node derives their coordinators by rendezvous
 * hashing, so a first query waits for no decision. Control places those that stay in use, starting from these coordinators.
 */
public final class FixedZones {
    /** Up to this many trucks, one zone per cube face serves a shared selector. */
    public static final int MAX_TRUCK_COUNT = 300_000;

    /** A cell has up to 650 miles, so a truck is near about two. */
    private static final int NEARBY_CELLS_PER_EDGE = 12;

    private static final int MAX_ROUTE_LENGTH = 8;

    private FixedZones() {}

    /** {@code selector} is from a zone's key, and may be abbreviated. */
    public static boolean isFixed(String selector) {
        return TruckSelector.isUnpruned(selector);
    }

    static ZoneKey createKey(FacePoint pickup, String selector) {
        int cellCount = selector.equals(NearbyTrucks.SELECTOR) ? NEARBY_CELLS_PER_EDGE : 1;
        int column = findCell(pickup.u(), cellCount);
        int row = findCell(pickup.v(), cellCount);
        Tile tile = new Tile(
                pickup.face(),
                getEdge(column, cellCount),
                getEdge(column + 1, cellCount),
                getEdge(row, cellCount),
                getEdge(row + 1, cellCount));
        return ZoneKeys.create(tile, selector, 0);
    }

    /** Nodes that are down, leaving or slow are the last fallbacks. */
    static ZoneRoute createRoute(ZoneKey zone, ClusterState state) {
        ZoneKey abbreviatedZone = zone.toBuilder()
                .setSelector(ZoneKeys.abbreviateSelector(zone.getSelector()))
                .build();
        Tile tile = ZoneKeys.getTile(zone);
        long zoneHash = List.of(abbreviatedZone.getSelector(), tile.face(), tile.minU(), tile.minV())
                .hashCode();
        List<Member> coordinators = state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, Roles.COORDINATOR))
                .sorted(Comparator.comparing(Member::getDown)
                        .thenComparing(FixedZones::isLeavingOrSlow)
                        .thenComparingLong(
                                member -> HashCommon.murmurHash3(zoneHash << Integer.SIZE | member.getNodeId())))
                .toList();
        List<Integer> evaluatorIds = state.getFixedZonesList().stream()
                .filter(placement -> placement.getZone().equals(abbreviatedZone))
                .flatMap(placement -> placement.getNodeIdsList().stream())
                .filter(nodeId -> StateView.findMember(state, nodeId)
                        .filter(member -> !member.getDown() && !member.getStopping())
                        .isPresent())
                .toList();
        if (evaluatorIds.isEmpty()) {
            evaluatorIds = selectEvaluatorIds(coordinators, state.getZoneReplicaCount());
        }
        return new ZoneRoute(
                zone,
                evaluatorIds,
                Stream.concat(evaluatorIds.stream(), coordinators.stream().map(Member::getNodeId))
                        .distinct()
                        .limit(MAX_ROUTE_LENGTH)
                        .toList());
    }

    /** Takes the first of {@code coordinators}, and up to {@code evaluatorCount} in all from different lanes. */
    private static List<Integer> selectEvaluatorIds(List<Member> coordinators, int evaluatorCount) {
        List<Member> evaluators = new ArrayList<>();
        for (Member member : coordinators) {
            if (evaluators.isEmpty()
                    || (evaluators.size() < evaluatorCount
                            && !member.getDown()
                            && !isLeavingOrSlow(member)
                            && evaluators.stream().noneMatch(other -> other.getLane() == member.getLane()))) {
                evaluators.add(member);
            }
        }
        return evaluators.stream().map(Member::getNodeId).toList();
    }

    private static boolean isLeavingOrSlow(Member member) {
        return member.getDraining() || member.getStopping() || member.getSlow();
    }

    /** Compares with the edges themselves, so that rounding cannot select a cell that lacks {@code coordinate}. */
    private static int findCell(double coordinate, int cellCount) {
        int cell = 0;
        while (cell + 1 < cellCount && coordinate >= getEdge(cell + 1, cellCount)) {
            cell++;
        }
        return cell;
    }

    private static double getEdge(int index, int cellCount) {
        return 2.0 * index / cellCount - 1;
    }
}
