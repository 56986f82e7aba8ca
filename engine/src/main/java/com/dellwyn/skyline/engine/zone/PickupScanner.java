package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Direction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a first answer, or the difference after a move, from the verdicts of the tiles that hold the pickups. */
final class PickupScanner {

    private final CertifiedFleet fleet;
    private final VerdictMap verdictMap;
    private final Evaluator evaluator;
    private final Certificate certificate = new Certificate();
    private final IntArrayList slots = new IntArrayList();

    /** By position in slots, the verdict before and then the verdict after. */
    private final List<Verdict> verdicts = new ArrayList<>();

    PickupScanner(CertifiedFleet fleet, VerdictMap verdictMap, Evaluator evaluator) {
        this.verdictMap = verdictMap;
        this.fleet = fleet;
        this.evaluator = evaluator;
    }

    /** Sends the changes from the answer for {@code previous}, or from no answer, to that for {@code parameters}. */
    void sendDifference(@Nullable QueryParameters previous, QueryParameters parameters, AnswerSink sink) {
        selectChangingSlots(previous, parameters);
        QueryParameters origin = previous != null ? previous : parameters;
        boolean resends = parameters.includesDetails() && !parameters.pickup().equals(origin.pickup());
        for (int position = 0; position < slots.size(); position++) {
            fleet.prefetchTrucks(slots, position);
            int slot = slots.getInt(position);
            Verdict verdictBefore = verdicts.get(2 * position);
            Verdict verdictAfter = verdicts.get(2 * position + 1);
            if (verdictBefore == Verdict.UNDECIDED || verdictAfter == Verdict.UNDECIDED) {
                fleet.loadCertificate(slot, certificate);
            }
            double valueBefore = evaluator.evaluate(slot, false, certificate, verdictBefore, origin);
            double valueAfter = evaluator.evaluate(slot, false, certificate, verdictAfter, parameters);
            if (Evaluator.isChange(valueBefore, valueAfter, resends)) {
                evaluator.sendChange(sink, slot, valueAfter);
            }
        }
        sink.onChangesComplete();
    }

    private void selectChangingSlots(@Nullable QueryParameters previous, QueryParameters parameters) {
        Direction to = parameters.pickup().toDirection();
        Direction from = previous == null ? to : previous.pickup().toDirection();
        int fromTile = verdictMap.findTile(from);
        int toTile = verdictMap.findTile(to);
        boolean isPlain = parameters.isPlain() && previous != null && previous.isPlain();
        slots.clear();
        verdicts.clear();
        verdictMap.collectUndecided(fromTile, from, toTile, to, slots);
        int keptCount = 0;
        for (int position = 0; position < slots.size(); position++) {
            fleet.prefetchCertificates(slots, position);
            int slot = slots.getInt(position);
            fleet.loadCertificate(slot, certificate);
            Verdict before =
                    previous == null ? Verdict.PRUNED : certificate.classify(from.x(), from.y(), from.z(), null);
            Verdict after = certificate.classify(to.x(), to.y(), to.z(), null);
            if (before != after || after == Verdict.UNDECIDED || (!isPlain && after == Verdict.CERTAIN)) {
                slots.set(keptCount++, slot);
                verdicts.add(before);
                verdicts.add(after);
            }
        }
        slots.size(keptCount);
        verdictMap.collectCertain(fromTile, toTile, !isPlain, slots);
        for (int position = keptCount; position < slots.size(); position++) {
            verdicts.add(previous == null ? Verdict.PRUNED : verdictMap.getVerdict(slots.getInt(position), fromTile));
            verdicts.add(verdictMap.getVerdict(slots.getInt(position), toTile));
        }
    }
}
