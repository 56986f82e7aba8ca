package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A zone and its queries. It checks every published cut, opening and move against the oracle. */
final class SimulatedZone {
    private static final int MAX_QUERY_COUNT = 14;

    /** The mean number of cuts between two moves of the filters' reference. A real zone moves it only as it grows. */
    private static final int REFERENCE_MOVE_INTERVAL = 16;

    final Tile tile;
    final String equipment;
    final Zone engine;
    private final SplittableRandom random;
    private final Scenario scenario;
    private final RandomWindows windows;
    private final SimulatedLogs logs;
    private final List<SimulatedQuery> queries = new ArrayList<>();

    private long[] cut;
    private Oracle oracle = new Oracle();
    private int verifiedCount;

    SimulatedZone(
            SplittableRandom random, Scenario scenario, RandomWindows windows, SimulatedLogs logs, Upstream upstream) {
        this(random, scenario, windows, logs, upstream, scenario.drawTile(), random.nextInt(6) == 0 ? "reefer" : "");
    }

    private SimulatedZone(
            SplittableRandom random,
            Scenario scenario,
            RandomWindows windows,
            SimulatedLogs logs,
            Upstream upstream,
            Tile tile,
            String equipment) {
        this.random = random;
        this.scenario = scenario;
        this.windows = windows;
        this.logs = logs;
        this.tile = tile;
        this.equipment = equipment;
        var settings =
                new ZoneAssembler.Settings(random.nextBoolean() ? 2 : random.nextInt(1, 4), random.nextInt(1, 200));
        engine = new Zone(tile, logs.getPartitionCount(), settings, upstream);
        cut = new long[logs.getPartitionCount()];
    }

    /** Returns a zone, for this tile or its lower half, that loads from the partitions. */
    SimulatedZone createSuccessor(Upstream upstream) {
        double maxU = random.nextBoolean() || tile.maxU() - tile.minU() < 1e-7
                ? tile.maxU()
                : (tile.minU() + tile.maxU()) / 2;
        Tile part = new Tile(tile.face(), tile.minU(), maxU, tile.minV(), tile.maxV());
        return new SimulatedZone(random, scenario, windows, logs, upstream, part, equipment);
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
        if (random.nextInt(REFERENCE_MOVE_INTERVAL) == 0) {
            engine.getAssembler().moveReference(new Area(tile).getCorner(random.nextInt(Area.CORNER_COUNT)));
        }
        CutChanges changes = engine.getAssembler().assembleCut();
        if (changes != null) {
            engine.applyChanges(changes);
            verifyChanges(changes);
        }
    }

    private void verifyChanges(CutChanges changes) {
        long[] newCut = changes.cut();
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
            query.move(windows.drawMove(
                    query.getRequest(),
                    scenario.drawQuery(tile, equipment, query.getRequest().getIncludeDetails())));
            verifyAnswer(query);
        }
    }

    private void openQuery() {
        var request = scenario.drawQuery(tile, equipment, random.nextInt(5) == 0).toBuilder();
        if (!queries.isEmpty() && random.nextInt(4) == 0) {
            request.setPickup(queries.getLast().getRequest().getPickup());
        }
        queries.add(new SimulatedQuery(engine, windows.drawOpening(request.build())));
        verifyAnswer(queries.getLast());
    }

    private void verifyAnswer(SimulatedQuery query) {
        query.verifyAnswer(oracle);
        verifiedCount++;
    }
}
