package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.server.router.Fleet;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;

/** Makes a hold or a release for the subject of its request, and names it in the audit log. */
final class HoldCalls {
    private HoldCalls() {}

    static CompletableFuture<HoldResponse> holdTruck(Fleet fleet, HoldRequest request, ServiceRequestContext context) {
        setAuditTarget(context, request.getTruckId(), request.getHoldId());
        return fleet.holdTruck(request, AccessControl.getCaller(context));
    }

    static CompletableFuture<HoldResponse> releaseHold(
            Fleet fleet, ReleaseRequest request, ServiceRequestContext context) {
        setAuditTarget(context, request.getTruckId(), request.getHoldId());
        return fleet.releaseHold(request, AccessControl.getCaller(context));
    }

    private static void setAuditTarget(ServiceRequestContext context, String truckId, String holdId) {
        AuditLog.setTarget(context, "truck " + truckId + " hold " + holdId);
    }
}
