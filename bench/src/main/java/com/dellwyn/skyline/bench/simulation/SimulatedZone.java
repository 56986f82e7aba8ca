package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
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
    private final RandomWindows windows;
    private final SimulatedLogs logs;
    private final List<SimulatedQuery> queries = new ArrayList<>();

    /** A checkpoint or the first entry, and the entries after it. */
    private final List<ZoneLogEntry> zoneLog = new ArrayList<>();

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

    /** Returns a zone, for this tile or its lower half, that has replayed a prefix of this one's log. */
    SimulatedZone createSuccessor(Upstream upstream) {
        double maxU = random.nextBoolean() || tile.maxU() - tile.minU() < 1e-7
                ? tile.maxU()
                : (tile.minU() + tile.maxU()) / 2;
        Tile part = new Tile(tile.face(), tile.minU(), maxU, tile.minV(), tile.maxV());
        SimulatedZone successor = new SimulatedZone(random, scenario, windows, logs, upstream, part, equipment);
        List<ZoneLogEntry> entries = zoneLog.subList(0, Math.max(0, zoneLog.size() - random.nextInt(3)));
        int tableEntryCount = Math.min(entries.size(), random.nextInt(1, 4));
        if (tableEntryCount > 0) {
            ZoneTable standby = new ZoneTable(0);
            entries.subList(0, tableEntryCount).forEach(standby::applyEntry);
            ZoneTable table = standby.copyTable();
            successor.engine.getAssembler().restoreTable(table);
            successor.engine.applyTable(table);
            successor.verifyEntry(table.createCheckpoint());
        }
        for (ZoneLogEntry entry : entries.subList(tableEntryCount, entries.size())) {
            successor.engine.replayEntry(entry);
            successor.verifyEntry(entry);
            if (random.nextInt(4) == 0) {
                successor.engine.getAssembler().startStreams();
            }
        }
        return successor;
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
        if (random.nextInt(8) == 0) {
            engine.getAssembler().startStreams();
        }
        ZoneLogEntry entry = engine.getAssembler().assembleCut();
        if (entry != null) {
            engine.applyEntry(entry);
            verifyEntry(entry);
        }
        ZoneLogEntry checkpoint = random.nextInt(8) == 0 ? engine.getAssembler().createCheckpoint() : null;
        if (checkpoint != null) {
            zoneLog.clear();
            zoneLog.add(checkpoint);
        }
    }

    private void verifyEntry(ZoneLogEntry entry) {
        zoneLog.add(entry);
        long[] newCut = entry.cut();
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
