package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.dense.DenseWork;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.storage.BlockStore;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.stream.CutChanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The engine of one zone: a {@link ZoneAssembler} that turns the candidate streams into {@link CutChanges}, and an evaluator
 * that keeps the answers exact at the last applied cut. Not thread-safe.
 */
public final class Zone {
    /** A batch, the arrays of its trucks and their entries in the assembler's tables. */
    public static final long PEAK_BYTES_PER_BATCH_BYTE = 4;

    /** The assembler's tables of ids, origins, digests and filters. MemoryUsageTest compares it with their arrays. */
    private static final long ASSEMBLER_BYTES_PER_SLOT = 80;

    /** The buffers and tables whose sizes do not follow the number of slots. */
    private static final long FIXED_BYTES = 1 << 20;

    /** What a new slot takes, besides its truck, by the end of the first wave of certificates. */
    private static final long NEW_SLOT_BYTES = 400;

    /** The header and padding of each truck in a {@link CutChanges}, and its elements of the arrays. */
    private static final long ENTRY_BYTES_PER_TRUCK = 32;

    private final ZoneAssembler assembler;
    private final Tile tile;
    private final boolean isNearby;
    private final Parallelism parallelism;
    private final ZoneTrucks trucks = new ZoneTrucks();
    private final MemoryBudget budget;
    private final Prefetcher prefetcher = new Prefetcher();

    /** Null until its first use, because hundreds of zones may wait for their turn to load. */
    private @Nullable AnswerEvaluator evaluator;

    /** Copies of the assembler's numbers, because another thread may use it while the evaluator reports. */
    private int assemblerSlotLimit;

    private long unpublishedBytes;

    /** The {@link CutChanges} that are being applied. */
    private long entryBytes;

