package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.api.StoredPosition;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.RowExtension;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a row, which lie between its record and its trailer. A row without any has no byte there. Otherwise it
 * has one byte of flags, the times of its carrier and its tags (6 bytes each) if it has had either, and a {@link RowExtension}.
 */
public final class RowExtensions {
    public static final int MAX_HOLD_ID_BYTES = 64;
    public static final int MAX_SUBJECT_BYTES = 320;

    /** Above the size of every valid extension. */
    static final int MAX_BYTE_COUNT = 768;

    private static final int LABEL_TIMES_FLAG = 1;
    private static final int POSITIONS_FLAG = 2;
    private static final int LABEL_TIMES_BYTES = 2 * Rows.TIME_BYTES;

    private RowExtensions() {}

    static boolean hasFlag(byte[] row, int flag) {
        int recordBytes = TruckRecord.getByteCount(row);
        return row.length > recordBytes + Rows.TRAILER_BYTES && (row[recordBytes] & flag) != 0;
    }

    static boolean hasLabelTimes(byte[] row) {
        return hasFlag(row, LABEL_TIMES_FLAG);
    }

    static int getTimeOffset(byte[] row, Field label) {
        return TruckRecord.getByteCount(row) + 1 + (label.index - Field.CARRIER_ID.index) * Rows.TIME_BYTES;
    }

    /** Returns {@code row}, or a copy that has or lacks the space for the times of labels. New times are never. */
    static byte[] reserveLabelTimes(byte[] row, boolean isReserved) {
        return hasLabelTimes(row) == isReserved ? row : buildRow(row, isReserved, getExtension(row));
    }

    /** Throws IllegalArgumentException if the extension is malformed. */
    public static RowExtension getExtension(byte[] row) {
        int offset = TruckRecord.getByteCount(row) + 1 + (hasLabelTimes(row) ? LABEL_TIMES_BYTES : 0);
        int length = row.length - Rows.TRAILER_BYTES - offset;
        try {
            return length < 0
                    ? RowExtension.getDefaultInstance()
                    : RowExtension.parser().parseFrom(row, offset, length);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("row extension of " + length + " bytes is malformed", exception);
        }
    }

    /** Returns a copy of {@code row} with another extension. It keeps the times of the labels if both have them. */
    private static byte[] buildRow(byte[] row, boolean hasTimes, RowExtension extension) {
        int recordBytes = TruckRecord.getByteCount(row);
        int flags = (hasTimes ? LABEL_TIMES_FLAG : 0)
                | (extension.hasHold() ? Rows.HELD_FLAG : 0)
                | (extension.getPositionsCount() > 0 ? POSITIONS_FLAG : 0);
        ByteBuffer next = ByteBuffer.allocate(recordBytes
                + (flags == 0 ? 0 : 1 + (hasTimes ? LABEL_TIMES_BYTES : 0) + extension.getSerializedSize())
                + Rows.TRAILER_BYTES);
        next.put(row, 0, recordBytes);
        if (flags != 0) {
            next.put((byte) flags);
            for (int index = 1; hasTimes && index <= LABEL_TIMES_BYTES; index++) {
                // Every byte of NEVER_MS is -1.
                next.put(hasLabelTimes(row) ? row[recordBytes + index] : (byte) Rows.NEVER_MS);
            }
            next.put(extension.toByteArray());
        }
        return next.put(row, row.length - Rows.TRAILER_BYTES, Rows.TRAILER_BYTES)
                .array();
    }

    /** Returns the hold of {@code row}, or null. */
    public static @Nullable StoredHold findHold(byte[] row) {
        return Rows.isHeld(row) ? getExtension(row).getHold() : null;
    }

    /** Returns a copy of {@code row} with {@code hold}, or without any if that is null. */
    static byte[] replaceHold(byte[] row, @Nullable StoredHold hold) {
        RowExtension.Builder extension = getExtension(row).toBuilder();
        return buildRow(
                row, hasLabelTimes(row), (hold == null ? extension.clearHold() : extension.setHold(hold)).build());
    }

    /** Returns the {@link SourcePositions} of {@code row}. */
    public static List<StoredPosition> listPositions(byte[] row) {
        return hasFlag(row, POSITIONS_FLAG) ? getExtension(row).getPositionsList() : List.of();
    }

    static byte[] replacePositions(byte[] row, List<StoredPosition> positions) {
        RowExtension.Builder extension = getExtension(row).toBuilder().clearPositions();
        return buildRow(
                row, hasLabelTimes(row), extension.addAllPositions(positions).build());
    }

    /** Returns {@code row}, or a copy whose hold has its end changed by {@code conversion}. */
    static byte[] convertHoldEnd(byte[] row, LongUnaryOperator conversion) {
        StoredHold hold = findHold(row);
        return hold == null || !hold.hasEndAgeMs()
                ? row
                : replaceHold(
                        row,
                        hold.toBuilder()
                                .setEndAgeMs(conversion.applyAsLong(hold.getEndAgeMs()))
                                .build());
    }

    /** {@code row} has a valid record and a trailer. */
    static void checkExtension(byte[] row) {
        if (row.length == TruckRecord.getByteCount(row) + Rows.TRAILER_BYTES) {
            return;
        }
        Formats.checkRange(
                "row extension length",
                row.length - TruckRecord.getByteCount(row) - Rows.TRAILER_BYTES,
                hasLabelTimes(row) ? 1 + LABEL_TIMES_BYTES : 1,
                MAX_BYTE_COUNT);
        RowExtension extension = getExtension(row);
        checkArgument(
                extension.getUnknownFields().isEmpty()
                        && extension.getHold().getUnknownFields().isEmpty()
                        && Arrays.equals(row, buildRow(row, hasLabelTimes(row), extension)),
                "row extension is not in its canonical form");
        SourcePositions.checkPositions(extension.getPositionsList());
        if (extension.hasHold()) {
            checkNames(extension.getHold().getHoldId(), extension.getHold().getSubject());
        }
    }

    static void checkNames(ByteString holdId, ByteString subject) {
        Formats.checkRange("hold_id length", holdId.size(), 1, MAX_HOLD_ID_BYTES);
        Formats.checkRange("subject length", subject.size(), 0, MAX_SUBJECT_BYTES);
    }
}
