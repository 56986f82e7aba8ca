package com.dellwyn.skyline.server.partition.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;

/** The hash of a truck id. It selects the directory partition, so it is part of the stored format. */
public final class TruckIds {
    public static final int MAX_BYTE_COUNT = 64;

    private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    private TruckIds() {}

    /** Returns FNV-1a of {@code id}, mixed by the MurmurHash3 finalizer. */
    public static long computeHash(ByteString id) {
        long hash = FNV_OFFSET_BASIS;
        for (int index = 0; index < id.size(); index++) {
            hash = (hash ^ (id.byteAt(index) & 0xff)) * FNV_PRIME;
        }
        return HashCommon.murmurHash3(hash);
    }

    /** Returns the partition that holds the directory entry of {@code id}. */
    public static int findDirectory(ByteString id, int partitionCount) {
        return (int) ((computeHash(id) >>> 32) % partitionCount);
    }
}
