package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.CoordinatorGrpc;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;

/**
 * Evaluates one truck for one query. A coordinator may have pruned the truck, so its record is read before and after
 * the evaluation: equal versions prove that the record is the truck's state at the evaluation's cut.
 */
final class ExplainService {
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long COORDINATOR_TIMEOUT_SECONDS = 10;

    private final Fleet fleet;
    private final WatchServices services;

    ExplainService(Fleet fleet, WatchServices services) {
        this.fleet = fleet;
        this.services = services;
    }

    /** Blocks the calling thread. */
    ExplainResponse explainTruck(ExplainRequest request) {
        QueryDefinition definition = QueryDefinition.parse(request);
        Cut minCut = Cut.parseMinCut(request.getMinCutList(), services.views().get());
        Cut confirmed = services.freshness().confirmCut().join();
        minCut.requireReachedBy(confirmed);
        minCut.requireSameOrigins(fleet);
        GetTruckResponse latest = fleet.getTruck(request.getTruckId()).join();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            GetTruckResponse read = latest;
            if (!request.hasThreshold()) {
                requireEquipment(read.getTruck(), definition.selector().getEquipment());
            }
            Cut requiredCut = minCut.uniteWith(
                            confirmed.getPrefix(services.views().get().getRegionCount()))
                    .uniteWith(Cut.create(
                            read.getPartition() + 1,
                            partition -> partition == read.getPartition() ? read.getSequence() : 0));
            ExplainResponse response;
            QueryDefinition admitted = services.selectorQuota().acquireSelector(definition);
            try {
                response = explainRecord(admitted, read.getTruck(), requiredCut);
            } finally {
                services.selectorQuota().releaseSelector(admitted);
            }
            latest = fleet.getTruck(request.getTruckId()).join();
            if (latest.getVersion() == read.getVersion()) {
                return completeResponse(response.toBuilder(), definition, request.hasThreshold(), confirmed);
            }
        }
        throw Status.ABORTED
                .withDescription("truck_id \"%s\" changed during each of %d evaluations"
                        .formatted(request.getTruckId(), MAX_ATTEMPT_COUNT))
                .asRuntimeException();
    }

    private ExplainResponse completeResponse(
            ExplainResponse.Builder response, QueryDefinition definition, boolean hasThreshold, Cut confirmed) {
        List<String> excludingFields =
                definition.selector().listExcludingFields(Messages.toRecord(response.getTruck()));
        if (!excludingFields.isEmpty()) {
            response.setProbability(0).addAllExclusions(excludingFields);
        }
        if (response.getTruck().hasAvailable() && !response.getTruck().getAvailable()) {
            response.setProbability(0).addExclusions("unavailable");
        }
        if (response.getTruck().getExpired()) {
            response.setProbability(0).addExclusions("expired");
        }
        if (response.getTruck().getHeld()) {
            response.setProbability(0).addExclusions("held");
        }
        if (hasThreshold) {
            response.setInAnswer(response.getExclusionsCount() == 0);
        }
        Cut cut = Cut.create(response.getCutCount(), response::getCut);
        return response.setStale(services.freshness().isStaleForCall(cut, confirmed))
                .build();
    }

    private ExplainResponse explainRecord(QueryDefinition definition, Truck truck, Cut minCut) {
        ClusterView.ZoneRoute route =
                services.views().get().findZone(definition.pickup(), definition.getZoneSelector(), 0);
        ExplainRecordRequest request = ExplainRecordRequest.newBuilder()
                .setZone(route.zone())
                .setSpec(definition.spec())
                .setTruck(truck)
                .addAllMinCut(minCut.toList())
                .build();
        Status lastFailure = Status.UNAVAILABLE;
        for (int nodeId : route.nodeIds()) {
            try {
                return CoordinatorGrpc.newBlockingStub(
                                services.channels().getChannel(nodeId, PeerChannels.Lane.REQUESTS))
                        .withDeadline(
                                services.runtime().createDeadline(Duration.ofSeconds(COORDINATOR_TIMEOUT_SECONDS)))
                        .explainRecord(request);
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
                    throw e;
                }
                lastFailure = e.getStatus();
            }
        }
        throw Status.UNAVAILABLE
                .withDescription("no coordinator of nodes %s evaluated the truck; the last failure was %s"
                        .formatted(route.nodeIds(), lastFailure.getCode()))
                .asRuntimeException();
    }

    private static void requireEquipment(Truck truck, String equipment) {
        if (!equipment.isEmpty() && !equipment.equals(truck.getEquipment())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("truck_id \"%s\" has equipment \"%s\", so it is in no answer for equipment \"%s\""
                            .formatted(truck.getTruckId(), truck.getEquipment(), equipment))
                    .asRuntimeException();
        }
    }
}
