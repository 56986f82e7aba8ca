package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.Rival;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.Explanation;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.proto.ExplainRecordRequest;
import java.util.Comparator;
import java.util.List;

/** Answers "why not this truck?" from the candidates of a zone. */
final class Explainer {
    private static final int MAX_RIVAL_COUNT = 100;

    private Explainer() {}

    static ExplainResponse explainRecord(Zone zone, List<Long> cut, ExplainRecordRequest request) {
        Point pickup = Point.fromE7(request.getLatE7(), request.getLonE7());
        Ball pickupBall = Ball.encloseDirection(pickup.toDirection());
        byte[] truck = Candidate.fromRecord(Messages.toRecord(request.getTruck()));
        Explanation explanation = zone.explainTruck(truck, pickup);
        List<Rival> rivals = explanation.rivals().stream()
                .sorted(Comparator.comparingDouble((Explanation.Rival rival) -> -rival.dominanceProbability())
                        .thenComparingDouble(
                                rival -> Candidate.getBall(rival.truck()).computeChord(pickupBall)))
                .limit(MAX_RIVAL_COUNT)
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
                .build();
    }
}
