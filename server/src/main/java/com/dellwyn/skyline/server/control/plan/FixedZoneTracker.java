package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.FixedZonePlacement;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Selects the {@link FixedZones} that control places: those whose queries last. Each change is a new version of the state. */
final class FixedZoneTracker {
    private record UseKey(ZoneKey zone) {}

    private record IdleKey(ZoneKey zone) {}

    private static final long MIN_USE_MS = 3000;
    private static final long MAX_IDLE_MS = 30_000;

    /** Bounds the state. Further zones stay where their keys put them. */
    private static final int MAX_ZONE_COUNT = 500;

    private FixedZoneTracker() {}

    /** A zone that enters the list has the evaluators that it has had until then. */
    static List<FixedZonePlacement> listPlacements(StateView view, ZoneActivity activity, PlanHistory history) {
        Map<ZoneKey, FixedZonePlacement> placements = new LinkedHashMap<>();
        for (FixedZonePlacement placement : view.getState().getFixedZonesList()) {
            ZoneKey zone = placement.getZone();
            if (!history.hasPersisted(new IdleKey(zone), !activity.hasQueries(zone), MAX_IDLE_MS)) {
                placements.put(zone, placement);
            }
        }
        for (ZoneKey zone : activity.getFixedZones()) {
            if (history.hasPersisted(new UseKey(zone), activity.hasQueries(zone), MIN_USE_MS)
                    && placements.size() < MAX_ZONE_COUNT) {
                placements.computeIfAbsent(
                        zone,
                        _ -> FixedZonePlacement.newBuilder()
                                .setZone(zone)
                                .addAllNodeIds(view.findEvaluatorIds(zone))
                                .build());
            }
        }
        return List.copyOf(placements.values());
    }
}
