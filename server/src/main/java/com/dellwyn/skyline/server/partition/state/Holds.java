package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.Adopt;
import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.HoldRefusal;
import com.dellwyn.skyline.server.proto.partition.HoldsState;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The holds of one partition's trucks. The log of a truck's owner decides each request, and a truck in handoff takes none, so
 * the requests for one truck have a single order.
 *
 * <pre>
 * unused id --hold--> held --hold--> held, with an end that is no earlier
 * unused id or held --release--> ended          held --expiry--> ended
 * </pre>
 *
 * <p>A hold ends by the partition's age, which never runs faster than real time.
 */
public final class Holds {
    /** Bounds the work of an entry. The leader proposes the next one at once. */
    private static final int MAX_EXPIRY_COUNT = 2_000;

    private record Deadline(long ageMs, ByteString truckId) {}

    private final PartitionState state;
    private final RowTable trucks;
    private final EndedHolds endedHolds = new EndedHolds();

    /** Has the end of every hold, and may have former ones, which change nothing. So it need not be in snapshots. */
    private final NavigableSet<Deadline> deadlines = new TreeSet<>(Comparator.comparingLong(Deadline::ageMs)
            .thenComparing(Deadline::truckId, ByteString.unsignedLexicographicalComparator()));

    /** The time minus the age at the last entry, if its clock was confirmed. */
    private OptionalLong clockOffsetMs = OptionalLong.empty();

    Holds(PartitionState state, RowTable trucks) {
        this.state = state;
        this.trucks = trucks;
    }

    /** Returns an age up to which no hold ends, or {@link Long#MAX_VALUE}. */
    public long getNextEndAgeMs() {
        return deadlines.isEmpty() ? Long.MAX_VALUE : deadlines.getFirst().ageMs();
    }

    /** Returns whether a {@code Restart} entry with {@code timeMs} and {@code ageMs} would advance the end of a hold. */
    public boolean hasUncountedDowntime(long timeMs, long ageMs) {
        return !deadlines.isEmpty() && computeDowntimeMs(timeMs - ageMs) > 0;
    }

    /** Returns what the next owner of {@code truckIds} needs beside their rows. */
    public List<EndedHoldIds> copyEndedIds(List<ByteString> truckIds) {
        return endedHolds.copyTrucks(truckIds, state.getAgeMs());
    }

    public List<EndedHoldIds> copyAllEndedIds() {
        return endedHolds.copyAll(state.getAgeMs());
    }

    boolean hasEnded(ByteString truckId, HoldCommand hold) {
        return endedHolds.hasEnded(truckId, hold);
    }

    /** Adds the ids of a backup that was taken {@code elapsedMs} ago. */
    void restoreEndedIds(EndedHoldIds ended, long elapsedMs) {
        if (elapsedMs <= EndedHolds.RETENTION_MS) {
            endedHolds.mergeTruck(ended, state.getAgeMs() - elapsedMs);
        }
    }

    /** Call it before {@code command} takes effect. */
    void startEntry(Command command, long previousAgeMs, Effects effects) {
        for (ByteString truckId : endedHolds.pruneIfDue(previousAgeMs, effects.ageMs)) {
            state.getDirectory().dropOwnRegistration(truckId, effects);
        }
        if (command.getClockStatus() != ClockStatus.CLOCK_STATUS_CONFIRMED) {
            // A hold that this entry begins, extends or adopts must not be charged with an earlier downtime.
            clockOffsetMs = OptionalLong.empty();
            return;
        }
        long offsetMs = command.getTimeMs() - effects.ageMs;
        // The age stands still without a leader. A clock counts only for a new leader, so a step of it ends no hold.
        long downtimeMs = computeDowntimeMs(offsetMs);
        if (command.hasRestart() && downtimeMs > 0) {
            advanceEnds(downtimeMs);
        }
        clockOffsetMs = OptionalLong.of(offsetMs);
    }

    /** Returns null if the command succeeds. {@code slot} is that of an unlocked row, or {@link RowTable#NO_SLOT} if the grant of {@code operation} proves absence. */
    @Nullable
    HoldRefusal executeCommand(Operation operation, int slot, boolean forbidsGrowth, Effects effects) {
        ByteString truckId = operation.getTruckId();
        HoldCommand command = operation.getUpdates(0).getHold();
        StoredHold current = slot == RowTable.NO_SLOT ? null : expireIfDue(slot, effects);
        if (current != null && current.getHoldId().equals(command.getHoldId())) {
            return changeHold(slot, current, command, effects);
        }
        if (command.getRelease()) {
            return releaseUnusedId(operation, slot == RowTable.NO_SLOT, forbidsGrowth, effects.ageMs);
        }
        if (endedHolds.hasEnded(truckId, command)) {
            return HoldRefusal.ID_ENDED;
        }
        return slot == RowTable.NO_SLOT ? HoldRefusal.TRUCK_ABSENT : beginHold(slot, command, forbidsGrowth, effects);
    }

