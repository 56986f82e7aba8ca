package com.dellwyn.skyline.server.coordinator.log;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.proto.ZoneLogRecord;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between an entry and a record of the zone log. The encoding is part of the peer protocol.
 *
 * <p>Little-endian layout of a change: the slot (4 bytes), the origin (8), a length (2), then that many bytes of
 * candidate. The length is 0 for an empty slot.
 */
public final class EntryCodec {
    /** More than the trucks that fit in a zone's store. */
    private static final int SLOT_LIMIT = 1 << 25;

    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + Short.BYTES;
    private static final byte[] NO_TRUCK = {};

    private EntryCodec() {}

    public static ZoneLogRecord.Builder encodeEntry(ZoneLogEntry entry) {
        int byteCount = HEADER_BYTES * entry.slots().length;
        for (byte[] truck : entry.trucks()) {
            byteCount += truck == null ? 0 : truck.length;
        }
        ByteBuffer output = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < entry.slots().length; index++) {
            byte[] truck = entry.trucks()[index] == null ? NO_TRUCK : entry.trucks()[index];
            output.putInt(entry.slots()[index]).putLong(entry.origins()[index]);
            output.putShort((short) truck.length).put(truck);
        }
        return ZoneLogRecord.newBuilder()
                .addAllCut(Longs.asList(entry.cut()))
                .setChanges(UnsafeByteOperations.unsafeWrap(output.array()));
    }

    /** Throws {@link IllegalArgumentException} if a change is truncated, or its slot or length is out of range. */
    public static ZoneLogEntry decodeEntry(ZoneLogRecord record) {
        ByteBuffer input = record.getChanges().asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
        IntArrayList slots = new IntArrayList();
        LongArrayList origins = new LongArrayList();
        List<byte @Nullable []> trucks = new ArrayList<>();
        while (input.hasRemaining()) {
            requireRange(input, "header length", HEADER_BYTES, input.remaining());
            slots.add(requireRange(input, "slot", input.getInt(), SLOT_LIMIT - 1));
            origins.add(input.getLong());
            int length = input.getShort();
            byte[] truck = new byte
                    [requireRange(input, "length", length, Math.min(input.remaining(), Candidate.MAX_BYTE_COUNT))];
            input.get(truck);
            trucks.add(length == 0 ? null : truck);
        }
        return new ZoneLogEntry(
                Longs.toArray(record.getCutList()),
                slots.toIntArray(),
                trucks.toArray(byte[][]::new),
                origins.toLongArray());
    }

    @CanIgnoreReturnValue
    private static int requireRange(ByteBuffer input, String name, int value, int max) {
        if (value < 0 || value > max) {
            throw new IllegalArgumentException("the %s at offset %d of a zone log entry is %d, but must be in [0, %d]"
                    .formatted(name, input.position(), value, max));
        }
        return value;
    }
}