    /** What has been reserved since the last report. */
    private long reservedBytes;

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
        this(tile, "", partitionCount, settings, upstream, parallelism, budget);
    }

    /** {@code selector} is that of the zone's subscriptions. Only with {@link NearbyTrucks#SELECTOR} may queries have their own. */
    public Zone(
            Tile tile,
            String selector,
            int partitionCount,
            ZoneAssembler.Settings settings,
            Upstream upstream,
            Parallelism parallelism,
            MemoryBudget budget) {
        isNearby = selector.equals(NearbyTrucks.SELECTOR);
        this.budget = budget;
        this.tile = tile;
        this.parallelism = parallelism;
        assembler = new ZoneAssembler(
                new Area(tile),
                partitionCount,
                TruckSelector.isUnpruned(selector) ? settings.withFilterDepth(0) : settings,
                trucks.current,
                upstream);
        trucks.current.setAllocationListener(this::reserveStoreArray);
        assembler.setBatchListener(byteCount -> {
            reportLoadingUsage();
            // The report includes the batch itself.
            addReservation((PEAK_BYTES_PER_BATCH_BYTE - 1) * byteCount);
        });
    }

    /** Returns the assembler. Each cut that it assembles must go to {@link #applyChanges} before its next call. */
    public ZoneAssembler getAssembler() {
        return assembler;
    }

    /** Assembles and applies the next cut, and returns its changes. Returns null, with unchanged answers, if there is none. */
    public @Nullable CutChanges advanceCut() {
        CutChanges changes = assembler.assembleCut();
        reportLoadingUsage();
        if (changes != null) {
            applyChanges(changes);
        }
        return changes;
    }

    /** Reports the batches and candidates that the assembler has collected, if they have changed. Call it after each assembly. */
    public void reportLoadingUsage() {
        if (reservedBytes == 0
                && assemblerSlotLimit == assembler.getSlotLimit()
                && unpublishedBytes == assembler.countUnpublishedBytes()) {
            return;
        }
        assemblerSlotLimit = assembler.getSlotLimit();
        unpublishedBytes = assembler.countUnpublishedBytes();
        if (evaluator == null) {
            reportUsage(MemoryBudget.Usage.NONE);
        } else {
            evaluator.checkMemory(0);
        }
    }

    /** Moves the answers to the cut of {@code changes}, and sends their changes to their sinks. */
    public void applyChanges(CutChanges changes) {
        reserveChanges(changes);
        trucks.current.reserveIfEmpty(changes.trucks());
        IntArrayList slots = IntArrayList.wrap(changes.slots());
        for (int index = 0; index < changes.slots().length; index++) {
            trucks.current.prefetch(prefetcher, slots, index, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            if (!trucks.current.holdsEqual(changes.slots()[index], changes.trucks()[index])) {
                obtainEvaluator().putTruck(changes.slots()[index], changes.trucks()[index]);
            }
        }
        obtainEvaluator().updateAnswers();
        entryBytes = 0;
        obtainEvaluator().checkMemory(0);
        hasCut = true;
    }

    /**
     * From now on, builds every certificate again at each cut. It is off because it gains nothing: turn it on only to
     * measure what events save. See journal/comparisons.md.
     */
    public void disableEvents() {
        findCertifier().ifPresent(ZoneEvaluator::disableEvents);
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
        newQueries.forEach(query -> requireServable(query.parameters));
        obtainEvaluator().openQueries(newQueries);
    }

    /** Like {@link #openQueries}, for queries whose clients hold their answers at the published cut. */
    public void resumeQueries(List<Query> queries) {
        requireConsistent();
        obtainEvaluator().resumeQueries(queries);
    }

    /** Sends the difference to the query's sink, under the conditions of {@link #openQuery}. */
    public void moveQuery(Query query, QueryParameters parameters) {
        moveQueries(List.of(new QueryMove(query, parameters)));
    }

    /** The same for several different queries. Their sinks may be called concurrently, each by one thread. */
    public void moveQueries(List<QueryMove> moves) {
        requireConsistent();
        obtainEvaluator().moveQueries(moves);
    }

    /** Returns the cores that a query would take beyond an ordinary one, which is 0 for nearly all. */
    public double estimateExtraCores(QueryParameters parameters) {
        requireConsistent();
        return obtainEvaluator().estimateExtraCores(parameters);
    }

    public void closeQuery(Query query) {
        obtainEvaluator().closeQuery(query);
    }

    /** Evaluates any candidate against the other trucks, under the conditions of {@link #openQuery}. */
    public Explanation explainTruck(byte[] truck, QueryParameters parameters) {
        requireConsistent();
        return Explanation.compute(trucks.current, truck, parameters);
    }

    public int getQueryCount() {
        return evaluator == null ? 0 : evaluator.getQueryCount();
    }

    public int getDenseTruckCount() {
        return evaluator instanceof ZoneEvaluator certifier ? certifier.getDenseTruckCount() : 0;
    }

    /** Returns the work of the evaluator of dense trucks so far. */
    public DenseWork getDenseWork() {
        return findCertifier().orElseThrow().getDenseWork();
    }

    /** See {@link ZoneEvaluator#countWindowRefills}. */
    public long countWindowRefills() {
        return findCertifier().map(ZoneEvaluator::countWindowRefills).orElse(0L);
    }

    /** Returns how many dominance-change events have changed a certificate. */
    public long countEvents() {
        return findCertifier().map(ZoneEvaluator::countEvents).orElse(0L);
    }

    /** Returns the evaluator if it is the one with certificates. */
    private Optional<ZoneEvaluator> findCertifier() {
        return obtainEvaluator() instanceof ZoneEvaluator certifier ? Optional.of(certifier) : Optional.empty();
    }

    private AnswerEvaluator obtainEvaluator() {
        if (evaluator == null) {
            MemoryBudget evaluatorBudget = new MemoryBudget() {
                @Override
                public void checkUsage(Usage usage) {
                    reportUsage(usage);
                }

                @Override
                public long getCacheLimitBytes() {
                    return budget.getCacheLimitBytes();
                }

                @Override
                public void reserveArray(long arrayBytes, long otherBytes) {
                    budget.reserveArray(arrayBytes, reservedBytes + otherBytes);
                }
            };
            evaluator = isNearby
                    ? new FrontierEvaluator(trucks, parallelism, SizeLimits.DEFAULT, evaluatorBudget)
                    : new ZoneEvaluator(tile, parallelism, WorkLimits.DEFAULT, trucks, evaluatorBudget);
        }
        return evaluator;
    }

    private void reserveChanges(CutChanges changes) {
        int slotLimit = trucks.current.getSlotLimit();
        long newSlotBytes = 0;
        for (int index = 0; index < changes.slots().length; index++) {
            byte[] truck = changes.trucks()[index];
            if (truck != null) {
                entryBytes += ENTRY_BYTES_PER_TRUCK + truck.length;
                newSlotBytes += changes.slots()[index] < slotLimit
                        ? 0
                        : isNearby ? CriteriaTree.BYTES_PER_TRUCK : NEW_SLOT_BYTES;
            }
        }
        addReservation(entryBytes + newSlotBytes);
    }

    private void addReservation(long byteCount) {
        reservedBytes += byteCount;
        budget.reserveBytes(reservedBytes);
    }

    /** A later reservation includes only the growth of the store, because the array may replace another. */
    private void reserveStoreArray(int length, int replacedLength) {
        long arrayBytes = BlockStore.roundToRegions(length);
        budget.reserveArray(arrayBytes, reservedBytes);
        reservedBytes += Math.max(0, arrayBytes - BlockStore.roundToRegions(replacedLength));
    }

    /** Reports the evaluator's {@code usage} with the assembler's, which ends all reservations. */
    private void reportUsage(MemoryBudget.Usage usage) {
        long assemblerBytes =
                FIXED_BYTES + ASSEMBLER_BYTES_PER_SLOT * Math.max(assemblerSlotLimit, trucks.current.getSlotLimit());
        reservedBytes = 0;
        budget.checkUsage(new MemoryBudget.Usage(
                usage.truckBytes() + assemblerBytes,
                usage.queryBytes(),
                usage.batchBytes() + unpublishedBytes + entryBytes));
    }

    private void requireServable(QueryParameters parameters) {
        if (!isNearby && !parameters.selector().selectsAll()) {
            throw new IllegalArgumentException("only a zone of nearby trucks serves a query with its own selector");
        }
    }

    private void requireConsistent() {
        if (!hasCut) {
            throw new IllegalStateException("the zone has no cut yet");
        }
    }
}