    void expireHolds(Effects effects) {
        int expiryCount = 0;
        for (Deadline deadline = deadlines.isEmpty() ? null : deadlines.getFirst();
                deadline != null && deadline.ageMs() <= effects.ageMs && expiryCount < MAX_EXPIRY_COUNT;
                deadline = deadlines.higher(deadline)) {
            int slot = findHeldSlot(deadline);
            if (slot == RowTable.NO_SLOT) {
                deadlines.remove(deadline);
            } else if (!state.getHandoffs().isLocked(slot)) {
                var _ = expireIfDue(slot, effects);
                expiryCount++;
            }
        }
    }

    /** Returns whether the row in {@code slot} must stay for its ended ids, which a new owner of its truck would lack. */
    boolean retainsRow(int slot) {
        return hasEndedIds(Rows.getId(trucks.getRow(slot)));
    }

    public boolean hasEndedIds(ByteString truckId) {
        return endedHolds.hasTruck(truckId);
    }

    /** Call it for each row that gets a hold otherwise than by {@link #executeCommand}. */
    void addDeadline(byte[] row) {
        StoredHold hold = RowExtensions.findHold(row);
        if (hold != null && hold.hasEndAgeMs()) {
            deadlines.add(new Deadline(hold.getEndAgeMs(), Rows.getId(row)));
        }
    }

    void adoptTrucks(Adopt adopt, List<ByteString> truckIds) {
        truckIds.forEach(truckId -> addDeadline(trucks.getRow(trucks.findSlot(truckId))));
        if (!truckIds.isEmpty()) {
            adopt.getEndedHoldsList()
                    .forEach(ended -> endedHolds.mergeTruck(
                            ended.toBuilder().clearRegistered().build(), state.getAgeMs()));
        }
    }

    void releaseTrucks(List<ByteString> truckIds) {
        truckIds.forEach(endedHolds::removeTruck);
    }

    long getByteCount() {
        return endedHolds.getByteCount();
    }

    void saveTo(SnapshotHeader.Builder header) {
        HoldsState.Builder holds = HoldsState.newBuilder().addAllEnded(endedHolds.copyAll(state.getAgeMs()));
        clockOffsetMs.ifPresent(holds::setClockOffsetMs);
        if (holds.hasClockOffsetMs() || holds.getEndedCount() > 0) {
            header.setHolds(holds);
        }
    }

    /** The rows and the age must already be restored. */
    void restoreFrom(SnapshotHeader header) {
        HoldsState holds = header.getHolds();
        holds.getEndedList().forEach(EndedHolds::checkIds);
        holds.getEndedList().forEach(ended -> endedHolds.mergeTruck(ended, state.getAgeMs()));
        clockOffsetMs = holds.hasClockOffsetMs() ? OptionalLong.of(holds.getClockOffsetMs()) : OptionalLong.empty();
        trucks.forEachRow(this::addDeadline);
    }

    private @Nullable HoldRefusal releaseUnusedId(
            Operation operation, boolean isUnknownTruck, boolean forbidsGrowth, long ageMs) {
        if (forbidsGrowth && isUnknownTruck) {
            return HoldRefusal.MEMORY_EXHAUSTED;
        }
        ByteString truckId = operation.getTruckId();
        HoldCommand command = operation.getUpdates(0).getHold();
        boolean isVersion8 = state.getFormatVersion() >= VersionRange.VERSION_8;
        boolean isRegistered = isUnknownTruck && operation.getGrant().getDirectory() == state.getPartition();
        if (isVersion8 && isUnknownTruck && !endedHolds.admitsUnknownTruck(truckId)) {
            return HoldRefusal.TOO_MANY_ENDED_IDS;
        }
        if (isVersion8 && !command.getAdmin()) {
            endedHolds.addUnusedIdOfSubject(truckId, command, isRegistered, forbidsGrowth, ageMs);
        } else {
            endedHolds.addUnusedId(truckId, command.getHoldId(), isRegistered, forbidsGrowth, ageMs);
        }
        return null;
    }

