package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.RowExtension;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The optional parts of a row, which lie between its record and its trailer. A row without any has no byte there. Otherwise it
 * has one byte of the flags that {@link Rows#getFlags} adds, and then a {@link RowExtension}.
 */
public final class RowExtensions {
    public static final int MAX_HOLD_ID_BYTES = 64;
    public static final int MAX_SUBJECT_BYTES = 320;

    /** Above the size of every valid extension. */
    static final int MAX_BYTE_COUNT = 1_200;

    private RowExtensions() {}

    /** Throws IllegalArgumentException if the extension is malformed. */
    public static RowExtension getExtension(byte[] row) {
        int offset = TruckRecord.getByteCount(row) + 1;
        int length = row.length - Rows.TRAILER_BYTES - offset;
        try {
            return length < 0
                    ? RowExtension.getDefaultInstance()
                    : RowExtension.parser().parseFrom(row, offset, length);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("row extension of " + length + " bytes is malformed", exception);
        }
    }

    /** Returns a copy of {@code row} with {@code extension} instead of its own. */
    static byte[] replaceExtension(byte[] row, RowExtension extension) {
        int recordBytes = TruckRecord.getByteCount(row);
        byte[] encoded = extension.toByteArray();
        byte[] next =
                Arrays.copyOf(row, recordBytes + (encoded.length == 0 ? 0 : 1 + encoded.length) + Rows.TRAILER_BYTES);
        if (encoded.length > 0) {
            next[recordBytes] = (byte) (extension.hasHold() ? Rows.HELD_FLAG : 0);
            System.arraycopy(encoded, 0, next, recordBytes + 1, encoded.length);
        }
        System.arraycopy(
                row, row.length - Rows.TRAILER_BYTES, next, next.length - Rows.TRAILER_BYTES, Rows.TRAILER_BYTES);
        return next;
    }

    /** Returns the hold of {@code row}, or null. */
    public static @Nullable StoredHold findHold(byte[] row) {
        return Rows.isHeld(row) ? getExtension(row).getHold() : null;
    }

    /** Returns a copy of {@code row} with {@code hold}, or without any if that is null. */
    static byte[] replaceHold(byte[] row, @Nullable StoredHold hold) {
        RowExtension.Builder extension = getExtension(row).toBuilder();
        return replaceExtension(row, (hold == null ? extension.clearHold() : extension.setHold(hold)).build());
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
        RowExtension extension = getExtension(row);
        checkArgument(
                extension.getUnknownFields().isEmpty()
                        && extension.getHold().getUnknownFields().isEmpty()
                        && Arrays.equals(row, replaceExtension(row, extension)),
                "row extension is not in its canonical form");
        if (extension.hasHold()) {
            checkNames(extension.getHold().getHoldId(), extension.getHold().getSubject());
        }
    }

    static void checkNames(ByteString holdId, ByteString subject) {
        Formats.checkRange("hold_id length", holdId.size(), 1, MAX_HOLD_ID_BYTES);
        Formats.checkRange("subject length", subject.size(), 0, MAX_SUBJECT_BYTES);
    }
}
