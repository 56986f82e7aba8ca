package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A lossless encoding of the fixes of a {@link TruckRecord}, for log entries and feeds. See journal/disk-space.md.
 *
 * <p>Little-endian layout: the first latitude and longitude (4 bytes each), the fix count (1), and one byte with the width of an
 * offset in its low half and that of a weight in its high half. Then each other fix's offsets from the first (1 to 4 bytes
 * each), and all weights: 0 bytes each if all are 1, 2 for thousandths, or else 8.
 */
public final class PackedFixes {
    /** The most by which the packed form is longer. */
    public static final int MAX_OVERHEAD_BYTES = 2;

    private static final int COUNT_OFFSET = 8;
    private static final int HEADER_BYTES = 10;
    private static final int WEIGHT_OFFSET = 8;
    private static final int WIDTH_BITS = 4;
    private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;
    private static final double WEIGHT_SCALE = 1_000;

    private PackedFixes() {}

    /** {@code fixes} has 1 to 32 fixes in the layout of a record. */
    public static ByteString packFixes(ByteString fixes) {
        ByteBuffer packed = ByteBuffer.allocate(fixes.size() + MAX_OVERHEAD_BYTES);
        packFixes(fixes.toByteArray(), 0, fixes.size() / Rows.FIX_BYTES, packed.order(ByteOrder.LITTLE_ENDIAN));
        return UnsafeByteOperations.unsafeWrap(packed.array(), 0, packed.position());
    }

    /** Appends the {@code count} fixes at {@code offset} of {@code record} to the little-endian {@code output}. */
    public static void packFixes(byte[] record, int offset, int count, ByteBuffer output) {
        ByteBuffer fixes = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
        int endOffset = offset + count * Rows.FIX_BYTES;
        int firstLat = fixes.getInt(offset);
        int firstLon = fixes.getInt(offset + Integer.BYTES);
        int magnitudes = 0;
        int weightWidth = 0;
        for (int fix = offset; fix < endOffset; fix += Rows.FIX_BYTES) {
            // A difference can overflow, which the sum in unpackFixes undoes.
            int lat = fixes.getInt(fix) - firstLat;
            int lon = fixes.getInt(fix + Integer.BYTES) - firstLon;
            magnitudes |= (lat ^ (lat >> 31)) | (lon ^ (lon >> 31));
            weightWidth = Math.max(weightWidth, computeWeightWidth(fixes.getDouble(fix + WEIGHT_OFFSET)));
        }
        int offsetWidth = (Integer.SIZE - Integer.numberOfLeadingZeros(magnitudes)) / Byte.SIZE + 1;
        output.putInt(firstLat).putInt(firstLon).put((byte) count).put((byte)
                (weightWidth << WIDTH_BITS | offsetWidth));
        for (int fix = offset + Rows.FIX_BYTES; fix < endOffset; fix += Rows.FIX_BYTES) {
            putSigned(output, fixes.getInt(fix) - firstLat, offsetWidth);
            putSigned(output, fixes.getInt(fix + Integer.BYTES) - firstLon, offsetWidth);
        }
        for (int fix = offset; fix < endOffset && weightWidth > 0; fix += Rows.FIX_BYTES) {
            double weight = fixes.getDouble(fix + WEIGHT_OFFSET);
            if (weightWidth == Double.BYTES) {
                output.putDouble(weight);
            } else {
                output.putChar(scaleWeight(weight));
            }
        }
    }

    static int getFixCount(ByteString packed) {
        return packed.byteAt(COUNT_OFFSET);
    }

    /** Throws IllegalArgumentException unless {@link #unpackFixes} can read {@code packed}. */
    static void checkFixes(ByteString packed) {
        checkArgument(packed.size() >= HEADER_BYTES, "packed_fixes has only %s bytes", packed.size());
        int count = getFixCount(packed);
        int offsetWidth = packed.byteAt(COUNT_OFFSET + 1) & WIDTH_MASK;
        int weightWidth = packed.byteAt(COUNT_OFFSET + 1) >> WIDTH_BITS & WIDTH_MASK;
        checkArgument(
                count >= 1
                        && count <= TruckRecord.MAX_FIX_COUNT
                        && offsetWidth >= 1
                        && offsetWidth <= Integer.BYTES
                        && (weightWidth == 0 || weightWidth == Character.BYTES || weightWidth == Double.BYTES)
                        && packed.size() == HEADER_BYTES + 2 * (count - 1) * offsetWidth + count * weightWidth,
                "packed_fixes has %s bytes, which contradicts its header",
                packed.size());
    }

    static void unpackFixes(ByteString packed, byte[] record, int offset) {
        unpackFixes(ByteBuffer.wrap(packed.toByteArray()).order(ByteOrder.LITTLE_ENDIAN), record, offset);
    }

    /** Consumes one encoding of the little-endian {@code input}, and writes its fixes at {@code offset} of {@code record}. */
    public static void unpackFixes(ByteBuffer input, byte[] record, int offset) {
        ByteBuffer fixes = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
        int firstLat = input.getInt();
        int firstLon = input.getInt();
        int endOffset = offset + input.get() * Rows.FIX_BYTES;
        int widths = input.get();
        int offsetWidth = widths & WIDTH_MASK;
        fixes.putInt(offset, firstLat).putInt(offset + Integer.BYTES, firstLon);
        for (int fix = offset + Rows.FIX_BYTES; fix < endOffset; fix += Rows.FIX_BYTES) {
            fixes.putInt(fix, firstLat + getSigned(input, offsetWidth));
            fixes.putInt(fix + Integer.BYTES, firstLon + getSigned(input, offsetWidth));
        }
        for (int fix = offset; fix < endOffset; fix += Rows.FIX_BYTES) {
            fixes.putDouble(
                    fix + WEIGHT_OFFSET,
                    switch (widths >> WIDTH_BITS & WIDTH_MASK) {
                        case 0 -> 1;
                        case Character.BYTES -> input.getChar() / WEIGHT_SCALE;
                        default -> input.getDouble();
                    });
        }
    }

    private static int computeWeightWidth(double weight) {
        if (weight == 1) {
            return 0;
        }
        return Double.compare(scaleWeight(weight) / WEIGHT_SCALE, weight) == 0 ? Character.BYTES : Double.BYTES;
    }

    private static char scaleWeight(double weight) {
        return (char) (int) (weight * WEIGHT_SCALE + 0.5);
    }

    private static void putSigned(ByteBuffer output, int value, int width) {
        switch (width) {
            case 1 -> output.put((byte) value);
            case 2 -> output.putShort((short) value);
            case 3 -> output.putShort((short) value).put((byte) (value >> Short.SIZE));
            default -> output.putInt(value);
        }
    }

    private static int getSigned(ByteBuffer input, int width) {
        return switch (width) {
            case 1 -> input.get();
            case 2 -> input.getShort();
            case 3 -> input.getChar() | input.get() << Short.SIZE;
            default -> input.getInt();
        };
    }
}
