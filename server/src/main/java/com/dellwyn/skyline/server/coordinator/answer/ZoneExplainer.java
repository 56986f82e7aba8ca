package com.dellwyn.skyline.server.coordinator.answer;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Rival;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.Explanation;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import com.dellwyn.skyline.server.proto.QuerySpec;
import java.util.ArrayList;
import java.util.List;

/** Answers "why not this truck?" from the candidates of a zone. */
public final class ZoneExplainer {
    private ZoneExplainer() {}

    public static ExplainResponse explainRecord(Zone zone, List<Long> cut, ExplainRecordRequest request) {
        QueryParameters parameters = GatewayQueries.toParameters(request.getSpec());
        Point pickup = parameters.pickup();
        byte[] truck = Candidate.fromRecord(Messages.toRecord(request.getTruck()));
        Explanation explanation = zone.explainTruck(truck, parameters);
        List<Rival> rivals = explanation.rivals().stream()
                .map(rival -> Rival.newBuilder()
                        .setTruck(Messages.toTruck(rival.truck()))
                        .setDominanceProbability(rival.dominanceProbability())
                        .setExpectedDistanceMiles(Candidate.computeExpectedMiles(rival.truck(), pickup))
                        .build())
                .toList();
        return ExplainResponse.newBuilder()
                .addAllCut(cut)
                .setTruck(request.getTruck())
                .setProbability(explanation.probability())
                .setExpectedDistanceMiles(Candidate.computeExpectedMiles(truck, pickup))
                .addAllRivals(rivals)
                .setRivalCount(explanation.rivalCount())
                .addAllExclusions(listExclusions(request.getSpec(), TruckRecord.getCriteria(truck), explanation))
                .build();
    }

    private static List<String> listExclusions(QuerySpec spec, long criteria, Explanation explanation) {
        List<String> fields = new ArrayList<>();
        if (!explanation.hasFixWithinRadius()) {
            fields.add("max_distance_miles");
        } else if (!explanation.reachesThreshold()) {
            fields.add("threshold");
        }
        if (spec.hasMaxPrice() && Criteria.getPrice(criteria) > spec.getMaxPrice()) {
            fields.add("max_price_per_mile");
        }
        if (Criteria.getRating(criteria) < spec.getMinRating()) {
            fields.add("min_rating");
        }
        if (Criteria.getHours(criteria) < spec.getMinHours()) {
            fields.add("min_hours_left");
        }
        return fields;
    }
}
