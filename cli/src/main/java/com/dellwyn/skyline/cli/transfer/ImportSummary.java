package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.UpdateResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** What became of the updates of one file, and of their rows. Thread-safe. */
public final class ImportSummary {
    private long appliedCount;
    private long partlyAppliedCount;
    private long unchangedCount;
    private long retriedCount;
    private long failedCount;
    private long rowCount;
    private long acknowledgedRowCount;
    private long supersededRowCount;

    /** For each truck that did not exist after its last update, the fields that it lacked. */
    private final Map<String, List<String>> missingFieldsByTruck = new LinkedHashMap<>();

    /** The trucks whose position was expired after their last update. */
    private final Set<String> expiredTruckIds = new LinkedHashSet<>();

    /** Returns the summary of a backup that was restored whole. */
    public static ImportSummary summarizeRestore(long rowCount) {
        var summary = new ImportSummary();
        summary.appliedCount = rowCount;
        summary.rowCount = rowCount;
        summary.acknowledgedRowCount = rowCount;
        return summary;
    }

    /** {@code wasRetried} says that an earlier attempt may have applied the update. */
    synchronized void addAcknowledgement(UpdateResult result, int updateRowCount, boolean wasRetried) {
        acknowledgedRowCount += updateRowCount;
        if (result.getPartlySuperseded()) {
            partlyAppliedCount++;
        } else if (result.getApplied()) {
            appliedCount++;
        } else if (wasRetried) {
            retriedCount++;
        } else {
            unchangedCount++;
            supersededRowCount += updateRowCount;
        }
        if (result.getMissingFieldsCount() > 0) {
            missingFieldsByTruck.put(result.getTruckId(), result.getMissingFieldsList());
        } else if (!missingFieldsByTruck.isEmpty()) {
            missingFieldsByTruck.remove(result.getTruckId());
        }
        if (result.getExpired() && result.getMissingFieldsCount() == 0 && !result.getRemoved()) {
            expiredTruckIds.add(result.getTruckId());
        } else if (!expiredTruckIds.isEmpty()) {
            expiredTruckIds.remove(result.getTruckId());
        }
    }

    synchronized void addFailure() {
        failedCount++;
    }

    synchronized void setRowCount(long rowCount) {
        this.rowCount = rowCount;
    }

    synchronized long countAcknowledged() {
        return appliedCount + partlyAppliedCount + unchangedCount + retriedCount;
    }

    public synchronized boolean hasFailures() {
        return failedCount > 0;
    }

    public synchronized String formatJson(double seconds) {
        return String.format(
                Locale.ROOT,
                "{\"applied\":%d,\"unchanged\":%d,\"retried\":%d,\"failed\":%d,\"rows\":%d,\"superseded_rows\":%d,"
                        + "\"skipped_rows\":%d,\"incomplete_trucks\":%d,\"partly_applied\":%d,\"expired_trucks\":%d,\"seconds\":%.1f}",
                appliedCount,
                unchangedCount,
                retriedCount,
                failedCount,
                rowCount,
                supersededRowCount,
                rowCount - acknowledgedRowCount,
                missingFieldsByTruck.size(),
                partlyAppliedCount,
                expiredTruckIds.size(),
                seconds);
    }

    public synchronized List<String> formatLines(double seconds) {
        List<String> lines = new ArrayList<>();
        lines.add("%,d applied, %,d unchanged, %,d failed, in %.1f s."
                .formatted(appliedCount, unchangedCount, failedCount, seconds));
        if (partlyAppliedCount > 0) {
            lines.add("Applied in part, because some field has a value with the same or a newer time: %,d."
                    .formatted(partlyAppliedCount));
        }
        if (retriedCount > 0) {
            lines.add("Also acknowledged on a retry, so either applied or unchanged: %,d.".formatted(retriedCount));
        }
        if (supersededRowCount > 0) {
            lines.add("Rows superseded by an update or a removal with the same or a newer time: %,d of %,d."
                    .formatted(supersededRowCount, rowCount));
        }
        if (rowCount > acknowledgedRowCount) {
            lines.add("Rows skipped: %,d of %,d.".formatted(rowCount - acknowledgedRowCount, rowCount));
        }
        missingFieldsByTruck.entrySet().stream()
                .findFirst()
                .ifPresent(first -> lines.add(
                        "Trucks that are stored, but in no answer because they are incomplete or removed: %,d. The first, %s, lacks %s."
                                .formatted(
                                        missingFieldsByTruck.size(),
                                        BadValueException.quoteValue(first.getKey()),
                                        String.join(", ", first.getValue()))));
        if (!expiredTruckIds.isEmpty()) {
            lines.add(
                    "Trucks that are stored, but in no answer because their position is older than policy.position_ttl_seconds: %,d. The first is %s."
                            .formatted(
                                    expiredTruckIds.size(),
                                    BadValueException.quoteValue(
                                            expiredTruckIds.iterator().next())));
        }
        return lines;
    }
}
