package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.api.Move;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.bench.simulation.SimulatedQuery;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.Workload;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.Zone;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Runs the updates, queries and moves of a workload through an {@link EngineCluster}, and verifies sampled answers. */
final class SteadyRun {
    private static final int SAMPLED_QUERY_COUNT = 11;

    /** The consecutive steps from an applied update to the changes of the answers, and the pickup moves. */
    enum Stage {
        /** A partition prunes its trucks and seals its batches. */
        PARTITION,
        /** A zone decodes the batches, selects a cut and updates its filters. */
        ASSEMBLY,
        /** A zone updates its certificates and encodes the changes of its answers. */
        EVALUATION,
        MOVES
    }

    record Settings(
            int partitionCount,
            int zoneCount,
            int reserveDepth,
            int partitionTickMs,
            int zoneTickMs,
            int verifyIntervalMs) {}

    /**
     * The figures of one interval. Cores are seconds of CPU time per virtual second.
     *
     * @param slowestTicksMs by stage, the highest CPU time of one partition or zone in one tick
     * @param loadSeconds the CPU time to load the fleet and open the queries, before the first interval
     * @param entriesPerSecond the upserts and removals of all answers, those of pickup moves included
     * @param maxHoldMs the longest virtual time for which a zone held its cut for a refetch
     * @param laggingVerifiedCount how many of the verified answers were at a cut that excluded some entries
     */
    record Result(
            long endTimeMs,
            double partitionCores,
            double zoneCores,
            double moveCores,
            Map<Stage, Double> stageMicrosPerUpdate,
            Map<Stage, Double> slowestTicksMs,
            double shippedPerUpdate,
            double entriesPerSecond,
            double meanCandidateCount,
            int maxCandidateCount,
            double meanFilterCount,
            long refetchCount,
            long maxHoldMs,
            int verifiedCount,
            int laggingVerifiedCount,
            double loadSeconds,
            long updateCount,
            SortedMap<String, Long> workCounts) {}

    /**
     * One tick and its moves, in the zone where they would take longest on idle cores.
     *
     * @param gapMs the virtual time since the previous tick
     * @param refetchCount the zones that held their cuts
     */
    record SlowTick(long timeMs, long gapMs, long cpuMs, long spanMs, long refetchCount) {}

    /** The CPU time of some changes of leader, and the size of their snapshots. */
    record LeaderChangeResult(double partitionSeconds, double zoneSeconds, long snapshotByteCount) {}

    private final Workload workload;
    private final Settings settings;
    private final PartitionedFleet fleet;
    private final EngineCluster cluster;
    private final QueryGenerator queryGenerator;
    private final List<StandingQuery> queries;
    private final Map<String, StandingQuery> queriesById = new HashMap<>();
    private final Queue<StandingQuery> sampledQueries = new ArrayDeque<>();
    private final Queue<Move> pendingMoves = new ArrayDeque<>();
    private final CpuTimer partitionTimer = new CpuTimer();
    private final CpuTimer assemblyTimer = new CpuTimer();
    private final CpuTimer evaluationTimer = new CpuTimer();
    private final CpuTimer moveTimer = new CpuTimer();
    private final long[] holdsMs;
    private final double loadSeconds;
    private long timeMs;
    private long moveCount;

    SteadyRun(Workload workload, Settings settings) {
        this(workload, settings, new QueryShape());
    }

    SteadyRun(Workload workload, Settings settings, QueryShape shape) {
        this.workload = workload;
        this.settings = settings;
        fleet = new PartitionedFleet(workload, settings.partitionCount(), UnaryOperator.identity());
        CpuTimer loadTimer = new CpuTimer();
        cluster = new EngineCluster(fleet, settings.zoneCount(), settings.reserveDepth(), loadTimer);
        holdsMs = new long[cluster.getZones().size()];
        queryGenerator = new QueryGenerator(workload);
        // The cluster has no zones by selector, so every query is over all trucks.
        List<Subscribe> requests = queryGenerator.getQueries().stream()
                .filter(query ->
                        cluster.hasZone(SimulatedQuery.toParameters(query).pickup()))
                .map(query -> query.toBuilder()
                        .clearEquipment()
                        .clearRequireTags()
                        .clearOnlyCarriers()
                        .clearExcludeCarriers()
                        .build())
                .toList();
        queries = IntStream.range(0, requests.size())
                .mapToObj(index -> new StandingQuery(
                        cluster, shape.shapeQuery(requests.get(index), index), shape, index < SAMPLED_QUERY_COUNT))
                .toList();
        IntStream.range(0, requests.size())
                .forEach(index -> queriesById.put(requests.get(index).getQueryId(), queries.get(index)));
        StandingQuery.openQueries(queries, cluster, loadTimer);
        loadSeconds = loadTimer.drainSeconds();
        queries.stream().limit(SAMPLED_QUERY_COUNT).forEach(sampledQueries::add);
    }

