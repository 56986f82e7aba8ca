package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History.Export;
import com.dellwyn.skyline.bench.history.History.Sample;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares sampled answers and exports with the fleet at their cuts. */
final class AnswerCheck {
    private static final int MAX_ORACLE_COUNT = 8;

    private final Feed feed;
    private final Violations violations;

    AnswerCheck(Feed feed, Violations violations) {
        this.feed = feed;
        this.violations = violations;
    }

    void checkAnswers(History history) {
        List<Sample> samples = List.copyOf(history.samples);
        Lists.partition(samples, samples.size() / MAX_ORACLE_COUNT + 1).parallelStream()
                .forEach(chunk -> checkSamples(chunk, history.getPartitionCount()));
        history.exports.parallelStream().forEach(this::checkExport);
    }

    private void checkSamples(List<Sample> samples, int partitionCount) {
        Oracle oracle = new Oracle();
        long[] oracleCut = new long[partitionCount];
        for (Sample sample : samples) {
            if (!checkCommitted(sample.name(), sample.timeNs(), sample.cut())) {
                continue;
            }
            for (String truckId : feed.findChangedTrucks(oracleCut, sample.cut())) {
                Truck truck = feed.findRecord(truckId, sample.cut());
                if (truck == null) {
                    oracle.removeTruck(truckId);
                } else {
                    oracle.putTruck(truck);
                }
            }
            oracleCut = sample.cut();
            addDifferences(
                    sample.name(),
                    sample.timeNs(),
                    sample.cut(),
                    oracle.computeAnswer(sample.query())
                            .findDifferences(sample.members(), sample.query().getIncludeDetails()));
        }
    }

    private void checkExport(Export export) {
        if (!checkCommitted("an export", export.timeNs(), export.cut())) {
            return;
        }
        List<String> differences = new ArrayList<>();
        Set<String> exportedIds = new HashSet<>();
        for (Update update : export.trucks()) {
            ModelTruck exported = ModelTruck.ABSENT.applyUpdate(update);
            if (!exportedIds.add(update.getTruckId())) {
                differences.add("truck %s is listed twice".formatted(update.getTruckId()));
            } else if (exported == null
                    || !exported.matchesRecord(feed.findRecord(update.getTruckId(), export.cut()))) {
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
