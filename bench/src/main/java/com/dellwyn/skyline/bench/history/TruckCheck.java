package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import com.google.common.collect.Sets;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one truck. Its feed must be a replay of the updates that were sent, each at most once and none that was
 * refused; every acknowledged update must be in that replay; and the reads must be linearizable.
 */
final class TruckCheck {
    private static final int DESCRIBED_UPDATE_COUNT = 4;

    /** A change, the update that caused it, and the state after it. An expiry has the update of the step before it. */
    private record Step(Feed.Entry entry, Write write, ModelTruck state) {
        long getVersion() {
            return entry.version();
        }
    }

    /** From {@code timeNs} on, a read must return at least {@code version}. */
    private record VersionBound(long timeNs, long version) {}

    private record Problem(Promise promise, long timeNs, String description) {}

    /** The assumption that {@code write} caused {@code entry}. */
    private record Match(Feed.Entry entry, Write write) {}

    private final Set<Match> excludedMatches;

    /** A position that was sent later cannot have expired. */
    private final long maxExpiredSentNs;

    /** The removals and full updates that may have been recorded without being applied, and so are not in the feed. */
    private final Map<Write, Update> unappliedUpdates = new LinkedHashMap<>();

    private final List<Problem> problems = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<VersionBound> bounds = new ArrayList<>();
    /** The latest send time of the updates in {@code steps}. */
    private long latestSentNs;

    private TruckCheck(Set<Match> excludedMatches, long maxExpiredSentNs) {
        this.maxExpiredSentNs = maxExpiredSentNs;
        this.excludedMatches = excludedMatches;
    }

    /**
     * Updates that differ only in their time, or that leave a truck absent, explain the same record, so a replay can pick
     * the wrong one. One replay
     * without a problem proves the truck correct, and the search excludes such picks for as long as that helps.
     */
    static void checkTruck(
            List<Feed.Entry> entries,
            List<Write> writes,
            List<Read> reads,
            long maxExpiredSentNs,
            Violations violations) {
        Function<Set<Match>, TruckCheck> replay = excluded -> {
            var check = new TruckCheck(excluded, maxExpiredSentNs);
            check.replayHistory(entries, writes, reads);
            return check;
        };
        TruckCheck best = replay.apply(Set.of());
        while (!best.problems.isEmpty()) {
            Optional<TruckCheck> better = best.findAlternatives(writes)
                    .map(replay)
                    .filter(best::isWorseThan)
                    .findFirst();
            if (better.isEmpty()) {
                break;
            }
            best = better.get();
        }
        best.problems.forEach(
                problem -> violations.addViolation(problem.promise(), problem.timeNs(), problem.description()));
    }

    private Stream<Set<Match>> findAlternatives(List<Write> writes) {
        Map<Update, Long> counts =
                writes.stream().collect(Collectors.groupingBy(TruckCheck::getContent, Collectors.counting()));
        return steps.reversed().stream()
                .filter(step -> counts.getOrDefault(getContent(step.write()), 0L) > 1
                        || (step.entry().packedTruck() == null && !step.write().isApplied()))
                .map(step -> Set.copyOf(Sets.union(excludedMatches, Set.of(new Match(step.entry(), step.write())))));
    }

    private static Update getContent(Write write) {
        return write.parseUpdate().toBuilder().clearObservedAtMs().build();
    }

    private boolean isWorseThan(TruckCheck other) {
        return steps.size() == other.steps.size()
                ? problems.size() > other.problems.size()
                : steps.size() < other.steps.size();
    }

    private void addProblem(Promise promise, long timeNs, String description) {
        problems.add(new Problem(promise, timeNs, description));
    }

