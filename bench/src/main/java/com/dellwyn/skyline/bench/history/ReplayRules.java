package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Write;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The valid steps of a replay of one truck. Each change of the feed is an expiry, the start or end of a hold (which {@link HoldCheck} explains), or the result of an update that was
 * sent and not refused; every acknowledged update is in the replay or superseded there; and the reads are linearizable.
 */
final class ReplayRules {
    /**
     * The state after {@code entryCount} changes. It determines all later steps: an update that is in {@code truck}
     * cannot change it again, so the matched updates need no record. The sets are never modified.
     *
     * @param latestSentNs the latest send time of the matched updates
     * @param pendingWrites the indexes of the acknowledged writes that no state has included yet
     * @param pendingReads the indexes of the reads that no state has explained yet
     */
    record Replay(int entryCount, ModelTruck truck, long latestSentNs, BitSet pendingWrites, BitSet pendingReads) {}

    record Problem(Promise promise, long timeNs, String description) {}

    /** The operations that {@code problems} names are no longer pending in {@code replay}. */
    record Step(Replay replay, List<Problem> problems) {}

    private record SentUpdate(int index, Write write, Update update) {}

    private record LogPosition(int partition, long sequence) {
        LogPosition(Feed.Entry entry) {
            this(entry.partition(), entry.sequence());
        }

        LogPosition(Write write) {
            this(write.partition(), write.sequence());
        }
    }

    private final List<Feed.Entry> entries;
    private final long maxExpiredSentNs;

    /** In the order of their end times, as are the {@link #reads}. */
    private final List<SentUpdate> updates = new ArrayList<>();

    private final List<Read> reads;
    private final Map<LogPosition, List<SentUpdate>> appliedUpdates = new HashMap<>();

    /** The updates that may have been applied without a result that says so, the acknowledged ones first. */
    private final List<SentUpdate> uncertainUpdates;

    /** The removals and full updates that may have been recorded without being applied, and so are not in the feed. */
    private final List<SentUpdate> unlistedUpdates;

    private final BitSet unappliedWrites = new BitSet();

    ReplayRules(TruckHistory truck) {
        entries = truck.entries();
        maxExpiredSentNs = truck.maxExpiredSentNs();
        reads = truck.reads().stream()
                .sorted(Comparator.comparingLong(Read::endNs))
                .toList();
        truck.writes().stream()
                .sorted(Comparator.comparingLong(Write::endNs))
                .forEachOrdered(write -> updates.add(new SentUpdate(updates.size(), write, write.parseUpdate())));
        for (SentUpdate sent : selectUpdates(Write::isApplied)) {
            appliedUpdates
                    .computeIfAbsent(new LogPosition(sent.write()), _ -> new ArrayList<>())
                    .add(sent);
        }
        List<SentUpdate> unapplied = selectUpdates(write -> write.isAcknowledged() && !write.isApplied());
        unapplied.forEach(sent -> unappliedWrites.set(sent.index()));
        uncertainUpdates = Stream.concat(
                        unapplied.stream(),
                        selectUpdates(write -> !write.isAcknowledged() && !write.isRefused()).stream())
                .toList();
        unlistedUpdates = uncertainUpdates.stream()
                .filter(sent -> sent.update().getRemove() || ModelTruck.isFullUpdate(sent.update()))
                .toList();
    }

    Replay startReplay() {
        var pendingWrites = new BitSet();
        updates.forEach(sent -> pendingWrites.set(sent.index(), sent.write().isAcknowledged()));
        var pendingReads = new BitSet();
        pendingReads.set(0, reads.size());
        var replay = new Replay(0, ModelTruck.ABSENT, Long.MIN_VALUE, pendingWrites, pendingReads);
        matchReads(replay, Long.MIN_VALUE, new ArrayList<>());
        return replay;
    }

    boolean isComplete(Replay replay) {
        return replay.entryCount() == entries.size()
                && replay.pendingWrites().isEmpty()
                && replay.pendingReads().isEmpty();
    }

    /** Lazily returns every valid replay of one more change, the likeliest first. */
    Iterator<Replay> iterateSuccessors(Replay replay) {
        if (replay.entryCount() == entries.size()) {
            return Collections.emptyIterator();
        }
        return Iterators.transform(
                Iterators.filter(
                        iterateSteps(replay, List.of()), step -> step.problems().isEmpty()),
                Step::replay);
    }

    /**
     * Returns the likeliest step from {@code replay}, which is not complete and has no valid successor. The step keeps
     * {@code replay} if the feed has ended, or if no update explains its next change.
     */
    Step findInvalidStep(Replay replay) {
        if (replay.entryCount() == entries.size()) {
            return new Step(
                    replay,
                    Stream.concat(
                                    replay.pendingWrites().stream().mapToObj(index -> describeLoss(updates.get(index))),
                                    replay.pendingReads().stream()
                                            .mapToObj(index -> describeRead(replay, reads.get(index))))
                            .toList());
        }
        Iterator<Step> steps = iterateSteps(replay, updates);
        if (steps.hasNext()) {
            return steps.next();
        }
        Feed.Entry entry = entries.get(replay.entryCount());
        return new Step(
                replay,
                List.of(new Problem(
                        Promise.EXACTNESS,
                        Math.max(0, replay.latestSentNs()),
                        "%s is not the result of any update that was sent. It is {%s}"
                                .formatted(entry, TruckHistory.formatMessage(entry.getRecord())))));
    }

