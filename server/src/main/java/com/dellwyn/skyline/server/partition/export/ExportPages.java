package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupSummary;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.TruckRow;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.RowExtensions;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Converts the rows of one cut to the pages of the API. Thread-safe. */
public final class ExportPages {
    private final List<Capture> captures;
    private final BackupSummary summary;

    public ExportPages(ExportCut cut) {
        captures = cut.getCaptures();
        BackupSummary.Builder builder = BackupSummary.newBuilder()
                .addAllCut(cut.getSequences())
                // A leader whose clock is unconfirmed reports a lower bound.
                .setTakenAtMs(findMaximum(Capture::getTimeMs))
                .setRowCount(cut.countTrucks() + cut.countAbsentTrucks())
                .setTruckCount(cut.countTrucks())
                .setNewestSentAtMs(findMaximum(Capture::getNewestSentAtMs));
        captures.stream()
                .mapToLong(Capture::getForgottenTimeMs)
                .filter(timeMs -> timeMs != Rows.NEVER_MS)
                .max()
                .ifPresent(builder::setForgottenTimeMs);
        if (captures.stream().noneMatch(Capture::getClockConfirmed)) {
            builder.setClockUnconfirmed(true);
        }
        summary = builder.build();
    }

    public ExportPage buildExportPage(ExportRows rows) {
        ExportPage.Builder page = ExportPage.newBuilder()
                .addAllCut(summary.getCutList())
                .setTotalTruckCount(summary.getTruckCount())
                .setTotalAbsentTruckCount(summary.getRowCount() - summary.getTruckCount());
        for (ByteString stored : rows.getRowsList()) {
            byte[] row = stored.toByteArray();
            if (Rows.isTruck(row)) {
                page.addTrucks(RowMessages.toUpdate(row));
            } else {
                page.addAbsentTrucks(RowMessages.toUpdate(row));
            }
        }
        return page.build();
    }

    public BackupPage buildBackupPage(int partition, ExportRows rows) {
        long ageMs = captures.get(partition).getAgeMs();
        BackupPage.Builder page = BackupPage.newBuilder().setSummary(summary);
        Map<String, EndedHoldIds> endedIdsByTruck = Maps.uniqueIndex(
                rows.getEndedHoldsList(), ended -> ended.getTruckId().toStringUtf8());
        for (ByteString stored : rows.getRowsList()) {
            TruckRow row = toTruckRow(stored.toByteArray(), ageMs);
            EndedHoldIds ended = endedIdsByTruck.get(row.getUpdate().getTruckId());
            page.addRows(ended == null ? row : addEndedHolds(row, ended));
        }
        return page.build();
    }

    private static TruckRow addEndedHolds(TruckRow row, EndedHoldIds ended) {
        TruckRow.Builder message = row.toBuilder();
        for (int index = 0; index < ended.getIdHashesCount(); index++) {
            message.addEndedHoldsBuilder()
                    .setIdHash(HexFormat.of().toHexDigits(ended.getIdHashes(index)))
                    .setRemainingMs(Math.max(0, ended.getRemainingMs(index)));
        }
        if (ended.hasOverflowRemainingMs()) {
            message.addEndedHoldsBuilder().setRemainingMs(ended.getOverflowRemainingMs());
        }
        return message.build();
    }

    /** {@code ageMs} is the age of the partition that stores {@code row}. */
    public static TruckRow toTruckRow(byte[] row, long ageMs) {
        TruckRow.Builder message =
                TruckRow.newBuilder().setUpdate(RowMessages.toUpdate(row)).setVersion(Rows.getVersion(row));
        if (Field.FIXES.isIn(Rows.getFieldMask(row))) {
            message.setPositionAgeMs(Math.max(0, ageMs - Rows.getPositionAgeMs(row)));
        }
        if (Rows.hasFlag(row, Rows.CLOCK_TIME_FLAG)) {
            message.setAssignedAfterMs(Rows.getVerifiedTimeMs(row));
        }
        RowExtensions.listPositions(row)
                .forEach(position -> message.getSourcePositionsBuilder().addEntries(position));
        StoredHold hold = RowExtensions.findHold(row);
        if (hold != null) {
            message.getHoldBuilder()
                    .setHoldId(hold.getHoldId().toStringUtf8())
                    .setSubject(hold.getSubject().toStringUtf8());
            if (hold.hasEndAgeMs()) {
                message.getHoldBuilder().setRemainingMs(Math.max(0, hold.getEndAgeMs() - ageMs));
            }
        }
        return message.build();
    }

    private long findMaximum(ToLongFunction<Capture> value) {
        return captures.stream().mapToLong(value).max().orElse(0);
    }
}