    private void replayHistory(List<Feed.Entry> entries, List<Write> writes, List<Read> reads) {
        List<Write> unmatched = new ArrayList<>(writes);
        unmatched.sort(Comparator.comparingLong(Write::sentNs));
        for (Write write : writes) {
            Update update = write.isApplied() || write.isRefused() ? null : write.parseUpdate();
            if (update != null && (update.getRemove() || ModelTruck.isFullUpdate(update))) {
                unappliedUpdates.put(write, update);
            }
        }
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
            addProblem(Promise.API_RULES, timeNs, "%s follows %s".formatted(entry, previous.entry()));
            return false;
        }
        ModelTruck state = previous == null ? ModelTruck.ABSENT : previous.state();
        if (previous != null && isExpiry(entry, state)) {
            steps.add(new Step(entry, previous.write(), state.markExpired()));
            return true;
        }
        // Several updates can explain one record, so the results decide among them.
        List<Predicate<Write>> preferences = List.of(
                write -> write.isApplied() && namesEntry(write, entry),
                write -> write.isAcknowledged() && !write.isApplied(),
                write -> !write.isAcknowledged() && !write.isRefused(),
                _ -> true);
        for (Predicate<Write> preference : preferences) {
            for (Iterator<Write> iterator = unmatched.iterator(); iterator.hasNext(); ) {
                Write write = iterator.next();
                ModelTruck next = preference.test(write) ? explainEntry(entry, write, state) : null;
                if (next != null && (excludedMatches.isEmpty() || !excludedMatches.contains(new Match(entry, write)))) {
                    iterator.remove();
                    addStep(new Step(entry, write, next));
                    return true;
                }
            }
        }
        addProblem(
                Promise.EXACTNESS,
                timeNs,
                "%s is not the result of any update that was sent. It is {%s}, after %s. The next updates are %s"
                        .formatted(
                                entry,
                                formatMessage(entry.getRecord()),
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

    private boolean isExpiry(Feed.Entry entry, ModelTruck state) {
        ModelTruck expired = state.markExpired();
        return expired.isChangeOf(state)
                && expired.matchesRecord(entry.getRecord())
                && steps.stream()
                        .map(Step::write)
                        .anyMatch(write -> write.sentNs() <= maxExpiredSentNs && state.hasFixesOf(write.parseUpdate()));
    }

    /** Returns the state after {@code write}, if that can have caused {@code entry} in {@code state}. */
    private @Nullable ModelTruck explainEntry(Feed.Entry entry, Write write, ModelTruck state) {
        Update update = write.parseUpdate();
        for (ModelTruck before : listPossibleStates(state, write, update)) {
            ModelTruck next = before.applyUpdate(update);
            if (next.isChangeOf(before) && next.matchesRecord(entry.getRecord())) {
                return next;
            }
        }
        return null;
    }

    /**
     * Returns {@code state} with the unapplied updates that certainly preceded {@code write}, and then with each one that
     * may have. They affect only removals and optional fields.
     */
    private List<ModelTruck> listPossibleStates(ModelTruck state, Write write, Update update) {
        if (!update.getRemove() && !update.hasEquipment() && !update.hasAvailable()) {
            return List.of(state);
        }
        ModelTruck certain = state;
        List<Update> possibleUpdates = new ArrayList<>();
        for (Map.Entry<Write, Update> other : unappliedUpdates.entrySet()) {
            if (other.getKey().sentNs() > write.endNs() && write.isAcknowledged()) {
                continue;
            }
            if (other.getKey().isAcknowledged()
                    && other.getKey().endNs() < write.sentNs()
                    && certain.supersedes(other.getValue())) {
                certain = certain.applyUpdate(other.getValue());
            } else if (!other.getKey().equals(write)) {
                possibleUpdates.add(other.getValue());
            }
        }
        List<ModelTruck> states = new ArrayList<>(List.of(certain));
        for (Update possible : possibleUpdates) {
            if (certain.supersedes(possible)) {
                states.add(certain.applyUpdate(possible));
            }
        }
        return states;
    }

    private void addStep(Step step) {
        steps.add(step);
        Write write = step.write();
        if (write.isAcknowledged() && write.endNs() < latestSentNs) {
            addWriteProblem(Promise.API_RULES, write, "follows one in the feed that was sent after its result");
        }
        latestSentNs = Math.max(latestSentNs, write.sentNs());
        if (write.isRefused()) {
            addWriteProblem(Promise.API_RULES, write, "was refused, but is " + step.entry());
        } else if (write.isApplied() && !namesEntry(write, step.entry())) {
            addWriteProblem(Promise.DURABILITY, write, "was acknowledged, but is " + step.entry());
        } else if (write.isAcknowledged()) {
            checkInclusion(write);
        }
    }

    private void checkUnmatchedWrite(Write write) {
        if (write.isApplied()) {
            addWriteProblem(Promise.DURABILITY, write, "was acknowledged, but is not in the feed");
        } else {
            checkInclusion(write);
        }
    }

    /** The result must name a sequence at which the update, or a newer state, is included. */
    private void checkInclusion(Write write) {
        Update update = write.parseUpdate();
        Step step = write.isApplied()
                ? steps.getLast()
                : steps.stream()
                        .filter(other -> listPossibleStates(other.state(), write, update).stream()
                                .anyMatch(state -> state.supersedes(update)))
                        .findFirst()
                        .orElse(null);
        if (step == null) {
            addWriteProblem(Promise.DURABILITY, write, "was acknowledged, but no state of the truck includes it");
            return;
        }
        bounds.add(new VersionBound(write.endNs(), step.getVersion()));
        if (step.entry().partition() == write.partition() && step.entry().sequence() > write.sequence()) {
            addWriteProblem(Promise.API_RULES, write, "is first included in " + step.entry());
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
                () -> addProblem(
                        response == null || response.getVersion() < minVersion ? Promise.DURABILITY : Promise.API_RULES,
                        read.sentNs(),
                        "a read of truck %s returned %s; expected a record of the feed with at least version %d"
                                .formatted(
                                        read.truckId(),
                                        response == null ? "NOT_FOUND" : "version " + response.getVersion(),
                                        minVersion)));
    }

    private static boolean followsEntry(Feed.Entry entry, Feed.Entry previous) {
        return entry.version() > previous.version()
                && (entry.partition() != previous.partition() || entry.sequence() >= previous.sequence());
    }

    private static boolean namesEntry(Write write, Feed.Entry entry) {
        return write.partition() == entry.partition() && write.sequence() == entry.sequence();
    }

    private void addWriteProblem(Promise promise, Write write, String problem) {
        addProblem(promise, write.endNs(), "an update %s: %s".formatted(problem, describeWrite(write)));
    }

    private static String describeWrite(Write write) {
        String result = write.isAcknowledged()
                ? "partition: %d sequence: %d applied: %b"
                        .formatted(write.partition(), write.sequence(), write.isApplied())
                : formatMessage(write.error());
        return "result {%s} of {%s}".formatted(result, formatMessage(write.parseUpdate()));
    }

    private static String formatMessage(@Nullable Message message) {
        return message == null
                ? "absent"
                : TextFormat.printer()
                        .emittingSingleLine(true)
                        .printToString(message)
                        .strip();
    }
}
