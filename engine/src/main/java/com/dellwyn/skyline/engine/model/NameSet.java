package com.dellwyn.skyline.engine.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** An immutable set of names, which tests a range of UTF-8 bytes without an allocation. */
final class NameSet {
    private final List<String> names;

    /** A hash table with linear probing. Its length is a power of two, and at least one entry is null. */
    private final byte[][] table;

    NameSet(Collection<String> names) {
        this.names = names.stream().distinct().sorted().toList();
        table = new byte[4 * Integer.highestOneBit(this.names.size() | 1)][];
        for (String name : this.names) {
            byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
            table[findIndex(bytes, 0, bytes.length)] = bytes;
        }
    }

    /** Returns the distinct names in ascending order. */
    List<String> getNames() {
        return names;
    }

    boolean contains(byte[] bytes, int offset, int length) {
        return table[findIndex(bytes, offset, length)] != null;
    }

    private int findIndex(byte[] bytes, int offset, int length) {
        int index = TruckRecord.hashBytes(bytes, offset, length) & (table.length - 1);
        while (table[index] != null
                && !Arrays.equals(table[index], 0, table[index].length, bytes, offset, offset + length)) {
            index = (index + 1) & (table.length - 1);
        }
        return index;
    }
}
