package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/** Parses and checks log entries and rows. Every method throws IllegalArgumentException for malformed input. */
public final class Formats {
    /** The version in which log entries and snapshots are written. All earlier ones are read. */
    public static final int VERSION = 7;

    private Formats() {}

    public static Command parseCommand(byte[] entry) {
        try {
            Command command = Command.parseFrom(entry);
            checkVersion("log entry", command.getFormatVersion());
            checkCommand(command);
            return command;
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("log entry of " + entry.length + " bytes is malformed", exception);
        }
    }

    static void checkVersion(String subject, int version) {
        checkArgument(
                version >= FormatOne.VERSION && version <= VERSION,
                "%s has format_version %s, but this build reads 1 to %s",
                subject,
                version,
                VERSION);
    }

    /** Checks everything that {@link PartitionState#apply} relies on. */
    public static void checkCommand(Command command) {
        checkRange("elapsed_ms", command.getElapsedMs(), 0, Long.MAX_VALUE);
        switch (command.getStepCase()) {
            case UPDATES -> command.getUpdates().getBatchesList().forEach(Formats::checkBatch);
            case ADOPT -> checkRows(command.getAdopt().getTrucks(), getTrailerBytes(command.getFormatVersion()));
            case STEP_NOT_SET -> throw new IllegalArgumentException("log entry has no step that this build knows");
            // The other steps only look up the ids that they name.
            default -> {}
        }
    }

    public static void checkBatch(UpdateBatch batch) {
        for (Operation operation : batch.getOperationsList()) {
            int minIdLength = operation.getUpdatesCount() > 0 || operation.hasFirstOwner() ? 1 : 0;
            checkRange("truck_id length", operation.getTruckId().size(), minIdLength, TruckIds.MAX_BYTE_COUNT);
            for (FieldUpdate update : operation.getUpdatesList()) {
                checkRange("time_ms", update.getTimeMs(), 0, Rows.MAX_TIME_MS);
                if (update.hasTimes()) {
                    checkTimes(update.getTimes());
                }
                checkRange("price", update.getPrice(), 0, Criteria.MAX_PRICE);
                checkRange("rating", update.getRating(), 0, Criteria.MAX_RATING);
                checkRange("hours", update.getHours(), 0, Criteria.MAX_HOURS);
                checkRange("equipment length", update.getEquipment().size(), 0, Rows.MAX_EQUIPMENT_BYTES);
                int fixBytes = update.getFixes().size();
                checkRange("fixes length", fixBytes, 0, (long) TruckRecord.MAX_FIX_COUNT * Rows.FIX_BYTES);
                checkArgument(fixBytes % Rows.FIX_BYTES == 0, "fixes length %s is not a multiple of 16", fixBytes);
            }
        }
    }

    private static void checkTimes(UpdateTimes times) {
        checkRange("field_ms count", times.getFieldMsCount(), Field.ALL.size(), Field.ALL.size());
        checkRange("removal_ms", times.getRemovalMs(), Rows.NEVER_MS, Rows.MAX_TIME_MS);
        checkRange("lowered_ms", times.getLoweredMs(), 0, Rows.MAX_TIME_MS);
        for (Field field : Field.ALL) {
            checkRange("field_ms", times.getFieldMs(field.index), 0, Rows.MAX_TIME_MS);
            if (field.isIn(Field.REQUIRED_MASK)) {
                checkRange("full_update_ms", times.getFullUpdateMs(), Rows.NEVER_MS, times.getFieldMs(field.index));
            }
        }
    }

    /** Returns the size of the trailer of a truck's row in the format {@code version}. */
    static int getTrailerBytes(int version) {
        return switch (version) {
            case FormatOne.VERSION -> FormatOne.TRAILER_BYTES;
            case FormatTwo.VERSION -> FormatTwo.TRAILER_BYTES;
            case FormatThree.VERSION -> FormatThree.TRAILER_BYTES;
            default -> Rows.TRAILER_BYTES;
        };
    }

    /** Converts a truck's row in the format {@code version} to the current one. */
    static byte[] readRow(ByteString stored, int version) {
        return switch (version) {
            case FormatOne.VERSION -> FormatOne.migrateRow(stored.toByteArray());
            case FormatTwo.VERSION -> FormatTwo.migrateRow(stored.toByteArray());
            case FormatThree.VERSION -> FormatThree.migrateRow(stored.toByteArray());
            default -> stored.toByteArray();
        };
    }

    /** Applies {@code update} under the rules of its entry's format. Only format 1 returns null, for NOT_FOUND. */
    static byte @Nullable [] applyUpdate(byte[] row, FieldUpdate update, Command command, long ageMs) {
        return switch (command.getFormatVersion()) {
            case FormatOne.VERSION -> FormatOne.applyUpdate(row, update, command.getTimeMs(), ageMs);
            case FormatTwo.VERSION -> FormatTwo.applyUpdate(row, update, command.getTimeMs(), ageMs);
            case FormatThree.VERSION -> UpdateRules.correctAndMerge(row, update, command.getTimeMs(), ageMs);
            case FormatFour.VERSION -> UpdateRules.applyUpdate(row, update, command.getTimeMs(), ageMs);
            default ->
                PositionExpiry.importExpiry(
                        WrongTimeMarks.applyUpdate(row, update, command.getTimeMs(), ageMs), update);
        };
    }

    static void checkRows(RowList rows, int trailerBytes) {
        checkRange("epoch count", rows.getEpochsCount(), rows.getRowsCount(), rows.getRowsCount());
        for (ByteString row : rows.getRowsList()) {
            checkRange("row length", row.size(), TruckRecord.ID_OFFSET, Integer.MAX_VALUE);
            byte[] header = row.substring(0, TruckRecord.ID_OFFSET).toByteArray();
            int idLength = TruckRecord.getIdLength(header);
            int equipmentLength = TruckRecord.getFixOffset(header, 0) - TruckRecord.ID_OFFSET - idLength;
            checkRange("truck_id length", idLength, 1, TruckIds.MAX_BYTE_COUNT);
            checkRange("equipment length", equipmentLength, 0, Rows.MAX_EQUIPMENT_BYTES);
            checkRange("fix count", TruckRecord.getFixCount(header), 0, TruckRecord.MAX_FIX_COUNT);
            int expectedLength = TruckRecord.getByteCount(header) + trailerBytes;
            checkRange("row length", row.size(), expectedLength, expectedLength);
        }
    }

    static void checkRange(String field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s is %d, but must be in [%d, %d]".formatted(field, value, minimum, maximum));
        }
    }
}
