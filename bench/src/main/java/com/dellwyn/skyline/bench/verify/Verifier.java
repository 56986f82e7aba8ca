package com.dellwyn.skyline.bench.verify;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.measure.Figure;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares sampled answers with the oracle at their cuts. One thread selects samples, and one verifies them. */
public final class Verifier {
    private static final int ONE_SHOT_INTERVAL = 8;
    private static final int MAX_LOGGED_ANSWERS = 10;
    private static final int MAX_LOGGED_DIFFERENCES = 5;

    private final FleetHistory history;
    private final List<HeldAnswer> heldAnswers;
    private final Consumer<String> log;
    private final SplittableRandom random = new SplittableRandom(0);
    private final AtomicReference<@Nullable AnswerSample> latestOneShot = new AtomicReference<>();
    private final AtomicLong verifiedCount = new AtomicLong();
    private final AtomicLong wrongCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicLong memberCount = new AtomicLong();
    private long samplesSinceOneShot;

    public Verifier(FleetHistory history, List<HeldAnswer> heldAnswers, Consumer<String> log) {
        this.history = history;
        this.heldAnswers = heldAnswers;
        this.log = log;
    }

    /** Makes the response to a one-shot query available as a sample. Thread-safe. */
    public void offerOneShot(AnswerSample sample) {
        latestOneShot.set(sample);
    }

    /** Verifies one answer, unless the selected one is older than the history's cut. */
    public void verifyNextAnswer() {
        selectSample(history.getCut()).ifPresent(this::verifySample);
    }

    /** Verifies a sample, or counts it as skipped if the fleet at its cut is unknown. */
    public void verifySample(AnswerSample sample) {
        long[] cut = Cuts.toArray(sample.cut());
        Optional<Oracle> fleet;
        try {
            // After a failure the history starts again from a later cut.
            fleet = Cuts.includesCut(cut, history.getCut()) ? history.advanceTo(cut) : Optional.empty();
        } catch (RuntimeException e) {
            log.accept("cannot rebuild the fleet at a sampled cut: " + e);
            fleet = Optional.empty();
        }
        fleet.ifPresentOrElse(oracle -> compareSample(sample, oracle), skippedCount::incrementAndGet);
    }

    public Map<Figure, Long> getCounts() {
        return Map.of(
                Figure.ANSWERS_VERIFIED, verifiedCount.get(),
                Figure.ANSWERS_WRONG, wrongCount.get(),
                Figure.ANSWERS_SKIPPED, skippedCount.get(),
                Figure.VERIFIED_MEMBERS, memberCount.get());
    }

    /**
     * Returns an answer whose cut includes {@code minCut}, or empty. Half of the samples come from queries that moved
     * since their previous sample, if there are any.
     */
    public Optional<AnswerSample> selectSample(long[] minCut) {
        AnswerSample oneShot = latestOneShot.getAndSet(null);
        if (oneShot != null
                && samplesSinceOneShot >= ONE_SHOT_INTERVAL - 1
                && Cuts.includesCut(Cuts.toArray(oneShot.cut()), minCut)) {
            samplesSinceOneShot = 0;
            return Optional.of(oneShot);
        }
        List<HeldAnswer> moved =
                heldAnswers.stream().filter(HeldAnswer::hasMovedSinceSample).toList();
        List<HeldAnswer> choices = !moved.isEmpty() && random.nextBoolean() ? moved : heldAnswers;
        Optional<AnswerSample> sample =
                choices.get(random.nextInt(choices.size())).takeSample(minCut);
        samplesSinceOneShot += sample.isPresent() ? 1 : 0;
        return sample;
    }

    private void compareSample(AnswerSample sample, Oracle oracle) {
        List<String> differences =
                oracle.computeAnswer(sample.query()).findDifferences(sample.members(), sample.totalCount());
        verifiedCount.incrementAndGet();
        memberCount.addAndGet(sample.members().size());
        if (!differences.isEmpty() && wrongCount.incrementAndGet() <= MAX_LOGGED_ANSWERS) {
            Pickup pickup = sample.query().getPickup();
            log.accept("WRONG ANSWER: query %s, revision %d, pickup (%s, %s), threshold %s, cut %s, %d differences: %s"
                    .formatted(
                            sample.query().getQueryId(),
                            sample.revision(),
                            pickup.getLat(),
                            pickup.getLon(),
                            sample.query().getThreshold(),
                            sample.cut(),
                            differences.size(),
                            differences.subList(0, Math.min(differences.size(), MAX_LOGGED_DIFFERENCES))));
        }
    }
}
