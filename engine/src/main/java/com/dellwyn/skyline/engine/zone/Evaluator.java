package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.Certificate;
import com.dellwyn.skyline.engine.certificate.Verdict;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Computes the probability of an owner with a sufficient certificate. The result is a pure function of the trucks and the
 * query, bit for bit, so evaluating the earlier state gives exactly the value that was last sent, and none is stored.
 */
final class Evaluator {
    /** Fewer undecided pickups are evaluated one at a time. */
    static final int MIN_BLOCK_SIZE = 2;

    private final TruckOwners owners;
    private final PartTable parts;
    private final WorkMeter meter;
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
    private final Probability probability = new Probability();
    private final IntArrayList rivals = new IntArrayList();
    private final FactorList factors;

    Evaluator(TruckOwners owners, PartTable parts, WorkMeter meter) {
        factors = new FactorList(owners);
        this.meter = meter;
        this.owners = owners;
        this.parts = parts;
    }

    /** Returns the probability of a member, or 0 for any other owner, before or after the current batch. */
    double evaluate(
            int owner,
            boolean isPrevious,
            @Nullable Certificate certificate,
            Verdict verdict,
            QueryParameters parameters) {
        if (verdict == Verdict.PRUNED || certificate == null) {
            return 0;
        }
        if (parameters.worstCriteria() != Criteria.WORST && !parameters.admitsCriteria(readTruck(owner, isPrevious))) {
            return 0;
        }
        if (verdict == Verdict.CERTAIN && parameters.maxSquaredChord() == Long.MAX_VALUE) {
            return 1;
        }
        rivals.clear();
        factors.clear();
        if (verdict == Verdict.UNDECIDED) {
            if (certificate.classify(parameters.pickup().toDirection(), rivals) == Verdict.PRUNED) {
                return 0;
            }
            for (int position = 0; position < rivals.size(); position++) {
                factors.addRival(parts.getOwner(rivals.getInt(position)), 1);
            }
        }
        probability.reset(readTruck(owner, isPrevious), parameters.pickup(), parameters.maxSquaredChord());
        double value = factors.applyRivals(probability, owner, isPrevious, parameters.getCutoff());
        meter.addWork(owner, probability.takeWork());
        return value >= parameters.getCutoff() ? value : 0;
    }

    /** Returns whether a client must be told. {@code resends} asks for a member also if its probability is the same. */
    static boolean isChange(double valueBefore, double valueAfter, boolean resends) {
        return valueAfter != valueBefore || (resends && valueAfter > 0);
    }

    /** The result is valid until the next call. */
    private byte[] readTruck(int owner, boolean isPrevious) {
        return owners.readTruck(owner, isPrevious, buffer);
    }
}
