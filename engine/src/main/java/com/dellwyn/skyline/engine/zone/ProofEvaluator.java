package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the probabilities of one owner whose certificates are not sufficient, as the sum of its parts' shares. Several
 * may work at once: each holds back the rivals and the watches that its proofs need until {@link #flush}.
 */
final class ProofEvaluator {
    /** What a proof costs besides its products, in the units of {@link Probability#takeWork}. */
    private static final int WORK_PER_PROOF = 400;

    /** The shares of an unbeaten truck's parts are each rounded, so their sum may miss 1 in either direction. */
    private static final double MIN_CERTAIN_TOTAL = 1 - TruckRecord.MAX_FIX_COUNT * Math.ulp(1.0);

    private record Extension(int part, IntList rivals) {}

    private static final int NO_LANE = -1;
    private static final int MAX_PREFETCHED_RIVAL_COUNT = 24;

    private record WatchChange(
            int part, Query query, @Nullable Watch watch) {}

    /** Since {@link #loadOwner}. */
    final SavingEstimates.ProofWork work = new SavingEstimates.ProofWork();

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final PartProver prover;
    private final WorkMeter meter;
    private final BlockProver block;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final List<Extension> extensions = new ArrayList<>();
    private final List<WatchChange> watches = new ArrayList<>();

    private final Prefetcher prefetcher = new Prefetcher();
    private final IntArrayList prefetchedParts = new IntArrayList();
    private final Certificate view = new Certificate();

    // The loaded owner, by part.
    private final IntArrayList ownParts = new IntArrayList();
    private final List<Certificate> copies = new ArrayList<>();
    private final double[] bounds = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] unlistedSquaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final long[] liveSquaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final int[][] unlistedRivals = new int[TruckRecord.MAX_FIX_COUNT][];
    private int loadedOwner;
    private byte[] truck = buffer;

    /** The last evaluation of the loaded owner, whose total is exact unless it is below the cutoff of those parameters. */
    private @Nullable QueryParameters lastParameters;

    private double total;

    // The last block of pickups: by query its lane, by part and lane the bound that the list gives, and by part that
    // list's length.
    private final IntArrayList queryLanes = new IntArrayList();
    private final double[][] blockBounds = new double[TruckRecord.MAX_FIX_COUNT][PickupBlock.WIDTH];
    private final int[] appliedCounts = new int[TruckRecord.MAX_FIX_COUNT];

    ProofEvaluator(CertifiedFleet fleet, TruckOwners owners, PartTable parts, WorkLimits limits, WorkMeter meter) {
        this.meter = meter;
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        block = new BlockProver(fleet, owners, parts, work);
        prover = new PartProver(fleet, owners, parts, limits.maxProofCount(), work);
    }

    /** Selects the owner to evaluate. One that is absent or has a sufficient certificate is in no answer here. */
    void loadOwner(int owner) {
        loadedOwner = owner;
        ownParts.clear();
        lastParameters = null;
        work.clear();
        int firstPart = parts.getFirstPart(owner);
        if (firstPart == PartTable.NONE || fleet.isSufficient(firstPart)) {
            return;
        }
        truck = owners.readTruck(owner, false, buffer);
        for (int part = firstPart; part != PartTable.NONE; part = parts.getNextPart(part)) {
            if (copies.size() == ownParts.size()) {
                copies.add(new Certificate());
            }
            fleet.getCertificates().load(part, copies.get(ownParts.size()));
            ownParts.add(part);
        }
    }

    /** Prepares the evaluation of {@code upcomingOwners}, so that the cache misses of all overlap. */
    void prefetchOwners(IntArrayList upcomingOwners) {
        prefetchedParts.clear();
        for (int position = 0; position < upcomingOwners.size(); position++) {
            int part = parts.getFirstPart(upcomingOwners.getInt(position));
            if (part != PartTable.NONE) {
                prefetchedParts.add(part);
            }
        }
        for (int position = 0; position < prefetchedParts.size(); position += Prefetcher.GROUP_SIZE) {
            fleet.getCertificates().prefetch(prefetcher, prefetchedParts, position);
        }
        for (int position = 0, count = prefetchedParts.size(); position < count; position++) {
            fleet.getCertificates().view(prefetchedParts.getInt(position), view);
            view.collectRivals(MAX_PREFETCHED_RIVAL_COUNT, prefetchedParts);
        }
        view.releaseView();
        for (int position = 0; position < prefetchedParts.size(); position++) {
            prefetchedParts.set(position, parts.getOwner(prefetchedParts.getInt(position)));
        }
        for (int position = 0; position < prefetchedParts.size(); position += Prefetcher.GROUP_SIZE) {
            owners.trucks.current.prefetch(prefetcher, prefetchedParts, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
        }
    }

    /** Sets {@code values} to the result of {@link #evaluate} for each of {@code queries}. Equal pickups should be adjacent. */
    void evaluateQueries(List<Query> queries, DoubleArrayList values) {
        values.clear();
        while (values.size() < queries.size()) {
            if (ownParts.isEmpty() || queries.size() - values.size() < Evaluator.MIN_BLOCK_SIZE) {
                values.add(evaluate(queries.get(values.size())));
                continue;
            }
            boundBlock(queries, values.size());
            for (int position = 0; position < queryLanes.size(); position++) {
                Query query = queries.get(values.size());
                int lane = queryLanes.getInt(position);
                values.add(sumBounds(lane) < query.cutoff ? endWatches(query) : evaluate(query, lane));
            }
        }
    }

    /** Returns the probability of the loaded owner if it is a member of {@code query}, and otherwise 0. */
    double evaluate(Query query) {
        return evaluate(query, NO_LANE);
    }

    /** Fills the block with queries from index {@code first} on. A lane whose bounds reach its cutoff has all listed rivals. */
    private void boundBlock(List<Query> queries, int first) {
        work.blockCount++;
        block.pickups.clear();
        queryLanes.clear();
        for (int index = first, lane;
                index < queries.size() && (lane = block.pickups.addQuery(queries.get(index))) >= 0;
                index++) {
            queryLanes.add(lane);
        }
        boundLanes(block.pickups.getLanes(), 1.0 / ownParts.size());
        int openLanes = 0;
        for (int lane = 0; lane < block.pickups.size && ownParts.size() > 1; lane++) {
            openLanes |= sumBounds(lane) < block.pickups.cutoffs[lane] ? 0 : 1 << lane;
        }
        if (openLanes != 0) {
            boundLanes(openLanes, 0);
        }
        meter.addWork(loadedOwner, WORK_PER_PROOF + block.probability.takeWork());
    }

    private void boundLanes(int lanes, double cutoffShare) {
        for (int rank = 0; rank < ownParts.size(); rank++) {
            block.boundLanes(ownParts.getInt(rank), truck, copies.get(rank), lanes, cutoffShare, blockBounds[rank]);
            appliedCounts[rank] = copies.get(rank).getRivalCount();
        }
    }

    private double sumBounds(int lane) {
        double sum = 0;
        for (int rank = 0; rank < ownParts.size(); rank++) {
            sum += blockBounds[rank][lane];
        }
        return sum;
    }

    /** Returns the value of an owner that its lists exclude. */
    private double endWatches(Query query) {
        for (int rank = 0; rank < ownParts.size(); rank++) {
            endWatch(ownParts.getInt(rank), query);
        }
        return 0;
    }

    private double evaluate(Query query, int lane) {
        QueryParameters parameters = query.parameters;
        if (ownParts.isEmpty() || !parameters.admitsCriteria(truck)) {
            return 0;
        }
        if (!canReuseTotal(parameters)) {
            computeTotal(query, lane);
            lastParameters = parameters;
            meter.addWork(loadedOwner, WORK_PER_PROOF + prover.takeWork());
        }
        boolean isMember = total >= query.cutoff;
        for (int rank = 0; rank < ownParts.size(); rank++) {
            int part = ownParts.getInt(rank);
            long completeSquaredChord = isMember ? liveSquaredChords[rank] : Watch.NONE;
            long squaredChord = Math.max(unlistedSquaredChords[rank], completeSquaredChord);
            if (squaredChord != Watch.NONE) {
                Watch watch = new Watch(
                        query,
                        squaredChord,
                        completeSquaredChord,
                        unlistedRivals[rank],
                        fleet.getSizeLimits().maxWatchedRivalCount());
                watches.add(new WatchChange(part, query, watch));
            } else {
                endWatch(part, query);
            }
        }
        return !isMember ? 0 : total > MIN_CERTAIN_TOTAL ? 1 : total;
    }

    /** Call it when no worker runs. */
    void flush(WatchTable table) {
        extensions.forEach(extension -> fleet.extendCertificate(extension.part(), extension.rivals()));
        watches.forEach(change -> table.setWatch(change.part(), change.query(), change.watch()));
        extensions.clear();
        watches.clear();
        prover.forgetSearches();
    }

    private void endWatch(int part, Query query) {
        if (fleet.isWatching(part) && query.watchesByPart.containsKey(part)) {
            watches.add(new WatchChange(part, query, null));
        }
    }

    private boolean canReuseTotal(QueryParameters parameters) {
        return lastParameters != null
                && lastParameters.hasSameDisc(parameters)
                && (total >= lastParameters.getCutoff() || total < parameters.getCutoff());
    }

    private void computeTotal(Query query, int lane) {
        double cutoff = query.cutoff;
        boolean isSplit = ownParts.size() > 1;
        total = 0;
        for (int rank = 0; rank < ownParts.size(); rank++) {
            bounds[rank] = applyListedRivals(rank, query, lane, isSplit ? 0 : cutoff);
            total += bounds[rank];
            unlistedSquaredChords[rank] = Watch.NONE;
            liveSquaredChords[rank] = Watch.NONE;
        }
        for (int rank = 0; rank < ownParts.size() && total >= cutoff; rank++) {
            if (bounds[rank] > 0 && copies.get(rank).isPartial()) {
                if (isSplit) {
                    applyListedRivals(rank, query, lane, 0);
                }
                double others = isSplit ? Math.max(0, total - bounds[rank]) : 0;
                // The search stops just below the cutoff, so that the rounding of the sum cannot pass a bound off as
                // exact.
                total = others
                        + prover.applyUnlistedRivals(
                                query.parameters,
                                query.watchesByPart.get(ownParts.getInt(rank)),
                                cutoff - others - Math.ulp(1.0));
                recordSearch(rank);
            }
        }
    }

    private double applyListedRivals(int rank, Query query, int lane, double target) {
        int part = ownParts.getInt(rank);
        if (lane == NO_LANE) {
            return prover.applyListedRivals(part, copies.get(rank), truck, query, target);
        }
        return blockBounds[rank][lane] == 0
                ? 0
                : prover.resumeListedRivals(
                        part, copies.get(rank), truck, query, target, block.probability, lane, appliedCounts[rank]);
    }

    private void recordSearch(int rank) {
        unlistedSquaredChords[rank] = prover.getUnlistedSquaredChord();
        unlistedRivals[rank] = prover.unlistedRivals.toIntArray();
        liveSquaredChords[rank] = prover.getLiveSquaredChord();
        if (!prover.addedRivals.isEmpty()) {
            extensions.add(new Extension(ownParts.getInt(rank), new IntArrayList(prover.addedRivals)));
            prover.addedRivals.clear();
        }
    }
}
