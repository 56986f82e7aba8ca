package com.dellwyn.skyline.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FallbackOrderTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"9, 2", "2, 2", "7, 11", "30, 4", "3, 0"})
    void givesNoNodeMoreThanItsShare(int zoneCount, int nodeCount) {
        List<Integer> nodeIds = IntStream.range(0, nodeCount).boxed().toList();
        for (int trial = 0; trial < 20; trial++) {
            Map<ZoneKey, List<Integer>> orders = FallbackOrder.orderFallbacks(createZones(zoneCount), nodeIds);

            assertThat(orders.values())
                    .hasSize(zoneCount)
                    .allSatisfy(order -> assertThat(order).containsExactlyInAnyOrderElementsOf(nodeIds));
            assertThat(orders.values().stream()
                            .flatMap(order -> order.stream().limit(1))
                            .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()))
                            .values())
                    .allMatch(count -> count <= Math.ceilDiv(zoneCount, nodeCount));
        }
    }

    @Test
    void changesFewFallbacksWhenAZoneIsAdded() {
        List<Integer> nodeIds = List.of(1, 2, 3);
        int trialCount = 100;
        long changeCount = 0;
        for (int trial = 0; trial < trialCount; trial++) {
            List<ZoneKey> zones = createZones(8 + trial % 6);
            Map<ZoneKey, List<Integer>> before = FallbackOrder.orderFallbacks(zones.subList(1, zones.size()), nodeIds);
            Map<ZoneKey, List<Integer>> after = FallbackOrder.orderFallbacks(zones, nodeIds);
            changeCount += before.keySet().stream()
                    .filter(zone -> !before.get(zone).equals(after.get(zone)))
                    .count();
        }

        assertThat((double) changeCount / trialCount).isLessThan(1.5);
    }

    private List<ZoneKey> createZones(int zoneCount) {
        return random.doubles(zoneCount, -0.5, 0.4)
                .mapToObj(minU -> ZoneKeys.create(new Tile(0, minU, minU + 0.1, -0.1, 0.1), "", 0))
                .toList();
    }
}
