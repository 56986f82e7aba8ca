package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.server.partition.state.CurrentRules;
import com.dellwyn.skyline.server.partition.state.FormatRules;
import com.dellwyn.skyline.server.partition.state.HashedRemovals;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The rules of formats 1 to 6, and the parts of the state that only they have. */
final class FrozenRules implements FormatRules {
    static final int LAST_VERSION = 6;

    private final PartitionState state;
    private final ExpiredRemovals expiredRemovals = new ExpiredRemovals();
    private final SendTimes sendTimes;

    /** The entry that is being applied. */
    private Command command = Command.getDefaultInstance();

    /** The age at the last entry of format 1. */
    private long formatOneAgeMs;

    FrozenRules(PartitionState state) {
        this.state = state;
        sendTimes = new SendTimes(state.getWriters());
    }

    @Override
    public FormatRules startEntry(Command entry, long previousAgeMs) {
        command = entry;
        sendTimes.recordCommand(command, previousAgeMs, state.getAgeMs());
        if (getVersion() == FormatOne.VERSION) {
            formatOneAgeMs = state.getAgeMs();
        }
        return getVersion() > LAST_VERSION ? upgradeState().startEntry(entry, previousAgeMs) : this;
    }

    private FormatRules upgradeState() {
        RowTable trucks = state.getTrucks();
        trucks.modifyRows(row -> {
            if (Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG)) {
                state.getDirectory().raiseForgottenTime(LegacyRows.getBackupFenceMs(row));
            }
            LegacyRows.upgradeRow(row, formatOneAgeMs);
        });
        // No row has its send time yet, so every attempt that may have been executed is refused from now on.
        state.getWriters().raiseWatermark(state.getNewestSendTimeMs());
        HashedRemovals removals =
                new HashedRemovals(expiredRemovals.convertToRows(state.getDirectory(), state.getAgeMs()));
        return new CurrentRules(state, removals, sendTimes.getHighestClockMs());
    }

    @Override
    public int selectFirstOwner(ByteString id, int proposedOwner) {
        return getVersion() > FormatFour.VERSION && expiredRemovals.hasRemoval(id)
                ? state.getPartition()
                : proposedOwner;
    }

    @Override
    public void addToGrant(ByteString id, Grant.Builder grant) {
        expiredRemovals.addToGrant(id, grant);
    }

    @Override
    public byte[] createFirstRow(ByteString id, Grant grant) {
        return ExpiredRemovals.createFirstRow(id, grant, state.getAgeMs());
    }

    @Override
    public boolean admitSendTime(UpdateId id) {
        return sendTimes.admitSendTime(id, command);
    }

    @Override
    public byte @Nullable [] applyUpdate(byte[] row, FieldUpdate update) {
        long nowMs = command.getTimeMs();
        long ageMs = state.getAgeMs();
        return switch (getVersion()) {
            case FormatOne.VERSION -> FormatOne.applyUpdate(row, update, nowMs, ageMs);
            case FormatTwo.VERSION -> FormatTwo.applyUpdate(row, update, nowMs, ageMs);
            case FormatThree.VERSION -> FormatThree.applyUpdate(row, update, nowMs, ageMs);
            case FormatFour.VERSION -> FormatFour.applyUpdate(row, update, nowMs, ageMs);
            default -> FormatFive.applyUpdate(row, update, nowMs, ageMs);
        };
    }

    @Override
    public RowChange decideUpdate(byte[] row, boolean isFirstRow, FieldUpdate update, boolean isRepeated) {
        byte[] next = isRepeated ? row : applyUpdate(row, update);
        if (next == null) {
            return new RowChange(row, Outcome.NOT_FOUND);
        }
        if (UpdateRules.violatesMustBeNewest(row, next, update)) {
            return new RowChange(row, Outcome.NOT_NEWEST);
        }
        if (ExpiredRemovals.isExpiredRemoval(update) && getVersion() > FormatFour.VERSION) {
            if (isFirstRow) {
                // The next scan deleted this row, and with it the truck's registration.
                next = next.clone();
                Rows.setStoredAgeMs(next, state.getAgeMs() - ExpiredRemovals.TOMBSTONE_RETENTION_MS);
            }
        } else if (next != row && FormatFour.precedesEvictionFence(row, update)) {
            return new RowChange(row, Outcome.BACKUP_TOO_OLD);
        }
        return new RowChange(next, null);
    }

    @Override
    public void finishResult(BatchResult.Builder result) {
        result.clearExpiredIndices();
        if (getVersion() <= FormatTwo.VERSION) {
            result.clearPartlySupersededIndices();
        }
        if (getVersion() == FormatOne.VERSION) {
            result.clearAbsences();
        }
    }

    @Override
    public byte[] adoptRow(ByteString stored, long sourceAgeMs) {
        byte[] row = LegacyRows.readRow(stored, getVersion());
        LegacyRows.convertAges(row, sourceAgeMs, state.getAgeMs(), getVersion());
        return row;
    }

    @Override
    public boolean isPositionDue(byte[] row, long ttlMs) {
        byte[] upgraded = row.clone();
        LegacyRows.upgradeRow(upgraded, formatOneAgeMs);
        return state.createPositionExpiry(ttlMs).isDue(upgraded);
    }

    @Override
    public byte @Nullable [] expireTombstone(byte[] row) {
        if (Rows.isTruck(row)
                || state.getAgeMs() - Rows.getStoredAgeMs(row) <= ExpiredRemovals.TOMBSTONE_RETENTION_MS
                || ExpiredRemovals.isOverflowRow(row)) {
            return row;
        }
        if (getVersion() > FormatFive.VERSION && expiredRemovals.lacksCapacity(row)) {
            return ExpiredRemovals.createOverflowRow(row);
        }
        if (getVersion() > FormatThree.VERSION) {
            expiredRemovals.recordTombstone(row, getVersion());
        }
        if (getVersion() > FormatFour.VERSION) {
            state.getDirectory().raiseWriterWatermark(state.getWriters().getWatermarkMs());
        }
        return null;
    }

    @Override
    public long getByteCount() {
        return expiredRemovals.getByteCount();
    }

    @Override
    public void saveTo(SnapshotHeader.Builder header) {
        header.setFormatVersion(LAST_VERSION).setUpgradeAgeMs(formatOneAgeMs);
        expiredRemovals.saveTo(header.getDirectoryBuilder());
        sendTimes.saveTo(header);
    }

    @Override
    public void restoreFrom(SnapshotHeader header) {
        formatOneAgeMs = header.getFormatVersion() == FormatOne.VERSION ? header.getAgeMs() : header.getUpgradeAgeMs();
        expiredRemovals.restoreFrom(header.getDirectory());
        sendTimes.restoreFrom(header);
    }

    private int getVersion() {
        return command.getFormatVersion();
    }
}