    LeaderChangeResult replaceLeaders(int count) {
        long firstByteCount = cluster.countSnapshotBytes();
        CpuTimer leaderTimer = new CpuTimer();
        CpuTimer zoneTimer = new CpuTimer();
        cluster.replaceLeaders(fleet, count, leaderTimer, zoneTimer);
        return new LeaderChangeResult(
                leaderTimer.drainSeconds(), zoneTimer.drainSeconds(), cluster.countSnapshotBytes() - firstByteCount);
    }

    void disableEvents() {
        cluster.getZones().forEach(Zone::disableEvents);
    }

    /** Advances the virtual clock by {@code tickCount} zone ticks. Throws an AssertionError for a wrong answer. */
    Result runTicks(int tickCount) {
        long firstUpdateCount = fleet.getUpdateCount();
        long firstShippedCount = cluster.countShippedChanges();
        long firstRefetchCount = cluster.countRefetches();
        long firstEntryCount = countEntries();
        Map<String, Long> firstWorkCounts = WorkCounters.readCounts(cluster);
        long maxHoldMs = 0;
        int verifiedCount = 0;
        int laggingVerifiedCount = 0;
        for (int tick = 1; tick <= tickCount; tick++) {
            runTick(settings.zoneTickMs());
            maxHoldMs = Math.max(maxHoldMs, measureHoldMs());
            if (tick == tickCount || timeMs % settings.verifyIntervalMs() < settings.zoneTickMs()) {
                StandingQuery query = sampledQueries.remove();
                sampledQueries.add(query);
                query.verifyAnswer(fleet);
                verifiedCount++;
                laggingVerifiedCount += query.isCutCurrent() ? 0 : 1;
            }
        }
        double seconds = tickCount * (settings.zoneTickMs() / 1e3);
        var candidateCounts = cluster.getZones().stream()
                .mapToInt(zone -> zone.getAssembler().getCandidateCount())
                .summaryStatistics();
        SortedMap<String, Long> workCounts = WorkCounters.readCounts(cluster);
        workCounts.replaceAll((name, count) -> count - firstWorkCounts.getOrDefault(name, 0L));
        Map<Stage, Double> stageSeconds =
                Maps.toMap(EnumSet.allOf(Stage.class), stage -> getTimer(stage).drainSeconds());
        ToDoubleFunction<Stage> cores = stage -> Objects.requireNonNull(stageSeconds.get(stage)) / seconds;
        long updateCount = fleet.getUpdateCount() - firstUpdateCount;
        return new Result(
                timeMs,
                cores.applyAsDouble(Stage.PARTITION),
                cores.applyAsDouble(Stage.ASSEMBLY) + cores.applyAsDouble(Stage.EVALUATION),
                cores.applyAsDouble(Stage.MOVES),
                Maps.transformValues(stageSeconds, cpuSeconds -> 1e6 * cpuSeconds / Math.max(1, updateCount)),
                Maps.toMap(
                        EnumSet.allOf(Stage.class),
                        stage -> 1e3 * getTimer(stage).drainMaxSeconds()),
                (double) (cluster.countShippedChanges() - firstShippedCount) / updateCount,
                (countEntries() - firstEntryCount) / seconds,
                candidateCounts.getAverage(),
                candidateCounts.getMax(),
                cluster.getZones().stream()
                        .mapToInt(zone -> zone.getAssembler().getFilterCount())
                        .average()
                        .orElseThrow(),
                cluster.countRefetches() - firstRefetchCount,
                maxHoldMs,
                verifiedCount,
                laggingVerifiedCount,
                loadSeconds,
                updateCount,
                workCounts);
    }

