package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.dense.DenseWork;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The engine of one zone: a {@link ZoneAssembler} that turns the candidate streams into log entries, and an evaluator
 * that keeps the answers exact at the cut of the last applied entry. Not thread-safe.
 */
public final class Zone {
    /** The assembler's tables of ids, origins, digests and filters. MemoryUsageTest compares it with their arrays. */
    private static final long ASSEMBLER_BYTES_PER_SLOT = 80;

    /** The buffers and tables whose sizes do not follow the number of slots. */
    private static final long FIXED_BYTES = 2 << 20;

    private final ZoneAssembler assembler;
    private final ZoneEvaluator evaluator;
    private final MemoryBudget budget;
    private int reportedCandidateCount;
    private boolean hasCut;

    public Zone(Tile tile, int partitionCount, ZoneAssembler.Settings settings, Upstream upstream) {
        this(tile, partitionCount, settings, upstream, Parallelism.NONE, MemoryBudget.UNLIMITED);
    }

    public Zone(
            Tile tile,
            int partitionCount,
            ZoneAssembler.Settings settings,
            Upstream upstream,
            Parallelism parallelism,
            MemoryBudget budget) {
        this.budget = budget;
        evaluator = new ZoneEvaluator(
                tile, parallelism, WorkLimits.DEFAULT, usage -> budget.checkUsage(addAssembler(usage)));
        assembler = new ZoneAssembler(new Area(tile), partitionCount, settings, evaluator.trucks.current, upstream);
    }

    /** Returns the assembler. Each entry that it assembles must go to {@link #applyEntry} before its next call. */
    public ZoneAssembler getAssembler() {
        return assembler;
    }

    /** Assembles and applies the next entry, and returns it. Returns null, with unchanged answers, if there is none. */
    public @Nullable ZoneLogEntry advanceCut() {
        ZoneLogEntry entry = assembler.assembleCut();
        reportLoadingUsage();
        if (entry != null) {
            applyEntry(entry);
        }
        return entry;
    }

    /** Before the first cut, reports the candidates that the assembler has collected. Call it after each assembly. */
    public void reportLoadingUsage() {
        int candidateCount = assembler.getCandidateCount();
        if (!hasCut && candidateCount > reportedCandidateCount + reportedCandidateCount / 8) {
            reportedCandidateCount = candidateCount;
            budget.checkUsage(new MemoryBudget.Usage(
                    FIXED_BYTES + ASSEMBLER_BYTES_PER_SLOT * candidateCount + assembler.countUnpublishedBytes(), 0, 0));
        }
    }

    /** Makes the trucks of {@code table}, which it only reads, the first cut; see {@link ZoneAssembler#restoreTable}. */
    public void applyTable(ZoneTable table) {
        if (hasCut) {
            throw new IllegalStateException("a zone cannot apply a table after its first cut");
        }
        evaluator.trucks.putAll(table.getTrucks());
        evaluator.updateAnswers();
        hasCut = true;
    }

    /** Applies an entry of another zone's log; see {@link ZoneAssembler#restoreEntry}. */
    public void replayEntry(ZoneLogEntry entry) {
        assembler.restoreEntry(entry);
        applyEntry(entry);
    }

    /** Moves the answers to the cut of {@code entry}, and sends their changes to their sinks. */
    public void applyEntry(ZoneLogEntry entry) {
        evaluator.trucks.current.reserveIfEmpty(entry.trucks());
        for (int index = 0; index < entry.slots().length; index++) {
            if (!evaluator.trucks.current.holdsEqual(entry.slots()[index], entry.trucks()[index])) {
                evaluator.putTruck(entry.slots()[index], entry.trucks()[index]);
            }
        }
        evaluator.updateAnswers();
        hasCut = true;
    }

    /**
     * From now on, builds every certificate again at each cut. It is off because it gains nothing: turn it on only to
     * measure what events save. See journal/comparisons.md.
     */
    public void disableEvents() {
        evaluator.disableEvents();
    }

    /** Returns whether the zone has a cut, at which queries can open and move. */
    public boolean isConsistent() {
        return hasCut;
    }

    /** Sends the whole answer to {@code sink}. The zone must be consistent, and its tile must contain the pickup. */
    public Query openQuery(QueryParameters parameters, AnswerSink sink) {
        Query query = new Query(parameters, sink);
        openQueries(List.of(query));
        return query;
    }

    /** The same for several new queries. Their sinks may be called concurrently, each by one thread. */
    public void openQueries(List<Query> newQueries) {
        requireConsistent();
        evaluator.openQueries(newQueries);
    }

    /** Like {@link #openQueries}, for queries whose clients hold their answers at the published cut. */
    public void resumeQueries(List<Query> queries) {
        requireConsistent();
        evaluator.resumeQueries(queries);
    }

    /** Sends the difference to the query's sink, under the conditions of {@link #openQuery}. */
    public void moveQuery(Query query, QueryParameters parameters) {
        requireConsistent();
        evaluator.moveQuery(query, parameters);
    }

    /** The same for several different queries. Their sinks may be called concurrently, each by one thread. */
    public void moveQueries(List<QueryMove> moves) {
        requireConsistent();
        evaluator.moveQueries(moves);
    }

    /** Returns the cores that a query would take beyond an ordinary one, which is 0 for nearly all. */
    public double estimateExtraCores(QueryParameters parameters) {
        requireConsistent();
        return evaluator.estimateExtraCores(parameters);
    }

    public void closeQuery(Query query) {
        evaluator.closeQuery(query);
    }

    /** Evaluates any candidate against the other trucks, under the conditions of {@link #openQuery}. */
    public Explanation explainTruck(byte[] truck, QueryParameters parameters) {
        requireConsistent();
        return evaluator.explainTruck(truck, parameters);
    }

    public int getQueryCount() {
        return evaluator.getQueryCount();
    }

    public int getDenseTruckCount() {
        return evaluator.getDenseTruckCount();
    }

    /** Returns the work of the evaluator of dense trucks so far. */
    public DenseWork getDenseWork() {
        return evaluator.getDenseWork();
    }

    /** Returns how many dominance-change events have changed a certificate. */
    public long countEvents() {
        return evaluator.countEvents();
    }

    private MemoryBudget.Usage addAssembler(MemoryBudget.Usage usage) {
        long assemblerBytes = FIXED_BYTES + ASSEMBLER_BYTES_PER_SLOT * evaluator.trucks.current.getSlotLimit();
        return new MemoryBudget.Usage(usage.truckBytes() + assemblerBytes, usage.queryBytes(), usage.batchBytes());
    }

    private void requireConsistent() {
        if (!hasCut) {
            throw new IllegalStateException("the zone has no cut yet");
        }
    }
}
