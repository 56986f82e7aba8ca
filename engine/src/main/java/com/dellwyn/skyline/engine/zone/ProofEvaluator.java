package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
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

    private record Extension(int part, IntList rivals) {}

    private static final int MIN_SCREENED_COUNT = 4;

    private record WatchChange(
            int part, Query query, @Nullable Watch watch) {}

    private final CertifiedFleet fleet;
    private final TruckOwners owners;
    private final PartTable parts;
    private final PartProver prover;
    private final WorkMeter meter;
    private final PickupScreen screen;
    private final int minScreenedCount;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final List<Extension> extensions = new ArrayList<>();
    private final List<WatchChange> watches = new ArrayList<>();

    // The loaded owner, by part.
    private final IntArrayList ownParts = new IntArrayList();
    private final List<Certificate> copies = new ArrayList<>();
    private final double[] bounds = new double[TruckRecord.MAX_FIX_COUNT];
    private final long[] unlistedSquaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final long[] liveSquaredChords = new long[TruckRecord.MAX_FIX_COUNT];
    private final int[][] unlistedRivals = new int[TruckRecord.MAX_FIX_COUNT][];
    private int loadedOwner;
    private boolean isScreened;
    private byte[] truck = buffer;

    /** The last evaluation of the loaded owner, whose total is exact unless it is below the cutoff of those parameters. */
    private @Nullable QueryParameters lastParameters;

    private double total;

    ProofEvaluator(CertifiedFleet fleet, TruckOwners owners, PartTable parts, WorkLimits limits, WorkMeter meter) {
        this.meter = meter;
        this.fleet = fleet;
        this.owners = owners;
        this.parts = parts;
        screen = new PickupScreen(owners, parts, fleet.getTrucks());
        minScreenedCount = Math.min(MIN_SCREENED_COUNT, limits.maxProofCount());
        prover = new PartProver(fleet, owners, parts, limits.maxProofCount());
    }

    /** Selects the owner to evaluate. One that is absent or has a sufficient certificate is in no answer here. */
    void loadOwner(int owner) {
        loadedOwner = owner;
        ownParts.clear();
        lastParameters = null;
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

    /** Bounds the loaded owner for all of {@code queries} at once, if they are enough to gain from that. */
    void screenQueries(List<Query> queries) {
        isScreened = !ownParts.isEmpty() && queries.size() >= minScreenedCount;
        if (isScreened) {
            screen.reset(truck, queries);
            for (int rank = 0; rank < ownParts.size(); rank++) {
                screen.addPart(ownParts.getInt(rank), truck, copies.get(rank));
            }
            meter.addWork(loadedOwner, WORK_PER_PROOF * queries.size());
        }
    }

    /** Like {@link #evaluate}, for the query with {@code index} in the last {@link #screenQueries}. */
    double evaluateScreened(Query query, int index) {
        if (!isScreened || !screen.isExcluded(index)) {
            return evaluate(query);
        }
        for (int rank = 0; rank < ownParts.size(); rank++) {
            endWatch(ownParts.getInt(rank), query);
        }
        return 0;
    }

    /** Returns the probability of the loaded owner if it is a member of {@code query}, and otherwise 0. */
    double evaluate(Query query) {
        QueryParameters parameters = query.parameters;
        if (ownParts.isEmpty() || !parameters.admitsCriteria(truck)) {
            return 0;
        }
        if (!canReuseTotal(parameters)) {
            computeTotal(query);
            lastParameters = parameters;
            meter.addWork(loadedOwner, WORK_PER_PROOF + prover.takeWork());
        }
        boolean isMember = total >= query.cutoff;
        for (int rank = 0; rank < ownParts.size(); rank++) {
            int part = ownParts.getInt(rank);
            long completeSquaredChord = isMember ? liveSquaredChords[rank] : Watch.NONE;
            long squaredChord = Math.max(unlistedSquaredChords[rank], completeSquaredChord);
            if (squaredChord != Watch.NONE) {
                Watch watch = new Watch(query, squaredChord, completeSquaredChord, unlistedRivals[rank]);
                watches.add(new WatchChange(part, query, watch));
            } else {
                endWatch(part, query);
            }
        }
        return isMember ? total : 0;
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
                && lastParameters.pickup().equals(parameters.pickup())
                && lastParameters.maxSquaredChord() == parameters.maxSquaredChord()
                && (total >= lastParameters.getCutoff() || total < parameters.getCutoff());
    }

    private void computeTotal(Query query) {
        double cutoff = query.cutoff;
        boolean isSplit = ownParts.size() > 1;
        total = 0;
        for (int rank = 0; rank < ownParts.size(); rank++) {
            bounds[rank] = applyListedRivals(rank, query, isSplit ? 0 : cutoff);
            total += bounds[rank];
            unlistedSquaredChords[rank] = Watch.NONE;
            liveSquaredChords[rank] = Watch.NONE;
        }
        for (int rank = 0; rank < ownParts.size() && total >= cutoff; rank++) {
            if (bounds[rank] > 0 && copies.get(rank).isPartial()) {
                if (isSplit) {
                    applyListedRivals(rank, query, 0);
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

    private double applyListedRivals(int rank, Query query, double target) {
        return prover.applyListedRivals(ownParts.getInt(rank), copies.get(rank), truck, query, target);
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
