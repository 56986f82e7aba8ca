package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.bench.engine.SpanTimer.Cost;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.engine.zone.AnswerSink;
import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Compares two standbys of one zone on the same log: the passive table with the steps of its takeover, and an active
 * second evaluator. See journal/takeover.md.
 */
final class StandbyRun {
    /** The part of the log that a takeover replays. */
    private static final int TAIL_MS = 500;

    /** Cores are seconds of CPU time per virtual second. Each {@link Cost} is one step of a passive standby's takeover. */
    record Result(
            int candidateCount,
            int queryCount,
            double passiveCores,
            long passiveBytes,
            double activeCores,
            long activeBytes,
            Cost copy,
            Cost filters,
            Cost certificates,
            Cost queries,
            Cost tail) {}

    private final EngineCluster cluster;
    private final Tile tile;
    private final List<QueryParameters> queries;
    private final ZoneLogEntry firstCheckpoint;
    private final List<ZoneLogEntry> entries = new ArrayList<>();
    private final SpanTimer timer = new SpanTimer();
    private long evaluatorBytes;

    /** Records the log of the zone with {@code zoneIndex} from now on. */
    StandbyRun(EngineCluster cluster, int zoneIndex, List<QueryParameters> queries) {
        this.cluster = cluster;
        this.queries = queries;
        tile = cluster.getTile(zoneIndex);
        firstCheckpoint = Objects.requireNonNull(
                cluster.getZones().get(zoneIndex).getAssembler().createCheckpoint());
        cluster.setLogListener(zoneIndex, entries::add);
    }

    /** Measures both standbys on the recorded log, which has an entry every {@code tickMs}. */
    Result measureStandbys(int tickMs) {
        List<ZoneLogEntry> applied = entries.subList(0, Math.max(0, entries.size() - TAIL_MS / tickMs));
        List<ZoneLogEntry> tail = entries.subList(applied.size(), entries.size());
        double appliedSeconds = applied.size() * tickMs / 1e3;

        Zone active = createZone();
        active.applyEntry(firstCheckpoint);
        resumeQueries(active);
        Cost activeCost = timer.timeStep(() -> applied.forEach(active::applyEntry));
        long activeBytes = evaluatorBytes;

        ZoneTable table = new ZoneTable(0);
        table.applyEntry(firstCheckpoint);
        Cost passiveCost = timer.timeStep(() -> applied.forEach(table::applyEntry));

        Zone zone = createZone();
        return new Result(
                table.getTruckCount(),
                queries.size(),
                passiveCost.cpuSeconds() / appliedSeconds,
                table.countBytes(),
                activeCost.cpuSeconds() / appliedSeconds,
                activeBytes,
                timer.timeStep(table::copyTable),
                timer.timeStep(() -> {
                    zone.getAssembler().restoreTable(table);
                    tail.forEach(zone.getAssembler()::restoreEntry);
                    zone.getAssembler().startStreams();
                }),
                timer.timeStep(() -> zone.applyTable(table)),
                timer.timeStep(() -> resumeQueries(zone)),
                timer.timeStep(() -> tail.forEach(zone::applyEntry)));
    }

    private Zone createZone() {
        MemoryBudget meter = usage -> evaluatorBytes = usage.getTotalBytes();
        return new Zone(tile, firstCheckpoint.cut().length, ZoneAssembler.Settings.DEFAULT, cluster, timer, meter);
    }

    private void resumeQueries(Zone zone) {
        zone.resumeQueries(queries.stream()
                .map(parameters -> new Query(parameters, new DiscardingSink()))
                .toList());
    }

    private static final class DiscardingSink implements AnswerSink {
        @Override
        public void onUpsert(byte[] truck, double probability) {}

        @Override
        public void onRemoval(byte[] truck) {}

        @Override
        public void onChangesComplete() {}
    }
}
