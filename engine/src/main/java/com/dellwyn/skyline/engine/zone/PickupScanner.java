package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertificateStore;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.dense.DenseEvaluator;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes a first answer, or the difference after a move, from the verdicts of the tiles that hold the pickups. */
final class PickupScanner {
    @SuppressWarnings("EnumOrdinal") // A list of references would cost a write barrier per truck.
    private static final int PRUNED = Verdict.PRUNED.ordinal();

    /** A tile leaves about one truck in this many undecided. */
    private static final int LIMITED_SCAN_DIVISOR = 16;

    /** Receives an owner with its criteria, the ball around its cloud, and its probability. */
    interface OwnerVisitor {
        void visitOwner(int owner, long criteria, Ball ball, double value);
    }

    private final CertificateStore certificates;
    private final CertifiedFleet fleet;
    private final Frontier frontier = new Frontier();
    private final ZoneTrucks trucks;
    private final TruckOwners owners;
    private final PartTable parts;
    private final VerdictMap verdictMap;
    private final Evaluator evaluator;
    private final StoredAnswers stored;
    private final int worker;
    private final DenseDelegate dense;
    private final AnswerWriter writer;
    private final Prefetcher prefetcher = new Prefetcher();
    private final Certificate certificate = new Certificate();

    /** The parts with sufficient certificates, and the others. */
    private final IntArrayList slots = new IntArrayList();

    private final LongArrayList words = new LongArrayList();
    private final IntArrayList storedParts = new IntArrayList();
    private final IntArrayList selectedOwners = new IntArrayList();

    /** By position in slots, the ordinals of the verdict before and of the verdict after. */
    private final IntArrayList verdicts = new IntArrayList();

    PickupScanner(
            CertifiedFleet fleet,
            TruckOwners owners,
            PartTable parts,
            VerdictMap verdictMap,
            StoredAnswers stored,
            int worker,
            DenseDelegate dense,
            WorkMeter meter) {
        this.dense = dense;
        this.fleet = fleet;
        trucks = owners.trucks;
        this.owners = owners;
        this.parts = parts;
        this.verdictMap = verdictMap;
        this.stored = stored;
        this.worker = worker;
        certificates = fleet.getCertificates();
        evaluator = new Evaluator(owners, parts, meter);
        writer = new AnswerWriter(trucks);
    }

    /**
     * Sends the changes from the answer for {@code previous}, or from no answer, to that for the parameters of
     * {@code query}. The query must have no watches, and the proofs must be flushed before the next batch.
     */
    void sendDifference(@Nullable QueryParameters previous, Query query) {
        QueryParameters parameters = query.parameters;
        selectChangingSlots(previous, parameters);
        QueryParameters origin = previous != null ? previous : parameters;
        int prefetchedBytes = parameters.isPlain() ? ZoneTrucks.ID_PREFETCH_BYTES : ZoneTrucks.TRUCK_PREFETCH_BYTES;
        selectOwners(slots);
        for (int position = 0; position < slots.size(); position++) {
            trucks.current.prefetch(prefetcher, selectedOwners, position, prefetchedBytes);
            int owner = selectedOwners.getInt(position);
            Verdict verdictBefore = Verdict.fromOrdinal(verdicts.getInt(2 * position));
            Verdict verdictAfter = Verdict.fromOrdinal(verdicts.getInt(2 * position + 1));
            if (verdictBefore == Verdict.UNDECIDED || verdictAfter == Verdict.UNDECIDED) {
                certificates.view(slots.getInt(position), certificate);
            }
            double valueBefore = evaluator.evaluate(owner, false, certificate, verdictBefore, origin);
            double valueAfter = evaluator.evaluate(owner, false, certificate, verdictAfter, parameters);
            if (Evaluator.isChange(valueBefore, valueAfter, requiresResend(origin, parameters, valueAfter))) {
                sendChange(query, owner, valueAfter);
            }
        }
        certificate.releaseView();
        sendStoredDifference(origin, query);
        completeChanges(query);
    }

    /** Sends only the stored part of a new query's answer, under the conditions of {@link #sendDifference}. */
    void sendStoredAnswer(Query query) {
        selectStoredParts(query);
        sendStoredDifference(query.parameters, query);
        completeChanges(query);
    }

