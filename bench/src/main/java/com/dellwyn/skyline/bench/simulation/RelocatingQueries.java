package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Queries that open, move, close and resume in groups, in any of several evaluators with the same trucks. Many are equal, and
 * many have a threshold at which rounding decides a membership.
 */
final class RelocatingQueries {
    private static final int MAX_QUERY_COUNT = 40;

    /** More than an evaluator adds between two of its delegations. */
    private static final int LARGE_GROUP_SIZE = 70;

    /** The distances from a threshold to the limits of membership and of tracking. */
    private static final double[] THRESHOLD_OFFSETS = {0, 2e-10, 5e-10, 5e-10, 5e-10, 8e-10};

    private final SplittableRandom random;
    private final RandomWindows windows;
    private final List<ZoneEvaluator> evaluators;
    private final Oracle oracle;
    private final Function<Boolean, Subscribe> requestSource;
    private final List<SimulatedQuery> queries = new ArrayList<>();
    private final Map<Query, ZoneEvaluator> evaluatorsByQuery = new HashMap<>();
    private final List<QueryMove> moves = new ArrayList<>();

    /** {@code requestSource} draws a request with or without details. */
    RelocatingQueries(
            SplittableRandom random,
            RandomWindows windows,
            List<ZoneEvaluator> evaluators,
            Oracle oracle,
            Function<Boolean, Subscribe> requestSource) {
        this.random = random;
        this.windows = windows;
        this.evaluators = evaluators;
        this.oracle = oracle;
        this.requestSource = requestSource;
    }

    /** Opens, moves, closes or resumes one group. */
    void changeQueries() {
        ZoneEvaluator target = evaluators.get(random.nextInt(evaluators.size()));
        double share = random.nextBoolean() ? random.nextDouble(0.2) : 1;
        List<SimulatedQuery> group =
                queries.stream().filter(_ -> random.nextDouble() < share).toList();
        int choice = random.nextInt(10);
        if (queries.isEmpty() || (choice < 3 && queries.size() < MAX_QUERY_COUNT)) {
            openQueries(target, random.nextInt(10) == 0 ? LARGE_GROUP_SIZE : random.nextInt(1, 12));
        } else if (choice < 4) {
            queries.remove(random.nextInt(queries.size())).close();
        } else if (choice < 6) {
            group.stream()
                    .filter(query -> isOpenIn(query, target))
                    .forEach(
                            query -> query.move(windows.drawMove(query.getRequest(), drawRequest(query.getRequest()))));
            target.moveQueries(moves);
            moves.clear();
        } else {
            List<Query> resumptions = new ArrayList<>();
            group.forEach(query -> query.resume(isOpenIn(query, target), resumptions::add));
            resumptions.forEach(query -> evaluatorsByQuery.put(query, target));
            target.resumeQueries(resumptions);
        }
    }

    /** Compares every accumulated answer with the oracle, and returns their number. */
    int verifyAnswers() {
        queries.forEach(query -> query.verifyAnswer(oracle));
        return queries.size();
    }

    private boolean isOpenIn(SimulatedQuery query, ZoneEvaluator evaluator) {
        return evaluator.equals(evaluatorsByQuery.get(query.getQuery()));
    }

    private void openQueries(ZoneEvaluator target, int queryCount) {
        List<Query> openings = new ArrayList<>();
        while (openings.size() < queryCount) {
            Subscribe template = queries.isEmpty() || random.nextInt(3) == 0
                    ? requestSource.apply(random.nextInt(5) == 0)
                    : queries.getLast().getRequest();
            queries.add(new SimulatedQuery(
                    windows.drawOpening(drawRequest(template)),
                    openings::add,
                    (query, parameters) -> moves.add(new QueryMove(query, parameters)),
                    query -> Objects.requireNonNull(evaluatorsByQuery.remove(query))
                            .closeQuery(query)));
            queries.getLast().acceptAnyRemoval();
        }
        openings.forEach(query -> evaluatorsByQuery.put(query, target));
        target.openQueries(openings);
    }

    /** Returns {@code template}, or a request with another pickup, another threshold or both. */
    private Subscribe drawRequest(Subscribe template) {
        Subscribe request = random.nextInt(3) == 0 ? requestSource.apply(template.getIncludeDetails()) : template;
        return random.nextInt(3) == 0 ? request : drawBorderlineThreshold(request, oracle, random);
    }

    /** Returns {@code request} with a threshold at or just above the probability of one of its uncertain members, if it has any. */
    static Subscribe drawBorderlineThreshold(Subscribe request, Oracle oracle, SplittableRandom random) {
        List<Double> probabilities =
                oracle.computeAnswer(request.toBuilder().setThreshold(0.01).build()).getMembers().values().stream()
                        .filter(probability -> probability < 0.99)
                        .sorted()
                        .toList();
        if (probabilities.isEmpty()) {
            return request;
        }
        double offset = THRESHOLD_OFFSETS[random.nextInt(THRESHOLD_OFFSETS.length)];
        return request.toBuilder()
                .setThreshold(probabilities.get(random.nextInt(probabilities.size())) + offset)
                .build();
    }
}
