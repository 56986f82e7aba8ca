package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;

/** Parses and checks log entries and rows. Every method throws IllegalArgumentException for malformed input. */
public final class Formats {
    /** The first cluster version with the current layout of log entries and snapshots. The package {@code migration} reads the earlier ones. */
    public static final int VERSION = 7;

    /** Leaves room for later versions below the overflow. */
    public static final long MAX_RESTORED_VERSION = 1L << 62;

    private Formats() {}

    public static Command parseCommand(byte[] entry, int maxVersion) {
        try {
            Command command = Command.parseFrom(entry);
            checkVersion("log entry", command.getFormatVersion(), maxVersion);
            checkCommand(command);
            return command;
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("log entry of " + entry.length + " bytes is malformed", exception);
        }
    }

    static void checkVersion(String subject, int version, int maxVersion) {
        checkArgument(
                version >= 1 && version <= maxVersion,
                "%s has format_version %s, but this build reads 1 to %s",
                subject,
                version,
                maxVersion);
    }

    /** Checks everything that {@link PartitionState#apply} relies on. */
    public static void checkCommand(Command command) {
        checkRange("elapsed_ms", command.getElapsedMs(), 0, Long.MAX_VALUE);
        switch (command.getStepCase()) {
            case UPDATES -> command.getUpdates().getBatchesList().forEach(Formats::checkBatch);
            case ADOPT -> {
                // A proposal has no version yet. The migration checks the rows of earlier formats.
                if (command.getFormatVersion() == 0 || command.getFormatVersion() >= VERSION) {
                    checkTruckRows(command.getAdopt().getTrucks());
                }
                command.getAdopt().getEndedHoldsList().forEach(EndedHolds::checkIds);
            }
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
                if (!update.getPackedFixes().isEmpty()) {
                    PackedFixes.checkFixes(update.getPackedFixes());
                }
                if (update.hasTimes()) {
                    checkTimes(update.getTimes(), UpdateRules.getFieldMask(update));
                }
                if (update.hasHold()) {
                    checkRange("update count of a hold", operation.getUpdatesCount(), 1, 1);
                    checkHold(update.getHold());
                }
                if (update.hasSourcePosition()) {
                    checkArgument(update.hasTimeMs(), "an update with a source_position must have a time");
                    checkRange("position", update.getSourcePosition().getPosition(), 0, Long.MAX_VALUE);
                }
                if (update.hasRestored()) {
                    checkRestoredRow(update);
                }
                if (update.hasCarrierId() || update.hasTags()) {
                    checkLabels(new TruckLabels(
                            update.getCarrierId(), update.getTags().getNamesList()));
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

    private static void checkRestoredRow(FieldUpdate update) {
        RestoredRow restored = update.getRestored();
        checkArgument(update.hasTimes() && !update.hasId(), "a restored row must have times and no id");
        checkRange("version", restored.getVersion(), 0, MAX_RESTORED_VERSION);
        if (restored.hasHold()) {
            checkHold(restored.getHold());
        }
        EndedHolds.checkIds(restored.getEndedHolds());
        SourcePositions.checkPositions(restored.getPositionsList());
        checkRange("position_age_ms", restored.getPositionAgeMs(), 0, Rows.MAX_TIME_MS);
        checkRange("position_age_time_ms", restored.getPositionAgeTimeMs(), 0, Rows.MAX_TIME_MS);
        checkRange("assigned_after_ms", restored.getAssignedAfterMs(), Rows.NEVER_MS, Rows.MAX_TIME_MS);
    }

    private static void checkLabels(TruckLabels labels) {
        checkRange("carrier_id length", Utf8.encodedLength(labels.carrierId()), 0, TruckLabels.MAX_CARRIER_BYTES);
        checkRange("tag count", labels.tags().size(), 0, TruckLabels.MAX_TAG_COUNT);
        labels.tags().forEach(tag -> checkRange("tag length", Utf8.encodedLength(tag), 1, TruckLabels.MAX_TAG_BYTES));
    }

    private static void checkHold(HoldCommand hold) {
        RowExtensions.checkNames(hold.getHoldId(), hold.getSubject());
        checkRange("ttl_ms", hold.getTtlMs(), 0, Rows.MAX_TIME_MS);
    }

    private static void checkTimes(UpdateTimes times, int fieldMask) {
        List<Field> fields = (fieldMask & Field.LABEL_MASK) == 0 ? Field.FIXED : Field.ALL;
        checkRange("field_ms count", times.getFieldMsCount(), fields.size(), Field.ALL.size());
        checkRange("removal_ms", times.getRemovalMs(), Rows.NEVER_MS, Rows.MAX_TIME_MS);
        checkRange("lowered_ms", times.getLoweredMs(), 0, Rows.MAX_TIME_MS);
        for (Field field : fields) {
            checkRange("field_ms", times.getFieldMs(field.index), 0, Rows.MAX_TIME_MS);
            if (field.isIn(Field.REQUIRED_MASK)) {
                checkRange("full_update_ms", times.getFullUpdateMs(), Rows.NEVER_MS, times.getFieldMs(field.index));
            }
        }
    }

    static void checkTruckRows(RowList rows) {
        checkRows(rows, Rows.TRAILER_BYTES, RowExtensions.MAX_BYTE_COUNT);
        for (ByteString stored : rows.getRowsList()) {
            byte[] row = stored.toByteArray();
            checkRange("equipment length", TruckRecord.getEquipmentLength(row), 0, Rows.MAX_EQUIPMENT_BYTES);
            checkArgument(
                    TruckRecord.getEquipmentOffset(row) + TruckRecord.getEquipmentLength(row)
                            <= TruckRecord.getFixOffset(row, 0),
                    "equipment of a row overlaps its fixes");
            checkLabels(TruckRecord.getLabels(row));
            RowExtensions.checkExtension(row);
        }
    }

    public static void checkRows(RowList rows, int trailerBytes) {
        checkRows(rows, trailerBytes, 0);
    }

    private static void checkRows(RowList rows, int trailerBytes, int maxExtensionBytes) {
        checkRange("ownership number count", rows.getOwnershipNumbersCount(), rows.getRowsCount(), rows.getRowsCount());
        for (ByteString row : rows.getRowsList()) {
            checkRange("row length", row.size(), TruckRecord.ID_OFFSET, Integer.MAX_VALUE);
            byte[] header = row.substring(0, TruckRecord.ID_OFFSET).toByteArray();
            int idLength = TruckRecord.getIdLength(header);
            checkRange("truck_id length", idLength, 1, TruckIds.MAX_BYTE_COUNT);
            if (TruckRecord.hasLabels(header)) {
                checkArgument(maxExtensionBytes > 0, "only a truck's row of the current format may have labels");
            } else {
                checkRange("equipment length", TruckRecord.getEquipmentLength(header), 0, Rows.MAX_EQUIPMENT_BYTES);
            }
            checkRange("fix count", TruckRecord.getFixCount(header), 0, TruckRecord.MAX_FIX_COUNT);
            int expectedLength = TruckRecord.getByteCount(header) + trailerBytes;
            checkRange("row length", row.size(), expectedLength, expectedLength + maxExtensionBytes);
        }
    }

    public static void checkRange(String field, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s is %d, but must be in [%d, %d]".formatted(field, value, minimum, maximum));
        }
    }
}
