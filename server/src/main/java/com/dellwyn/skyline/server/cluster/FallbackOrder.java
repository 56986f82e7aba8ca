package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Orders the fallbacks of one coordinator's zones by rendezvous hashing with bounded loads: no node is the first
 * fallback of more than its share, rounded up. Adding or removing a zone changes the order for few others. The nodes'
 * health is no input, so gateways and control agree on a failover although they learn of it at different times.
 */
final class FallbackOrder {
    private FallbackOrder() {}

    /** Returns a permutation of {@code nodeIds} for each of {@code zones}. */
    static Map<ZoneKey, List<Integer>> orderFallbacks(List<ZoneKey> zones, List<Integer> nodeIds) {
        Map<ZoneKey, Long> seeds = new HashMap<>();
        // Not hashCode(), which differs between processes for protobuf messages.
        zones.forEach(zone -> seeds.put(zone, (long) ZoneKeys.formatName(zone).hashCode() << Integer.SIZE));
        int maxZoneCount = Math.ceilDiv(zones.size(), Math.max(1, nodeIds.size()));
        Map<Integer, Integer> zoneCounts = new HashMap<>();
        Map<ZoneKey, List<Integer>> orders = new HashMap<>();
        for (ZoneKey zone :
                zones.stream().sorted(Comparator.comparing(seeds::get)).toList()) {
            long seed = seeds.getOrDefault(zone, 0L);
            List<Integer> order = new ArrayList<>(nodeIds);
            order.sort(Comparator.comparingLong(nodeId -> new SplittableRandom(seed + nodeId).nextLong()));
            order.stream()
                    .filter(nodeId -> zoneCounts.getOrDefault(nodeId, 0) < maxZoneCount)
                    .findFirst()
                    .ifPresent(nodeId -> {
                        order.remove(nodeId);
                        order.addFirst(nodeId);
                        zoneCounts.merge(nodeId, 1, Integer::sum);
                    });
            orders.put(zone, order);
        }
        return orders;
    }
}