    /** Evaluates the stored and the dense part of a window's answer, under the conditions of {@link #sendDifference}. */
    void updateStoredMembers(Query query) {
        selectStoredParts(query);
        sendStoredDifference(query.parameters, query);
        dense.drainResults(query, (_, _, _) -> {});
    }

    /** Visits the tracked owners of the stored and the dense part of an open query's answer. */
    void visitStoredMembers(Query query, DenseEvaluator.EntryConsumer visitor) {
        Int2DoubleMaps.fastForEach(
                query.storedValues, entry -> visitor.accept(entry.getIntKey(), entry.getDoubleValue()));
        Objects.requireNonNull(query.dense).visitMembers(visitor);
    }

    /** Visits at least the other tracked owners. The certain ones come first, and their records are not read. */
    void visitCertifiedMembers(Query query, OwnerVisitor visitor) {
        QueryParameters parameters = query.parameters;
        selectChangingSlots(null, parameters);
        TruckTable table = fleet.getTrucks();
        int evaluatedCount = 0;
        selectOwners(slots);
        for (int position = 0; position < slots.size(); position++) {
            if (position % Prefetcher.GROUP_SIZE == 0) {
                table.prefetchRows(prefetcher, slots, position);
            }
            int part = slots.getInt(position);
            int ordinal = verdicts.getInt(2 * position + 1);
            if (query.isPlain && Verdict.fromOrdinal(ordinal) == Verdict.CERTAIN) {
                visitor.visitOwner(selectedOwners.getInt(position), table.getCriteria(part), table.getBall(part), 1);
            } else {
                slots.set(evaluatedCount, part);
                verdicts.set(evaluatedCount++, ordinal);
            }
        }
        slots.size(evaluatedCount);
        selectOwners(slots);
        for (int position = 0; position < slots.size(); position++) {
            trucks.current.prefetch(prefetcher, selectedOwners, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            int part = slots.getInt(position);
            int owner = selectedOwners.getInt(position);
            Verdict verdict = Verdict.fromOrdinal(verdicts.getInt(position));
            if (verdict == Verdict.UNDECIDED) {
                certificates.view(part, certificate);
            }
            double value = evaluator.evaluate(owner, false, certificate, verdict, parameters);
            visitor.visitOwner(owner, table.getCriteria(part), table.getBall(part), value);
        }
        certificate.releaseView();
    }

    private void selectStoredParts(Query query) {
        slots.clear();
        verdictMap.collectUndecidedAmong(
                fleet.maskInsufficient(), query.parameters.pickup().toDirection(), words, slots);
        separateStoredParts();
    }

    /** Sends the stored and the dense part of an open query's answer as they are. */
    void resendStoredValues(Query query) {
        visitStoredMembers(query, (owner, value) -> sendChange(query, owner, value));
        query.sink.onChangesComplete();
    }

    private void completeChanges(Query query) {
        dense.drainResults(query, (slot, _, value) -> sendChange(query, slot, value));
        query.sink.onChangesComplete();
    }

    /** Returns whether a move must send a tracked truck although its probability stays {@code value}. */
    private static boolean requiresResend(QueryParameters origin, QueryParameters target, double value) {
        return (target.includesDetails() && !target.pickup().equals(origin.pickup()))
                || origin.isBorderline(value)
                || target.isBorderline(value);
    }

    private void sendStoredDifference(QueryParameters origin, Query query) {
        Direction pickup = query.getDirection();
        int keptCount = 0;
        for (int position = 0; position < storedParts.size(); position++) {
            certificates.prefetchCurves(prefetcher, storedParts, position);
            int part = storedParts.getInt(position);
            storedParts.set(keptCount, part);
            keptCount += certificates.classify(part, pickup) != PRUNED ? 1 : 0;
        }
        storedParts.size(keptCount);
        selectOwners(storedParts);
        selectedOwners.addAll(query.storedValues.keySet());
        if (query.keptValues != null) {
            selectedOwners.addAll(query.keptValues.keySet());
        }
        Arrays.sort(selectedOwners.elements(), 0, selectedOwners.size());
        for (int position = 0; position < selectedOwners.size(); position++) {
            trucks.current.prefetch(prefetcher, selectedOwners, position, ZoneTrucks.TRUCK_PREFETCH_BYTES);
            int owner = selectedOwners.getInt(position);
            if (position == 0 || owner != selectedOwners.getInt(position - 1)) {
                double value = stored.evaluatePair(worker, owner, query);
                if (StoredAnswers.isChange(query.storedValues.get(owner), value)
                        || (value > 0 && requiresResend(origin, query.parameters, value))) {
                    query.storeValue(owner, value);
                    if (query.prefix == null) {
                        sendChange(query, owner, value);
                    }
                }
            }
        }
        query.keptValues = null;
    }

    private void selectOwners(IntArrayList selectedParts) {
        selectedOwners.size(selectedParts.size());
        for (int position = 0; position < selectedParts.size(); position++) {
            selectedOwners.set(position, parts.getOwner(selectedParts.getInt(position)));
        }
    }

    private void sendChange(Query query, int owner, double value) {
        if (!TruckOwners.isGroup(owner)) {
            writer.sendChange(query.sink, query.includesDetails, owner, trucks.copyId(owner), query.toSentValue(value));
            return;
        }
        for (int slot : owners.listSlots(owner, false)) {
            sendChange(query, slot, value);
        }
    }

    /** Moves the parts whose certificates are not sufficient from {@code slots} to {@code storedParts}, and drops delegated and kept ones. */
    private void separateStoredParts() {
        storedParts.clear();
        int keptCount = 0;
        for (int position = 0; position < slots.size(); position++) {
            int part = slots.getInt(position);
            if (!fleet.isSufficient(part)) {
                if (!stored.isKept(part)) {
                    storedParts.add(part);
                }
            } else if (!fleet.isDelegated(part)) {
                slots.set(keptCount++, part);
            }
        }
        slots.size(keptCount);
    }

    /** Collects the trucks that may be within the limits of either query, and returns true, if those are few. */
    private boolean tryCollectWithinLimits(QueryParameters first, QueryParameters second) {
        if (!first.hasLimits() || !second.hasLimits()) {
            return false;
        }
        TruckIndex index = fleet.getIndex();
        long criteria = Criteria.selectWorst(first.worstCriteria(), second.worstCriteria());
        Box box = index.getPlane()
                .enclose(first.encloseFixes())
                .unite(index.getPlane().enclose(second.encloseFixes()));
        if (index.searchDominators(frontier, criteria, box, false)
                > fleet.getTrucks().getTruckCount() / LIMITED_SCAN_DIVISOR) {
            return false;
        }
        index.visitDominators(frontier, criteria, slots::add);
        return true;
    }

    private void selectChangingSlots(@Nullable QueryParameters previous, QueryParameters parameters) {
        Direction to = parameters.pickup().toDirection();
        Direction from = previous == null ? to : previous.pickup().toDirection();
        int fromTile = verdictMap.findTile(from);
        int toTile = verdictMap.findTile(to);
        boolean isPlain = parameters.isPlain() && previous != null && previous.isPlain();
        slots.clear();
        verdicts.clear();
        boolean isComplete = tryCollectWithinLimits(previous != null ? previous : parameters, parameters);
        if (!isComplete) {
            verdictMap.collectUndecided(fromTile, from, toTile, to, words, slots);
        }
        separateStoredParts();
        verdicts.size(2 * slots.size());
        int[] ordinals = verdicts.elements();
        for (int position = 0; position < slots.size(); position++) {
            certificates.prefetchCurves(prefetcher, slots, position);
            int slot = slots.getInt(position);
            ordinals[2 * position] = previous == null ? PRUNED : certificates.classify(slot, from);
            ordinals[2 * position + 1] = certificates.classify(slot, to);
        }
        int keptCount = 0;
        for (int position = 0; position < slots.size(); position++) {
            int before = ordinals[2 * position];
            int after = ordinals[2 * position + 1];
            slots.set(keptCount, slots.getInt(position));
            ordinals[2 * keptCount] = before;
            ordinals[2 * keptCount + 1] = after;
            // Not 0 if the verdicts differ, are undecided, or are certain for a query that is not plain.
            keptCount += Integer.signum((before ^ after) | (isPlain ? after & 1 : after ^ PRUNED));
        }
        slots.size(keptCount);
        verdicts.size(2 * keptCount);
        if (!isComplete) {
            verdictMap.collectCertain(fromTile, toTile, !isPlain, words, slots);
        }
        for (int position = keptCount; position < slots.size(); position++) {
            verdicts.add(previous == null ? PRUNED : verdictMap.getVerdictOrdinal(slots.getInt(position), fromTile));
            verdicts.add(verdictMap.getVerdictOrdinal(slots.getInt(position), toTile));
        }
    }
}
