package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.ExpiredRemoval;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * The expired removals of a directory with their truck ids, which only exports need. Each record is its length in one byte,
 * then an {@link ExpiredRemoval}. Records are only appended, so a capture shares their array. The last one of a truck counts.
 */
final class RemovalRecords {
    private byte[] bytes = new byte[0];
    private int length;
    private int recordCount;

    static RemovalRecords parseRecords(ByteString stored) {
        RemovalRecords records = new RemovalRecords();
        byte[] array = stored.toByteArray();
        for (int offset = 0; offset < array.length; offset += 1 + array[offset]) {
            records.appendRecord(parseRecord(array, offset));
        }
        return records;
    }

    void appendRecord(ExpiredRemoval removal) {
        Formats.checkRange("truck_id length", removal.getTruckId().size(), 1, TruckIds.MAX_BYTE_COUNT);
        byte[] encoded = removal.toByteArray();
        bytes = ByteArrays.grow(bytes, length + 1 + encoded.length);
        bytes[length] = (byte) encoded.length;
        System.arraycopy(encoded, 0, bytes, length + 1, encoded.length);
        length += 1 + encoded.length;
        recordCount++;
    }

    /** Returns the last record of each truck whose id passes {@code filter}. The list is immutable and thread-safe. */
    List<ExpiredRemoval> selectRecords(Predicate<ByteString> filter) {
        byte[] array = bytes;
        Long2IntMap offsetsByHash = new Long2IntLinkedOpenHashMap();
        for (int offset = 0; offset < length; offset += 1 + array[offset]) {
            ByteString id = parseRecord(array, offset).getTruckId();
            if (filter.test(id)) {
                offsetsByHash.put(TruckIds.computeHash(id), offset);
            }
        }
        return Lists.transform(new IntArrayList(offsetsByHash.values()), offset -> parseRecord(array, offset));
    }

    int getRecordCount() {
        return recordCount;
    }

    /** Includes the array's greatest spare capacity. */
    long getByteCount() {
        return length * 3L / 2;
    }

    ByteString copyBytes() {
        return ByteString.copyFrom(bytes, 0, length);
    }

    private static ExpiredRemoval parseRecord(byte[] array, int offset) {
        Formats.checkRange("removal record length", array[offset], 1, array.length - offset - 1);
        try {
            return ExpiredRemoval.parser().parseFrom(array, offset + 1, array[offset]);
        } catch (IOException exception) {
            throw new IllegalArgumentException("removal record at offset " + offset + " is malformed", exception);
        }
    }
}
