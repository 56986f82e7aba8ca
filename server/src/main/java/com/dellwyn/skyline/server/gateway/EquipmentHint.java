package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.model.Equipment;
import java.util.List;
import java.util.stream.Collectors;

/** Points out a misspelled equipment. Control only samples the fleet's names, so a rare one is no error. */
final class EquipmentHint {
    private static final int MAX_LISTED_COUNT = 20;

    private EquipmentHint() {}

    static SkylineResponse addHint(SkylineResponse response, SkylineRequest request, ClusterAdmin admin) {
        if (response.getTotalCount() > 0) {
            return response;
        }
        String equipment = Equipment.normalize(request.getEquipment());
        List<String> names = admin.getClusterLoad().getEquipmentNamesList();
        if (equipment.isEmpty() || names.contains(equipment)) {
            return response;
        }
        String known = names.stream().sorted().limit(MAX_LISTED_COUNT).collect(Collectors.joining(", "));
        return response.toBuilder()
                .setHint("equipment is \"%s\", which few or no trucks have%s"
                        .formatted(equipment, names.isEmpty() ? "" : "; the fleet's names include " + known))
                .build();
    }
}