    /**
     * Pauses the zones for {@code pauseMs}, and then runs for {@code seconds} with ticks that wait for the slowest zone's previous
     * one. Returns the ticks that were late or refetching, or took longer than their period, and verifies an answer at the end.
     */
    List<SlowTick> runClosedLoop(int pauseMs, int seconds) {
        List<SlowTick> slowTicks = new ArrayList<>();
        for (long endMs = timeMs + pauseMs + seconds * 1_000L, minGapMs = pauseMs; timeMs < endMs; ) {
            long previousMs = timeMs;
            SpanTimer.Cost[] costs = cluster.startSpans();
            runTick(minGapMs);
            SpanTimer.Cost slowest =
                    Collections.max(Arrays.asList(costs), Comparator.comparingDouble(SpanTimer.Cost::spanSeconds));
            minGapMs = Math.round(1e3 * slowest.spanSeconds());
            long refetchCount = cluster.getZones().stream()
                    .filter(zone -> zone.getAssembler().isRefetching())
                    .count();
            if (Math.max(timeMs - previousMs, minGapMs) > settings.zoneTickMs() || refetchCount > 0) {
                long cpuMs = Math.round(1e3 * slowest.cpuSeconds());
                slowTicks.add(new SlowTick(timeMs, timeMs - previousMs, cpuMs, minGapMs, refetchCount));
            }
        }
        sampledQueries.element().verifyAnswer(fleet);
        return slowTicks;
    }

    /** Returns the CPU time to encode one answer entry, from about {@code entryCount} of them in changes of 100. */
    double measureSecondsPerEntry(int entryCount) {
        List<byte[]> trucks = Arrays.stream(fleet.copyRecords(0))
                .filter(Objects::nonNull)
                .limit(100)
                .toList();
        int changeCount = entryCount / trucks.size();
        CpuTimer timer = new CpuTimer();
        timer.timeTask(() -> {
            for (int change = 0; change < changeCount; change++) {
                StandingQuery.encodeChange(trucks);
            }
        });
        return timer.drainSeconds() / changeCount / trucks.size();
    }

    private CpuTimer getTimer(Stage stage) {
        return switch (stage) {
            case PARTITION -> partitionTimer;
            case ASSEMBLY -> assemblyTimer;
            case EVALUATION -> evaluationTimer;
            case MOVES -> moveTimer;
        };
    }

    private long countEntries() {
        return queries.stream().mapToLong(StandingQuery::getEntryCount).sum();
    }

    /** Advances the clock by at least {@code minGapMs}, to the next zone tick. */
    private void runTick(long minGapMs) {
        long earliestMs = timeMs + minGapMs;
        do {
            if (++timeMs % settings.partitionTickMs() == 0) {
                List<PartitionedFleet.Entry> entries = fleet.advanceClock(timeMs);
                cluster.tickPartitions(timeMs, entries, partitionTimer);
            }
        } while (timeMs < earliestMs || timeMs % settings.zoneTickMs() != 0);
        cluster.tickZones(assemblyTimer, evaluationTimer);
        fleet.trimUndoLog(cluster.findOldestPublishedSequence());
        for (; moveCount < workload.getMovesPerSecond() * timeMs / 1e3; moveCount++) {
            pendingMoves.add(queryGenerator.createNextMove().move());
        }
        Map<Zone, List<QueryMove>> moves = new LinkedHashMap<>();
        moveTimer.timeTask(() -> pendingMoves.removeIf(move -> {
            StandingQuery query = queriesById.get(move.getQueryId());
            return query == null || query.tryMove(move.getPickup(), moves);
        }));
        moves.forEach((zone, zoneMoves) -> cluster.runStep(zone, moveTimer, () -> zone.moveQueries(zoneMoves)));
    }

    /** Returns the longest time for which one of the inconsistent zones has held its cut. */
    private long measureHoldMs() {
        Arrays.setAll(
                holdsMs,
                zone -> !cluster.getZones().get(zone).getAssembler().isRefetching()
                        ? 0
                        : holdsMs[zone] + settings.zoneTickMs());
        return Arrays.stream(holdsMs).max().orElseThrow();
    }
}
