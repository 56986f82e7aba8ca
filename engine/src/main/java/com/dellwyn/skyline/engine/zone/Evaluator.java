package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes the entry of one truck in one answer. The result is a pure function of the trucks and the query, bit for
 * bit, so evaluating the earlier state gives exactly the value that was last sent, and no answer needs to be stored.
 */
final class Evaluator {
    private final ZoneTrucks trucks;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final Probability probability = new Probability();
    private final IntArrayList rivalSlots = new IntArrayList();

    Evaluator(ZoneTrucks trucks) {
        this.trucks = trucks;
    }

    /** Returns the probability of a member, or 0 for any other truck, before or after the current batch. */
    double evaluate(
            int slot, boolean isPrevious, @Nullable Certificate rivals, Verdict verdict, QueryParameters parameters) {
        if (verdict == Verdict.PRUNED || rivals == null) {
            return 0;
        }
        if (parameters.worstCriteria() != Criteria.WORST
                && !Criteria.isNoWorse(
                        TruckRecord.getCriteria(getTruck(slot, isPrevious)), parameters.worstCriteria())) {
            return 0;
        }
        if (verdict == Verdict.CERTAIN && parameters.maxSquaredChord() == Long.MAX_VALUE) {
            return 1;
        }
        rivalSlots.clear();
        if (verdict == Verdict.UNDECIDED) {
            Direction pickup = parameters.pickup().toDirection();
            if (rivals.classify(pickup, rivalSlots) == Verdict.PRUNED) {
                return 0;
            }
            // A fixed order of the factors makes the rounding independent of the certificate's history.
            Arrays.sort(rivalSlots.elements(), 0, rivalSlots.size());
        }
        probability.reset(getTruck(slot, isPrevious), parameters.pickup(), parameters.maxSquaredChord());
        double value = probability.getValue();
        for (int position = 0; position < rivalSlots.size() && value >= parameters.getCutoff(); position++) {
            probability.addRival(getTruck(rivalSlots.getInt(position), isPrevious));
            value = probability.getValue();
        }
        return value >= parameters.getCutoff() ? value : 0;
    }

    /** Returns whether a client must be told. {@code resends} asks for a member also if its probability is the same. */
    static boolean isChange(double valueBefore, double valueAfter, boolean resends) {
        return valueAfter != valueBefore || (resends && valueAfter > 0);
    }

    /** Sends a truck's new entry, for which {@link #isChange} holds. {@code id} is from {@link ZoneTrucks#copyId}. */
    void sendChange(AnswerSink sink, boolean includesDetails, int slot, byte[] id, double value) {
        if (value > 0) {
            sink.onUpsert(includesDetails ? getTruck(slot, false) : id, value);
        } else {
            sink.onRemoval(id);
        }
    }

    /** The result is valid until the next call. */
    private byte[] getTruck(int slot, boolean isPrevious) {
        return trucks.readTruck(slot, isPrevious, buffer);
    }
}
