package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.router.UpdateValidator;
import java.util.List;

/** Validates the fields of a query that make up its {@link TruckSelector}. */
final class SelectorParser {
    static final int MAX_CARRIER_COUNT = 1_000;

    private SelectorParser() {}

    /** Returns {@code current} with the fields of {@code move}, or throws INVALID_ARGUMENT. */
    static TruckSelector applyMove(TruckSelector current, Move move) {
        TruckSelector baseSelector = move.getClearLimits() ? TruckSelector.ALL : current;
        if (!(move.hasEquipment()
                || move.hasRequireTags()
                || move.hasOnlyCarriers()
                || move.hasExcludeCarriers()
                || move.getClearOnlyCarriers())) {
            return baseSelector;
        }
        List<String> keptCarriers = move.getClearOnlyCarriers() ? null : baseSelector.getOnlyCarriers();
        return new TruckSelector(
                move.hasEquipment() ? Equipment.normalize(move.getEquipment()) : baseSelector.getEquipment(),
                move.hasRequireTags()
                        ? Equipment.normalizeTags(
                                "require_tags", move.getRequireTags().getNamesList())
                        : baseSelector.getRequiredTags(),
                move.hasOnlyCarriers() ? validateCarriers("only_carriers", move.getOnlyCarriers()) : keptCarriers,
                move.hasExcludeCarriers()
                        ? validateCarriers("exclude_carriers", move.getExcludeCarriers())
                        : baseSelector.getExcludedCarriers());
    }

    private static List<String> validateCarriers(String field, NameList carriers) {
        if (carriers.getNamesCount() > MAX_CARRIER_COUNT) {
            throw Statuses.createInvalidArgument("%s has %d entries, but must have at most %d"
                    .formatted(field, carriers.getNamesCount(), MAX_CARRIER_COUNT));
        }
        for (int index = 0; index < carriers.getNamesCount(); index++) {
            var _ = UpdateValidator.validateName(
                    field + "[" + index + "]", carriers.getNames(index), TruckLabels.MAX_CARRIER_BYTES);
        }
        return carriers.getNamesList();
    }
}
