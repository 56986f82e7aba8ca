package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertificateStore;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.Frontier;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Computes a first answer, or the difference after a move, from the verdicts of the tiles that hold the pickups. */
final class PickupScanner {
    @SuppressWarnings("EnumOrdinal") // A list of references would cost a write barrier per truck.
    private static final int PRUNED = Verdict.PRUNED.ordinal();

    /** A tile leaves about one truck in this many undecided. */
    private static final int LIMITED_SCAN_DIVISOR = 16;

    private final CertificateStore certificates;
    private final CertifiedFleet fleet;
    private final Frontier frontier = new Frontier();
    private final ZoneTrucks trucks;
    private final VerdictMap verdictMap;
    private final Evaluator evaluator;
    private final Prefetcher prefetcher = new Prefetcher();
    private final Certificate certificate = new Certificate();
    private final IntArrayList slots = new IntArrayList();

    /** By position in slots, the ordinals of the verdict before and of the verdict after. */
    private final IntArrayList verdicts = new IntArrayList();

    PickupScanner(CertifiedFleet fleet, ZoneTrucks trucks, VerdictMap verdictMap, Evaluator evaluator) {
        this.verdictMap = verdictMap;
        this.fleet = fleet;
        certificates = fleet.getCertificates();
        this.trucks = trucks;
        this.evaluator = evaluator;
    }

    /** Sends the changes from the answer for {@code previous}, or from no answer, to that for {@code parameters}. */
    void sendDifference(@Nullable QueryParameters previous, QueryParameters parameters, AnswerSink sink) {
        selectChangingSlots(previous, parameters);
        QueryParameters origin = previous != null ? previous : parameters;
        boolean resends = parameters.includesDetails() && !parameters.pickup().equals(origin.pickup());
        int prefetchedBytes = parameters.isPlain() ? ZoneTrucks.ID_PREFETCH_BYTES : ZoneTrucks.TRUCK_PREFETCH_BYTES;
        for (int position = 0; position < slots.size(); position++) {
            trucks.current.prefetch(prefetcher, slots, position, prefetchedBytes);
            int slot = slots.getInt(position);
            Verdict verdictBefore = Verdict.fromOrdinal(verdicts.getInt(2 * position));
            Verdict verdictAfter = Verdict.fromOrdinal(verdicts.getInt(2 * position + 1));
            if (verdictBefore == Verdict.UNDECIDED || verdictAfter == Verdict.UNDECIDED) {
                certificates.load(slot, certificate);
            }
            double valueBefore = evaluator.evaluate(slot, false, certificate, verdictBefore, origin);
            double valueAfter = evaluator.evaluate(slot, false, certificate, verdictAfter, parameters);
            if (Evaluator.isChange(valueBefore, valueAfter, resends)) {
                evaluator.sendChange(sink, parameters.includesDetails(), slot, trucks.copyId(slot), valueAfter);
            }
        }
        sink.onChangesComplete();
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
            verdictMap.collectUndecided(fromTile, from, toTile, to, slots);
        }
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
            verdictMap.collectCertain(fromTile, toTile, !isPlain, slots);
        }
        for (int position = keptCount; position < slots.size(); position++) {
            verdicts.add(previous == null ? PRUNED : verdictMap.getVerdictOrdinal(slots.getInt(position), fromTile));
            verdicts.add(verdictMap.getVerdictOrdinal(slots.getInt(position), toTile));
        }
    }
}