    private @Nullable HoldRefusal beginHold(int slot, HoldCommand command, boolean forbidsGrowth, Effects effects) {
        byte[] row = trucks.getRow(slot);
        if (!Rows.isTruck(row)) {
            return HoldRefusal.TRUCK_ABSENT;
        } else if (Rows.isHeld(row)) {
            return HoldRefusal.TRUCK_HELD;
        } else if (Rows.hasFlag(row, Rows.UNAVAILABLE_FLAG)) {
            return HoldRefusal.TRUCK_UNAVAILABLE;
        } else if (Rows.hasFlag(row, Rows.EXPIRED_FLAG)) {
            return HoldRefusal.POSITION_EXPIRED;
        } else if (command.hasMaxPrice() && Criteria.getPrice(TruckRecord.getCriteria(row)) > command.getMaxPrice()) {
            return HoldRefusal.PRICE_EXCEEDED;
        } else if (forbidsGrowth) {
            return HoldRefusal.MEMORY_EXHAUSTED;
        } else if (!endedHolds.admitsHold(Rows.getId(row), command.getSubject(), effects.ageMs)) {
            return HoldRefusal.TOO_MANY_ENDED_IDS;
        }
        StoredHold.Builder hold =
                StoredHold.newBuilder().setHoldId(command.getHoldId()).setSubject(command.getSubject());
        if (command.hasTtlMs()) {
            hold.setEndAgeMs(computeEndAgeMs(command));
        }
        storeHold(slot, hold.build(), effects);
        return null;
    }

    private @Nullable HoldRefusal changeHold(int slot, StoredHold current, HoldCommand command, Effects effects) {
        if (!command.getAdmin() && !command.getSubject().equals(current.getSubject())) {
            return HoldRefusal.OTHER_SUBJECT;
        }
        if (command.getRelease()) {
            storeHold(slot, null, effects);
        } else if (!command.hasTtlMs()) {
            storeHold(slot, current.toBuilder().clearEndAgeMs().build(), effects);
        } else if (current.hasEndAgeMs() && computeEndAgeMs(command) > current.getEndAgeMs()) {
            storeHold(
                    slot,
                    current.toBuilder().setEndAgeMs(computeEndAgeMs(command)).build(),
                    effects);
        }
        return null;
    }

    /** Returns a lower bound of the time since the last entry that the age lacks. {@code offsetMs} is the time minus the age. */
    private long computeDowntimeMs(long offsetMs) {
        return offsetMs - clockOffsetMs.orElse(offsetMs) - ClockRules.MAX_CLOCK_ERROR_MS;
    }

    /** The age is rounded down to a millisecond. */
    private long computeEndAgeMs(HoldCommand command) {
        return state.getAgeMs() + command.getTtlMs() + 1;
    }

    /** Returns the hold that remains, or null. */
    private @Nullable StoredHold expireIfDue(int slot, Effects effects) {
        StoredHold hold = RowExtensions.findHold(trucks.getRow(slot));
        if (hold != null && hold.hasEndAgeMs() && hold.getEndAgeMs() <= effects.ageMs) {
            storeHold(slot, null, effects);
            return null;
        }
        return hold;
    }

    /** Only the start and the end of a hold are changes of the truck. */
    private void storeHold(int slot, @Nullable StoredHold hold, Effects effects) {
        byte[] row = trucks.getRow(slot);
        StoredHold previous = RowExtensions.findHold(row);
        byte[] next = RowExtensions.replaceHold(row, hold);
        if (previous != null) {
            deadlines.remove(new Deadline(previous.getEndAgeMs(), Rows.getId(row)));
            if (hold == null) {
                endedHolds.addId(Rows.getId(row), previous.getHoldId(), effects.ageMs);
            }
        }
        if (Rows.isTruck(row) && Rows.isHeld(row) != Rows.isHeld(next)) {
            Rows.setVersion(next, Rows.getVersion(row) + 1);
            state.raiseVersion(next);
            effects.addUpdate(slot, row, next);
        }
        trucks.replaceRow(slot, next);
        addDeadline(next);
    }

    /** Also in locked rows, because the two copies of a truck in handoff may differ in their ages. */
    private void advanceEnds(long offsetMs) {
        int[] slots = deadlines.stream()
                .mapToInt(this::findHeldSlot)
                .filter(slot -> slot != RowTable.NO_SLOT)
                .toArray();
        deadlines.clear();
        for (int slot : slots) {
            byte[] row = RowExtensions.convertHoldEnd(trucks.getRow(slot), endAgeMs -> endAgeMs - offsetMs);
            trucks.replaceRow(slot, row);
            addDeadline(row);
        }
    }

    /** Returns the slot of the row whose hold ends at {@code deadline}, or {@link RowTable#NO_SLOT}. */
    private int findHeldSlot(Deadline deadline) {
        int slot = trucks.findSlot(deadline.truckId());
        StoredHold hold = slot == RowTable.NO_SLOT ? null : RowExtensions.findHold(trucks.getRow(slot));
        return hold != null && hold.hasEndAgeMs() && hold.getEndAgeMs() == deadline.ageMs() ? slot : RowTable.NO_SLOT;
    }
}
