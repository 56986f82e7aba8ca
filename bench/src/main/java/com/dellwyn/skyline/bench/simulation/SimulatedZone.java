package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A zone and its queries. It checks every published cut, opening and move against the oracle. */
final class SimulatedZone {
    private static final int MAX_QUERY_COUNT = 14;

    final Tile tile;
    final String equipment;
    final Zone engine;
    private final SplittableRandom random;
    private final Scenario scenario;
    private final SimulatedLogs logs;
    private final List<SimulatedQuery> queries = new ArrayList<>();
    private long[] cut;
    private Oracle oracle = new Oracle();
    private int verifiedCount;

    SimulatedZone(SplittableRandom random, Scenario scenario, SimulatedLogs logs, Zone.Upstream upstream) {
        this.random = random;
        this.scenario = scenario;
        this.logs = logs;
        tile = scenario.drawTile();
        equipment = random.nextInt(6) == 0 ? "reefer" : "";
        engine = new Zone(
                tile, logs.getPartitionCount(), random.nextInt(4) == 0 ? 1 : Zone.DEFAULT_RESERVE_DEPTH, upstream);
        cut = new long[logs.getPartitionCount()];
    }

    int getVerifiedCount() {
        return verifiedCount;
    }

    boolean isCurrent() {
        for (int partition = 0; partition < cut.length; partition++) {
            if (cut[partition] != logs.getLog(partition).size()) {
                return false;
            }
        }
        return engine.isConsistent();
    }

    void advanceCut() {
        long[] newCut = engine.advanceCut();
        if (newCut == null) {
            return;
        }
        for (int partition = 0; partition < cut.length; partition++) {
            if (newCut[partition] < cut[partition]) {
                throw new AssertionError("cut went from " + Arrays.toString(cut) + " to " + Arrays.toString(newCut));
            }
        }
        cut = newCut;
        oracle = logs.createOracle(cut);
        queries.forEach(this::verifyAnswer);
        while (queries.size() < MAX_QUERY_COUNT / 3) {
            openQuery();
        }
    }

    /** Opens, moves or closes a query. */
    void changeQueries() {
        if (queries.isEmpty() || !engine.isConsistent()) {
            return;
        }
        int choice = random.nextInt(6);
        SimulatedQuery query = queries.get(random.nextInt(queries.size()));
        if (choice == 0) {
            queries.remove(query);
            query.close();
        } else if (choice < 3 && queries.size() < MAX_QUERY_COUNT) {
            openQuery();
        } else {
            query.move(scenario.drawQuery(tile, equipment, query.getRequest().getIncludeDetails()));
            verifyAnswer(query);
        }
    }

    private void openQuery() {
        var request = scenario.drawQuery(tile, equipment, random.nextInt(5) == 0).toBuilder();
        if (!queries.isEmpty() && random.nextInt(4) == 0) {
            request.setPickup(queries.getLast().getRequest().getPickup());
        }
        queries.add(new SimulatedQuery(engine, request.build()));
        verifyAnswer(queries.getLast());
    }

    private void verifyAnswer(SimulatedQuery query) {
        query.verifyAnswer(oracle);
        verifiedCount++;
    }
}
