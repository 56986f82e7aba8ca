package com.dellwyn.skyline.bench.replication;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The state machine of the benchmark: a count and an order-sensitive checksum of the applied entries. */
final class LogDigest {
    private long entryCount;
    private long checksum;

    synchronized void addEntry(ByteBuffer entry) {
        CRC32C entryChecksum = new CRC32C();
        entryChecksum.update(entry);
        entryCount++;
        checksum = 31 * checksum + entryChecksum.getValue();
    }

    synchronized long getEntryCount() {
        return entryCount;
    }

    synchronized long getChecksum() {
        return checksum;
    }

    synchronized byte[] encode() {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(entryCount)
                .putLong(checksum)
                .array();
    }

    synchronized void restore(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        entryCount = buffer.getLong();
        checksum = buffer.getLong();
    }
}
