package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.router.Fleet;
import java.util.concurrent.CompletableFuture;

/** Adds to control's status what only the partitions know. */
final class FleetStatus {
    private FleetStatus() {}

    static CompletableFuture<StatusResponse> getStatus(ClusterAdmin admin, Fleet fleet) {
        if (!fleet.isRestoring()) {
            return admin.getStatus();
        }
        // The restore may have finished since the last probe.
        return admin.getStatus()
                .thenCombine(
                        fleet.confirmSequences().handle((_, _) -> fleet.isRestoring()),
                        (status, isRestoring) -> isRestoring
                                ? status.toBuilder()
                                        .addProblems(RestoreGate.RESTORING.getDescription())
                                        .build()
                                : status);
    }
}
