package com.dellwyn.skyline.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FixedZonesTest {
    private static final List<Member> MEMBERS = IntStream.range(0, 6)
            .mapToObj(nodeId -> Member.newBuilder()
                    .setNodeId(nodeId)
                    .setLane(nodeId % 3)
                    .addRoles(Roles.COORDINATOR)
                    .build())
            .toList();
    private static final List<ZoneKey> ZONES = IntStream.range(0, 600)
            .mapToObj(index -> FixedZones.createKey(new FacePoint(0, 0, 0), TruckSelector.WHOLE_FACE_PREFIX + index))
            .toList();

    @Test
    void cellContainsAPickupOnItsEdge() {
        for (int index = 0; index <= 12; index++) {
            double edge = index / 6.0 - 1;
            for (double u : new double[] {Math.max(-1, Math.nextDown(edge)), edge, Math.min(1, Math.nextUp(edge))}) {
                FacePoint pickup = new FacePoint(2, u, -u);

                assertThat(ZoneKeys.getTile(FixedZones.createKey(pickup, NearbyTrucks.SELECTOR))
                                .contains(pickup))
                        .as("u = " + u)
                        .isTrue();
            }
        }
    }

    @Test
    void evaluatorsAreInDifferentLanesAndSpreadEvenly() {
        List<List<Integer>> routes = ZONES.stream()
                .map(zone -> FixedZones.createRoute(zone, createState(MEMBERS)).evaluatorIds())
                .toList();

        assertThat(routes).allMatch(nodeIds -> nodeIds.size() == 2 && nodeIds.get(0) % 3 != nodeIds.get(1) % 3);
        Map<Integer, Long> zoneCounts = routes.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
        assertThat(zoneCounts.values()).hasSize(6).allMatch(count -> count > 150 && count < 250);
    }

    @Test
    void lossOfANodeKeepsEveryOtherEvaluator() {
        List<Member> remaining = new ArrayList<>(MEMBERS);
        remaining.set(0, MEMBERS.getFirst().toBuilder().setDown(true).build());
        for (ZoneKey zone : ZONES) {
            List<Integer> survivorIds = FixedZones.createRoute(zone, createState(MEMBERS)).evaluatorIds().stream()
                    .filter(nodeId -> nodeId != 0)
                    .toList();

            assertThat(FixedZones.createRoute(zone, createState(remaining)).evaluatorIds())
                    .containsAll(survivorIds)
                    .doesNotContain(0)
                    .hasSize(2);
        }
    }

    @Test
    void abbreviatedSelectorStaysFixed() {
        String selector = TruckSelector.WHOLE_FACE_PREFIX + " +1:a".repeat(100);

        assertThat(ZoneKeys.abbreviateSelector(selector)).hasSizeLessThan(100).matches(FixedZones::isFixed);
    }

    @Test
    void abbreviatedSelectorHasTheSameEvaluators() {
        for (ZoneKey zone : ZONES) {
            String selector = zone.getSelector() + " +1:a".repeat(100);
            List<List<Integer>> routes = Stream.of(selector, ZoneKeys.abbreviateSelector(selector))
                    .map(text -> FixedZones.createRoute(
                                    zone.toBuilder().setSelector(text).build(), createState(MEMBERS))
                            .nodeIds())
                    .toList();

            assertThat(routes.getFirst()).isEqualTo(routes.getLast());
        }
    }

    private static ClusterState createState(List<Member> members) {
        return ClusterState.newBuilder()
                .addAllMembers(members)
                .setZoneReplicaCount(2)
                .build();
    }
}