    /** Returns the updates whose write meets {@code condition}, in the order of their send times. */
    private List<SentUpdate> selectUpdates(Predicate<Write> condition) {
        return updates.stream()
                .filter(sent -> condition.test(sent.write()))
                .sorted(Comparator.comparingLong(sent -> sent.write().sentNs()))
                .toList();
    }

    /** Returns the steps that produce the next change's record, with or without a problem. */
    private Iterator<Step> iterateSteps(Replay replay, List<SentUpdate> extraCandidates) {
        Feed.Entry entry = entries.get(replay.entryCount());
        var record = entry.getRecord();
        Iterable<SentUpdate> candidates = Iterables.concat(
                appliedUpdates.getOrDefault(new LogPosition(entry), List.of()), uncertainUpdates, extraCandidates);
        Iterator<Iterator<Step>> matches = Iterators.transform(candidates.iterator(), sent -> {
            List<Step> steps = new ArrayList<>();
            for (ModelTruck before : listPossibleStates(replay.truck(), sent)) {
                ModelTruck after = before.applyUpdate(sent.update());
                if (after.isChangeOf(before) && after.matchesRecord(record)) {
                    steps.add(createStep(replay, after, sent));
                }
            }
            return steps.iterator();
        });
        ModelTruck expired = replay.truck().markExpired();
        Stream<Step> otherSteps = Stream.of(
                        canExpire(expired) ? expired : replay.truck(),
                        replay.truck().toggleHold())
                .filter(after -> after.isChangeOf(replay.truck()) && after.matchesRecord(record))
                .map(after -> createStep(replay, after, null));
        return Iterators.concat(otherSteps.iterator(), Iterators.concat(matches));
    }

    private boolean canExpire(ModelTruck truck) {
        return updates.stream()
                .anyMatch(sent -> sent.write().sentNs() <= maxExpiredSentNs && truck.hasFixesOf(sent.update()));
    }

    /**
     * Returns {@code truck} with the unlisted updates that certainly preceded {@code sent}, and then with each
     * combination of those that may have. They affect only removals and optional fields.
     */
    private List<ModelTruck> listPossibleStates(ModelTruck truck, SentUpdate sent) {
        Update update = sent.update();
        if (!update.getRemove()
                && !update.hasEquipment()
                && !update.hasAvailable()
                && !update.hasCarrierId()
                && !update.hasTags()) {
            return List.of(truck);
        }
        Write write = sent.write();
        ModelTruck certain = truck;
        List<Update> possibleUpdates = new ArrayList<>();
        for (SentUpdate other : unlistedUpdates) {
            if (other.index() == sent.index()
                    || (write.isAcknowledged() && other.write().sentNs() > write.endNs())) {
                continue;
            }
            if (other.write().isAcknowledged()
                    && other.write().endNs() < write.sentNs()
                    && certain.supersedes(other.update())) {
                certain = certain.applyUpdate(other.update());
            } else {
                possibleUpdates.add(other.update());
            }
        }
        List<ModelTruck> states = new ArrayList<>(List.of(certain));
        for (int index = 0; index < states.size(); index++) {
            for (Update possible : possibleUpdates) {
                ModelTruck state = states.get(index).applyUpdate(possible);
                if (!state.isChangeOf(certain) && !states.contains(state)) {
                    states.add(state);
                }
            }
        }
        return states;
    }

    /** {@code cause} is null for an expiry or a hold. */
    private Step createStep(Replay previous, ModelTruck truck, @Nullable SentUpdate cause) {
        Feed.Entry entry = entries.get(previous.entryCount());
        var replay = new Replay(
                previous.entryCount() + 1,
                truck,
                cause == null
                        ? previous.latestSentNs()
                        : Math.max(previous.latestSentNs(), cause.write().sentNs()),
                (BitSet) previous.pendingWrites().clone(),
                (BitSet) previous.pendingReads().clone());
        List<Problem> problems = new ArrayList<>();
        if (previous.entryCount() > 0 && !followsEntry(entry, entries.get(previous.entryCount() - 1))) {
            problems.add(new Problem(
                    Promise.API_RULES,
                    replay.latestSentNs(),
                    "%s follows %s".formatted(entry, entries.get(previous.entryCount() - 1))));
        }
        if (cause != null) {
            checkCause(cause, entry, previous, problems);
            if (cause.write().isApplied()) {
                replay.pendingWrites().clear(cause.index());
            }
        }
        includeUnappliedWrites(replay, entry, problems);
        checkAppliedWrites(replay, entry, problems);
        matchReads(replay, entry.version(), problems);
        return new Step(replay, problems);
    }

