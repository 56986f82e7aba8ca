package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Subscribe;
import java.util.Set;
import java.util.function.Predicate;

/** Tests a truck against the equipment, the tags and the carriers of a query. */
final class QueryFilter implements Predicate<OracleTruck> {
    private final String equipment;
    private final Set<String> requiredTags;
    private final boolean hasOnlyCarriers;
    private final Set<String> onlyCarriers;
    private final Set<String> excludedCarriers;

    QueryFilter(Subscribe query) {
        equipment = Units.normalizeEquipment(query.getEquipment());
        requiredTags = Units.normalizeTags(query.getRequireTags());
        hasOnlyCarriers = query.hasOnlyCarriers();
        onlyCarriers = Set.copyOf(query.getOnlyCarriers().getNamesList());
        excludedCarriers = Set.copyOf(query.getExcludeCarriers().getNamesList());
    }

    @Override
    public boolean test(OracleTruck truck) {
        return (equipment.isEmpty() || truck.equipment.equals(equipment))
                && (requiredTags.isEmpty() || truck.tags.containsAll(requiredTags))
                && (!hasOnlyCarriers || onlyCarriers.contains(truck.carrierId))
                && (excludedCarriers.isEmpty() || !excludedCarriers.contains(truck.carrierId));
    }
}
