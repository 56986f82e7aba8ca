package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FencePeer;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The rules of the formats that this release writes.
 *
 * <p>Invariant: a row's send time is at least the {@code first_sent_at_ms} of every update of its truck that was executed
 * above the watermark of {@link Writers}. When a row is freed, its directory's grants carry both to the truck's next owner. So
 * no attempt applies twice, whatever the retention is and whatever any clock says.
 */
public final class CurrentRules implements FormatRules {
    /** The formats that expired removals did so after at least this much of a partition's age. */
    private static final long MIN_EXPIRED_REMOVAL_AGE_MS = Duration.ofHours(24).toMillis();

    /**
     * How far a carrier's send time may be ahead. This exceeds the difference of two confirmed clocks, and is below the
     * interval of evictions, so the watermark cannot outrun the clock.
     */
    private static final long MAX_CARRIER_LEAD_MS = 1_500;

    private final PartitionState state;
    private HashedRemovals hashedRemovals;

    /** The highest time of any entry. Send times are compared with it, so that a retry survives a step of the clock. */
    private long highestClockMs;

    /** The entry that is being applied. */
    private Command command = Command.getDefaultInstance();

    public CurrentRules(PartitionState state, HashedRemovals hashedRemovals, long highestClockMs) {
        this.state = state;
        this.hashedRemovals = hashedRemovals;
        this.highestClockMs = highestClockMs;
    }

    CurrentRules(PartitionState state) {
        this(state, new HashedRemovals(Long2LongMaps.EMPTY_MAP), 0);
    }

    /** Returns a row that has only what {@code grant} says of an earlier truck with {@code id}. */
    public static byte[] createGrantedRow(ByteString id, Grant grant, long ageMs) {
        byte[] row = Rows.createEmptyRow(id, grant.getVersionFloor());
        if (grant.hasExpiredRemovalMs()) {
            Rows.setRemovalTimeMs(row, grant.getExpiredRemovalMs());
            Rows.setFlag(row, Rows.REMOVAL_EXPIRED_FLAG, true);
            // FutureTimes lowers a wrong time to this age, which must not precede the removal. It is negative in a
            // young partition, and only differences of ages are used.
            Rows.setStoredAgeMs(row, ageMs - MIN_EXPIRED_REMOVAL_AGE_MS);
        }
        return row;
    }

    @Override
    public FormatRules startEntry(Command entry, long previousAgeMs) {
        checkArgument(
                entry.getFormatVersion() >= Formats.VERSION,
                "log entry has format_version %s, but follows one with %s",
                entry.getFormatVersion(),
                Formats.VERSION);
        command = entry;
        highestClockMs = Math.max(highestClockMs, entry.getTimeMs());
        state.raiseMinVersion(entry.getAdopt().getMinVersion());
        if (entry.getAdopt().hasForgottenTimeMs()) {
            state.getDirectory().raiseForgottenTime(entry.getAdopt().getForgottenTimeMs());
        }
        FencePeer fence = entry.getFencePeer();
        if (fence.getRepairSequence() > state.getRestarts().getFencedSequence(fence.getPeer())) {
            // Every partition commits this fence, and may own a truck that the lost entries had updated.
            state.raiseMinVersion(RestoredRows.computeUnusedVersion(entry));
        }
        return this;
    }

    @Override
    public void addToGrant(ByteString id, Grant.Builder grant) {
        hashedRemovals.addToGrant(id, grant);
        if (state.getFormatVersion() >= VersionRange.VERSION_8) {
            grant.setMinVersion(state.getMinVersion());
        }
        if (state.getDirectory().getForgottenTimeMs() != Rows.NEVER_MS) {
            grant.setForgottenTimeMs(state.getDirectory().getForgottenTimeMs());
        }
    }

    @Override
    public byte[] createFirstRow(ByteString id, Grant grant) {
        if (grant.hasForgottenTimeMs()) {
            state.getDirectory().raiseForgottenTime(grant.getForgottenTimeMs());
        }
        if (state.getFormatVersion() >= VersionRange.VERSION_8) {
            state.raiseMinVersion(grant.getMinVersion());
        }
        return createGrantedRow(id, grant, state.getAgeMs());
    }

    @Override
    public boolean admitSendTime(UpdateId id) {
        return state.getWriters().acceptsSendTime(id.getFirstSentAtMs(), highestClockMs);
    }

    /**
     * Limits the send time of a carrier's update. A send time can become the watermark, which refuses the updates of
     * all writers. So one that is too far ahead becomes 0, which every partition refuses. An update with a time of its
     * own uses its number only to cancel an earlier update, and gets the highest allowed send time instead.
     */
    @Override
    public FieldUpdate limitSendTime(FieldUpdate update) {
        long maxTimeMs = state.getWriters().getAcceptedSendTimeMs(highestClockMs) + MAX_CARRIER_LEAD_MS;
        if (!update.hasRequiredCarrierId() || update.getId().getFirstSentAtMs() <= maxTimeMs) {
            return update;
        }
        FieldUpdate.Builder limited = update.toBuilder();
        limited.getIdBuilder().setFirstSentAtMs(update.hasTimeMs() ? maxTimeMs : 0);
        return limited.build();
    }