    private static void checkCause(SentUpdate cause, Feed.Entry entry, Replay previous, List<Problem> problems) {
        Write write = cause.write();
        if (write.isAcknowledged() && write.endNs() < previous.latestSentNs()) {
            problems.add(
                    describeWrite(Promise.API_RULES, cause, "follows one in the feed that was sent after its result"));
        }
        if (write.isRefused()) {
            problems.add(describeWrite(Promise.API_RULES, cause, "was refused, but is " + entry));
        } else if (write.isApplied() && !new LogPosition(write).equals(new LogPosition(entry))) {
            problems.add(describeWrite(Promise.DURABILITY, cause, "was acknowledged, but is " + entry));
        }
    }

    /** The result of an unapplied update must name a sequence at which it, or a newer state, is included. */
    private void includeUnappliedWrites(Replay replay, Feed.Entry entry, List<Problem> problems) {
        for (int index = unappliedWrites.nextSetBit(0); index >= 0; index = unappliedWrites.nextSetBit(index + 1)) {
            SentUpdate sent = updates.get(index);
            if (replay.pendingWrites().get(index)
                    && listPossibleStates(replay.truck(), sent).stream()
                            .anyMatch(state -> state.supersedes(sent.update()))) {
                replay.pendingWrites().clear(index);
                if (entry.partition() == sent.write().partition()
                        && entry.sequence() > sent.write().sequence()) {
                    problems.add(describeWrite(Promise.API_RULES, sent, "is first included in " + entry));
                }
            }
        }
    }

    /**
     * Ends a replay as soon as an applied update of this sequence can no longer be matched: after the sequence's last
     * change, or once a partial update is superseded. A superseded removal or full update may still apply later.
     */
    private void checkAppliedWrites(Replay replay, Feed.Entry entry, List<Problem> problems) {
        var position = new LogPosition(entry);
        boolean isLastChange = replay.entryCount() == entries.size()
                || !new LogPosition(entries.get(replay.entryCount())).equals(position);
        for (SentUpdate sent : appliedUpdates.getOrDefault(position, List.of())) {
            Update update = sent.update();
            if (replay.pendingWrites().get(sent.index())
                    && (isLastChange
                            || (!update.getRemove()
                                    && !ModelTruck.isFullUpdate(update)
                                    && replay.truck().supersedes(update)))) {
                problems.add(describeLoss(sent));
                replay.pendingWrites().clear(sent.index());
            }
        }
    }

    /** Linearizes each read at the first state that explains it, which leaves the most choices to the later reads. */
    private void matchReads(Replay replay, long version, List<Problem> problems) {
        BitSet pending = replay.pendingReads();
        for (int index = pending.nextSetBit(0); index >= 0; index = pending.nextSetBit(index + 1)) {
            Read read = reads.get(index);
            GetTruckResponse response = read.response();
            if (response != null && response.getVersion() > version) {
                continue;
            }
            if ((response == null || response.getVersion() == version)
                    && replay.latestSentNs() <= read.endNs()
                    && !followsPendingOperation(replay, read)
                    && replay.truck().matchesRecord(response == null ? null : response.getTruck())) {
                pending.clear(index);
            } else if (response != null) {
                problems.add(describeRead(replay, read));
                pending.clear(index);
            }
        }
    }

    /** Returns whether {@code replay} lacks a write or read that ended before {@code read} was sent. */
    private boolean followsPendingOperation(Replay replay, Read read) {
        int writeIndex = replay.pendingWrites().nextSetBit(0);
        int readIndex = replay.pendingReads().nextSetBit(0);
        return (writeIndex >= 0 && updates.get(writeIndex).write().endNs() < read.sentNs())
                || (readIndex >= 0 && reads.get(readIndex).endNs() < read.sentNs());
    }

    private static boolean followsEntry(Feed.Entry entry, Feed.Entry previous) {
        return entry.version() > previous.version()
                && (entry.partition() != previous.partition() || entry.sequence() >= previous.sequence());
    }

    private Problem describeRead(Replay replay, Read read) {
        GetTruckResponse response = read.response();
        boolean isOutdated = response == null || followsPendingOperation(replay, read);
        return new Problem(
                isOutdated ? Promise.DURABILITY : Promise.API_RULES,
                read.sentNs(),
                "a read of truck %s returned %s; expected a record of the feed %s"
                        .formatted(
                                read.truckId(),
                                response == null ? "NOT_FOUND" : "version " + response.getVersion(),
                                isOutdated
                                        ? "that includes every earlier acknowledgement and read"
                                        : "whose updates were sent before the read ended"));
    }

    private static Problem describeLoss(SentUpdate sent) {
        return describeWrite(
                Promise.DURABILITY,
                sent,
                sent.write().isApplied()
                        ? "was acknowledged, but is not in the feed"
                        : "was acknowledged, but no state of the truck includes it");
    }

    private static Problem describeWrite(Promise promise, SentUpdate sent, String problem) {
        return new Problem(
                promise,
                sent.write().endNs(),
                "an update %s: result {%s} of {%s}"
                        .formatted(
                                problem,
                                TruckHistory.formatMessage(sent.write().toResult()),
                                TruckHistory.formatMessage(sent.update())));
    }
}
