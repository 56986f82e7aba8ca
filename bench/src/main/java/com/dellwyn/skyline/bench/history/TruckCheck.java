package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Checks one truck. Its feed must be a replay of the updates that were sent, each at most once and none that was
 * refused; every acknowledged update must be in that replay; and the reads must be linearizable.
 */
final class TruckCheck {
    private static final int DESCRIBED_UPDATE_COUNT = 4;

    /** A change, the update that caused it, and the state after it. */
    private record Step(Feed.Entry entry, Write write, ModelTruck state) {
        long getVersion() {
            return entry.change().getVersion();
        }
    }

    /** From {@code timeNs} on, a read must return at least {@code version}. */
    private record VersionBound(long timeNs, long version) {}

    private final Violations violations;
    private final List<Step> steps = new ArrayList<>();
    private final List<VersionBound> bounds = new ArrayList<>();

    TruckCheck(Violations violations) {
        this.violations = violations;
    }

    void checkTruck(List<Feed.Entry> entries, List<Write> writes, List<Read> reads) {
        List<Write> unmatched = new ArrayList<>(writes);
        unmatched.sort(Comparator.comparingLong(write -> write.update().getObservedAtMs()));
        for (Feed.Entry entry : entries) {
            if (!replayEntry(entry, unmatched)) {
                // The model's state is unknown from here on.
                return;
            }
        }
        unmatched.stream().filter(Write::isAcknowledged).forEach(this::checkUnmatchedWrite);
        reads.stream().sorted(Comparator.comparingLong(Read::endNs)).forEach(this::checkRead);
    }

    private boolean replayEntry(Feed.Entry entry, List<Write> unmatched) {
        Step previous = steps.isEmpty() ? null : steps.getLast();
        long timeNs = previous == null ? 0 : previous.write().endNs();
        if (previous != null && !followsEntry(entry, previous.entry())) {
            violations.addViolation(Promise.API_RULES, timeNs, "%s follows %s".formatted(entry, previous.entry()));
            return false;
        }
        ModelTruck state = previous == null ? ModelTruck.ABSENT : previous.state();
        // Several updates can explain one record, so the results decide among them.
        List<Predicate<Write>> preferences = List.of(
                write -> write.isApplied() && namesEntry(write.result(), entry),
                write -> write.isAcknowledged() && !write.isApplied(),
                write -> !write.isAcknowledged() && !write.isRefused(),
                _ -> true);
        for (Predicate<Write> preference : preferences) {
            for (Iterator<Write> iterator = unmatched.iterator(); iterator.hasNext(); ) {
                Write write = iterator.next();
                ModelTruck next = preference.test(write) ? state.applyUpdate(write.update()) : null;
                if (next != null && next != state && next.matchesRecord(entry.getRecord())) {
                    iterator.remove();
                    addStep(new Step(entry, write, next));
                    return true;
                }
            }
        }
        violations.addViolation(
                Promise.EXACTNESS,
                timeNs,
                "%s is not the result of any update that was sent. It is {%s}, after %s. The next updates are %s"
                        .formatted(
                                entry,
                                formatMessage(entry.change()),
                                steps.reversed().stream()
                                        .limit(DESCRIBED_UPDATE_COUNT)
                                        .map(step -> step.entry() + " from " + describeWrite(step.write()))
                                        .toList(),
                                unmatched.stream()
                                        .limit(DESCRIBED_UPDATE_COUNT)
                                        .map(TruckCheck::describeWrite)
                                        .toList()));
        return false;
    }

    private void addStep(Step step) {
        steps.add(step);
        Write write = step.write();
        if (write.isRefused()) {
            addViolation(Promise.API_RULES, write, "was refused, but is " + step.entry());
        } else if (write.isApplied() && !namesEntry(write.result(), step.entry())) {
            addViolation(Promise.DURABILITY, write, "was acknowledged, but is " + step.entry());
        } else if (write.isAcknowledged()) {
            checkInclusion(write);
        }
    }

    private void checkUnmatchedWrite(Write write) {
        if (write.isApplied()) {
            addViolation(Promise.DURABILITY, write, "was acknowledged, but is not in the feed");
        } else {
            checkInclusion(write);
        }
    }

    /** The result must name a sequence at which the update, or a newer state, is included. */
    private void checkInclusion(Write write) {
        Step step = write.isApplied()
                ? steps.getLast()
                : steps.stream()
                        .filter(other -> other.state().supersedes(write.update()))
                        .findFirst()
                        .orElse(null);
        if (step == null) {
            addViolation(Promise.DURABILITY, write, "was acknowledged, but no state of the truck includes it");
            return;
        }
        bounds.add(new VersionBound(write.endNs(), step.getVersion()));
        if (step.entry().partition() == write.result().getPartition()
                && step.entry().change().getSequence() > write.result().getSequence()) {
            addViolation(Promise.API_RULES, write, "is first included in " + step.entry());
        }
    }

    private void checkRead(Read read) {
        long minVersion = bounds.stream()
                .filter(bound -> bound.timeNs() < read.sentNs())
                .mapToLong(VersionBound::version)
                .max()
                .orElse(-1);
        GetTruckResponse response = read.response();
        if (response == null && minVersion < 0) {
            return;
        }
        Optional<Step> match = steps.stream()
                .filter(step -> step.getVersion() >= minVersion && step.write().sentNs() <= read.endNs())
                .filter(step -> response == null || response.getVersion() == step.getVersion())
                .filter(step -> step.state().matchesRecord(response == null ? null : response.getTruck()))
                .findFirst();
        match.ifPresentOrElse(
                step -> bounds.add(new VersionBound(read.endNs(), step.getVersion())),
                () -> violations.addViolation(
                        response == null || response.getVersion() < minVersion ? Promise.DURABILITY : Promise.API_RULES,
                        read.sentNs(),
                        "a read of truck %s returned %s; expected a record of the feed with at least version %d"
                                .formatted(
                                        read.truckId(),
                                        response == null ? "NOT_FOUND" : "version " + response.getVersion(),
                                        minVersion)));
    }

    private static boolean followsEntry(Feed.Entry entry, Feed.Entry previous) {
        return entry.change().getVersion() > previous.change().getVersion()
                && (entry.partition() != previous.partition()
                        || entry.change().getSequence() >= previous.change().getSequence());
    }

    private static boolean namesEntry(UpdateResult result, Feed.Entry entry) {
        return result.getPartition() == entry.partition()
                && result.getSequence() == entry.change().getSequence();
    }

    private void addViolation(Promise promise, Write write, String problem) {
        violations.addViolation(promise, write.endNs(), "an update %s: %s".formatted(problem, describeWrite(write)));
    }

    private static String describeWrite(Write write) {
        return "result {%s} of {%s}".formatted(formatMessage(write.result()), formatMessage(write.update()));
    }

    private static String formatMessage(Message message) {
        return TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(message)
                .strip();
    }
}