    @Override
    public byte[] applyUpdate(byte[] row, FieldUpdate update) {
        if (update.hasRestored()) {
            return RestoredRows.restoreRow(row, false, update, command, state);
        }
        FieldUpdate ordered = SourcePositions.raiseTimes(row, update);
        byte[] lowered = CarrierTimes.lowerTimesAtTransfer(row, ordered, command.getTimeMs(), state.getAgeMs());
        byte[] merged = update.hasTimeMs() ? applyTimedUpdate(lowered, ordered) : applyUntimedUpdate(lowered, update);
        if (merged != row && state.getFormatVersion() >= VersionRange.VERSION_8) {
            CarrierTimes.updateFlag(merged, update, command.getTimeMs());
        }
        byte[] next = SourcePositions.recordUpdate(row, merged, ordered, update.getTimeMs());
        long sentAtMs = update.getId().getFirstSentAtMs();
        if (update.hasId() && sentAtMs > Rows.getSendTimeMs(row) && admitSendTime(update.getId())) {
            next = next == row ? row.clone() : next;
            Rows.setSendTimeMs(next, sentAtMs);
        }
        return next;
    }

    private byte[] applyUntimedUpdate(byte[] row, FieldUpdate update) {
        byte[] next = UpdateRules.mergeUpdate(row, update, command.getTimeMs(), state.getAgeMs());
        if (command.getTimeMs() > Rows.getNewestTimeMs(row)) {
            Rows.setFlag(next, Rows.CLOCK_TIME_FLAG, true);
        }
        return next;
    }

    private byte[] applyTimedUpdate(byte[] row, FieldUpdate update) {
        long nowMs = command.getTimeMs();
        long ageMs = state.getAgeMs();
        long observedAtMs = FutureTimes.findVerifiedTimeMs(update, nowMs);
        byte[] corrected =
                ClockRules.isUnconfirmed(command) ? row : FutureTimes.correctTimes(row, observedAtMs, nowMs, ageMs);
        byte[] next = UpdateRules.mergeUpdate(corrected, update, nowMs, ageMs);
        if (next != corrected) {
            boolean isUnverified =
                    CarrierTimes.isAhead(update, nowMs) && state.getFormatVersion() >= VersionRange.VERSION_8;
            Rows.setVerifiedTimeMs(next, Math.max(Rows.getVerifiedTimeMs(row), isUnverified ? nowMs : observedAtMs));
            if (Rows.getTimeMs(next, Field.FIXES) > Rows.getTimeMs(corrected, Field.FIXES)) {
                state.createPositionExpiry(command.getPositionTtlMs()).recordArrival(next, nowMs);
            }
        }
        return next;
    }

    @Override
    public RowChange decideUpdate(byte[] row, boolean isFirstRow, FieldUpdate update, boolean isRepeated) {
        if (update.hasRestored()) {
            return RestoredRows.mayUndoForgottenChange(row, isFirstRow, update, state)
                    ? new RowChange(row, Outcome.BACKUP_TOO_OLD)
                    : new RowChange(RestoredRows.restoreRow(row, isFirstRow, update, command, state), null);
        }
        byte[] next = isRepeated ? row : applyUpdate(row, update);
        return UpdateRules.violatesMustBeNewest(row, next, update) && state.getFormatVersion() >= VersionRange.VERSION_8
                ? new RowChange(row, Outcome.NOT_NEWEST)
                : new RowChange(next, null);
    }

    @Override
    public byte[] adoptRow(ByteString stored, long sourceAgeMs) {
        byte[] row = stored.toByteArray();
        long offsetMs = state.getAgeMs() - sourceAgeMs;
        Rows.setStoredAgeMs(row, Rows.getStoredAgeMs(row) + offsetMs);
        Rows.setPositionAgeMs(row, Rows.getPositionAgeMs(row) + offsetMs);
        return RowExtensions.convertHoldEnd(row, endAgeMs -> endAgeMs + offsetMs);
    }

    @Override
    public boolean isPositionDue(byte[] row, long ttlMs) {
        return state.createPositionExpiry(ttlMs).isDue(row);
    }

    @Override
    public byte @Nullable [] expireTombstone(byte[] row) {
        if (!state.createTombstoneExpiry(command.getExpireTombstones().getRetentionMs())
                .isDue(row)) {
            return row;
        }
        state.getDirectory().raiseForgottenTime(Rows.getNewestTimeMs(row));
        state.getDirectory()
                .raiseWriterWatermark(
                        Math.max(Rows.getSendTimeMs(row), state.getWriters().getWatermarkMs()));
        return null;
    }

    @Override
    public long getByteCount() {
        return hashedRemovals.getByteCount();
    }

    @Override
    public void saveTo(SnapshotHeader.Builder header) {
        header.setFormatVersion(state.getFormatVersion()).getSendTimesBuilder().setHighestClockMs(highestClockMs);
        HashedRemovals.saveTimes(hashedRemovals.timesMsByHash(), header.getDirectoryBuilder());
    }

    @Override
    public void restoreFrom(SnapshotHeader header) {
        highestClockMs = header.getSendTimes().getHighestClockMs();
        hashedRemovals = new HashedRemovals(HashedRemovals.readTimes(header.getDirectory()));
    }
}
