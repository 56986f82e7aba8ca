package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.MemberOrder;
import com.dellwyn.skyline.api.ScoreWeights;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.simulation.SimulatedQuery;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Window;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that turn all queries of a steady run into windows, or give them details. See journal/windows.md. */
final class QueryShape {
    private static final ScoreWeights WEIGHTS = ScoreWeights.newBuilder()
            .setPricePerMile(1)
            .setRating(0.2)
            .setHoursLeft(0.02)
            .setDistanceMiles(0.005)
            .build();

    @Option(
            names = "--window-orders",
            split = ",",
            description = "Makes all queries windows, with these orders in turn.")
    List<MemberOrder> orders = List.of();

    @Option(names = "--window-limit", description = "The size of those windows.")
    int limit = 20;

    @Option(names = "--window-slack", description = "Unless 0, replaces the slack of those windows.")
    int slack;

    @Option(names = "--details", description = "Gives all queries details, and encodes them.")
    boolean hasDetails;

    /** Returns whether upserts are encoded with details. The workload's own few are not. */
    boolean encodesDetails() {
        return hasDetails || !orders.isEmpty();
    }

    Subscribe shapeQuery(Subscribe query, int index) {
        Subscribe.Builder shaped = query.toBuilder().setIncludeDetails(hasDetails || query.getIncludeDetails());
        if (!orders.isEmpty()) {
            shaped.setOrderBy(orders.get(index % orders.size()).getName())
                    .setScoreWeights(WEIGHTS)
                    .setLimit(limit);
        }
        return shaped.build();
    }

    QueryParameters toParameters(Subscribe request) {
        QueryParameters parameters = SimulatedQuery.toParameters(request);
        if (!request.hasLimit()) {
            return parameters;
        }
        Window window = SimulatedQuery.toWindow(request);
        return new QueryParameters(
                parameters.pickup(),
                parameters.threshold(),
                parameters.worstCriteria(),
                parameters.maxSquaredChord(),
                true,
                slack > 0 ? window.withSlack(slack) : window);
    }
}
