package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History.Export;
import com.dellwyn.skyline.bench.history.History.Sample;
import com.dellwyn.skyline.bench.oracle.ExpectedAnswer;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Compares sampled answers and exports with the fleet at their cuts. */
final class AnswerCheck {
    /** The answers that are computed in parallel. Each holds a list of the whole fleet. */
    private static final int BATCH_SIZE = 32;

    private final Feed feed;
    private final Violations violations;

    private final Oracle oracle = new Oracle();
    private long[] oracleCut;

    AnswerCheck(Feed feed, Violations violations, int partitionCount) {
        this.feed = feed;
        this.violations = violations;
        oracleCut = new long[partitionCount];
    }

    void checkAnswers(History history) {
        for (List<Sample> batch : Iterables.partition(history.samples, BATCH_SIZE)) {
            List<Runnable> comparisons = new ArrayList<>();
            for (Sample sample : batch) {
                if (checkCommitted(sample.name(), sample.timeNs(), sample.cut())) {
                    comparisons.add(prepareComparison(sample));
                }
            }
            comparisons.parallelStream().forEach(Runnable::run);
        }
        history.exports.parallelStream().forEach(this::checkExport);
    }

    private Runnable prepareComparison(Sample sample) {
        feed.findChangedTrucks(oracleCut, sample.cut()).parallelStream().forEach(truckId -> {
            // The removal keeps the earlier state intact for the answers that are prepared.
            oracle.removeTruck(truckId);
            Truck truck = feed.findRecord(truckId, sample.cut());
            if (truck != null) {
                oracle.putTruck(truck);
            }
        });
        oracleCut = sample.cut();
        Supplier<ExpectedAnswer> expected = oracle.prepareAnswer(sample.query());
        return () -> addDifferences(
                sample.name(),
                sample.timeNs(),
                sample.cut(),
                expected.get().findDifferences(sample.parseMembers(), sample.totalCount()));
    }

    private void checkExport(Export export) {
        if (!checkCommitted("an export", export.timeNs(), export.cut())) {
            return;
        }
        List<String> differences = new ArrayList<>();
        Set<String> exportedIds = new HashSet<>();
        for (ByteString packed : export.packedTrucks()) {
            Update update = PackedRecords.unpackUpdate(packed);
            ModelTruck exported = ModelTruck.ABSENT.applyUpdate(update);
            exported = update.getHeld() ? exported.toggleHold() : exported;
            if (!exportedIds.add(update.getTruckId())) {
                differences.add("truck %s is listed twice".formatted(update.getTruckId()));
            } else if (!exported.matchesRecord(feed.findRecord(update.getTruckId(), export.cut()))) {
                differences.add("truck %s differs from its state at the cut".formatted(update.getTruckId()));
            }
        }
        feed.getTruckIds().stream()
                .filter(truckId -> !exportedIds.contains(truckId) && feed.findRecord(truckId, export.cut()) != null)
                .forEach(truckId -> differences.add("truck %s is missing".formatted(truckId)));
        addDifferences("an export", export.timeNs(), export.cut(), differences);
    }

    private boolean checkCommitted(String name, long timeNs, long[] cut) {
        if (!feed.includesCut(cut)) {
            addDifferences(name, timeNs, cut, List.of("the final feed does not reach this cut"));
        }
        return feed.includesCut(cut);
    }

    private void addDifferences(String name, long timeNs, long[] cut, List<String> differences) {
        if (!differences.isEmpty()) {
            violations.addViolation(
                    Promise.EXACTNESS,
                    timeNs,
                    "%s at cut %s has %d differences: %s"
                            .formatted(
                                    name,
                                    Arrays.toString(cut),
                                    differences.size(),
                                    differences.stream().limit(3).toList()));
        }
    }
}
